#include "adapters/generator/packets.hpp"

#include <algorithm>
#include <cmath>

namespace halvard::generator {
namespace {

/// Packets come in so many bursts a period at most, as from a card that gathers its interrupts.
constexpr double kBursts = 4;

}  // namespace

std::vector<PlannedPacket> plan_packets(size_t first, size_t end, PacketSizes sizes,
                                        PulseRandom pulse_random) {
  std::vector<PlannedPacket> packets;
  while (true) {
    const size_t events = sizes.least + pulse_random.next() % (sizes.most - sizes.least + 1);
    if (events >= end - first) break;
    const double filled = static_cast<double>(first + events) / static_cast<double>(end);
    packets.push_back({first, events, std::ceil(filled * kBursts) / kBursts});
    first += events;
  }
  packets.push_back({first, end - first});
  return packets;
}

}  // namespace halvard::generator
