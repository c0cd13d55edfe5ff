#pragma once

#include <functional>
#include <optional>

#include "formats/source_messages.hpp"
#include "runtime/env.hpp"

namespace halvard::source {

/// How often a relay's input is looked at, while a watermark or a reading's time depends on it.
inline constexpr Duration kInputPoll = 2ms;

/// The moment at which the steady clock of `env` showed `instant`, or the present if that is
/// earlier.
Moment moment_at(const Env& env, Instant instant = Instant::max());

/// Sends the watermarks of a source that follows timing. Each is a moment, and says that every
/// reading which was taken before it has been sent. The ingest turns that into a pulse.
class TimeWatermarks {
 public:
  struct Outlet {
    /// Without a moment, it only tries whether the ingest answers.
    std::function<void(std::optional<Moment>)> send;
    /// How many batches and watermarks have been sent and have no outcome.
    std::function<size_t()> unanswered;
    /// How long an ingest may be silent before it is late.
    std::function<Duration()> patience;
    /// Whether batches that were taken earlier are still to be sent.
    std::function<bool()> has_backlog;
  };

  TimeWatermarks(Env& env, Outlet outlet) : env_(env), outlet_(std::move(outlet)) {}

  void on_tick(const Tick& tick);

 private:
  /// Nothing while there is a backlog.
  std::optional<Moment> watermark() const;
  void answer();
  void nudge_after(Duration delay);

  Env& env_;
  Outlet outlet_;
  Instant answer_at_;
  Pending answering_;
  Pending nudging_;
};

}  // namespace halvard::source
