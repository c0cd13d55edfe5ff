#pragma once

// An ingest works in the timing system's own pulse IDs, as sources and commands do. The log's
// readers need pulses that only rise, so records carry the era too.

#include "formats/source_record.hpp"

namespace halvard::ingest {

/// Moves every pulse of `record` from an ID to its place in `era`.
void place_in_era(Record& record, Era era);

}  // namespace halvard::ingest
