#pragma once

#include <optional>
#include <vector>

#include "adapters/kafka/config.hpp"
#include "adapters/kafka/cursor.hpp"

namespace halvard::kafka {

/// What Kafka holds of a partition.
struct Extent {
  Partition partition;
  int64_t beginning = 0;
  int64_t end = 0;
  /// Whether it has another message in place of the last that was read.
  bool differs = false;

  /// Whether it is not the partition that was read up to `next`, but has taken its place.
  bool replaces(int64_t next) const { return differs || end < next; }
};

struct Resumption {
  /// The cursor that the last bridge saved.
  Cursor saved;
  /// The first pulse that no source has closed or told about.
  Pulse first_free;
  /// Whether to go on although Kafka no longer has messages that are needed.
  bool skip_lost = false;
  /// The bridge's clock.
  int64_t now_ns = 0;
};

/// Throws `Error` if it is not a bridge's. It is given the present format.
Cursor read_cursor(const Instrument& instrument, const Bytes& saved);

/// Where to go on from, with one place for each extent. Throws `Error` if going on could lose or
/// repeat events.
Cursor resume(const Instrument& instrument, const Config& config,
              const std::vector<Extent>& extents, const Resumption& from);

}  // namespace halvard::kafka
