#pragma once

// An instrument's catalogue is a stream of the log. Each entry holds one run's whole record, and
// points to earlier entries, so that any run is a few reads away from the stream's last entry.

#include <array>
#include <map>
#include <optional>
#include <string>

#include "formats/frame_commit.hpp"
#include "formats/reduction.hpp"
#include "formats/result.hpp"
#include "pipeline/catalogue/manifest.hpp"

namespace halvard::catalogue {

inline constexpr uint32_t kEntryFormat = 1;
/// As `Entry::imported_before`, it says that etcd has no more runs to give.
inline constexpr RunId kAllImported = ~RunId{0};
/// The note with the verdict of `halvard recount`.
inline constexpr const char* kRecountNote = "recount";
/// Those that say who exported the run, or only its late events, and who had its raw events
/// deleted.
inline constexpr const char* kExportNote = "export";
inline constexpr const char* kSupplementNote = "supplement";
inline constexpr const char* kDeletedNote = "deleted";
/// What has become of the file that the exporters write.
inline constexpr const char* kFileNote = "file";

/// All that is kept about a finished run, apart from its bins.
struct Record {
  /// Nothing until the run is audited.
  std::optional<RunSummary> summary;
  /// JSON objects, which the API shows under their names.
  std::map<std::string, std::string> notes;
  /// A run has it before it is finished, too.
  LatePart late;
  /// Of the exporters' last file with all events, and of their last with only the late ones. Up to
  /// f716f8f8, a person's export could take their place.
  std::optional<Manifest> exported;
  std::optional<Manifest> supplement;
  /// Oldest first. A name is had by at most one that is done, and one later one that is not.
  std::vector<Reduction> reductions;
  /// As `exported` and `supplement`, for `halvard export`.
  std::optional<Manifest> exported_by_hand;
  std::optional<Manifest> supplement_by_hand;
  /// The command and the id of the reductions that were last removed or replaced, oldest first.
  std::vector<std::pair<uint64_t, HistogramId>> past_reductions;
  /// A run has them before it is finished, too.
  RunResults results;

  /// Those four, the exporters' first.
  static constexpr std::array kManifests{&Record::exported, &Record::supplement,
                                         &Record::exported_by_hand, &Record::supplement_by_hand};

  /// If so, deleting its events would make that reduction fail.
  bool is_being_reduced() const { return std::ranges::any_of(reductions, &Reduction::is_pending); }
  MSGPACK_DEFINE(summary, notes, late, exported, supplement, reductions, exported_by_hand,
                 supplement_by_hand, past_reductions, results)
};

/// Where another run's id first differs from an entry's own, reading hexadecimal digits from the
/// left: 16 times that digit's place, plus the other id's digit.
using Branch = uint32_t;

/// The head of an entry of the stream. Its body, if any, is a late part's bins, a reduction's
/// order or result, or the values of a published result.
struct Entry {
  uint32_t format = kEntryFormat;
  RunId run = kNoRun;
  Record record;
  /// For each branch, the latest entry about any of its runs.
  std::map<Branch, Offset> branches;
  /// The highest run that has a summary.
  RunId newest = kNoRun;
  /// The release c06fc0c catalogued runs in etcd. Those before this one have been copied from
  /// there.
  RunId imported_before = 0;
  /// The highest run that has a summary and was not cancelled, unless that is `newest`.
  std::optional<RunId> newest_if_cancelled;
  /// Raised when a lost record could not be amended. What was read before that may be outdated.
  uint64_t outdatings = 0;
  /// The runs that are being reduced, in the order of their turns.
  std::vector<RunId> reducing;

  RunId newest_begun() const { return newest_if_cancelled.value_or(newest); }
  MSGPACK_DEFINE(format, run, record, branches, newest, imported_before, newest_if_cancelled,
                 outdatings, reducing)
};

}  // namespace halvard::catalogue
