#pragma once

#include <functional>
#include <map>
#include <memory>
#include <vector>

#include "cluster/access/cluster.hpp"
#include "cluster/state/survey_links.hpp"
#include "platform/real_env.hpp"

namespace halvard::cluster {

/// What a survey has learnt, by address. Each host's `halvard up` is among the processes.
struct Evidence {
  /// The processes' own.
  std::map<Address, Report> reports;
  /// What their hosts' kernels say.
  std::map<Address, Report> observed;
  /// Why links to them failed.
  std::map<Address, std::string> failures;
  /// Those that no link failed to, but that cannot be merely slow, and why.
  std::map<Address, std::string> silences;

  bool is_absent(const Address& address) const {
    return observed.contains(address) && observed.at(address).state != "alive";
  }
};

/// Asks each other host to report for its processes, and asks a process itself only if its host
/// does not. Each has `limit` from when it is asked, which time that this thread spends on other
/// things does not use up. Dropping the result cancels it. `links` outlives it.
[[nodiscard]] std::shared_ptr<void> start_hearing(shell::RealEnv& env, const Cluster& cluster,
                                                  const std::map<Address, Process>& processes,
                                                  Duration limit, SurveyLinks& links,
                                                  std::function<void(Evidence)> done);

}  // namespace halvard::cluster
