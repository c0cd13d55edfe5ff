#pragma once

// The one rule for where things that stand in for each other belong, be they copies of data or
// processes of a role. They are called holders here. It says where the next one goes, when data
// counts as saved, and whether a loss would cost more than it has to.

#include <algorithm>
#include <compare>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

namespace halvard::racks {

/// Where something runs or lies. Only the equality of the numbers matters, and hosts of different
/// racks have different ones. If no racks are declared, each host is one. On a single machine each
/// process counts as a host, and all share a rack.
struct Site {
  uint64_t rack = 0;
  uint64_t host = 0;
  auto operator<=>(const Site&) const = default;
};

/// How many holders a further one would fail together with. Less is better.
struct Crowding {
  size_t on_host = 0;
  size_t in_rack = 0;
  auto operator<=>(const Crowding&) const = default;
};

Crowding crowding(Site site, std::span<const Site> holders);

/// The best of `choices` for the next holder: the first of the least crowded. `site_of` gives a
/// choice's site. Returns the end if there are no choices.
template <std::ranges::forward_range Choices, typename SiteOf>
auto best_next(Choices& choices, std::span<const Site> holders, SiteOf site_of) {
  return std::ranges::min_element(
      choices, {}, [&](const auto& choice) { return crowding(site_of(choice), holders); });
}

/// The places of `sites`, in an order in which hosts and racks take turns. Otherwise it is theirs.
std::vector<size_t> in_turns(std::span<const Site> sites);

/// What can be lost at once, from less to more.
enum class Loss : uint8_t { kNothing, kHost, kRack };

/// The largest loss after which `needed` of these holders are left, wherever it strikes.
Loss outlasted_by(std::span<const Site> holders, size_t needed = 1);

/// A host or a rack whose loss would leave too few holders.
struct Weakness {
  Loss loss = Loss::kNothing;
  /// The place among the holders of one that is there.
  size_t holder = 0;
  bool operator==(const Weakness&) const = default;
};

/// The smallest such loss, if there is any, whether it could be avoided or not.
std::optional<Weakness> weakest_point(std::span<const Site> holders, size_t needed = 1);

/// What the hosts and racks of one cluster allow.
class Rule {
 public:
  /// `sites` are all that are declared for such holders, whether they answer or not, but not those
  /// that are drained. A site may be given more than once.
  explicit Rule(std::span<const Site> sites = {});

  /// The largest loss that `needed` of so many holders could outlast, if they were placed best.
  Loss best_outlasted(size_t holders, size_t needed = 1) const;

  /// Nothing if these holders are as safe as so many can be.
  std::optional<Weakness> weakness(std::span<const Site> holders, size_t needed = 1) const;

  /// A number that sites share if their word counts as one. With three racks or more that is the
  /// rack. With fewer it is the host, since saving must go on while a rack is away.
  uint64_t witness(Site site) const { return racks_ >= kRacksToSpare ? site.rack : site.host; }

  /// Whether some witness is more than one host.
  bool goes_by_racks() const { return racks_ >= kRacksToSpare && hosts_ > racks_; }

  /// Whether data may be acknowledged, or its other copies dropped, once these have synced it.
  /// That takes two witnesses.
  bool is_enough(std::span<const Site> holders) const;

 private:
  static constexpr size_t kRacksToSpare = 3;

  size_t racks_ = 0;
  size_t hosts_ = 0;
};

/// For holders of which any one is enough. If they share a host or a rack that `choices` could
/// avoid, this moves the last of them, and returns true.
template <class Place, typename SiteOf>
bool part(std::vector<Place>& holders, const std::vector<Place>& choices, SiteOf site_of) {
  if (holders.size() < 2 || choices.empty()) return false;
  std::vector<Site> sites(holders.size());
  std::ranges::transform(holders, sites.begin(), site_of);
  const Loss before = outlasted_by(sites);
  if (before == Loss::kRack) return false;
  const Place& best = *best_next(choices, std::span(sites).first(sites.size() - 1), site_of);
  sites.back() = site_of(best);
  if (outlasted_by(sites) <= before) return false;
  holders.back() = best;
  return true;
}

}  // namespace halvard::racks
