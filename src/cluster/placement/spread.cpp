#include "cluster/placement/spread.hpp"

#include <algorithm>
#include <ranges>
#include <tuple>

namespace halvard::cluster {
namespace {

class Spreader {
 public:
  Spreader(std::span<Unit> units, std::span<HostRoom> hosts, bool racks)
      : hosts_(hosts), racks_(racks) {
    const size_t rack_count = std::ranges::max(hosts, {}, &HostRoom::rack).rack + 1;
    for (Unit& unit : units) {
      on_host_.resize(std::max(on_host_.size(), unit.family + 1), Counts(hosts.size()));
      in_rack_.resize(on_host_.size(), Counts(rack_count));
      if (unit.host) put(unit, *unit.host);
    }
  }

  void place(Unit& unit) { put(unit, best_for(unit)); }

  /// Each move lowers the sum of the costs, so moving comes to an end.
  bool improve(Unit& unit) {
    const size_t before = take(unit);
    const size_t best = best_for(unit);
    put(unit, cost(unit, best) < cost(unit, before) ? best : before);
    return unit.host != before;
  }

  /// What its host costs it. The unit that pays most is the first to move.
  auto present_cost(const Unit& unit) const { return cost(unit, unit.host.value_or(0)); }

 private:
  using Counts = std::vector<size_t>;

  std::tuple<size_t, bool, size_t, bool, size_t> cost(const Unit& unit, size_t host) const {
    const HostRoom& room = hosts_[host];
    return {on_host_[unit.family][host], room.avoided,
            racks_ ? in_rack_[unit.family][room.rack] : 0, unit.preferred != host, room.load};
  }

  size_t best_for(const Unit& unit) const {
    return std::ranges::min(std::views::iota(size_t{0}, hosts_.size()), {},
                            [&](size_t host) { return cost(unit, host); });
  }

  void put(Unit& unit, size_t host) {
    unit.host = host;
    hosts_[host].load += unit.weight;
    ++on_host_[unit.family][host];
    ++in_rack_[unit.family][hosts_[host].rack];
  }

  size_t take(const Unit& unit) {
    const size_t host = unit.host.value_or(0);
    hosts_[host].load -= unit.weight;
    --on_host_[unit.family][host];
    --in_rack_[unit.family][hosts_[host].rack];
    return host;
  }

  std::span<HostRoom> hosts_;
  bool racks_;
  /// By family.
  std::vector<Counts> on_host_;
  std::vector<Counts> in_rack_;
};

}  // namespace

void spread_units(std::span<Unit> units, std::span<HostRoom> hosts, SpreadRules rules) {
  Spreader spreader(units, hosts, rules.racks);
  std::vector<Unit*> order;
  for (Unit& unit : units) order.push_back(&unit);
  std::ranges::stable_sort(order, std::greater(), &Unit::weight);
  for (Unit* unit : order) {
    if (!unit->host) spreader.place(*unit);
  }
  while (rules.moves) {
    std::ranges::stable_sort(order, std::greater(),
                             [&](const Unit* unit) { return spreader.present_cost(*unit); });
    if (std::ranges::none_of(order, [&](Unit* unit) { return spreader.improve(*unit); })) break;
  }
}

}  // namespace halvard::cluster
