#pragma once

// While timing stands, one pulse takes readings both before and after a change of description that
// takes effect at it. Only the times at which ingests saved them tell which came first.

#include <optional>
#include <vector>

#include "serve/offline/run.hpp"

namespace halvard::offline {

/// The changes of description that took effect within some pulses, as soon as they were ordered.
class DescriptionOrders {
 public:
  /// It knows none where the timing stream can no longer tell.
  DescriptionOrders(History& history, PulseRange pulses);

  /// The description of one of those pulses, without the changes that were ordered after a time.
  const Revision& as_of(const Revision& of_pulse, int64_t saved_ns) const;

 private:
  struct Order {
    int64_t saved_ns = 0;
    Revision before;
  };

  std::vector<Order> orders_;
};

/// When ingest saved a reading. Nothing if its stream can no longer tell.
std::optional<int64_t> time_saved(History& history, SourceIndex source, const Reading& reading);

}  // namespace halvard::offline
