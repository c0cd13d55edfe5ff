#pragma once

// What the bridge saves as the timing source's cursor.
//
// The bridge works in steps. A step reads each partition up to some offset, and then closes the
// pulses up to some time. Those choices depend on clocks and on the network, so they are saved
// before any of the step's events. What the step yields then follows from the cursor and Kafka's
// messages alone, and a new bridge can finish it.

#include <compare>
#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/codec.hpp"

namespace halvard::kafka {

inline constexpr uint32_t kCursorFormat = 1;

struct Partition {
  std::string topic;
  int32_t number = 0;
  auto operator<=>(const Partition&) const = default;
  MSGPACK_DEFINE(topic, number)
};

/// Where a message is. `partition` is a position in `Checkpoint::places`.
struct Origin {
  size_t partition = 0;
  int64_t offset = 0;
  auto operator<=>(const Origin&) const = default;
};

struct Place {
  Partition partition;
  /// The first offset that has not been read.
  int64_t next = 0;
  /// The earlier messages that are not done with. Going back from `next`, these are the lengths of
  /// stretches that are in turn done with and held.
  std::vector<int64_t> held;

  /// `offsets` rise, and lie before `next`.
  void set_held(const std::vector<int64_t>& offsets);
  std::vector<int64_t> held_offsets() const;
  /// The first offset that is still needed.
  int64_t first() const;
  MSGPACK_DEFINE(partition, next, held)
};

struct LastReading {
  int64_t time_ns = 0;
  double value = 0;
  MSGPACK_DEFINE(time_ns, value)
};

struct RunIdentity {
  std::string name;
  std::string job;
  MSGPACK_DEFINE(name, job)
};

/// How far pulses have been closed.
struct Progress {
  Pulse next_pulse;
  /// The time of the pulse before it, or 0.
  int64_t last_pulse_ns = 0;
  /// A pulse before this time is late. A run's start or stop up to this time has been ordered.
  int64_t closed_ns = 0;
  /// By sensor.
  std::map<std::string, LastReading> readings;
  /// The run that the bridge has started and not stopped.
  std::optional<RunIdentity> run;
  MSGPACK_DEFINE(next_pulse, last_pulse_ns, closed_ns, readings, run)
};

/// The state between two steps.
struct Checkpoint {
  std::vector<Place> places;
  Progress progress;
  MSGPACK_DEFINE(places, progress)
};

struct Step {
  /// For each place, the offset before which it reads.
  std::vector<int64_t> ends;
  /// The bridge's clock, which tells which times are in the future.
  int64_t now_ns = 0;
  /// Pulses up to this time are closed.
  int64_t horizon_ns = 0;
  MSGPACK_DEFINE(ends, now_ns, horizon_ns)
};

struct Cursor {
  uint32_t format = kCursorFormat;
  /// Of the settings that decide what a step yields.
  uint64_t fingerprint = 0;
  Checkpoint checkpoint;
  /// The step after the checkpoint, which may be unfinished.
  std::optional<Step> step;
  MSGPACK_DEFINE(format, fingerprint, checkpoint, step)
};

}  // namespace halvard::kafka
