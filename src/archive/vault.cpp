#include "archive/vault.hpp"

#include <algorithm>
#include <system_error>

#include "base/error.hpp"

namespace halvard::archive {

uint64_t Vault::bytes() const {
  uint64_t sum = 0;
  for (const auto& [name, stream] : streams) sum += stream->bytes();
  return sum;
}

std::shared_ptr<Vault> open_vault(std::shared_ptr<FileSystem> files, const Path& directory,
                                  const std::vector<Instrument>& instruments,
                                  const std::vector<std::string>& kept,
                                  StreamFiles::Limits limits) {
  try {
    files->make_directory(directory);
    auto vault = std::make_shared<Vault>(Vault{files, directory, files->lock(directory)});
    for (const Instrument& instrument : instruments) {
      for (const std::string& stream : streams_of(instrument)) {
        const Path own = stream_directory(directory, stream);
        if (std::ranges::count(kept, stream) == 0 && files->list(own).empty()) continue;
        vault->streams[stream] =
            std::make_unique<StreamFiles>(files, own, FileSystem::Mode::kWrite, limits);
      }
    }
    return vault;
  } catch (const std::system_error& error) {
    throw Error("{}", error.what());
  }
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
