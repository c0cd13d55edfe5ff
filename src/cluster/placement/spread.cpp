#include "cluster/placement/spread.hpp"

#include <algorithm>
#include <ranges>
#include <tuple>

#include "model/racks/rack_rule.hpp"

namespace halvard::cluster {
namespace {

class Spreader {
 public:
  Spreader(std::span<Unit> units, std::span<HostRoom> hosts) : hosts_(hosts) {
    const size_t rack_count = std::ranges::max(hosts, {}, &HostRoom::rack).rack + 1;
    for (Unit& unit : units) {
      on_host_.resize(std::max(on_host_.size(), unit.family + 1), Counts(hosts.size()));
      in_rack_.resize(on_host_.size(), Counts(rack_count));
      sizes_.resize(on_host_.size());
      ++sizes_[unit.family];
      if (unit.host) put(unit, *unit.host);
    }
  }

  void place(Unit& unit) { put(unit, best_for(unit)); }

  /// Each move lowers the sum of the costs, so moving comes to an end.
  bool improve(Unit& unit, Moves moves) {
    const size_t before = take(unit);
    const size_t best = best_for(unit);
    const bool gains = moves == Moves::kIfBetter ? cost(unit, best) < cost(unit, before)
                                                 : crowding(unit, best) < crowding(unit, before);
    put(unit, gains ? best : before);
    return unit.host != before;
  }

  /// What its host costs it. The unit that pays most is the first to move.
  auto present_cost(const Unit& unit) const { return cost(unit, unit.host.value_or(0)); }

 private:
  using Counts = std::vector<size_t>;

  std::tuple<racks::Crowding, bool, bool, size_t> cost(const Unit& unit, size_t host) const {
    const HostRoom& room = hosts_[host];
    return {crowding(unit, host), room.avoided, unit.preferred != host, room.load};
  }

  /// A rack counts only past half of the family. Equal parts would overload a small rack's hosts.
  racks::Crowding crowding(const Unit& unit, size_t host) const {
    const size_t half = std::max<size_t>(sizes_[unit.family] / 2, 1);
    const size_t in_rack = in_rack_[unit.family][hosts_[host].rack] + 1;
    return {on_host_[unit.family][host], in_rack - std::min(in_rack, half)};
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
  /// By family.
  Counts sizes_;
  std::vector<Counts> on_host_;
  std::vector<Counts> in_rack_;
};

}  // namespace

void spread_units(std::span<Unit> units, std::span<HostRoom> hosts, Moves moves) {
  Spreader spreader(units, hosts);
  std::vector<Unit*> order;
  for (Unit& unit : units) order.push_back(&unit);
  std::ranges::stable_sort(order, std::greater(), &Unit::weight);
  for (Unit* unit : order) {
    if (!unit->host) spreader.place(*unit);
  }
  while (moves != Moves::kNever) {
    std::ranges::stable_sort(order, std::greater(),
                             [&](const Unit* unit) { return spreader.present_cost(*unit); });
    if (std::ranges::none_of(order, [&](Unit* unit) { return spreader.improve(*unit, moves); }))
      break;
  }
}

}  // namespace halvard::cluster
