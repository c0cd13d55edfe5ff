#pragma once

// Spreads processes over hosts, and moves few of those that already have one.

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

namespace halvard::cluster {

/// A host that may be given processes.
struct HostRoom {
  size_t rack = 0;
  /// The weight of what it has been given.
  size_t load = 0;
  /// It is used only where a family would otherwise be more crowded.
  bool avoided = false;
};

/// Processes that run on one host.
struct Unit {
  /// Those of one family go to different hosts, and at most half of them to one rack. Families are
  /// numbered from 0.
  size_t family = 0;
  size_t weight = 1;
  /// Its place among the hosts.
  std::optional<size_t> host;
  /// It goes to this host whatever its load, unless that breaks another rule.
  std::optional<size_t> preferred;
};

/// When a unit that has a host is given another.
enum class Moves : uint8_t { kNever, kIfLessCrowded, kIfBetter };

/// Gives every unit a host, and adds the units' weights to the hosts' loads. A second call with the
/// same hosts would change no unit.
void spread_units(std::span<Unit> units, std::span<HostRoom> hosts, Moves moves);

}  // namespace halvard::cluster
