#pragma once

#include <nlohmann/json.hpp>

#include "serve/recount/recount.hpp"

namespace halvard::cli {

/// A recount's verdict as a run's record shows it.
inline nlohmann::json verdict_note(RunId run, const recount::Verdict& verdict, double seconds) {
  return {{"run", run},
          {"equal", verdict.equal()},
          {"events", verdict.events},
          {"late_events", verdict.late_events},
          {"bins", verdict.bins},
          {"different_bins", verdict.different_bins},
          {"differences", verdict.differences},
          {"seconds", seconds}};
}

}  // namespace halvard::cli
