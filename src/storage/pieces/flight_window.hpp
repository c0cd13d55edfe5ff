#pragma once

#include <cstddef>
#include <optional>

#include "base/time.hpp"

namespace halvard::pieces {

/// How many batches' pieces a source may have on their way. Behind a full port, more would only
/// stand in the way of earlier ones' records. But where each piece waits for a slow disk or a busy
/// core, few would never work a backlog off. So it tries twice as many, and sees if each takes
/// longer. A round's batches share their syncs, so one slow sync looks like a queue. An echo that
/// follows their pieces meets the same ports and no disk, and tells the two apart.
class FlightWindow {
 public:
  static constexpr size_t kLeast = 16;
  static constexpr size_t kMost = 256;

  size_t batches() const { return batches_; }
  /// A batch that was offered at `offered_at` is stored. `waiting` were yet to be saved then.
  void observe(Instant offered_at, Instant now, size_t waiting);
  /// Whether an echo should go to each host of the batch that was just sent. It asks once a trial.
  bool wants_echoes() const { return before_ > Duration{} && !echoes_; }
  void sent_echoes(size_t count, Instant now) { echoes_ = {now, count}; }
  void hear_echo(Instant now);

 private:
  struct Echoes {
    Instant sent_at;
    size_t awaited = 0;
    Duration took{};
  };

  size_t batches_ = kLeast;
  /// A round is the first `batches_` to be stored of those that were offered since then.
  Instant round_began_at_;
  size_t stored_ = 0;
  Duration took_{};
  /// What a batch took with half as many on their way, or zero if this round is no trial.
  Duration before_{};
  std::optional<Echoes> echoes_;
  size_t rounds_of_rest_ = 0;
};

}  // namespace halvard::pieces
