#pragma once

#include <filesystem>
#include <vector>

#include "sdk/source/spool_format.hpp"

namespace halvard::source {

/// The directory `aside` of a spool. Its source only ever adds whole files, so one other process
/// may read, replace and remove them meanwhile. Every method waits for the disk, and throws
/// `Error`.
class AsideFiles {
 public:
  struct Contents {
    std::vector<AsideRecord> records;
    /// Whether the file has more than those.
    bool is_damaged = false;
  };

  AsideFiles(const std::filesystem::path& spool, uint64_t id)
      : directory_(spool / "aside"), numbering_(spool / "aside.groups"), id_(id) {}

  const std::filesystem::path& directory() const { return directory_; }
  /// Makes one file of them. Throws if all files would then have over `limit` bytes.
  void add(const std::vector<AsideRecord>& records, uint64_t limit) const;
  /// In the order of their first records.
  std::vector<std::filesystem::path> list() const;
  Contents read(const std::filesystem::path& file) const;
  /// With no records, the file is removed.
  void replace(const std::filesystem::path& file, const std::vector<AsideRecord>& records) const;
  AsideNumbering read_numbering() const;
  void write_numbering(const AsideNumbering& numbering) const;

 private:
  Bytes frames_of(const std::vector<AsideRecord>& records) const;

  std::filesystem::path directory_;
  std::filesystem::path numbering_;
  uint64_t id_;
};

}  // namespace halvard::source
