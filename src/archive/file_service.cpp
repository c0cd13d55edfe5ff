#include "archive/file_service.hpp"

#include <algorithm>

#include "base/error.hpp"

namespace halvard::archive {
namespace {

FileReply answer(const Directory& directory, const FileRequest& request) {
  const Path inner = request.path;
  if (inner.is_absolute() || std::ranges::count(inner, "..") > 0 ||
      request.path.find('\0') != std::string::npos) {
    throw Error("{:?} is outside the archive", request.path);
  }
  const Path path = directory.path / inner;
  if (request.list) return {.names = directory.files->list(path)};
  const std::unique_ptr<store::File> file = directory.files->open(path, FileSystem::Mode::kRead);
  FileReply reply{.size = file->size()};
  if (request.position < reply.size && request.bytes > 0) {
    reply.data = file->read(request.position, std::min(request.bytes, FileRequest::kMaxBytes));
  }
  return reply;
}

}  // namespace

void FileService::adopt(std::unique_ptr<Link> link, const Message& first) {
  const auto place = sessions_.insert(sessions_.end(), std::make_shared<Session>());
  const auto take = [this, place](const Message& message) {
    Session& session = **place;
    if (session.request ||
        !dispatch(message, [&](FileRequest request) { session.request = std::move(request); })) {
      sessions_.erase(place);
      return;
    }
    turns_.push_back(*place);
    if (!serving_.waiting()) serve_next();
  };
  link->on_close = [this, place](const std::string& /*reason*/) { sessions_.erase(place); };
  link->on_message = take;
  (*place)->link = std::move(link);
  take(first);
}

/// One at a time, so that however many readers there are, archiving waits for only one.
void FileService::serve_next() {
  while (!turns_.empty() && turns_.front().expired()) turns_.pop_front();
  if (turns_.empty()) return;
  const std::weak_ptr<Session> turn = turns_.front();
  turns_.pop_front();
  const auto reply = std::make_shared<FileReply>();
  serving_ = attempt(
      env_,
      [directory = directory_, request = turn.lock()->request.value_or(FileRequest()), reply] {
        *reply = answer(*directory, request);
      },
      [this, turn, reply](const std::string& failure) {
        if (const std::shared_ptr<Session> session = turn.lock()) {
          reply->failure = failure;
          session->request.reset();
          session->link->send(*reply);
        }
        serve_next();
      });
}

}  // namespace halvard::archive
