#include "cluster/placement/even_copies.hpp"

#include <algorithm>
#include <cstdint>
#include <map>
#include <numeric>
#include <ranges>
#include <set>
#include <tuple>
#include <utility>

namespace halvard::cluster {
namespace {

/// A host with over this much of the mean work is hot.
constexpr double kHotLoad = 1.2;

class CopyLoads {
 public:
  CopyLoads(std::span<const HostRoom> hosts, const CopyHosts& copy_hosts)
      : copy_hosts_(copy_hosts) {
    for (const HostRoom& host : hosts) loads_.push_back(static_cast<int64_t>(host.load));
  }

  /// Adds a unit's copies, or with -1 takes them away. Returns how much the sum of the squares of
  /// the loads has risen.
  int64_t add(const Unit& unit, int sign) {
    Place& place = place_of(unit.family, unit);
    place.units += sign;
    const int64_t weight = sign * static_cast<int64_t>(unit.weight);
    int64_t rise = 0;
    for (const size_t host : place.copies) {
      rise += weight * (2 * loads_[host] + weight);
      loads_[host] += weight;
    }
    return rise;
  }

  int64_t swap(Unit& one, Unit& other) {
    int64_t rise = add(one, -1);
    rise += add(other, -1);
    std::swap(one.host, other.host);
    rise += add(one, 1);
    return rise + add(other, 1);
  }

  bool can_swap(const Unit& one, const Unit& other) {
    return one.weight == other.weight && place_of(one.family, other).units == 0 &&
           place_of(other.family, one).units == 0;
  }

 private:
  struct Place {
    std::vector<size_t> copies;
    int units = 0;
  };

  /// That of a family on the host of `beside`.
  Place& place_of(size_t family, const Unit& beside) {
    const size_t host = beside.host.value_or(0);
    const auto [place, is_new] = places_.try_emplace({family, host});
    if (is_new) place->second.copies = copy_hosts_(family, host);
    return place->second;
  }

  const CopyHosts& copy_hosts_;
  std::vector<int64_t> loads_;
  std::map<std::pair<size_t, size_t>, Place> places_;
};

}  // namespace

void even_out_copies(std::span<Unit> units, const std::vector<bool>& movable,
                     std::span<const HostRoom> hosts, const CopyHosts& copy_hosts) {
  CopyLoads loads(hosts, copy_hosts);
  for (const Unit& unit : units) loads.add(unit, 1);
  for (bool improved = true; std::exchange(improved, false);) {
    for (size_t one = 0; one < units.size(); ++one) {
      for (size_t other = 0; other < one && movable[one]; ++other) {
        if (!movable[other] || !loads.can_swap(units[one], units[other])) continue;
        if (loads.swap(units[one], units[other]) < 0) {
          improved = true;
        } else {
          loads.swap(units[one], units[other]);
        }
      }
    }
  }
}

void relieve_hot_hosts(std::span<Unit> units, const std::vector<bool>& movable,
                       std::span<const size_t> beside_copy, size_t hosts,
                       const CopyHosts& copy_hosts) {
  std::vector<int64_t> loads(hosts);
  std::multiset<std::pair<size_t, size_t>> families;
  // As `CopyLoads::add`.
  const auto add = [&](size_t one, size_t host, int sign) {
    const Unit& unit = units[one];
    int64_t rise = 0;
    for (const auto& [to, part] : {std::pair{host, unit.weight - beside_copy[one]},
                                   {copy_hosts(unit.family, host).front(), beside_copy[one]}}) {
      const int64_t weight = sign * static_cast<int64_t>(part);
      rise += weight * (2 * loads[to] + weight);
      loads[to] += weight;
    }
    return rise;
  };
  if (std::ranges::count(movable, true) == 0) return;
  for (size_t one = 0; one < units.size(); ++one) {
    add(one, units[one].host.value_or(0), 1);
    families.emplace(units[one].family, units[one].host.value_or(0));
  }
  const double most = kHotLoad * static_cast<double>(std::reduce(loads.begin(), loads.end())) /
                      static_cast<double>(hosts);
  for (size_t one = 0; one < units.size(); ++one) {
    Unit& unit = units[one];
    const size_t from = unit.host.value_or(0);
    const auto load = static_cast<double>(loads[from]);
    if (!movable[one] || load <= most || load <= static_cast<double>(unit.weight)) continue;
    add(one, from, -1);
    families.extract({unit.family, from});
    const size_t best = std::ranges::min(std::views::iota(size_t{0}, hosts), {}, [&](size_t host) {
      const int64_t rise = add(one, host, 1);
      add(one, host, -1);
      return std::tuple(host != from && families.contains({unit.family, host}), rise, host != from);
    });
    unit.host = best;
    add(one, best, 1);
    families.emplace(unit.family, best);
  }
}

}  // namespace halvard::cluster
