#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "cluster/state/survey.hpp"

namespace halvard::gateway {

/// Asks the instrument's ingests, and gives the names of the sources that none has a link to.
/// Dropping the result cancels it. All three references outlive it.
[[nodiscard]] std::shared_ptr<void> find_absent_sources(
    shell::RealEnv& env, const cluster::Cluster& cluster, const Instrument& instrument,
    std::function<void(std::vector<std::string>)> done);

}  // namespace halvard::gateway
