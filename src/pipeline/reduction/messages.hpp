#pragma once

// A root asks one reducer to see a reduction through, and that one deals its jobs out to all. Each
// job's reply stands alone, so a job may go to several reducers and only one reply is added.

#include "formats/reduction.hpp"
#include "pipeline/reduction/pulse_notes.hpp"
#include "runtime/message.hpp"

namespace halvard::reduction {

/// It opens a link. An equal request joins the work that is under way.
struct Request {
  static constexpr MessageType kType = 0x0240;
  std::string instrument;
  /// A backfill's order. Any other is the body of the catalogue's entry `order_at`.
  std::optional<ReductionOrder> order;
  Offset order_at;
  LatePart late;
  MSGPACK_DEFINE(instrument, order, order_at, late)
};

/// It is sent a few times a second until the outcome.
struct Progress {
  static constexpr MessageType kType = 0x0241;
  uint64_t events = 0;
  /// It rises with anything that is read or counted.
  uint64_t steps = 0;
  MSGPACK_DEFINE(events, steps)
};

struct Outcome {
  static constexpr MessageType kType = 0x0242;
  /// Why there is no result, or empty.
  std::string failure;
  uint64_t events = 0;
  /// An encoded `ReductionResult`.
  Bytes result;
  /// That of the sensor of its axis, at its pulses.
  std::string axis_unit;
  MSGPACK_DEFINE(failure, events, result, axis_unit)
};

/// It opens a link for jobs, and is answered with a `Capacity`.
struct Hire {
  static constexpr MessageType kType = 0x0243;
  std::string instrument;
  ReductionOrder order;
  MSGPACK_DEFINE(instrument, order)
};

struct Capacity {
  static constexpr MessageType kType = 0x0244;
  /// The link may have this many unanswered.
  uint32_t jobs = 0;
  MSGPACK_DEFINE(jobs)
};

/// One stripe of one source's events in some windows.
struct Job {
  static constexpr MessageType kType = 0x0245;
  uint64_t id = 0;
  SourceIndex source = 0;
  /// It takes the pieces whose stripe is this, modulo `stripes`. Inline events are of the first.
  uint32_t stripe = 0;
  uint32_t stripes = 1;
  /// Consecutive, and with the order's vetoes.
  std::vector<Window> windows;
  PulseRanges not_live;
  /// How many the source's records have in those windows, over all stripes.
  uint64_t events = 0;
  /// If set, it is of the late events there instead.
  std::optional<LateSource> late;
  PulseNotes notes;
  MSGPACK_DEFINE(id, source, stripe, stripes, windows, not_live, events, late, notes)
};

struct JobReply {
  static constexpr MessageType kType = 0x0246;
  uint64_t id = 0;
  Counts counts;
  /// Why there are none, or empty.
  std::string failure;
  /// No other reducer would fare better.
  bool is_final = false;
  MSGPACK_DEFINE(id, counts, failure, is_final)
};

}  // namespace halvard::reduction
