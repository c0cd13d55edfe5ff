#pragma once

// What sources send besides events.

#include <array>
#include <cmath>
#include <cstdint>
#include <optional>
#include <string>
#include <tuple>

#include "base/codec.hpp"
#include "base/ids.hpp"

namespace halvard {

struct PulseInfo {
  /// The bits of `held`: the run is paused, and its gate is shut.
  static constexpr uint8_t kPaused = 1;
  static constexpr uint8_t kGated = 2;

  Pulse pulse;
  int64_t time_ns = 0;
  double charge_uah = 0;
  uint32_t veto_bits = 0;
  /// Whether the bits overlap the veto mask in force, or it is held.
  bool vetoed = false;
  /// How many IDs just before it were skipped, as for pulses that went to another target. They
  /// count as time. It is 0 after over a second's worth, which is an outage or a jump.
  uint32_t skipped = 0;
  /// A state of the experiment, such as a flipper's, from 0. It holds until the next pulse.
  uint32_t period = 0;
  /// Why its run does not count it, or its time.
  uint8_t held = 0;
  /// Timing only presumes that it has heard of all its vetoes.
  bool presumed = false;
  bool operator==(const PulseInfo&) const = default;

  static auto fields(auto& it, auto&... more) {
    return msgpack::type::make_define_array(it.pulse, it.time_ns, it.charge_uah, it.veto_bits,
                                            it.vetoed, it.skipped, it.period, it.held, more...);
  }
  void msgpack_pack(auto& packer) const {
    presumed ? fields(*this, presumed).msgpack_pack(packer) : fields(*this).msgpack_pack(packer);
  }
  void msgpack_unpack(const msgpack::object& packed) {
    fields(*this, presumed).msgpack_unpack(packed);
  }
};

/// It cannot overflow, though a source may state any time at all.
inline double ns_between(int64_t from_ns, int64_t to_ns) {
  return static_cast<double>(static_cast<long double>(to_ns) - from_ns);
}

/// How well a reading's own pulse is known.
enum class Placing : uint8_t {
  /// `pulse` is in its own window.
  kExact,
  /// `pulse` is the latest that it can be, or else the best guess, and it is in force from there.
  kEstimated,
  /// Its own pulse had closed. `pulse` was the first open one, and it is in force from there.
  kLate,
  /// Nothing relates its clock to timing. `pulse` was the first open one. From there, neither it
  /// nor the reading before it is in force.
  kUnplaced,
};

inline constexpr std::array kPlacingNames{"exact", "estimated", "late", "unplaced"};

/// What a control system says of a reading. The first four are EPICS's severities.
enum class Alarm : uint8_t { kNone, kMinor, kMajor, kInvalid, kDisconnected };

inline constexpr std::array kAlarmNames{"none", "minor", "major", "invalid", "disconnected"};
inline constexpr size_t kMaxReadingTextBytes = 255;
inline constexpr int64_t kUnknownAge = INT64_MAX;

struct Reading {
  Pulse pulse;
  std::string name;
  double value = 0;
  /// When it was taken, or 0 for its pulse's time.
  int64_t time_ns = 0;
  /// If false, the sensor has no value from here on, as when it is disconnected, and `value` means
  /// nothing.
  bool valid = true;
  /// A source may state it, and is refused if the sensor has another. Ingest fills it in, unless it
  /// cannot tell which sensor was meant.
  std::optional<std::string> unit;

  // A source sets these three only to play recorded readings, and not the three after them.
  Placing placement = Placing::kExact;
  /// If it `has_range`, its own pulse is one of these two or between them. An era's first and
  /// last IDs stand for no bound.
  Pulse earliest;
  Pulse latest;
  /// That of the `Sensor` which it is of. Releases up to 14da856 stored none.
  std::optional<uint64_t> generation;
  /// Only in a frame: it is not known to be of the sensor that has its name in this window.
  bool of_other_sensor = false;
  /// Once it is in force, the time on timing's clock from which its age counts. 0 if not known.
  int64_t read_ns = 0;

  /// A source may set these two as well. With a text, `value` is NaN unless it numbers that text.
  std::optional<std::string> text;
  /// From `kInvalid` on, the reading is not valid.
  Alarm alarm = Alarm::kNone;
  /// For a value that was measured earlier and still stands: how old it already is at its pulse, or
  /// at the first of its range. So giving it again does not make it newer. It may be `kUnknownAge`.
  int64_t age_ns = 0;

  size_t text_bytes() const {
    return name.size() + (unit ? unit->size() : 0) + (text ? text->size() : 0);
  }
  bool has_range() const { return placement == Placing::kEstimated || placement == Placing::kLate; }
  /// The IDs that bound its range, as far as it has one and they are known.
  std::optional<uint64_t> earliest_id() const {
    return has_range() && id_of(earliest) != 0 ? std::optional(id_of(earliest)) : std::nullopt;
  }
  std::optional<uint64_t> latest_id() const {
    return has_range() && id_of(latest + 1) != 0 ? std::optional(id_of(latest)) : std::nullopt;
  }
  /// Compares what was read, and where it is placed.
  bool operator==(const Reading& other) const {
    const auto said = [](const Reading& one) {
      return std::tie(one.pulse, one.name, one.text, one.alarm, one.time_ns, one.valid,
                      one.placement, one.earliest, one.latest);
    };
    return said(*this) == said(other) &&
           (value == other.value || (std::isnan(value) && std::isnan(other.value)));
  }
  MSGPACK_DEFINE(pulse, name, value, time_ns, valid, unit, placement, earliest, latest, generation,
                 of_other_sensor, read_ns, text, alarm, age_ns)
};

}  // namespace halvard

MSGPACK_ADD_ENUM(halvard::Placing)
MSGPACK_ADD_ENUM(halvard::Alarm)
