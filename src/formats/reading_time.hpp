#pragma once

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

}  // namespace halvard
