#pragma once

#include <optional>
#include <vector>

#include "kafka/config.hpp"
#include "kafka/cursor.hpp"

namespace halvard::kafka {

/// What Kafka holds of a partition.
struct Extent {
  Partition partition;
  int64_t beginning = 0;
  int64_t end = 0;
};

struct Resumption {
  /// The cursor that the last bridge saved, or nothing.
  Bytes saved;
  /// The first pulse that no source has closed or told about.
  Pulse first_free;
  /// Whether to go on although Kafka no longer has messages that are needed.
  bool skip_lost = false;
};

/// Where to go on from, with one place for each extent. Throws `Error` if going on could lose or
/// repeat events.
Cursor resume(const Instrument& instrument, const Config& config,
              const std::vector<Extent>& extents, const Resumption& from);

}  // namespace halvard::kafka
