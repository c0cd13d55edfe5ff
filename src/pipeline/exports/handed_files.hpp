#pragma once

// What a run's record says of the files that the operator's `after_export` has been run for.

#include "pipeline/catalogue/entry.hpp"

namespace halvard::exports {

inline constexpr const char* kAfterExportNote = "after_export";

struct FileToHand {
  /// Only its path, size and checksum.
  catalogue::Manifest file;
  bool is_supplement = false;
};

/// The first of the run's files that the command has not taken as it is now. If the command
/// `stores`, only a success counts for which that was said.
std::optional<FileToHand> next_to_hand(const catalogue::Record& record, bool stores);
/// Whether a command that stores has taken this very file.
bool is_stored(const catalogue::Record& record, const catalogue::Manifest& file);

/// These two return whether they have changed the record.
bool record_handing(const catalogue::Manifest& file, bool stores, int64_t time_ns,
                    catalogue::Record& record);
bool record_failed_handing(const std::string& error, catalogue::Record& record);

}  // namespace halvard::exports
