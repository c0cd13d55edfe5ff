#pragma once

#include "storage/archive/timing_watch.hpp"
#include "storage/archive/waymarks.hpp"

namespace halvard::archive {

/// Finds out whether what an archive held at its start is the stream's own past. It need not be
/// after the cluster has been restored from a copy. Entries bear the time when they were taken and
/// their writer's state, so two histories that agree on one entry agree on all before it.
///
/// It compares the last entry that both sides have. If that differs, it searches for the first that
/// does, and moves the rest out of the way, untouched. The other side is the log, then the
/// waymarks, and only then what partners show. An entry that either side has deleted or lost proves
/// nothing, and the search goes round it.
class HistoryCheck {
 public:
  HistoryCheck(Stream& stream, Waymarks& waymarks)
      : stream_(stream), waymarks_(waymarks), end_(stream.files.end()), done_(end_ == Offset{}) {}

  /// Takes the next step, if it can. `log_end` is past all that was committed at the start.
  void advance(std::optional<Offset> log_end);
  bool done() const { return done_; }
  /// As in `Holding`.
  bool checking() const { return !done_ && !asked_log_; }
  /// Whether it has found another history, and cannot tell where that begins without its partners.
  bool needs_partners() const { return needs_partners_; }
  /// The entries before this may be shown to others.
  Offset shown_end() const { return done_ ? Offset::max() : std::max(proven_, uncontested_); }

 private:
  void try_one_of(const log::Ranges& candidates, Offset top);
  void compare(Offset offset, const std::vector<log::Entry>& own);
  void note_verdict(Offset offset, bool same, Pulse reach);
  void note_no_verdict(OffsetRange offsets);
  void conclude(OffsetRange kept);
  void ask_waymarks(OffsetRange offsets);
  void read_last();
  void watch_timing();
  bool has_gone_on(OffsetRange kept) const;
  void set_aside(Offset from);

  Stream& stream_;
  Waymarks& waymarks_;
  /// The waymarks before this have been compared.
  Offset marks_end_;
  /// Where the entries that were found at the start end.
  Offset end_;
  std::optional<Offset> log_end_;
  /// The last of those entries, once it is known to lie beyond the log's.
  std::optional<log::Entry> last_;
  std::optional<TimingWatch> timing_watch_;
  /// Whether the instrument's timing stream has gone on from the restore.
  bool timing_went_on_ = false;
  /// The entry before this has been seen to agree, and that at `differs_` is of another history.
  Offset proven_;
  std::optional<Offset> differs_;
  /// Whether that entry has been held against another copy.
  bool has_rival_ = false;
  /// Those that cannot be compared, and how many tries in a row have met such.
  log::Ranges unknown_;
  size_t misses_ = 0;
  /// Those of them that a partner has deleted too, and so holds but cannot give.
  log::Ranges deleted_by_both_;
  /// Before this, the log keeps nothing and no partner has anything else.
  Offset uncontested_;
  /// The lower of the two sides' reaches, at the offsets that have been tried and did not agree.
  std::map<Offset, Pulse> reaches_;
  bool asked_log_ = false;
  bool needs_partners_ = false;
  bool done_;
  Pending step_;
};

}  // namespace halvard::archive
