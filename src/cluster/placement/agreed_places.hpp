#pragma once

// A host acts on its facility file at once, though that may be a stale copy which no other host
// has. So it keeps the places from before, until the others have made the same change.

#include <cstdint>
#include <set>

#include "cluster/placement/places.hpp"
#include "runtime/message.hpp"

namespace halvard::cluster {

struct AgreedPlaces {
  Places places;
  /// As in `HostRecord`.
  uint64_t changes = 0;
  MSGPACK_DEFINE(places, changes)
};

/// Whether this file takes back the change from `before` to `after`, or gives a disk back to a host
/// that lost it by that change.
bool takes_back(Facility facility, const Places& before, const Places& after);

/// Whether the change from `before` to `after` is the cluster's, now that these hosts have made it.
bool is_agreed(const Places& before, const Places& after, const std::set<std::string>& hosts);

}  // namespace halvard::cluster
