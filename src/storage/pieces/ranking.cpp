#include "storage/pieces/ranking.hpp"

#include <algorithm>

#include "base/planted.hpp"
#include "runtime/durations.hpp"

namespace halvard::pieces {
namespace {

/// A host that is not the stripe's own counts as at least so slow. Its copy is one more in the end,
/// so it is worth sending only where a keeper takes over twice as long as a quick one.
constexpr int64_t kStepsOfSpare = 1;
/// A host is behind once it has owed a receipt for so many of the hedge's waits.
constexpr int kWaitsUntilBehind = 4;

Attempt attempt_of(const Attempts& attempts, const Address& host) {
  const auto found = attempts.find(host);
  return found == attempts.end() ? Attempt{} : found->second;
}

}  // namespace

size_t receipts(const Attempts& attempts) {
  const auto count =
      std::ranges::count_if(attempts, [](const auto& item) { return item.second.signature != 0; });
  return static_cast<size_t>(count) + (count > 0 && planted(Bug::kListedWithOneReceipt) ? 1 : 0);
}

bool has_answered(const Attempts& attempts, const Address& host) {
  return attempt_of(attempts, host).answered();
}

void Ranking::set_layout(const Layout& layout) {
  stripes_.clear();
  keepers_.clear();
  racks_.clear();
  for (size_t host = 0; host < std::min(layout.hosts.size(), layout.racks.size()); ++host) {
    racks_[layout.hosts[host]] = layout.racks[host];
  }
  for (const Stripe& stripe : layout.stripes) {
    keepers_.insert(stripe.keepers.begin(), stripe.keepers.end());
    std::vector<Host>& hosts = stripes_.emplace_back();
    for (const Address& keeper : stripe.keepers) hosts.push_back({keeper, hosts.size(), true});
    // Each stripe starts elsewhere among the others, so that a slow host's load falls on many.
    for (size_t step = 0; step < layout.hosts.size(); ++step) {
      const Address& host = layout.hosts[(kCopies * stripes_.size() + step) % layout.hosts.size()];
      if (std::ranges::count(stripe.keepers, host) == 0)
        hosts.push_back({host, hosts.size(), false});
    }
  }
}

size_t Ranking::sharing_a_rack(const Address& host, const std::vector<Address>& others) const {
  const auto own = racks_.find(host);
  if (own == racks_.end()) return 0;
  return static_cast<size_t>(std::ranges::count_if(others, [&](const Address& other) {
    const auto rack = racks_.find(other);
    return rack != racks_.end() && rack->second == own->second;
  }));
}

bool Ranking::is_behind(const Address& host) const {
  return delays_.owing_for(host) > kWaitsUntilBehind * usual_.value();
}

// What pieces usually take would be no measure: two slow keepers of one stripe would set it.
Duration Ranking::step() const {
  if (keepers_.empty()) return kLeastPatience;
  std::vector<Duration> delays;
  delays.reserve(keepers_.size());
  for (const Address& keeper : keepers_) delays.push_back(delay(keeper));
  const auto quick = delays.begin() + static_cast<ptrdiff_t>((delays.size() - 1) / 3);
  std::ranges::nth_element(delays, quick);
  return kLeastPatience / 2 + *quick;
}

void Ranking::sort(std::vector<Host>& hosts) const {
  const Duration unit = step();
  for (Host& host : hosts) {
    host.doubted = doubted_.contains(host.address);
    host.steps = std::max(delay(host.address) / unit, host.keeper ? 0 : kStepsOfSpare);
  }
  std::ranges::sort(hosts, {}, [relay = hosts.front().place](const Host& host) {
    return std::tuple(host.doubted, host.steps, !host.keeper, host.place != relay, host.place);
  });
}

std::vector<Address> Ranking::route(uint32_t stripe, const Attempts& attempts,
                                    const std::function<bool(const Address&)>& reachable) {
  std::vector<Host>& ranked = stripes_[stripe % stripes_.size()];
  sort(ranked);
  std::vector<const Host*> hosts;
  for (const Host& host : ranked) {
    if (!has_answered(attempts, host.address) && reachable(host.address)) hosts.push_back(&host);
  }
  // A piece that goes again tries each host in turn.
  const auto tries = [&](const Host* host) {
    const Attempt attempt = attempt_of(attempts, host->address);
    return std::tuple(attempt.relayed, is_behind(host->address), attempt.passed_to);
  };
  if (!attempts.empty()) std::ranges::stable_sort(hosts, {}, tries);

  std::vector<Address> holders;
  for (const auto& [host, attempt] : attempts) {
    if (attempt.signature != 0) holders.push_back(host);
  }
  const size_t copies = kCopies - std::min(receipts(attempts), kQuorum);
  std::vector<Address> route;
  while (route.size() < copies && !hosts.empty()) {
    const Host* const best = hosts.front();
    const auto cost = [&](const Host* host) {
      const bool last_to_keeper =
          route.size() + 1 == copies && host->keeper && tries(host) == std::tuple(0U, false, false);
      const bool less_fit = tries(host) > tries(best) || (host->doubted && !best->doubted);
      return std::tuple(less_fit && !last_to_keeper, sharing_a_rack(host->address, holders),
                        !last_to_keeper);
    };
    const auto next = std::ranges::min_element(hosts, {}, cost);
    route.push_back(holders.emplace_back((*next)->address));
    hosts.erase(next);
  }
  return route;
}

}  // namespace halvard::pieces
