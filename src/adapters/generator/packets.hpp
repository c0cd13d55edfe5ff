#pragma once

#include <cstddef>
#include <vector>

#include "adapters/generator/pulse_random.hpp"

namespace halvard::generator {

/// How many events a readout puts in a packet. A pulse's last may have fewer.
struct PacketSizes {
  size_t least = 1000;
  size_t most = 12'000;
};

/// A stretch of one pulse's events.
struct PlannedPacket {
  size_t first = 0;
  size_t events = 0;
  /// The part of the period that has passed when it is sent.
  double due = 1;
};

/// Cuts the events from `first` up to `end` into packets. There is at least one.
std::vector<PlannedPacket> plan_packets(size_t first, size_t end, PacketSizes sizes,
                                        PulseRandom pulse_random);

}  // namespace halvard::generator
