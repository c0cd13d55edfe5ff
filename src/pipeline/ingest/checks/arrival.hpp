#pragma once

#include <optional>

#include "base/time.hpp"
#include "pipeline/ingest/checks/admission.hpp"

namespace halvard::ingest {

/// A parcel that has come, and is not yet written.
struct Arrival {
  source::Parcel parcel;
  Instant at;
  size_t weight = 0;
  /// Where the timing stream stood.
  Pulse timing;
  std::optional<Admission> verdict;
};

}  // namespace halvard::ingest
