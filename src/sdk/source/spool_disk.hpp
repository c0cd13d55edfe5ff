#pragma once

#include <filesystem>
#include <map>
#include <memory>
#include <string>

#include "sdk/source/spool_format.hpp"

namespace halvard::source {

/// A spool's files: its identity, and numbered segments. Any thread may call the methods. They
/// wait for the disk, and throw `Error` if it fails.
class SpoolDisk {
 public:
  struct Contents {
    /// Its life is the one that began with this opening.
    SpoolIdentity identity;
    /// The size of each segment that earlier lives left.
    std::map<uint64_t, uint64_t> segments;
  };

  virtual ~SpoolDisk() = default;

  virtual const Contents& at_opening() const = 0;
  virtual void save(const SpoolIdentity& identity) = 0;
  /// Puts `parts` at `offset`, which becomes the end of the segment if that fails, and syncs them.
  virtual void write(uint64_t segment, uint64_t offset, const Rope& parts) = 0;
  /// Gives less if the segment is shorter.
  virtual Bytes read(uint64_t segment, uint64_t offset, uint64_t size) = 0;
  virtual void remove(uint64_t segment) = 0;
  /// Keeps them apart from the segments. Throws if over `limit` bytes would then be kept so.
  virtual void set_aside(const std::vector<AsideRecord>& records, uint64_t limit) = 0;
};

/// Makes or opens the spool of `source` in `directory`, and locks it for as long as it lives.
std::shared_ptr<SpoolDisk> open_spool_directory(const std::filesystem::path& directory,
                                                const std::string& source);

}  // namespace halvard::source
