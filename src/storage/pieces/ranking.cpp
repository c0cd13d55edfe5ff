#include "storage/pieces/ranking.hpp"

#include <algorithm>
#include <ranges>

#include "base/planted.hpp"
#include "runtime/durations.hpp"
#include "storage/log/placement.hpp"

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

bool has_answered(const Attempts& attempts, const Address& host) {
  return attempt_of(attempts, host).answered();
}

void Ranking::set_layout(const Layout& layout) {
  stripes_.clear();
  keepers_.clear();
  sites_.clear();
  copies_ = std::clamp<size_t>(layout.copies, kQuorum, kCopies);
  // A stripe's keepers are in three racks if there are so many, so the layout shows the rule.
  std::vector<racks::Site> sites;
  for (size_t host = 0; host < layout.hosts.size(); ++host) {
    sites.push_back({host < layout.racks.size() ? layout.racks[host] : host, host});
    sites_[layout.hosts[host]] = sites.back();
  }
  rule_ = planted(Bug::kPieceInOneRack) ? racks::Rule() : racks::Rule(sites);
  for (const Stripe& stripe : layout.stripes) {
    // A spare's are mostly sent nothing, and would seem quick.
    for (const Address& keeper : stripe.keepers | std::views::take(copies_)) {
      if (!layout.is_spare(stripe)) keepers_.insert(keeper);
    }
    std::vector<Host>& hosts = stripes_.emplace_back();
    for (const Address& keeper : stripe.keepers)
      hosts.push_back({keeper, site(keeper), hosts.size()});
    // Each stripe starts elsewhere among the others, so that a slow host's load falls on many.
    for (size_t step = 0; step < layout.hosts.size(); ++step) {
      const Address& host = layout.hosts[(kCopies * stripes_.size() + step) % layout.hosts.size()];
      if (std::ranges::count(stripe.keepers, host) == 0)
        hosts.push_back({host, site(host), hosts.size()});
    }
  }
}

racks::Site Ranking::site(const Address& host) const {
  const auto found = sites_.find(host);
  return found == sites_.end() ? racks::Site{log::spread(host), log::spread(host)} : found->second;
}

std::vector<racks::Site> Ranking::signers(const Attempts& attempts) const {
  std::vector<racks::Site> sites;
  sites.reserve(kCopies);
  for (const auto& [host, attempt] : attempts) {
    if (attempt.signature != 0) sites.push_back(site(host));
  }
  return sites;
}

bool Ranking::is_enough(std::span<const racks::Site> sites) const {
  return planted(Bug::kListedWithOneReceipt) ? !sites.empty() : rule_.is_enough(sites);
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

std::vector<Address> Ranking::route(uint32_t stripe, std::span<const Address> keepers,
                                    const Attempts& attempts,
                                    const std::function<bool(const Address&)>& reachable) {
  std::vector<Host>& ranked = stripes_[stripe % stripes_.size()];
  for (Host& host : ranked) host.keeper = std::ranges::count(keepers, host.address) != 0;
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

  std::vector<racks::Site> holders = signers(attempts);
  // A relay that has yet to answer may be cut off with its whole rack, so the next is from another.
  std::vector<racks::Site> relays = holders;
  for (const auto& [host, attempt] : attempts) {
    if (attempt.relayed > 0 && !attempt.answered()) relays.push_back(site(host));
  }
  const size_t copies = holders.empty() ? copies_ : copies_ - 1;
  std::vector<Address> route;
  std::vector<const Host*> useful;
  while (route.size() < copies) {
    useful = hosts;
    if (!holders.empty() && !rule_.is_enough(holders)) {
      std::erase_if(useful, [&](const Host* host) {
        return rule_.witness(host->site) == rule_.witness(holders.front());
      });
    }
    if (useful.empty()) break;
    const Host* const best = useful.front();
    const auto cost = [&](const Host* host) {
      const bool last_to_keeper = copies_ > kQuorum && route.size() + 1 == copies && host->keeper &&
                                  tries(host) == std::tuple(0U, false, false);
      const bool less_fit = tries(host) > tries(best) || (host->doubted && !best->doubted);
      return std::tuple(less_fit && !last_to_keeper,
                        racks::crowding(host->site, route.empty() ? relays : holders),
                        !last_to_keeper);
    };
    const Host* const next = std::ranges::min(useful, {}, cost);
    route.push_back(next->address);
    holders.push_back(next->site);
    std::erase(hosts, next);
  }
  return route;
}

}  // namespace halvard::pieces
