#pragma once

#include <optional>

#include "storage/store/file_system.hpp"

namespace halvard::archive {

/// Room that an archiver holds back, so that it can still delete when something else has filled its
/// disk. The file has no name, so no backup copies it. Every method blocks.
class Ballast {
 public:
  Ballast(std::shared_ptr<store::FileSystem> files, store::Path directory)
      : files_(std::move(files)), directory_(std::move(directory)) {}

  /// Holds that much, or as much as the disk can give. Of what is left to others it takes nothing
  /// but the room that it has released, and only while that is still unused.
  void grow(uint64_t bytes);
  void release();
  /// Writes and syncs a block, which shows a disk that only reads. Throws `std::system_error`.
  void try_write();

 private:
  struct Released {
    uint64_t bytes = 0;
    uint64_t free_before = 0;
  };

  store::File& file();

  std::shared_ptr<store::FileSystem> files_;
  store::Path directory_;
  std::unique_ptr<store::File> file_;
  /// Until it has been taken back.
  std::optional<Released> released_;
};

}  // namespace halvard::archive
