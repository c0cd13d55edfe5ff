#pragma once

// How old an instrument's files and pulses are. No wall clock has a say: time is added up from the
// steady clock of whichever process keeps this. So an outage, or the loss of all this, can only
// make things seem younger than they are.

#include <map>
#include <set>
#include <string>
#include <vector>

#include "base/codec_sets.hpp"
#include "base/pulse_ranges.hpp"
#include "base/time.hpp"

namespace halvard::retention {

class Ages {
 public:
  /// Past this many, two neighbours become one, with the later time.
  static constexpr size_t kMaxMarks = 1024;
  /// Further runs begin to age when earlier ones have gone.
  static constexpr size_t kMaxRuns = 100'000;

  /// The entries of the frame stream before `end`, whose windows all end by `published`.
  struct Frames {
    Offset end;
    Pulse published;
    MSGPACK_DEFINE(end, published)
  };

  /// What had happened by some time.
  struct Mark {
    int64_t at_ns = 0;
    /// Every window before it was complete.
    Pulse counted;
    /// The runs that got a verified file since the mark before.
    std::set<RunId> filed;
    Frames frames;
    MSGPACK_DEFINE(at_ns, counted, filed, frames)
  };

  Ages() = default;
  explicit Ages(Pulse published) : since_(published) {}

  void pass(Duration time) { now_ns_ += time.count(); }
  /// `filed` are all the runs that have a verified file and still have their events.
  void mark(Pulse counted, std::set<RunId> filed, Frames frames = {});
  /// All that is at least so old, as one mark.
  Mark older_than(Duration age) const;
  /// Where the frames end that are at least so old, and have no pulse from `limit` on.
  Offset frames_older_than(Duration age, Pulse limit) const;

  /// Pulses in which no events outside runs are left.
  PulseRanges cleared;
  /// The frames before it have lost their bins.
  Offset bins_expired;
  /// By archiver, as last heard. The next exporter needs those of the ones that do not answer.
  std::map<std::string, uint64_t> archive_sizes;

  MSGPACK_DEFINE(now_ns_, marks_, since_, cleared, bins_expired, archive_sizes)

 private:
  int64_t now_ns_ = 0;
  std::vector<Mark> marks_;
  /// The first pulse that passed while this was kept. Only 69582fe8 goes by it.
  Pulse since_;
};

}  // namespace halvard::retention
