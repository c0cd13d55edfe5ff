#pragma once

#include <map>
#include <memory>

#include "archive/stream_files.hpp"
#include "runtime/env.hpp"

namespace halvard::archive {

/// An archive's directory, as its one archiver has it open. Background work shares it.
struct Vault {
  std::shared_ptr<FileSystem> files;
  Path directory;
  std::shared_ptr<void> lock;
  std::map<std::string, std::unique_ptr<StreamFiles>> streams;

  uint64_t bytes() const;
};

/// Opens the `kept` streams, and any other of the instruments that has files there. Blocks, and
/// throws `Error` if the directory cannot be used.
std::shared_ptr<Vault> open_vault(std::shared_ptr<FileSystem> files, const Path& directory,
                                  const std::vector<Instrument>& instruments,
                                  const std::vector<std::string>& kept, StreamFiles::Limits limits);

/// Runs `work` in the background, and then `done` with what it threw, or with an empty text.
Pending attempt(Env& env, std::function<void()> work, std::function<void(const std::string&)> done);

}  // namespace halvard::archive
