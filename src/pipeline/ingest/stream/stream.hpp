#pragma once

#include <deque>
#include <functional>
#include <list>
#include <memory>
#include <optional>

#include "pipeline/ingest/checks/pulse_offset.hpp"
#include "pipeline/ingest/orders/order_desk.hpp"
#include "pipeline/ingest/orders/present_wait.hpp"
#include "pipeline/ingest/placing/placer.hpp"
#include "pipeline/ingest/stream/entry_composer.hpp"
#include "pipeline/ingest/stream/late_gate.hpp"
#include "runtime/role.hpp"
#include "storage/blobs/client.hpp"
#include "storage/log/client.hpp"

namespace halvard::ingest {

/// Nothing more is taken on while a stream has this much uncommitted. Parcels alone stay below it.
inline constexpr size_t kMaxUncommittedBytes = size_t{96} << 20;
inline constexpr size_t kMaxWaitingOrders = 256;

/// What has happened to one stream at this ingest, for its report.
struct StreamCounts {
  uint64_t takeovers = 0;
  uint64_t events = 0;
  uint64_t bytes = 0;
  uint64_t refused_batches = 0;
  uint64_t refused_events = 0;
  uint64_t acknowledgements = 0;
  Duration acknowledgement_time{};
  /// The latest thing that the source did wrong.
  std::string complaint;
  Instant complained_at;
  std::optional<Instant> sampled_flight_at;
  /// A life whose receipts did not hold.
  uint64_t life_without_pieces = 0;
};

/// This ingest's hold on one source's stream: the log writer, if it has one, and who waits on it.
/// It takes the stream over only when told to, and never takes it back by itself.
class Stream {
 public:
  /// The one source connection that may write.
  class Guest {
   public:
    virtual ~Guest() = default;
    /// The stream has opened, or more of it has committed.
    virtual void on_progress() = 0;
    /// It is no longer the guest.
    virtual void on_dropped() = 0;
    /// Returns false unless it follows timing, and was sent the tick.
    virtual bool prompt(source::Tick tick) = 0;
    virtual void ask(source::AskPresent question) = 0;
  };
  /// Gets nothing if the stream was lost before the answer was safe.
  using Done = std::function<void(std::optional<CommandReply>)>;
  /// Hears of a saved suspension again and again, until the stream forgets it.
  using OnUnnoted = std::function<void(const Suspension&)>;

  Stream(Env& env, log::Client& log, blobs::Client& blobs, const Instrument& instrument,
         SourceIndex source, const TimingView& timing, const PulseDates& dates,
         OnUnnoted on_unnoted);

  /// Whether it has a writer, open or opening. That writer may be stale without knowing it.
  bool held() const { return writer_ != nullptr; }
  /// Null until the writer has opened.
  EntryComposer* entry_composer() { return entry_composer_.get(); }
  bool committed(Offset end) const { return committed_ >= end; }
  bool has_room() const { return writer_->has_room(); }
  bool congested() const;
  /// Whether timing has been restarted since its era began. Only once the writer has opened.
  bool era_is_over() const {
    return source_ != kTimingSource && entry_composer_->state().era < timing_.era;
  }
  std::string trouble() const;

  /// Both take the stream over, unless it is held.
  void attach(Guest& guest);
  Pending submit(WriterTask order, Done done);
  void detach(const Guest& guest);
  /// Saves or refuses the guest's next parcel.
  void take(source::Parcel parcel, Admission verdict);
  /// Has a guest that follows timing send a watermark, and timing answer what is open.
  void prompt_guest();
  /// Timing has moved, started or stopped.
  void on_timing();

  StreamCounts& counts() { return counts_; }
  void complain(std::string complaint);
  Report report() const;

 private:
  struct Queued {
    WriterTask order;
    Done done;
    /// Once its tables are being saved ahead, how many paces it has yet to rest after the last.
    std::optional<size_t> rests;
    /// It is saved with its time, and its answer waits for its pulse until this fires.
    std::optional<Pending> patience;
  };
  struct Obeyed {
    Offset end;
    CommandReply reply;
    Done done;
  };

  void take_over();
  void opened(Offset next, const std::optional<log::Entry>& last);
  void begin_placing();
  void read_settings(Offset at);
  void read_answers();
  /// Their pages leave the log, so a copy stays with the log nodes, for when no archive answers.
  void copy_answers();
  void fetch_copy_of_answers(Offset page);
  std::string copy_name() const { return instrument_.name + "/answers"; }
  /// Whether the order is to wait while its tables are saved and fetched. It takes the next step.
  bool paces_tables(Queued& queued);
  /// Whether it is to wait until timing has said which pulse is the present one.
  bool awaits_present(WriterTask& order);
  /// Whether the answer to an order that has been obeyed is to wait for its pulse.
  bool awaits_pulse(Queued& queued, const CommandReply& reply);
  bool is_still_timed(const Command& command) const;
  void read_timed_order();
  std::optional<std::string> problem_of_timed_orders() const;
  void obey_queued();
  CommandReply obey(const WriterTask& order);
  void tell_of_unnoted();
  void advance(Offset end);
  void lose();
  void drop_guest();

  Env& env_;
  log::Client& log_;
  blobs::Client& blobs_;
  const Instrument& instrument_;
  SourceIndex source_;
  const TimingView& timing_;
  const PulseDates& dates_;
  OnUnnoted on_unnoted_;
  std::unique_ptr<log::Writer> writer_;
  std::unique_ptr<EntryComposer> entry_composer_;
  std::unique_ptr<OrderDesk> orders_;
  /// Only for timing.
  std::unique_ptr<PresentWait> present_;
  /// Only for sensors.
  std::unique_ptr<Placer> placer_;
  std::unique_ptr<log::Reader> settings_reader_;
  std::unique_ptr<log::Reader> answers_reader_;
  std::unique_ptr<log::Reader> order_reader_;
  /// The entry of the newest page that it has copied, or is copying.
  std::optional<Offset> copied_;
  Pending copying_;
  Pending fetching_copy_;
  Offset committed_;
  std::unique_ptr<LateGate> late_gate_;
  /// Since when no source can have been connected, if there is no guest.
  Instant vacant_since_;
  std::string damage_;
  Guest* guest_ = nullptr;
  std::list<Queued> queued_;
  Pending pacing_;
  std::deque<Obeyed> obeyed_;
  StreamCounts counts_;
  PulseOffset offset_;
};

}  // namespace halvard::ingest
