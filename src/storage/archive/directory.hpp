#pragma once

#include <map>
#include <memory>
#include <set>

#include "runtime/env.hpp"
#include "storage/archive/ballast.hpp"
#include "storage/archive/stream_files.hpp"

namespace halvard::archive {

inline constexpr const char* kSetAsideFolder = "set-aside";

/// An archive's directory, as its one archiver has it open. Background work shares it.
struct Directory {
  /// It goes last, when the lock has been given up. Nothing else owns it.
  std::shared_ptr<void> life = std::make_shared<char>();
  std::shared_ptr<FileSystem> files;
  Path path;
  std::shared_ptr<void> lock;
  /// All that it may come to hold. The map never changes, so any thread may read it.
  std::map<std::string, std::unique_ptr<StreamFiles>> streams;
  /// Only background work touches it.
  Ballast ballast{files, path};

  uint64_t bytes() const;
  /// Where entries of another history are moved.
  Path set_aside() const { return path / kSetAsideFolder; }
};

/// Blocks, and throws `Error` if the directory cannot be used. A stream takes no file until it has
/// entries.
std::shared_ptr<Directory> open_directory(std::shared_ptr<FileSystem> files, const Path& path,
                                          const std::set<std::string>& streams,
                                          StreamFiles::Limits limits);

/// Runs `work` in the background, and then `done` with what it threw, or with an empty text.
Pending attempt(Env& env, std::function<void()> work, std::function<void(const std::string&)> done);

}  // namespace halvard::archive
