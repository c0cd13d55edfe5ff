#pragma once

// Releases up to 14da856 stored readings and edits without generations. Only pulses and clocks
// tell which sensor such a reading is of. Nothing that is saved now is judged by a clock.

#include <algorithm>

#include "formats/source_record.hpp"

namespace halvard {

/// When a record's readings were given to their source's library, by the clock of the ingest that
/// saved them. If the library did not say how long they waited, it is when they were saved.
inline int64_t readings_given_ns(const Record& record) {
  // A time of 0 stands for none.
  const int64_t most_ns = std::max<int64_t>(record.received_ns - 1, 0);
  return record.received_ns - std::clamp<int64_t>(record.given_age_ns, 0, most_ns);
}

/// Whether a reading is of a sensor that such a release ended at `until`, or of an earlier one.
inline bool ended_in_release(const Reading& reading, int64_t given_ns, Pulse until,
                             int64_t ordered_ns) {
  return reading.generation.value_or(0) == 0 &&
         (reading.pulse < until || (!reading.generation && given_ns < ordered_ns));
}

}  // namespace halvard
