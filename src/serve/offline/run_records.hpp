#pragma once

// What the files say of a run, outside the frame stream.

#include "pipeline/catalogue/entry.hpp"
#include "serve/offline/history.hpp"

namespace halvard::offline {

/// Where any archive's mark says that the frame stream has the run's totals, as `marked_totals`.
std::optional<Offset> marked_totals(const Directories& directories, const std::string& instrument,
                                    RunId run);

/// The run's record in the catalogue, which is empty if it has none. Throws `Error` if the files
/// lack an entry on the way there.
catalogue::Record catalogued(History& history, RunId run);

/// Adds to `results.overtaken` by the records of the runs that they used.
void judge_by_used_runs(History& history, RunResults& results);

}  // namespace halvard::offline
