#pragma once

// A log node's directory. Entries of all streams share one series of journal files, so that one
// sync serves them all. Only a stripe that an archiver takes over has a series of its own. Beside
// each finished file lies a table of its contents, which is only a short cut: a file without a good
// table is scanned.

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "storage/store/record.hpp"
#include "storage/store/store.hpp"

namespace halvard::store {

/// A journal record's payload.
struct StoredEntry {
  SegmentId segment;
  log::Entry entry;
  MSGPACK_DEFINE(segment, entry)
};

/// Where an entry lies in its file.
struct Place {
  Offset offset;
  Pulse reach;
  uint32_t position = 0;
  /// Of the whole record.
  uint32_t length = 0;
  MSGPACK_DEFINE(offset, reach, position, length)
};

inline Place place_of(const log::Entry& entry, uint64_t position, const Rope& payload) {
  return {entry.offset, entry.reach, static_cast<uint32_t>(position),
          static_cast<uint32_t>(record_bytes(payload))};
}

/// A journal file's entries, in the order written.
using Contents = std::map<SegmentId, std::vector<Place>>;

struct JournalFile {
  uint32_t number = 0;
  uint64_t salt = 0;
  /// An archive may have taken it over, so it is never used again.
  bool of_one_stripe = false;

  std::string name() const {
    return fmt::format("{:010}-{:016x}{}.journal", number, salt, of_one_stripe ? "-stripe" : "");
  }
  std::string table_name() const { return fmt::format("{:010}-{:016x}.table", number, salt); }
};

inline JournalFile file_of(const Whereabouts& where) {
  return {where.file, where.salt, true};
}

using Notes = std::map<std::string, Bytes>;
inline constexpr const char* kNotesFile = "notes";

/// A directory's journal files, oldest first.
std::vector<JournalFile> list_journal(FileSystem& files, const Path& directory);

struct JournalScan {
  Contents contents;
  /// Set if there was no good table.
  std::optional<ScanResult> scan;
};

/// Finds what a journal file holds, and changes nothing.
JournalScan survey_file(FileSystem& files, const Path& directory, const JournalFile& file);

/// Reads entries of one segment from one journal file, neighbours together. It stops before the
/// first that is unreadable, damaged, or not the entry that its place names.
std::vector<log::Entry> read_entries(FileSystem& files, const Path& directory,
                                     const JournalFile& file, const SegmentId& segment,
                                     std::span<const Place> places);

/// Calls `visit` with the payload of each record at `places` until one is damaged or it says no.
void read_records(File& file, uint64_t salt, std::span<const Place> places,
                  const std::function<bool(const Place&, const Bytes&)>& visit);

}  // namespace halvard::store
