#pragma once

// Where every role runs, when a facility file gives its hosts as one list.

#include "cluster/facility/facility.hpp"

namespace halvard::cluster {

/// Keys of `Places` beside the roles': the log nodes that take new data, in the order of their
/// ring, and the hosts that are to be left empty.
inline constexpr const char* kRing = "ring";
inline constexpr const char* kDrained = "drained";
/// Another, if there are any: those of the drained hosts that were silent.
inline constexpr const char* kReplacedHosts = "replaced";
/// Another, if there are any: for log nodes whose host has left, such as `log-2 rack07`.
inline constexpr const char* kLeft = "left";
/// Another, with no hosts, if the file asks for three copies. So a host whose file does not yet
/// refuses those places, and does not change them back `with_two_copies`.
inline constexpr const char* kThreeCopies = "three_copies";

/// The places that follow from those `before`, which may be none. As little as possible moves, and
/// nothing does if they came from the same facility.
Places next_places(const Facility& facility, const Places& before);

/// As `pieces::Layout::copies`.
inline uint32_t copies_in(const Places& places) {
  return places.contains(kTwoCopies) ? pieces::kQuorum : pieces::kCopies;
}

/// Whether the places that follow from those `before` are for two copies. Only a new cluster's and
/// those `with_two_copies` begin to be, so hosts agree on it whichever level they know.
bool keeps_two_copies(const Facility& facility, const Places& before);

/// What the facility's places become once level 4 is in force, if its file asks for two copies.
Places with_two_copies(const Facility& facility);

/// The places after one etcd member has left a host or rack that it shares, if one can. A member
/// that moves starts empty, so `next_places` never moves one by choice.
std::optional<Places> with_etcd_parted(const Facility& facility);

/// As much of the roster as decides who keeps a stripe.
log::Roster ring_roster(const Facility& facility, const Places& places);

/// Makes them the facility's.
void put_places(Facility& facility, Places places);

}  // namespace halvard::cluster
