#include "model/racks/rack_rule.hpp"

#include <map>

namespace halvard::racks {
namespace {

using Level = uint64_t Site::*;

size_t count_different(std::span<const Site> sites, Level level) {
  std::vector<uint64_t> numbers;
  numbers.reserve(sites.size());
  for (const Site& site : sites) numbers.push_back(site.*level);
  std::ranges::sort(numbers);
  return static_cast<size_t>(std::unique(numbers.begin(), numbers.end()) - numbers.begin());
}

/// The first holder without whose host or rack fewer than `needed` are left.
std::optional<size_t> find_vital(std::span<const Site> holders, size_t needed, Level level) {
  for (size_t holder = 0; holder < holders.size(); ++holder) {
    const auto lost = std::ranges::count(holders, holders[holder].*level, level);
    if (holders.size() - static_cast<size_t>(lost) < needed) return holder;
  }
  return std::nullopt;
}

}  // namespace

Crowding crowding(Site site, std::span<const Site> holders) {
  return {static_cast<size_t>(std::ranges::count(holders, site.host, &Site::host)),
          static_cast<size_t>(std::ranges::count(holders, site.rack, &Site::rack))};
}

std::vector<size_t> in_turns(std::span<const Site> sites) {
  std::map<uint64_t, size_t> on_host;
  std::map<uint64_t, size_t> in_rack;
  std::vector<Crowding> turns;
  std::vector<size_t> order;
  for (const Site& site : sites) {
    order.push_back(turns.size());
    const size_t earlier = on_host[site.host]++;
    turns.push_back({earlier, earlier == 0 ? in_rack[site.rack]++ : 0});
  }
  std::ranges::stable_sort(order, {}, [&](size_t place) { return turns[place]; });
  return order;
}

std::optional<Weakness> weakest_point(std::span<const Site> holders, size_t needed) {
  if (const auto holder = find_vital(holders, needed, &Site::host))
    return Weakness{Loss::kHost, *holder};
  if (const auto holder = find_vital(holders, needed, &Site::rack))
    return Weakness{Loss::kRack, *holder};
  return std::nullopt;
}

Loss outlasted_by(std::span<const Site> holders, size_t needed) {
  const std::optional<Weakness> weakest = weakest_point(holders, needed);
  if (!weakest) return holders.empty() ? Loss::kNothing : Loss::kRack;
  return weakest->loss == Loss::kRack ? Loss::kHost : Loss::kNothing;
}

Rule::Rule(std::span<const Site> sites)
    : racks_(count_different(sites, &Site::rack)), hosts_(count_different(sites, &Site::host)) {}

Loss Rule::best_outlasted(size_t holders, size_t needed) const {
  const auto can_spare_one_of = [&](size_t places) {
    return places > 0 && holders - (holders + places - 1) / places >= needed;
  };
  if (can_spare_one_of(racks_)) return Loss::kRack;
  return can_spare_one_of(hosts_) ? Loss::kHost : Loss::kNothing;
}

std::optional<Weakness> Rule::weakness(std::span<const Site> holders, size_t needed) const {
  const std::optional<Weakness> weakest = weakest_point(holders, needed);
  return weakest && weakest->loss <= best_outlasted(holders.size(), needed) ? weakest
                                                                            : std::nullopt;
}

bool Rule::is_enough(std::span<const Site> holders) const {
  return std::ranges::any_of(holders,
                             [&](Site site) { return witness(site) != witness(holders.front()); });
}

}  // namespace halvard::racks
