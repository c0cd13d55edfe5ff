#pragma once

#include <map>
#include <mutex>
#include <optional>

#include "storage/store/file_system.hpp"

namespace halvard::sim {

/// A disk in memory that knows what has been synced. Any thread may use it. Make it with
/// `make_shared`.
class MemoryFileSystem : public store::FileSystem,
                         public std::enable_shared_from_this<MemoryFileSystem> {
 public:
  using Path = store::Path;

  std::unique_ptr<store::File> open(const Path& path, Mode mode) override;
  std::vector<std::string> list(const Path& directory) override;
  void rename(const Path& from, const Path& to) override;
  void link(const Path& from, const Path& to) override;
  uint64_t count_names(const Path& path) override;
  void remove(const Path& path) override;
  void make_directory(const Path& /*directory*/) override {}
  void sync_directory(const Path& directory) override;
  uint64_t free_bytes(const Path& /*directory*/) override { return uint64_t{1} << 40; }
  std::shared_ptr<void> lock(const Path& /*directory*/) override { return nullptr; }

  /// The disk as a power cut would leave it now. Unsynced names are lost. Each unsynced block
  /// survives or not, as `seed` decides, and with 0 none does.
  std::shared_ptr<MemoryFileSystem> after_power_cut(uint64_t seed) const;
  /// The files whose names end so, sorted.
  std::vector<Path> find(std::string_view ending) const;
  /// Where `text` first occurs in a file whose name ends so. Throws if it does not.
  std::pair<Path, uint64_t> locate(std::string_view ending, std::string_view text) const;
  /// Durably puts a copy of the other disk's file in place of its own.
  void copy_from(MemoryFileSystem& other, const Path& path);
  void flip_bit(const Path& path, uint64_t position);
  /// Each read of the block with that position fails from now on.
  void spoil_block(const Path& path, uint64_t position);
  void zero(const Path& path, uint64_t position, size_t size);
  uint64_t total_bytes() const;
  uint64_t bytes_read() const;

 private:
  struct Content {
    std::string now;
    std::string synced;
    std::optional<uint64_t> bad_block;
  };
  class OpenFile;

  mutable std::mutex mutex_;
  std::map<Path, std::shared_ptr<Content>> names_;
  std::map<Path, std::shared_ptr<Content>> synced_names_;
  uint64_t bytes_read_ = 0;
};

}  // namespace halvard::sim
