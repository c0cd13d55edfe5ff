#pragma once

// What goes into a step, and what comes out.

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "adapters/kafka/cursor.hpp"
#include "adapters/kafka/splitter.hpp"
#include "base/pulse_ranges.hpp"
#include "formats/commands.hpp"

namespace halvard::kafka {

/// How far a time may be ahead of a clock before that is worth a doubt.
inline constexpr int64_t kMaxClockLeadNs = Duration(10s).count();

/// A silence up to this long, or as long as producers are waited for, is taken for pulses with no
/// events.
inline constexpr int64_t kMaxEmptyNs = Duration(60s).count();

/// From 1980 to 2100. A time in the wrong unit is not.
constexpr bool is_date(int64_t time_ns) {
  return time_ns >= 315'532'800'000'000'000 && time_ns < 4'102'444'800'000'000'000;
}

template <class T>
T for_kind(SourceKind kind, const ByKind<T>& values, T otherwise) {
  if (kind == SourceKind::kDetector) return values.detectors;
  return kind == SourceKind::kMonitor ? values.monitors : otherwise;
}

struct Record {
  Origin origin;
  /// Kafka's own timestamp.
  int64_t written_ns = 0;
  std::span<const uint8_t> value;

  uint64_t digest() const {
    constexpr size_t kDigestedBytes = 256;
    return checksum(value.first(std::min(value.size(), kDigestedBytes)), written_ns + value.size());
  }
};

/// Something that the bridge could not pass on as it came.
struct Incident {
  Origin origin;
  /// One of the kinds in docs/reference/kafka.md.
  std::string kind;
  std::string cause;
  int64_t time_ns = 0;
  /// How many events are not counted.
  uint64_t events = 0;
  /// If something is left out and not saved either, the source in whose record that is noted.
  std::optional<SourceIndex> omitted_from;
  /// If Halvard refused a reading, whose it was.
  std::string refused_sensor;
  /// If that was for its unit, the one that the sensor has.
  std::optional<std::string> sensor_unit;
};

/// A step's incidents of one kind and source, as the run's record gets them.
struct Omission {
  SourceIndex source = 0;
  Pulse pulse;
  uint64_t events = 0;
  std::string cause;
  /// As `pulse`, but no later than the last that is numbered.
  Pulse noted_at;
};

struct NumberedPulse {
  PulseInfo info;
  /// False if there is a timing topic, and it did not tell all of this pulse.
  bool declared = true;
  /// Whether Kafka may have lost some of its events.
  ByKind<bool> lost;
  std::vector<Piece> pieces;
  std::vector<Reading> readings;
  /// The message of each reading.
  std::vector<Origin> reading_origins;
};

/// Events of a pulse that an earlier step numbered.
struct Addition {
  Pulse pulse;
  Piece piece;
  /// Whether the pulse was already closed for them.
  bool late = false;
};

/// What a step closes of one source.
struct Closing {
  /// The first pulse that still takes events, before the step and after it.
  Pulse was_open = Pulse::max();
  Pulse open = Pulse::max();
  /// Those between that lack messages of a producer.
  PulseRanges lost;
  bool is_presumed = false;
};

struct RunOrder {
  Origin origin;
  Command command;
};

struct Yield {
  /// With consecutive IDs.
  std::vector<NumberedPulse> pulses;
  std::vector<Addition> additions;
  /// Events whose times lie in the future, so that their pulse is not known.
  std::vector<Piece> unplaced;
  /// For each source that has events.
  std::map<SourceIndex, Closing> closings;
  /// Every pulse before this time has been numbered.
  int64_t passed_ns = 0;
  /// Pulses that were numbered and open when it turned out that Kafka lost some of their events.
  ByKind<PulseRange> lost_open;
  std::vector<RunOrder> orders;
  std::vector<Incident> incidents;
  std::vector<Omission> omissions;

  bool empty() const {
    const auto moves = [](const auto& one) { return one.second.open != one.second.was_open; };
    return pulses.empty() && additions.empty() && std::ranges::none_of(closings, moves) &&
           orders.empty() && incidents.empty() && omissions.empty();
  }
};

}  // namespace halvard::kafka
