#pragma once

// Which hosts are to be replaced or taken back. Nothing here asks, waits or does I/O.

#include <map>
#include <optional>
#include <set>

#include "cluster/healing/decision.hpp"

namespace halvard::cluster {

/// What one host knows of another, or of itself.
struct Sighting {
  /// Whether its `halvard up` has just answered. The next three are from that answer.
  bool answers = false;
  /// Whether it has the same places, and so can be given the next ones.
  bool in_step = false;
  /// Whether it has later ones.
  bool ahead = false;
  /// Those of the suspects that it cannot reach either.
  std::set<std::string> misses;
  /// Whether none of its processes answers.
  bool silent = false;
  /// Whether it is being rebooted.
  bool on_leave = false;
  /// For how long that has been so, while most hosts answered and none said otherwise or gave it
  /// leave.
  Duration silent_for{};
  Duration in_step_for{};
  /// For how long this host has heard nothing of it, whatever the others said.
  Duration quiet_for{};
};

/// One for each of the facility's hosts.
using Sightings = std::map<std::string, Sighting>;

struct HostsVerdict {
  /// The caller fills in its basis, maker and time.
  std::optional<Decision> decision;
  /// Sentences about the hosts that are silent or have returned, and stay as they are for now.
  std::vector<std::string> problems;
  /// The silent hosts that would not be replaced, whatever the witnesses said.
  std::set<std::string> spared;
  /// How many silent hosts are overdue for replacement.
  size_t held_back = 0;
};

/// Those that are neither drained nor replaced.
std::vector<std::string> working_hosts(const Facility& facility);

/// Whether most of those answer.
bool hears_most(const Facility& facility, const Sightings& sightings);

HostsVerdict judge_hosts(const Facility& facility, const Sightings& sightings);

}  // namespace halvard::cluster
