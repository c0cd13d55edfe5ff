#include "recount/read_service.hpp"

#include <algorithm>

namespace halvard::recount {

/// An instrument's part of the archive, as of the last survey. Only the disk's thread touches it.
struct ReadService::View {
  std::shared_ptr<archive::Directory> directory;
  std::string instrument;
  std::map<std::string, std::unique_ptr<archive::StreamFiles>> streams;

  Survey survey() {
    Survey found;
    for (const auto& [stream, files] : directory->streams) {
      if (!stream.starts_with(instrument + "/")) continue;
      found.held[stream] = (streams[stream] = files->reader())->held();
    }
    found.deletions = archive::load_deletions(*directory->files, directory->path, instrument).all;
    return found;
  }

  ReadReply read(const ReadRequest& request) const {
    if (request.totals_of) {
      return {.offset = marked_totals(*directory->files, directory->path, instrument,
                                      *request.totals_of)};
    }
    if (!streams.contains(request.stream)) return {};
    archive::StreamFiles& files = *streams.at(request.stream);
    if (request.last_within) return {.offset = files.last_within(*request.last_within)};
    ReadReply reply{files.read(request.offsets.begin, ReadRequest::kMaxBytes, request.offsets.end)};
    if (request.digests) digest(reply.entries);
    return reply;
  }
};

void ReadService::adopt(std::unique_ptr<Link> link, const Message& first) {
  const std::optional<SurveyRequest> opening = decode<SurveyRequest>(first.body);
  if (!opening || std::ranges::count(instruments_, opening->instrument, &Instrument::name) == 0)
    return;
  const auto session = sessions_.insert(
      sessions_.begin(),
      {std::move(link), std::make_shared<View>(View{directory_, opening->instrument})});
  const auto take = [this, session](const Message& message) {
    auto& requests = session->requests;
    if (requests.size() == kMaxOpenReads ||
        !dispatch(
            message, [&](const SurveyRequest& /*again*/) { requests.emplace_back(); },
            [&](ReadRequest request) { requests.emplace_back(std::move(request)); })) {
      sessions_.erase(session);
    } else if (!serving_.waiting()) {
      serve_next();
    }
  };
  session->link->on_close = [this, session](const std::string& /*reason*/) {
    sessions_.erase(session);
  };
  session->link->on_message = take;
  take(first);
}

void ReadService::serve_next() {
  const auto next =
      std::ranges::find_if(sessions_, [](const Session& one) { return !one.requests.empty(); });
  if (next == sessions_.end()) return;
  sessions_.splice(sessions_.end(), sessions_, next);
  const std::optional<ReadRequest>& request = next->requests.front();
  // It stays empty after a failure, and another copy serves.
  const auto reply =
      std::make_shared<Packet>(request ? Packet::of(ReadReply()) : Packet::of(Survey()));
  serving_ = archive::attempt(
      env_,
      [view = next->view, request, reply] {
        *reply = request ? Packet::of(view->read(*request)) : Packet::of(view->survey());
      },
      [this, view = next->view, reply](const std::string& /*failure*/) {
        const auto session = std::ranges::find(sessions_, view, &Session::view);
        if (session != sessions_.end()) {
          session->requests.pop_front();
          session->link->send_packet(std::move(*reply));
        }
        serve_next();
      });
}

}  // namespace halvard::recount
