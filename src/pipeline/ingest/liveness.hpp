#pragma once

// Which pulses a detector or monitor was live for. It is live for a pulse that it closed itself,
// unless it declared the pulse lost, or the pulse lies before the first that its life told about.

#include "formats/batch.hpp"

namespace halvard::ingest {

/// Part of a stream's state. It has no effect until a pulse is closed.
class Liveness {
 public:
  /// Windows wait for the source from `away.end` on.
  void join(PulseRange away);
  /// A new life replaces one that did not sign off, and has no cursor to resume from. The earlier
  /// lives told about nothing from `told_end` on, and left pulses open if that is after `closed`.
  void restart(Pulse closed, Pulse told_end);
  /// `batch` is saved, and closes the pulses `closing`.
  void take(const Batch& batch, PulseRange closing);
  /// Returns the pulses before `closed` that it was not live for, each once.
  PulseRanges take_closed(Pulse closed) { return take_before(lost_, closed); }
  /// How many stretches of open pulses are lost.
  size_t open_losses() const { return lost_.size(); }

 private:
  void find_start(const Batch& batch, PulseRange closing);

  PulseRanges lost_;
  /// It has not yet closed the first pulse that this life told about.
  bool starting_ = false;
  /// While starting, the lowest pulse of which this life has sent events.
  std::optional<Pulse> first_;
  /// After a restart, a life that starts by this pulse has missed nothing.
  std::optional<Pulse> unbroken_at_;

 public:
  MSGPACK_DEFINE(lost_, starting_, first_, unbroken_at_)
};

}  // namespace halvard::ingest
