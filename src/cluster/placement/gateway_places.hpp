#pragma once

// Puts the writer and all readers of a frame's bins on three neighbours in the ring of log nodes,
// so that the bins cross the network only to be copied. A pair of gateways serves two instruments:
//
//   leader of 1 | gateway 0, standby of 0 | gateway 1, standby of 1 | leader of 0

#include <optional>
#include <span>

#include "cluster/placement/spread.hpp"

namespace halvard::cluster {

/// The hosts' numbers, in the order of their log nodes' ring.
using HostRing = std::span<const size_t>;

/// Gives each pair that has no host two neighbours, with room for a root on either side, if there
/// are any. A gateway whose partner has a host prefers the one next to it.
void pair_gateways(std::span<Unit> gateways, std::span<const Unit> etcds, HostRing ring,
                   std::span<const HostRoom> hosts);

/// Moves the second of each pair that shares a host or a rack, if another is there. All have hosts.
void part_gateways(std::span<Unit> gateways, HostRing ring, std::span<const HostRoom> hosts);

/// The host that a root prefers, if any. One that was near there `before` stays, since archives
/// move with it.
std::optional<size_t> host_for_root(std::span<const Unit> gateways, HostRing ring,
                                    size_t instrument, size_t root, std::optional<size_t> before);

}  // namespace halvard::cluster
