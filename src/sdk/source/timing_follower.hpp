#pragma once

#include <deque>
#include <functional>
#include <string>

#include "runtime/env.hpp"
#include "sdk/source/pulse_clock.hpp"

namespace halvard::source {

/// Stamps a source's readings with the pulses during which they were taken, and sends its
/// watermarks. A reading waits here, with all batches after it, until a tick has placed it, and no
/// watermark passes it meanwhile.
///
/// While timing is silent, nobody can tell whether it has stopped or will come back with a backlog.
/// So readings go on waiting, unless their outcome is needed and the cluster has long been
/// answering. Timing is then taken to stand where it was last heard of.
///
/// Timing that is idle may begin unheard during an outage. So a reading then waits for an answer
/// from the cluster, and after an outage for as long as timing may take to be heard.
class TimingFollower {
 public:
  struct Outlet {
    /// Gets every batch, in order, and how long ago it was taken.
    std::function<void(Batch, Duration)> send;
    std::function<void(Pulse)> send_watermark;
    /// How many batches and watermarks have been sent and have no outcome.
    std::function<size_t()> unanswered;
    /// How long an ingest may be silent before it is late.
    std::function<Duration()> patience;
    /// Whether batches that were taken earlier are still to be given to `take`. It may be empty.
    std::function<bool()> has_backlog;
    /// Answers a `closing` tick, once no reading waits.
    std::function<void()> send_placed;
  };

  /// Outcomes are needed once `most_bytes` wait.
  TimingFollower(Env& env, size_t most_bytes, Outlet outlet)
      : env_(env), most_bytes_(most_bytes), outlet_(std::move(outlet)) {}

  void take(Batch batch, Instant taken_at);
  /// Someone waits for the outcomes of the batches so far. A sign-off says that by itself, so
  /// after one it means that the wait is running out: they go at once if the cluster answers.
  void hurry();
  /// The life is over. It gives up the batches that wait, and does nothing more.
  void stop();

  void on_welcome(const Standing& standing);
  void on_tick(Tick tick);
  /// The log has answered, `took` after it was asked.
  void on_answer(Duration took);

  bool has_waiting() const { return !held_.empty() || has_backlog(); }
  /// Of the batches that wait.
  size_t weight() const { return weight_; }
  /// Empty unless readings have waited for long.
  std::string trouble() const;

 private:
  struct Held {
    Batch batch;
    Instant taken_at;
  };
  struct Answers {
    Instant first_at;
    Instant last_at;
  };

  bool has_backlog() const { return outlet_.has_backlog && outlet_.has_backlog(); }
  bool cluster_answers() const;
  bool timing_stands() const;
  /// After an outage, timing may only seem to be idle.
  void doubt_idleness();
  /// False if timing is idle, and the cluster has yet to answer since `moment`. It is then asked.
  bool confirm_idleness(Instant moment);
  /// The clock's dates are those at which ticks come, which is a little after their pulses.
  Instant as_heard(Instant moment) const;
  /// Returns whether timing has moved, started or stopped.
  bool hear(Tick tick);
  void release();
  void note_time(Batch& batch, Instant taken_at) const;
  void pass_first();
  void advance();
  /// Advances once the backlog is gone.
  void recheck();
  void nudge_after(Duration delay);

  Env& env_;
  size_t most_bytes_;
  Outlet outlet_;
  PulseClock clock_;
  /// Of ticks from the present ingest.
  Transit transit_;
  std::deque<Held> held_;
  size_t weight_ = 0;
  bool hurried_ = false;
  bool out_of_time_ = false;
  /// The ingest waits for the readings before it closes the source.
  bool closing_ = false;
  /// How long a tick is on its way at the least: about one round trip of this source's to be saved,
  /// and another to be read.
  Duration tick_delay_ = Duration::max();
  /// The log's unbroken answers since timing last moved.
  std::optional<Answers> answers_;
  size_t slow_answers_ = 0;
  /// When the log was asked for its latest answer.
  Instant confirmed_at_;
  /// Since when a reading has waited for the next.
  std::optional<Instant> asked_at_;
  /// A tick without a time, which waits for the next to date it, and when it came.
  std::optional<std::pair<Tick, Instant>> undated_;
  Pulse closed_;
  /// The latest pulse that a reading was given, or that an earlier life left open.
  Pulse stamped_;
  Pending timer_;
  Pending releasing_;
  Pending rechecking_;
};

}  // namespace halvard::source
