#pragma once

// What an operator does with the batches that a spool has set aside. Its source may be running.

#include <filesystem>
#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "platform/files.hpp"
#include "sdk/source/aside_files.hpp"

namespace halvard::source {

/// Batches of one life and one cause whose pulse IDs go on from each other.
struct AsideGroup {
  AsideRecord::Cause cause = AsideRecord::kDoubtfulEra;
  uint64_t life = 0;
  Era first_era = 0;
  Era last_era = 0;
  PulseRange pulses;
  /// The highest watermark among them.
  Pulse closed;
  /// When the first was taken, by its machine's clock. 0 if that is not known.
  int64_t taken_ns = 0;
  uint64_t batches = 0;
  uint64_t events = 0;
};

class AsideBatches {
 public:
  struct Found {
    AsideRecord record;
    /// Its key in `groups`.
    size_t group = 0;
    /// The visitor sets this to have it removed.
    bool is_done = false;
  };

  /// Throws `Error` unless `spool` is a spool's directory.
  explicit AsideBatches(const std::filesystem::path& spool);

  const SpoolIdentity& identity() const { return identity_; }
  /// Gives each batch once, a file's worth at a time. Throws `Error` if another walk is under way.
  void walk(const std::function<void(std::vector<Found>&)>& visit);
  /// These two are as far as the last walk has come. Groups are numbered from 1, for good.
  const std::map<size_t, AsideGroup>& groups() const { return groups_; }
  /// Their sound batches are given, but the files are never changed.
  const std::vector<std::string>& damaged_files() const { return damaged_files_; }

 private:
  size_t add_to_a_group(const AsideRecord& record);
  void replace(const std::filesystem::path& file, const std::vector<AsideRecord>& kept);

  SpoolIdentity identity_;
  AsideFiles files_;
  AsideNumbering numbering_;
  AsideNumbering saved_numbering_;
  std::map<size_t, AsideGroup> groups_;
  std::vector<std::string> damaged_files_;
};

/// The lowest pulse that the batch has data of.
Pulse pulse_of(const AsideRecord& record);

}  // namespace halvard::source
