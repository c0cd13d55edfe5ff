#pragma once

#include <deque>
#include <memory>
#include <optional>

#include "formats/source_messages.hpp"
#include "pipeline/ingest/checks/known_sensors.hpp"
#include "pipeline/ingest/checks/watermark_doubts.hpp"
#include "pipeline/ingest/stream/stream.hpp"
#include "pipeline/ingest/stream/writer_finder.hpp"

namespace halvard::ingest {

/// What all of an ingest's connections share.
struct Context {
  Env& env;
  const Instrument& instrument;
  const log::Roster& roster;
  WriterFinder& writer_finder;
  const TimingView& timing;
  KnownSensors& sensors;
};

/// One source on one link, from its `Open` until it is dropped: it establishes the session, joins,
/// and then saves or refuses parcels in order and acknowledges them as they commit.
class Intake final : public Stream::Guest {
 public:
  /// All three references outlive it.
  Intake(const Context& context, Link& link, Stream& stream, SourceIndex source,
         const source::Open& open);
  ~Intake() override;
  Intake(const Intake&) = delete;
  Intake& operator=(const Intake&) = delete;

  void take(source::Parcel parcel);
  source::Pong pong() const;
  void on_timing();
  /// A source whose stripes have changed is made to open again, and so learns of them.
  void on_roster_change();

  void on_progress() override;
  void on_dropped() override;
  bool prompt(source::Tick tick) override;

 private:
  enum class Phase { kOpening, kConfirming, kJoining, kSending, kOver };

  struct Written {
    Offset end;
    uint64_t sequence = 0;
    Instant arrived_at;
    size_t weight = 0;
  };

  void confirm();
  /// Names the life that a new one would replace.
  void challenge();
  void admit();
  /// Whether timing has been restarted since the stream's era began.
  bool era_is_over() const;
  void welcome();
  void drain();
  /// Returns false if the connection has been dropped.
  bool judge_arrival(Arrival& arrival);
  /// Whether the parcel has to wait. If it has waited long enough, its verdict becomes a refusal.
  bool hold(Arrival& arrival);
  void write(Arrival arrival);
  void acknowledge();
  void reject(std::string reason);
  void leave();

  const Context& context_;
  Link& link_;
  Stream& stream_;
  SourceIndex source_;
  source::Open open_;
  /// Whether the writer was made for this `Open`, and so is newer than any that the source has
  /// used.
  bool fresh_writer_;
  WatermarkDoubts doubts_;
  Phase phase_ = Phase::kOpening;
  Offset confirmed_by_;
  Pending previewing_;
  std::unique_ptr<WriterFinder::Errand> joining_;

  std::deque<Arrival> arrivals_;
  std::deque<Written> written_;
  uint64_t last_sequence_ = 0;
  size_t unacknowledged_bytes_ = 0;
  /// Why the first arrival is waiting.
  std::string holding_;
  /// The one that the source was given.
  std::optional<pieces::Layout> layout_;
  Pending retrying_;
};

}  // namespace halvard::ingest
