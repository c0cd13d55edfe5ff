#pragma once

#include <optional>
#include <vector>

#include "adapters/nexus/recording.hpp"

namespace halvard::nexus {

/// Tells which pulse a time is in. An export has the times that timing gave, which may be out of
/// order, so they cannot be searched as they are.
class PulseFinder {
 public:
  explicit PulseFinder(const Recording& recording);

  /// The ID of the last pulse that began by `time_ns`, or of a skipped one at either end of the
  /// recording. It is negative before the recording, and there is none after it.
  std::optional<int64_t> id_at(int64_t time_ns) const;

  /// How many pulses' times are out of order.
  size_t strays() const { return strays_.size(); }

 private:
  struct Mark {
    int64_t time_ns = 0;
    int64_t id = 0;
    /// Until the next pulse, by their IDs.
    int64_t lasts_ns = 0;
  };

  std::optional<int64_t> id_in_order(int64_t time_ns) const;

  const Recording& recording_;
  int64_t slack_ns_;
  /// Every pulse. A stray has a time from its neighbours'.
  std::vector<Mark> ordered_;
  /// The pulses whose times are in order.
  std::vector<Mark> sound_;
  /// The others, by their own times.
  std::vector<Mark> strays_;
};

}  // namespace halvard::nexus
