#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "cluster/access/cluster.hpp"
#include "cluster/state/traces.hpp"
#include "platform/real_env.hpp"
#include "runtime/role.hpp"

namespace halvard::cluster {

class SurveyLinks;

/// The state of a process that has not answered in time, though nothing shows that it is down.
inline constexpr const char* kUnknownState = "unknown";

/// The state of a host that has been replaced and is still away, and of its processes.
inline constexpr const char* kReplacedState = "replaced";

/// A part of the report of a `halvard up` that has ended its processes for a reboot.
inline constexpr const char* kStoodDownPart = "reboot";

/// Another, on how it differs from other hosts. Its one metric is equal on those with equal places.
inline constexpr const char* kHostsPart = "hosts";
inline constexpr const char* kPlacesDigest = "places_digest";

struct Finding {
  /// A host's `halvard up` has the role `up`.
  Process process;
  std::optional<int> pid;
  /// Whether the report is the process's own. If not, its state is `dead`, `paused`, `starting`,
  /// `refusing`, `unreachable`, `unknown` or a `Hindrance`'s, and its problems say what is being
  /// done.
  bool answered = false;
  Report report;
};

struct Survey {
  std::vector<Finding> processes;
  /// One for each of their hosts.
  std::vector<Finding> supervisors;
  std::vector<Trace> traces;
};

/// Asks processes how they are, and gives each `limit` to answer; none to one that is known to be
/// paused. A worker is asked through its node. Whoever surveys again and again gives `kept` links,
/// which outlive the result. Dropping the result cancels it.
[[nodiscard]] std::shared_ptr<void> start_survey(shell::RealEnv& env, const Cluster& cluster,
                                                 std::vector<Process> processes, Duration limit,
                                                 std::function<void(Survey)> done,
                                                 SurveyLinks* kept = nullptr);

/// The same, running `env` until it is done.
Survey survey(shell::RealEnv& env, const Cluster& cluster, std::vector<Process> processes,
              Duration limit = 1s, SurveyLinks* kept = nullptr);

/// What this host knows of a process: `alive`, `paused`, `dead` or its `Hindrance`, and its usage.
Report observe(const Cluster& cluster, const Address& address);

Process node_of(const Facility& facility, const Process& worker);

}  // namespace halvard::cluster
