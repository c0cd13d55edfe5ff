#pragma once

// Times that are taken on one machine and compared on another.

#include <cstdint>
#include <vector>

#include "base/codec.hpp"

namespace halvard {

/// As `Env::clock` gives it.
using ClockName = uint64_t;

/// Two machines' steady clocks drift apart by less than one part in so many.
inline constexpr int64_t kDriftParts = 5000;

/// A moment by both clocks of one machine. The wall clock may be wrong by any amount.
struct Moment {
  int64_t steady_ns = 0;
  int64_t wall_ns = 0;
  /// The name of the steady clock, or 0 if that is not known.
  ClockName clock = 0;
  /// It may have been earlier by up to this.
  int64_t leeway_ns = 0;
  MSGPACK_DEFINE(steady_ns, wall_ns, clock, leeway_ns)
};

/// A source asked an ingest for the time, and was told `told_ns`. The round trip bounds how their
/// steady clocks differ.
struct ClockMeeting {
  ClockName source = 0;
  ClockName ingest = 0;
  int64_t asked_ns = 0;
  int64_t answered_ns = 0;
  int64_t told_ns = 0;
  bool operator==(const ClockMeeting&) const = default;
  MSGPACK_DEFINE(source, ingest, asked_ns, answered_ns, told_ns)
};

/// One for each pair of clocks, with the newest last.
using ClockMeetings = std::vector<ClockMeeting>;

/// They travel in every entry, so the oldest give way.
inline constexpr size_t kMaxClockMeetings = 16;

/// Returns false if an earlier meeting of those clocks still bounds them more closely.
bool add_meeting(ClockMeetings& meetings, const ClockMeeting& meeting);

}  // namespace halvard
