#pragma once

#include <cstdint>
#include <optional>

#include "base/time.hpp"

namespace halvard {

class StrictTable;

/// How long an instrument's raw data is kept, and how much room it may take. Unless a key says
/// otherwise, everything is kept for good.
struct RetentionRule {
  /// From when a run's file was verified.
  std::optional<Duration> keep_events;
  /// From when they were counted.
  std::optional<Duration> keep_outside_runs;
  /// For their bins, from when they were published.
  std::optional<Duration> keep_frames;
  /// Runs with verified files go before their time to keep this part of the room free.
  double keep_free = 0;
  /// For all copies of its events. With 0 there is none.
  uint64_t quota_bytes = 0;
  /// A file that `after_export` has taken is stored safely, and need not stay in its place.
  bool command_stores = false;

  bool deletes() const { return keep_events || keep_outside_runs || keep_frames || keep_free > 0; }
  bool operator==(const RetentionRule&) const = default;
};

/// From an instrument's table. Throws `Error`.
RetentionRule load_retention_rule(const StrictTable& description);

}  // namespace halvard
