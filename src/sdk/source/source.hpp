#pragma once

#include <filesystem>
#include <functional>
#include <memory>
#include <span>
#include <string>

#include "base/error.hpp"
#include "base/time.hpp"
#include "formats/batch.hpp"

namespace halvard {

namespace cluster {
struct Cluster;
}

struct SourceTotals {
  uint64_t saved_batches = 0;
  uint64_t saved_events = 0;
  /// Refused, set aside, declared lost, or given up in doubt.
  uint64_t lost_batches = 0;
  uint64_t lost_events = 0;
  /// Why the first of those was lost.
  std::string first_loss;
  uint64_t switches = 0;
  /// How many batches it has been given.
  uint64_t sent_batches = 0;
  /// What counts against `buffer_bytes`, and against `spool_bytes`, just now.
  uint64_t buffered_bytes = 0;
  uint64_t spooled_bytes = 0;
  /// How often an earlier life's death or the silence limit had ended its sensors' values, as of
  /// the last outcome.
  uint64_t suspensions = 0;
};

/// A source of events, timing or readings, with a thread of its own. Any thread may call any
/// method. Once the source has failed, a call that sends or waits throws `Error` with the cause.
class Source {
 public:
  struct Options {
    /// There is no room while this much is unacknowledged.
    size_t buffer_bytes = kDefaultBufferBytes;
    /// Only for sensors. The library sends the watermarks, and readings whose pulse is 0 are placed
    /// by when they were given. Turn it off to state and close pulses yourself, as a player of
    /// recorded data must.
    bool follow_timing = true;
    /// How long the constructor waits to join.
    Duration connect_limit = 20s;
    /// Called on the source's thread, once for each batch, in order. It must not wait on the
    /// source. Without it, a batch that is not saved makes the next call that sends or waits throw.
    std::function<void(const Outcome&)> on_outcome;
    /// Called on the same thread after the outcomes that came together, as for flushing a report.
    std::function<void()> after_outcomes;
    /// A directory of this source's own. With one, batches that the cluster does not take at once
    /// go to disk, where they outlast a crash, and what does not fit is declared lost. The
    /// constructor does not wait to join, the standing is empty, and batches have no cursors.
    std::filesystem::path spool;
    /// The most that the spool holds. 16 GiB last over two minutes at 40 M events/s.
    uint64_t spool_bytes = uint64_t{16} << 30;
    /// If its token is revoked, it keeps its batches and waits for its file to be replaced.
    /// Otherwise it fails.
    bool await_new_token = true;
    /// For a relay of readings: whether some may have been given to it that it has not passed on.
    /// The library closes no pulses meanwhile. It is called on the source's thread.
    std::function<bool()> has_input;
    /// Whether this life sends all that came after the standing's cursor, and declares any loss. If
    /// it does not say, the pulses that it skips are listed as presumed. A spool says so itself.
    std::optional<bool> resumes;
    /// For Halvard's own tools that play data.
    bool plays = false;
    std::optional<uint64_t> only_replaces;
    /// For a timing source that declares pulses well after they happen, as the Kafka bridge does:
    /// how far their times are ahead of UTC. An order then takes effect at the first pulse after
    /// its own time, so each watermark must come with `Batch::closed_ns`.
    std::optional<int64_t> pulse_clock_lead_ns;
    /// Is shown the standing of another life, before joining would end that. If it throws `Error`,
    /// so does the constructor, and the other goes on. Not for a spool.
    std::function<void(const Standing&)> check_predecessor;
  };

  /// Joins as the source `name` of `instrument`. `cluster_file` is a `client.toml`.
  Source(const std::filesystem::path& cluster_file, const std::string& instrument,
         const std::string& name, Options options);
  Source(const cluster::Cluster& cluster, const std::string& instrument, const std::string& name,
         Options options);
  /// Spools or gives up whatever is unacknowledged. Without `sign_off`, windows wait for the
  /// source's return.
  ~Source();
  Source(const Source&) = delete;
  Source& operator=(const Source&) = delete;

  /// Where its stream stood when it joined.
  const Standing& standing() const;

  /// Waits while the buffer is full, and returns the batch's number.
  uint64_t send(Batch batch);
  /// For a relay: the batch's readings were taken, or its last pulse was given, at `given_at`.
  /// Readings may also be from up to `leeway` before.
  uint64_t send(Batch batch, Instant given_at, Duration leeway = {});
  /// Waits for at most `limit`. Returns 0, and leaves `batch` as it is, if there is still no room.
  [[nodiscard]] uint64_t try_send(Batch& batch, Duration limit = {});
  [[nodiscard]] uint64_t try_send(Batch& batch, Duration limit, Instant given_at,
                                  Duration leeway = {});

  // Shorthands for `send`. Each returns the number of its last batch.

  /// Any number of events of one pulse. With `last`, it also closes that pulse.
  uint64_t send_events(Pulse pulse, std::span<const uint32_t> pixels,
                       std::span<const int32_t> tofs_ns, bool last = false);
  /// Declares a pulse and closes it. With `jump`, its ID may be any distance ahead.
  uint64_t send_pulse(const PulseInfo& pulse, bool jump = false);
  uint64_t send_reading(Reading reading);
  /// Nothing more comes for `pulse` or any before it.
  uint64_t close_through(Pulse pulse);
  /// Some or all events of these pulses, which must still be open, were lost before they could be
  /// sent. The source's counts are then normalised without them.
  uint64_t declare_loss(Pulse first, Pulse last);

  /// Waits until every batch so far has had its outcome. Returns false if `limit` comes first.
  [[nodiscard]] bool flush(Duration limit = Duration::max());
  /// Leaves for good, and flushes.
  [[nodiscard]] bool sign_off(Duration limit = Duration::max());
  /// Fails the source with `reason`, which wakes every waiting call.
  void abandon(const std::string& reason);

  SourceTotals totals() const;
  bool failed() const;
  /// Why it has failed, or nothing is being acknowledged, as a plain sentence. Empty if all is
  /// well.
  std::string trouble() const;

 private:
  struct State;

  std::unique_ptr<State> state_;
};

}  // namespace halvard
