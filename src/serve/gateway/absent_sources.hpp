#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "cluster/state/survey.hpp"

namespace halvard::gateway {

struct AbsentSources {
  /// Of those that no ingest which answered has a link to.
  std::vector<std::string> names;
  /// False if they may be connected to an ingest that did not answer.
  bool certain = true;
};

/// Asks the instrument's ingests about `sources`, or about its own if there are none.
/// Dropping the result cancels it. The first three references outlive it.
[[nodiscard]] std::shared_ptr<void> find_absent_sources(shell::RealEnv& env,
                                                        const cluster::Cluster& cluster,
                                                        const Instrument& instrument,
                                                        const std::vector<std::string>& sources,
                                                        std::function<void(AbsentSources)> done);

}  // namespace halvard::gateway
