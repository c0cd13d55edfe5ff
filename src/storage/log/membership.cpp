#include "storage/log/membership.hpp"

#include <algorithm>

#include "storage/log/placement.hpp"

namespace halvard::log {
namespace {

/// A successor is outside the ring too, but beside a node that is in it.
bool is_drained(const Roster& roster, const Address& node) {
  return is_retired(roster, node) && std::ranges::none_of(roster.ring, [&](size_t log) {
           return machine_of(roster, roster.logs[log]) == machine_of(roster, node);
         });
}

}  // namespace

Quorum best_quorum(Peers& peers, std::vector<Address> preferred, const std::set<Address>& late) {
  const Roster& roster = peers.roster();
  std::map<std::tuple<bool, bool, bool>, std::vector<Address>> by_fitness;
  for (Address& address : preferred) {
    const Peer& peer = *peers.find(address);
    if (!peer.alive() || peer.status().failed || is_drained(roster, address)) continue;
    const std::tuple fitness(!peer.status().room, late.contains(address),
                             is_retired(roster, address));
    by_fitness[fitness].push_back(std::move(address));
  }
  Quorum quorum;
  std::vector<Address> taken;
  for (auto [fitness, choices] : by_fitness) {
    while (taken.size() < kCopies) {
      // No commit waits for a third member, so its rack matters more than its being late.
      if (const auto slow = by_fitness.find({std::get<0>(fitness), true, std::get<2>(fitness)});
          slow != by_fitness.end() && taken.size() == kSyncsToCommit) {
        std::ranges::copy(slow->second, std::back_inserter(choices));
      }
      const std::optional<Address> next = apart_from(roster, taken, choices);
      if (!next) break;
      taken.push_back(*next);
      quorum.push_back({*next, peers.find(*next)->status().boot});
    }
  }
  if (quorum.size() < kSyncsToCommit) return {};
  std::ranges::sort(quorum);
  return quorum;
}

size_t lasting_members(const Roster& roster, const Quorum& quorum) {
  return static_cast<size_t>(std::ranges::count_if(
      quorum, [&](const Member& member) { return !is_retired(roster, member.address); }));
}

std::vector<Address> nodes_for(const Roster& roster, const Quorum& quorum,
                               const std::vector<Address>& others) {
  std::vector<Address> nodes;
  for (const Member& member : quorum) nodes.push_back(member.address);
  if (const auto third = apart_from(roster, nodes, others); third && nodes.size() < kCopies) {
    nodes.push_back(*third);
  }
  std::ranges::sort(nodes);
  return nodes;
}

std::optional<Address> apart_from(const Roster& roster, const std::vector<Address>& taken,
                                  const std::vector<Address>& choices) {
  const auto neighbours = [&](const Address& node) { return neighbours_of(roster, node, taken); };
  const auto best = std::ranges::min_element(choices, {}, neighbours);
  if (best == choices.end() || neighbours(*best).first > 0) return std::nullopt;
  return *best;
}

}  // namespace halvard::log
