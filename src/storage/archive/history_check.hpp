#pragma once

#include "storage/archive/stream.hpp"

namespace halvard::archive {

/// Finds out whether what an archive held at its start is the stream's own past. It need not be
/// after the cluster has been restored from a copy. Entries bear the time when they were taken and
/// their writer's state, so two histories that agree on one entry agree on all before it.
///
/// It compares the last entry that both sides have. If that differs, it searches for the first that
/// does, and moves the rest out of the way, untouched.
class HistoryCheck {
 public:
  explicit HistoryCheck(Stream& stream) : stream_(stream), end_(stream.files.end()) {}

  /// Takes the next step, if it can.
  void advance();
  bool done() const { return agreed_ >= end_; }
  /// The entries before this may be shown to others.
  Offset shown_end() const;

 private:
  void compare(Offset offset, const log::Entry& theirs);
  void set_aside();

  Stream& stream_;
  /// Where the entries that were found at the start end.
  Offset end_;
  /// No entry before this is known to differ, and `proven_` says whether one was seen to agree.
  Offset agreed_;
  bool proven_ = false;
  /// The first that is known to differ, and its reach.
  std::optional<Offset> differs_;
  Pulse reach_;
  Pending step_;
};

}  // namespace halvard::archive
