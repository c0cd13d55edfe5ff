#pragma once

#include <cstdint>
#include <random>
#include <span>
#include <string>
#include <vector>

#include "cluster/state/survey.hpp"

namespace halvard::chaos {

enum class Kind : uint8_t { kKill, kPause, kSlow, kSlowDisk, kFullDisk, kFailSync };

/// As on the command line, in the order of `Kind`.
const std::vector<std::string>& kind_names();
const std::vector<std::string>& role_names();
const std::string& name_of(Kind kind);
bool strikes_disk(Kind kind);

/// What is to be done to some process of a role. To a `node` means to its workers as well.
struct PlannedFault {
  std::string role;
  Kind kind = Kind::kKill;
  auto operator<=>(const PlannedFault&) const = default;
};

/// Decides faults from a seed. Every pairing of role and kind comes once before any comes again,
/// so that a short run is not lucky.
class Plan {
 public:
  /// Throws `Error` if a kind is unknown, or if none applies to any of the roles.
  Plan(const std::vector<std::string>& roles, const std::vector<std::string>& kinds, uint64_t seed);

  PlannedFault next();
  /// A leader if there is one, or else one that has work, or else any. `candidates` is not empty.
  const cluster::Finding& choose(std::span<const cluster::Finding> candidates);

 private:
  std::vector<PlannedFault> deck_;
  size_t left_ = 0;
  std::mt19937_64 random_;
};

}  // namespace halvard::chaos
