#pragma once

#include <functional>
#include <optional>
#include <string>

#include "formats/log_entry.hpp"
#include "pipeline/ingest/checks/admission.hpp"
#include "pipeline/ingest/orders/order_book.hpp"
#include "pipeline/ingest/state/placed.hpp"
#include "pipeline/ingest/state/state.hpp"
#include "pipeline/ingest/stream/width_chooser.hpp"
#include "pipeline/ingest/timeline/timeline.hpp"

namespace halvard::ingest {

/// Composes one stream's entries. Each change of state is written, with the state after it, as one
/// entry; so whichever entries survive a takeover, the last of them is a sound place to go on from.
/// Nothing that it returns may be told to anyone before the entries so far have committed.
class EntryComposer : public OrderBook {
 public:
  struct Outlet {
    std::function<void(log::Entry)> append;
    std::function<int64_t()> label_ns;
    std::function<Instant()> now = [] { return Instant{}; };
    std::function<ClockName()> clock = [] { return ClockName{1}; };
    std::function<uint64_t()> floor_across_restores = [] { return uint64_t{0}; };
  };

  /// `state` is that of the entry before `next`, or nothing for a new stream.
  EntryComposer(const Instrument& instrument, SourceIndex source, std::optional<StreamState> state,
                Offset next, Outlet outlet);
  EntryComposer(const EntryComposer&) = delete;
  EntryComposer& operator=(const EntryComposer&) = delete;

  const StreamState& state() const { return state_; }
  Offset next() const override { return next_; }
  Standing standing() const;
  /// A change is saved with the next entry.
  FlightWatch& flights() { return state_.flights ? *state_.flights : state_.flights.emplace(); }

  /// Writes an entry that changes nothing. If it commits, this writer is not stale.
  void probe();
  void begin_session(const source::Open& open);
  /// Records that windows wait for the source from `from` on.
  void join(Pulse from, Era era = 0, std::optional<int64_t> era_age_ns = {});
  /// If the stream is in that era, it had begun by then.
  void date_era(Era era, Instant by);
  /// It only ends the life while readings wait, and must be called again once they are placed.
  void follow_restart(Era era) override;
  /// They are saved with the next entry.
  void note_meetings(const ClockMeetings& meetings);
  /// So is this. If it `is_after_orders`, the runs that have waited for it begin there.
  void note_present(Pulse present, bool is_after_orders);
  /// Saves or refuses the session's next parcel. `placed` goes into the same entry.
  void take(source::Parcel parcel, Admission verdict, std::optional<Placed> placed = {});
  void place(Placed placed);
  /// The history of orders has that suspension.
  void forget_suspension(uint64_t id);

  /// Saves a batch that a spool had set aside. The session carries on.
  void save_late(const LateBatch& batch, events::BlockIndex index);
  /// No entry from here on has late events from a parcel.
  Offset late_parcels_end() const { return late_parcels_end_; }
  /// Nor has any from here on late events at all.
  Offset late_end() const { return late_end_; }

  std::optional<Offset> missing_settings() const override;
  void restore_settings(Settings settings);

 private:
  bool belies_watermark(const Batch& batch) const;
  StreamState& draft() override { return state_; }
  Timeline* timeline() override { return timeline_ ? &*timeline_ : nullptr; }
  int64_t label_ns() const override { return outlet_.label_ns(); }
  std::optional<int64_t> era_age_ns() const final;
  void dismiss(std::string why) override;
  void suspend() override;
  void write_order(Record record, Bytes given) override;
  void write_section(TableSection section, Bytes values) override;

  void begin_next_era();
  void sign_off(std::string why);
  void interrupt();
  /// Puts the readings and the watermark into `batch`, as if the source had stated them.
  void add_placed(Placed placed, Batch& batch, Record& record);
  /// Takes the batch's readings and its watermark.
  void advance(Batch& batch, Record& record);
  /// Counts the sign-off, unless readings wait. Returns whether it did.
  bool leave_if_placed();
  OpenEntry& open_entry(Pulse pulse);
  /// Returns false if they only repeat what an earlier life saved.
  bool note_events(const Batch& batch, uint64_t events, bool comes_late);
  void write(Record record, log::Entry entry, std::optional<TableSection> section = {});
  void complete_listing(pieces::Listing& listing, Pulse reach);
  void append(Record record, log::Entry entry);

  const Instrument& instrument_;
  bool has_events_;
  bool has_sensors_;
  WidthChooser widths_;
  StreamState state_;
  /// One past the pulse of the last saved events, or else where the source joined. A new writer
  /// goes by the watermark if that is earlier, which can only give a run more omissions.
  Pulse quiet_from_ = state_.closed - state_.quiet_pulses;
  Offset next_;
  Offset first_ = next_;
  Offset late_parcels_end_ = next_;
  Offset late_end_ = next_;
  /// An order, which is to be the body of the next entry.
  Bytes given_;
  std::optional<Pulse> interrupted_at_;
  Outlet outlet_;
  /// It is later than the truth if no meeting of clocks tells the time between two writers.
  Instant era_began_by_ = outlet_.now() - Duration(state_.era_age_ns);
  std::optional<Timeline> timeline_;
};

}  // namespace halvard::ingest
