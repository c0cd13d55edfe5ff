#pragma once

// How old an instrument's files and pulses are. No wall clock has a say: time is added up from the
// steady clock of whichever process keeps this. So an outage, or the loss of all this, can only
// make things seem younger than they are.

#include <msgpack/adaptor/set.hpp>

#include <set>
#include <vector>

#include "base/pulse_ranges.hpp"
#include "base/time.hpp"

namespace halvard::retention {

class Ages {
 public:
  /// Past this many, two neighbours become one, with the later time.
  static constexpr size_t kMaxMarks = 1024;
  /// Further runs begin to age when earlier ones have gone.
  static constexpr size_t kMaxRuns = 100'000;

  /// What had happened by some time.
  struct Mark {
    int64_t at_ns = 0;
    /// Every window before it was complete.
    Pulse counted;
    /// The runs that got a verified file since the mark before.
    std::set<RunId> filed;
    MSGPACK_DEFINE(at_ns, counted, filed)
  };

  Ages() = default;
  explicit Ages(Pulse published) : since_(published) {}

  void pass(Duration time) { now_ns_ += time.count(); }
  /// `filed` are all the runs that have a verified file and still have their events.
  void mark(Pulse counted, std::set<RunId> filed);
  /// All that is at least so old, as one mark.
  Mark older_than(Duration age) const;

  /// The first pulse that passed while this was kept.
  Pulse since() const { return since_; }
  /// Pulses in which no events outside runs are left.
  PulseRanges cleared;

  MSGPACK_DEFINE(now_ns_, marks_, since_, cleared)

 private:
  int64_t now_ns_ = 0;
  std::vector<Mark> marks_;
  Pulse since_;
};

}  // namespace halvard::retention
