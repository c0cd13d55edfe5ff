#include "cluster/placement/gateway_places.hpp"

#include <algorithm>
#include <ranges>

#include "cluster/facility/gateway_order.hpp"
#include "model/racks/rack_rule.hpp"

namespace halvard::cluster {
namespace {

/// The host that is so many steps further round.
size_t along(HostRing ring, size_t host, int steps) {
  const auto size = std::ssize(ring);
  const auto at = std::ranges::find(ring, host) - ring.begin() + steps;
  return ring[static_cast<size_t>((at % size + size) % size)];
}

/// The step from a gateway to the other of its pair.
int toward_partner(size_t gateway) {
  return gateway % kOwnGateways == 0 ? 1 : -1;
}

/// How many units are from `first` to `last` steps from a host.
ptrdiff_t count_near(std::span<const Unit> units, HostRing ring, size_t host, int first, int last) {
  ptrdiff_t count = 0;
  for (int step = first; step <= last; ++step) {
    count += std::ranges::count(units, along(ring, host, step), &Unit::host);
  }
  return count;
}

}  // namespace

void pair_gateways(std::span<Unit> gateways, std::span<const Unit> etcds, HostRing ring,
                   std::span<const HostRoom> hosts) {
  const auto crowding = [&](size_t first) {
    return std::pair(
        count_near(gateways, ring, first, 0, 1),
        count_near(gateways, ring, first, -2, 3) + count_near(etcds, ring, first, -1, 2));
  };
  for (size_t index = 0; index + 1 < gateways.size(); index += kOwnGateways) {
    Unit& one = gateways[index];
    Unit& other = gateways[index + 1];
    if (one.host) other.preferred = along(ring, *one.host, 1);
    if (other.host) one.preferred = along(ring, *other.host, -1);
    if (one.host || other.host) continue;
    const size_t first = std::ranges::min(std::views::iota(size_t{0}, hosts.size()), {}, crowding);
    const size_t second = along(ring, first, 1);
    if (crowding(first).first > 0 || hosts[first].rack == hosts[second].rack) continue;
    one.host = first;
    other.host = second;
  }
}

void part_gateways(std::span<Unit> gateways, HostRing ring, std::span<const HostRoom> hosts) {
  for (size_t index = 0; index + 1 < gateways.size(); index += kOwnGateways) {
    const size_t first = gateways[index].host.value_or(0);
    std::vector<size_t> choices(ring.begin(), ring.end());
    const size_t neighbour = along(ring, first, 1);
    std::ranges::stable_sort(choices, {}, [&](size_t host) {
      return std::pair(std::ranges::count(gateways, host, &Unit::host), host != neighbour);
    });
    std::vector<size_t> pair{first, gateways[index + 1].host.value_or(0)};
    racks::part(pair, choices, [&](size_t host) { return racks::Site{hosts[host].rack, host}; });
    gateways[index + 1].host = pair.back();
  }
}

std::optional<size_t> host_for_root(std::span<const Unit> gateways, HostRing ring,
                                    size_t instrument, size_t root, std::optional<size_t> before) {
  if (instrument >= gateways.size() || root > 1) return std::nullopt;
  const size_t host = gateways[instrument].host.value_or(0);
  if (count_near(gateways, ring, host, 0, 0) > 1) return std::nullopt;
  if (!before) return root == 1 ? host : along(ring, host, 2 * toward_partner(instrument));
  const bool near = count_near(gateways.subspan(instrument, 1), ring, *before, -3, 3) > 0;
  return near ? before : std::nullopt;
}

}  // namespace halvard::cluster
