#pragma once

#include "ops/cli/run_choice.hpp"

namespace halvard::cli {

struct DeleteOptions : RunChoice {
  bool lead_in = false;
  bool outside_runs = false;
  bool abandon_backfills = false;
  bool yes = false;
};

/// `halvard archive delete`.
int delete_events(const cluster::Cluster& cluster, const DeleteOptions& options);

}  // namespace halvard::cli
