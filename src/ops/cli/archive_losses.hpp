#pragma once

#include "ops/cli/run_choice.hpp"

namespace halvard::cli {

/// `halvard archive check` and `halvard archive write-off`.
int check_copies(const cluster::Cluster& cluster, const RunChoice& choice);
int write_off_losses(const cluster::Cluster& cluster, const RunChoice& choice, bool yes);

}  // namespace halvard::cli
