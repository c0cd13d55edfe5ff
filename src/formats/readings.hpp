#pragma once

// What sources send besides events.

#include <cstdint>
#include <string>

#include "base/codec.hpp"
#include "base/ids.hpp"

namespace halvard {

struct PulseInfo {
  Pulse pulse;
  int64_t time_ns = 0;
  double charge_uah = 0;
  uint32_t veto_bits = 0;
  /// Whether the bits overlap the veto mask in force.
  bool vetoed = false;
  /// How many IDs just before it were skipped, as for pulses that went to another target. They
  /// count as time. It is 0 after over a second's worth, which is an outage or a jump.
  uint32_t skipped = 0;
  bool operator==(const PulseInfo&) const = default;
  MSGPACK_DEFINE(pulse, time_ns, charge_uah, veto_bits, vetoed, skipped)
};

struct Reading {
  Pulse pulse;
  std::string name;
  double value = 0;
  /// When it was taken, or 0 for its pulse's time.
  int64_t time_ns = 0;
  /// If false, the sensor has no value from here on, and `value` means nothing.
  bool valid = true;
  bool operator==(const Reading&) const = default;
  MSGPACK_DEFINE(pulse, name, value, time_ns, valid)
};

}  // namespace halvard
