#include "log/placement.hpp"

#include <algorithm>

#include "log/chain.hpp"

namespace halvard::log {

std::vector<Address> preferred_nodes(const Roster& roster, std::string_view stream) {
  std::vector<Address> nodes = roster.logs;
  if (nodes.size() <= kCopies) return nodes;
  const auto busy = std::ranges::find(roster.busy_streams, stream);
  const uint64_t seat = busy == roster.busy_streams.end()
                            ? spread(stream)
                            : kCopies * static_cast<uint64_t>(busy - roster.busy_streams.begin());
  std::ranges::rotate(nodes, nodes.begin() + static_cast<ptrdiff_t>(seat % nodes.size()));
  // The spares come in an order of the stream's own, so a lost node's load falls on all others.
  std::ranges::sort(nodes.begin() + kCopies, nodes.end(), {},
                    [&](const Address& node) { return spread(node, spread(stream)); });
  return nodes;
}

uint64_t spread(std::string_view name, uint64_t seed) {
  return checksum({reinterpret_cast<const uint8_t*>(name.data()), name.size()}, seed);
}

}  // namespace halvard::log
