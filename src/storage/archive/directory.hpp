#pragma once

#include <atomic>
#include <list>
#include <map>
#include <memory>
#include <set>

#include "runtime/env.hpp"
#include "storage/archive/ballast.hpp"
#include "storage/archive/stream_files.hpp"

namespace halvard::archive {

inline constexpr const char* kSetAsideFolder = "set-aside";

using StreamMap = std::map<std::string, std::shared_ptr<StreamFiles>>;

/// The streams of an archive. They are only ever added to, by the archiver's own thread.
class StreamTable {
 public:
  /// Any thread may call it. The map never changes, and lasts as long as the table.
  const StreamMap& now() const { return *newest_->load(); }
  /// Those that it has already stay as they are.
  void add(StreamMap more);

 private:
  std::list<StreamMap> editions_{StreamMap()};
  std::unique_ptr<std::atomic<const StreamMap*>> newest_ =
      std::make_unique<std::atomic<const StreamMap*>>(&editions_.back());
};

/// An archive's directory, as its one archiver has it open. Background work shares it.
struct Directory {
  /// It goes last, when the lock has been given up. Nothing else owns it.
  std::shared_ptr<void> life = std::make_shared<char>();
  std::shared_ptr<FileSystem> files;
  Path path;
  std::shared_ptr<void> lock;
  /// All that it may come to hold of the instruments that it knows.
  StreamTable streams;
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

/// Opens further streams for `StreamTable::add`. It blocks, and may throw.
StreamMap open_streams(const Directory& directory, const std::set<std::string>& streams,
                       StreamFiles::Limits limits);

/// Runs `work` in the background, and then `done` with what it threw, or with an empty text.
Pending attempt(Env& env, std::function<void()> work, std::function<void(const std::string&)> done);

}  // namespace halvard::archive
