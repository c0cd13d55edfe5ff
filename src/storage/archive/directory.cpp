#include "storage/archive/directory.hpp"

#include <system_error>

#include "base/error.hpp"

namespace halvard::archive {

void StreamTable::add(StreamMap more) {
  StreamMap all = now();
  all.merge(more);
  newest_->store(&editions_.emplace_back(std::move(all)));
}

uint64_t Directory::bytes() const {
  uint64_t sum = 0;
  for (const auto& [name, stream] : streams.now()) sum += stream->bytes();
  return sum;
}

std::shared_ptr<Directory> open_directory(std::shared_ptr<FileSystem> files, const Path& path,
                                          const std::set<std::string>& streams,
                                          StreamFiles::Limits limits) {
  try {
    files->make_directory(path);
    auto directory = std::make_shared<Directory>(
        Directory{.files = files, .path = path, .lock = files->lock(path)});
    directory->streams.add(open_streams(*directory, streams, limits));
    return directory;
  } catch (const std::system_error& error) {
    throw Error("{}", error.what());
  }
}

StreamMap open_streams(const Directory& directory, const std::set<std::string>& streams,
                       StreamFiles::Limits limits) {
  StreamMap opened;
  for (const std::string& stream : streams) {
    opened[stream] =
        std::make_shared<StreamFiles>(directory.files, stream_directory(directory.path, stream),
                                      FileSystem::Mode::kWrite, limits);
  }
  return opened;
}

Pending attempt(Env& env, std::function<void()> work,
                std::function<void(const std::string&)> done) {
  const auto failure = std::make_shared<std::string>();
  return env.offload(
      [work = std::move(work), failure] {
        try {
          work();
        } catch (const std::runtime_error& error) {
          *failure = error.what();
        }
      },
      [done = std::move(done), failure] { done(*failure); });
}

}  // namespace halvard::archive
