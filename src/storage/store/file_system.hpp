#pragma once

#include <cstdint>
#include <filesystem>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "base/bytes.hpp"

namespace halvard::store {

using Path = std::filesystem::path;

/// Files bypass the page cache, so memory, positions and lengths are multiples of this.
inline constexpr size_t kBlockBytes = 4096;

constexpr uint64_t round_up(uint64_t size, uint64_t unit) {
  return (size + unit - 1) / unit * unit;
}

/// Uninitialised memory that starts on a block boundary.
std::shared_ptr<uint8_t> allocate_blocks(size_t size);

/// Every method blocks, and throws `std::system_error` with the file's name if it fails.
class File {
 public:
  virtual ~File() = default;

  virtual void write(uint64_t position, std::span<const uint8_t> blocks) = 0;
  /// Needs no alignment. The result is shorter if the file ends first.
  virtual Bytes read(uint64_t position, size_t size) = 0;
  virtual void sync() = 0;
  virtual uint64_t size() = 0;
  /// Takes the space now, so that no write within `size` can find the disk full.
  virtual void reserve(uint64_t size) = 0;
  virtual void truncate(uint64_t size) = 0;
};

/// The one way to the disk for the log, the snapshots and the archive. Any thread may call it.
/// Every method blocks, and throws `std::system_error` if it fails.
class FileSystem {
 public:
  enum class Mode { kRead, kWrite };

  virtual ~FileSystem() = default;

  /// `kWrite` creates the file if need be, and keeps what it holds.
  virtual std::unique_ptr<File> open(const Path& path, Mode mode) = 0;
  /// The names in a directory, sorted. A directory that does not exist has none.
  virtual std::vector<std::string> list(const Path& directory) = 0;
  virtual void rename(const Path& from, const Path& to) = 0;
  /// Gives a file one more name, which must be free and on the same file system.
  virtual void link(const Path& from, const Path& to) = 0;
  virtual uint64_t count_names(const Path& path) = 0;
  /// Does nothing if there is no such file.
  virtual void remove(const Path& path) = 0;
  /// Creates a directory and its parents, durably.
  virtual void make_directory(const Path& directory) = 0;
  /// Makes the directory's names durable.
  virtual void sync_directory(const Path& directory) = 0;
  virtual uint64_t free_bytes(const Path& directory) = 0;
  /// Keeps other processes from locking the directory while the result lives.
  virtual std::shared_ptr<void> lock(const Path& directory) = 0;
};

/// The real one. Without `direct`, or where direct I/O is refused, it uses the page cache.
std::shared_ptr<FileSystem> local_file_system(bool direct = true);

}  // namespace halvard::store
