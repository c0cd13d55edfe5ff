#pragma once

// A process that is alive but cannot begin its work leaves a note of why in the run directory,
// where its host's `halvard up` and `halvard status` find it.

#include <optional>
#include <string>

#include "cluster/access/cluster.hpp"

namespace halvard::cluster {

/// It needs nothing from an operator.
inline constexpr const char* kWaitingState = "waiting";
/// It takes no part, and leaves its directory as it is.
inline constexpr const char* kExcludedState = "excluded";

struct Hindrance {
  std::string state;
  std::string problem;
  bool operator==(const Hindrance&) const = default;
};

/// Logs it too, if it is new. With no hindrance, it removes the note.
void note_hindrance(const Cluster& cluster, const Address& address,
                    const std::optional<Hindrance>& hindrance);
std::optional<Hindrance> find_hindrance(const Cluster& cluster, const Address& address);

}  // namespace halvard::cluster
