#include "storage/log/membership.hpp"

#include <fmt/ranges.h>

#include <algorithm>

#include "storage/log/placement.hpp"

namespace halvard::log {
namespace {

/// A successor is outside the ring too, but beside a node that is in it.
bool is_drained(const Roster& roster, const Address& node) {
  return is_retired(roster, node) && std::ranges::none_of(roster.ring, [&](size_t log) {
           return site_of(roster, roster.logs[log]).host == site_of(roster, node).host;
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
      const auto witness = std::bind_front(&Peers::witness, &peers);
      std::erase_if(choices, [&](const Address& node) {
        return std::ranges::count(taken, witness(node), witness) > 0;
      });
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

std::vector<Address> addresses_of(const Quorum& quorum) {
  std::vector<Address> addresses;
  addresses.reserve(quorum.size());
  for (const Member& member : quorum) addresses.push_back(member.address);
  return addresses;
}

bool is_safer(const Roster& roster, const Quorum& one, const Quorum& other) {
  const auto worth = [&](const Quorum& quorum) {
    std::vector<Address> nodes = addresses_of(quorum);
    const std::vector<racks::Site> sites = sites_of(roster, nodes);
    std::erase_if(nodes, [&](const Address& node) { return is_retired(roster, node); });
    return std::tuple(racks::outlasted_by(sites, kSyncsToCommit), racks::outlasted_by(sites),
                      nodes.size());
  };
  return worth(one) > worth(other);
}

std::vector<Address> nodes_for(const Roster& roster, const Quorum& quorum,
                               const std::vector<Address>& others) {
  std::vector<Address> nodes = addresses_of(quorum);
  if (const auto third = apart_from(roster, nodes, others); third && nodes.size() < kCopies) {
    nodes.push_back(*third);
  }
  std::ranges::sort(nodes);
  return nodes;
}

std::optional<Address> apart_from(const Roster& roster, const std::vector<Address>& taken,
                                  const std::vector<Address>& choices) {
  const std::vector<racks::Site> sites = sites_of(roster, taken);
  const auto site = [&](const Address& node) { return site_of(roster, node); };
  const auto best = racks::best_next(choices, sites, site);
  if (best == choices.end() || racks::crowding(site(*best), sites).on_host > 0) return std::nullopt;
  return *best;
}

std::string weakness_of(const Peers& peers, const Chain& chain) {
  const auto vital_place = [&](const std::vector<Address>& nodes, size_t needed) -> const char* {
    const auto weakness = peers.rule().weakness(sites_of(peers.roster(), nodes), needed);
    if (!weakness) return nullptr;
    return weakness->loss == racks::Loss::kRack ? "rack" : "host";
  };
  if (chain.quorums.empty()) return {};
  if (chain.quorums.back().size() < copies_wanted(peers.roster())) {
    return "It is written to two log nodes, until a third answers.";
  }
  for (const Quorum& quorum : chain.quorums) {
    const std::vector<Address> members = addresses_of(quorum);
    for (size_t needed = 1; needed <= kSyncsToCommit; ++needed) {
      if (const char* place = vital_place(members, needed)) {
        return fmt::format(
            "It is written to {}, so losing one {} could stop it. It moves once another answers.",
            fmt::join(members, ", "), place);
      }
    }
  }
  for (const Segment& segment : chain.segments) {
    if (const char* place = vital_place(segment.nodes, 1)) {
      return fmt::format("One {} has all copies of some entries. They move once another answers.",
                         place);
    }
  }
  return {};
}

}  // namespace halvard::log
