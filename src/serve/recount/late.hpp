#pragma once

// A run's late events, which a source's stream may hold anywhere after their pulses.

#include "pipeline/catalogue/entry.hpp"
#include "serve/recount/run.hpp"

namespace halvard::recount {

/// Gives `run.summary` the late events that its record has gained since it finished. The second
/// reads that record from the catalogue's files.
void update_late(const catalogue::Record& record, Run& run);
void update_late(History& history, Run& run);

/// Waits a few seconds for the files to have what `run.summary` tallies. Throws as `read_late`.
void await_late(History& history, const Run& run);

/// Visits the source's late events that `run.summary` tallies, with the pulse that they are of.
/// Returns how many went with the raw events of other pulses that were deleted. Throws `Error` if
/// the stream has any other number of them than the tally.
uint64_t read_late(History& history, const Run& run, SourceIndex source,
                   const std::function<void(Pulse pulse, const Bytes& blocks)>& visit);

}  // namespace halvard::recount
