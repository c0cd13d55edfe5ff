#include "cluster/healing/decision.hpp"

#include <fmt/format.h>

#include "cluster/placement/placement.hpp"
#include "cluster/placement/places.hpp"

namespace halvard::cluster {

uint64_t basis_of(const Facility& facility, uint64_t changes) {
  return checksum(encode(places_of(facility)).span(), changes);
}

Facility carried_out(Facility facility, const Decision& decision) {
  Places places = places_of(facility);
  for (const char* key : {kDrained, kReplacedHosts}) {
    std::ranges::copy(decision.replaced, std::back_inserter(places[key]));
    for (const std::string& host : decision.taken_back) std::erase(places[key], host);
  }
  keep_places(facility, places);
  return facility;
}

std::string describe(const Decision& decision) {
  std::vector<std::string> deeds;
  if (!decision.replaced.empty())
    deeds.push_back(fmt::format("replaced {}", fmt::join(decision.replaced, " and ")));
  if (!decision.taken_back.empty())
    deeds.push_back(fmt::format("took {} back", fmt::join(decision.taken_back, " and ")));
  return fmt::to_string(fmt::join(deeds, ", and "));
}

}  // namespace halvard::cluster
