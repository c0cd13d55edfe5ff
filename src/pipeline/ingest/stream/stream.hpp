#pragma once

#include <functional>
#include <memory>
#include <optional>

#include "pipeline/ingest/checks/pulse_offset.hpp"
#include "pipeline/ingest/placing/placer.hpp"
#include "pipeline/ingest/stream/entry_composer.hpp"
#include "pipeline/ingest/stream/order_queue.hpp"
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
  using Done = OrderQueue::Done;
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
  OrderQueue::Outlet outlet_for_orders();
  void take_over();
  void opened(Offset next, const std::optional<log::Entry>& last);
  void begin_placing();
  void tell_of_unnoted();
  void advance(Offset end);
  void lose();
  void drop_guest();

  Env& env_;
  log::Client& log_;
  const Instrument& instrument_;
  SourceIndex source_;
  const TimingView& timing_;
  const PulseDates& dates_;
  OnUnnoted on_unnoted_;
  std::unique_ptr<log::Writer> writer_;
  std::unique_ptr<EntryComposer> entry_composer_;
  OrderQueue orders_;
  /// Only for sensors.
  std::unique_ptr<Placer> placer_;
  Offset committed_;
  /// Since when no source can have been connected, if there is no guest.
  Instant vacant_since_;
  std::string damage_;
  Guest* guest_ = nullptr;
  StreamCounts counts_;
  PulseOffset offset_;
};

}  // namespace halvard::ingest
