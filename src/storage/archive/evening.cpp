#include "storage/archive/evening.hpp"

#include <algorithm>
#include <map>
#include <tuple>

namespace halvard::archive {
namespace {

/// Each byte that moves is read, sent and written once more, so smaller differences stay.
constexpr double kFullerBy = 1.12;
/// More partners speed repair up, but make it likelier that two lost disks share something.
constexpr double kMostPartners = 8;
constexpr double kArchiversPerPartner = 6;
/// Against the bytes that an heir has in all, those that it shares with the partner count so often.
constexpr double kSharedWeight = 2;

double cost_of(const Heir& heir, uint64_t bytes) {
  const auto shared = kSharedWeight * static_cast<double>(heir.shared_bytes);
  return heir.fill.with(bytes + static_cast<uint64_t>(shared)).part();
}

}  // namespace

double most_shared_part(size_t archivers) {
  return 1 / std::clamp(static_cast<double>(archivers) / kArchiversPerPartner, 1.0, kMostPartners);
}

const Heir& best_heir(std::span<const Heir> heirs, uint64_t bytes) {
  return *std::ranges::min_element(
      heirs, {}, [bytes](const Heir& one) { return std::pair(one.busy, cost_of(one, bytes)); });
}

std::optional<HandOver> choose_hand_over(Fill own, Fill others, double most_shared,
                                         std::span<const Parcel> parcels) {
  std::map<Address, uint64_t> shared;
  for (const Parcel& parcel : parcels) shared[parcel.partner] += parcel.bytes;
  const double fullest = kFullerBy * others.part();
  const bool too_full = own.part() > fullest;

  std::optional<HandOver> best;
  std::tuple<bool, bool, double> least;
  for (const Parcel& parcel : parcels) {
    const bool crowded =
        parcel.relieves && static_cast<double>(shared[parcel.partner] - parcel.bytes) >=
                               most_shared * static_cast<double>(own.used_bytes);
    for (const Heir& heir : parcel.heirs) {
      const double after = heir.fill.with(parcel.bytes).part();
      // An heir that is being given something is about to be fuller than it says.
      if (heir.busy || !((too_full && after < own.part()) || (crowded && after <= fullest)))
        continue;
      const std::tuple cost(!parcel.relieves, !crowded, cost_of(heir, 0));
      if (best && cost >= least) continue;
      least = cost;
      best = {parcel.stream, parcel.entries, heir.address};
    }
  }
  return best;
}

}  // namespace halvard::archive
