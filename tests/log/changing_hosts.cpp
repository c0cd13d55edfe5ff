#include "log/changing_hosts.hpp"

#include <set>

#include "storage/log/chain.hpp"

namespace halvard::sim {

void ChangingHosts::plan(World& world, log::Roster& roster, bool three_racks) {
  for (size_t node = 0; node < roster.logs.size(); ++node) {
    const bool shares = node >= log::kCopies && world.below(2) == 0;
    roster.machines.push_back(shares ? roster.machines[world.below(node)] : node);
    roster.ring.push_back(node);
  }
  for (const size_t machine : roster.machines)
    roster.racks.push_back(three_racks ? machine % 3 : machine);
  follow(roster);
}

void ChangingHosts::follow(log::Roster& roster) {
  latest_->roster = roster;
  roster.newer = std::bind_front(&ChangingHosts::after, latest_, 0);
}

bool ChangingHosts::toggle(size_t node) {
  std::vector<size_t> ring = latest_->roster.ring;
  if (std::erase(ring, node) == 0) ring.push_back(node);
  std::set<size_t> racks;
  for (const size_t member : ring) racks.insert(latest_->roster.racks[member]);
  if (racks.size() < log::kCopies) return false;
  latest_->roster.ring = std::move(ring);
  ++latest_->changes;
  return true;
}

void ChangingHosts::declare_racks(std::vector<size_t> racks) {
  latest_->roster.racks = std::move(racks);
  ++latest_->changes;
}

std::optional<log::Roster> ChangingHosts::after(const std::shared_ptr<Latest>& latest,
                                                uint64_t known) {
  if (known == latest->changes) return std::nullopt;
  log::Roster roster = latest->roster;
  roster.newer = std::bind_front(&ChangingHosts::after, latest, latest->changes);
  return roster;
}

}  // namespace halvard::sim
