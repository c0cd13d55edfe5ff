#include "storage/log/membership.hpp"

#include <algorithm>

namespace halvard::log {

Quorum best_quorum(Peers& peers, const std::vector<Address>& preferred) {
  Quorum quorum;
  for (const bool room : {true, false}) {
    for (const Address& address : preferred) {
      const Peer& peer = *peers.find(address);
      const bool fit = peer.alive() && !peer.status().failed && peer.status().room == room;
      if (fit && quorum.size() < kCopies) quorum.push_back({address, peer.status().boot});
    }
  }
  if (quorum.size() < kSyncsToCommit) return {};
  std::ranges::sort(quorum);
  return quorum;
}

std::vector<Address> nodes_for(const Quorum& quorum, const std::vector<Address>& others) {
  std::vector<Address> nodes;
  for (const Member& member : quorum) nodes.push_back(member.address);
  for (const Address& other : others) {
    if (nodes.size() < kCopies && std::ranges::count(nodes, other) == 0) nodes.push_back(other);
  }
  std::ranges::sort(nodes);
  return nodes;
}

}  // namespace halvard::log
