#pragma once

#include <cstddef>

#include "base/time.hpp"

namespace halvard::pieces {

/// How many batches' pieces a source may have on their way. Behind a full port, more would only
/// stand in the way of earlier ones' records. But where each piece waits for a slow disk or a busy
/// core, few would never work a backlog off. So it tries twice as many, and sees if each takes
/// longer.
class FlightWindow {
 public:
  static constexpr size_t kLeast = 16;
  static constexpr size_t kMost = 256;

  size_t batches() const { return batches_; }
  /// A batch that was offered at `offered_at` is stored. `waiting` were yet to be saved then.
  void observe(Instant offered_at, Instant now, size_t waiting);

 private:
  size_t batches_ = kLeast;
  /// A round is the first `batches_` to be stored of those that were offered since then.
  Instant round_began_at_;
  size_t stored_ = 0;
  Duration took_{};
  /// What a batch took with half as many on their way, or zero if this round is no trial.
  Duration before_{};
  size_t rounds_of_rest_ = 0;
};

}  // namespace halvard::pieces
