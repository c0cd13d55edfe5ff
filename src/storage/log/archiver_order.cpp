#include "storage/log/archiver_order.hpp"

#include <algorithm>
#include <tuple>

#include "model/shares/stripe_names.hpp"
#include "storage/log/placement.hpp"

namespace halvard::log {
namespace {

/// Puts each of `order` from `first` on in another rack than the two before it. The one that stands
/// by is then also the next in the order, and so keeps the stream once it has stepped in.
void let_racks_take_turns(const Roster& roster, std::span<Address> order, size_t first) {
  const auto site = [&](const Address& archiver) { return archiver_site(roster, archiver); };
  for (size_t rank = std::max(first, kArchiveCopies);
       rank < std::min(order.size(), kLikelyArchivers); ++rank) {
    const std::span rest = order.subspan(rank);
    const auto best =
        racks::best_next(rest, std::array{site(order[rank - 2]), site(order[rank - 1])}, site);
    std::rotate(rest.begin(), best, best + 1);
  }
}

}  // namespace

const std::vector<Address>& planned_archivers(const Roster& roster, const std::string& stream) {
  static const std::vector<Address> none;
  auto found = roster.keepers.find(stream);
  if (found == roster.keepers.end() && pieces::is_stripe(stream)) {
    found = roster.keepers.find(pieces::stripe_stream(pieces::listing_stream(stream), 0));
  }
  return found == roster.keepers.end() ? none : found->second;
}

std::vector<Address> archiver_order(const Roster& roster, const std::string& stream) {
  std::vector<Address> order = planned_archivers(roster, stream);
  std::vector<std::tuple<bool, uint64_t, Address>> others;
  for (const Address& archiver : roster.archivers) {
    if (std::ranges::count(order, archiver) > 0) continue;
    others.emplace_back(roster.retired_archivers.contains(archiver),
                        spread(archiver, spread(stream)), archiver);
  }
  std::ranges::sort(others);
  for (auto& [retired, key, archiver] : others) order.push_back(std::move(archiver));
  let_racks_take_turns(roster,
                       std::span(order).first(order.size() - roster.retired_archivers.size()),
                       order.size() - others.size());
  return order;
}

racks::Site archiver_site(const Roster& roster, const Address& archiver) {
  const auto found = roster.archiver_sites.find(archiver);
  if (found != roster.archiver_sites.end()) return found->second;
  return {spread(archiver), spread(archiver)};
}

racks::Rule archive_rule(const Roster& roster) {
  std::vector<racks::Site> sites;
  for (const Address& archiver : roster.archivers) {
    if (!roster.retired_archivers.contains(archiver))
      sites.push_back(archiver_site(roster, archiver));
  }
  return racks::Rule(sites);
}

}  // namespace halvard::log
