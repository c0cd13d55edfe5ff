#pragma once

#include <functional>
#include <map>
#include <optional>

#include "formats/source_messages.hpp"
#include "pipeline/ingest/placing/pulse_search.hpp"
#include "pipeline/ingest/placing/waiting_queue.hpp"
#include "pipeline/ingest/state/placed.hpp"

namespace halvard::ingest {

/// Gives one stream's saved readings their pulses, in order, once timing has told of their time. It
/// marks those whose window is not certain, and turns the source's times into its watermark.
///
/// Only a pulse that timing has declared is evidence. While timing is silent or idle, readings wait
/// in the log, however long that is. A window is closed once every reading that can be of it has
/// come. Those that are not placed by then are told of as doubts.
class Placer {
 public:
  struct Outlet {
    /// Appends an entry.
    std::function<void(Placed)> write;
    std::function<bool()> has_room;
    /// Returns false unless a source that follows timing is connected.
    std::function<bool(const source::Tick&)> prompt;
  };

  /// `state` is the stream's, and `recent` the ingest's. The references outlive it.
  Placer(Env& env, log::Client& log, const Instrument& instrument, SourceIndex source,
         const StreamState& state, const PulseDates& recent, Outlet outlet);

  /// Takes the readings and the watermark out of a batch that is about to be saved as `entry`. The
  /// result goes into that entry. There is none if the batch needs no placing, and is unchanged.
  std::optional<Placed> take(Batch& batch, Offset entry);
  /// Timing has moved, started or stopped.
  void on_timing();
  void on_commit();
  /// Writes what can be placed, once the present call has returned.
  void proceed_soon();
  /// Asks the source for a watermark.
  void prompt();

 private:
  enum class Wait : uint8_t { kNone, kForTiming, kForLog };

  /// How far the first batch has been placed.
  struct Progress {
    size_t readings = 0;
    /// Of the next reading.
    std::optional<Position> latest;
    /// Of the batch as a whole.
    std::optional<Position> position;
    /// The first window that one of its readings can be of.
    Pulse first_window = kPulseLimit;
  };

  PulseSearch& search();
  /// When a reading was taken. A source that shares timing's clock may say so itself.
  Moment moment_of(const WaitingBatch& batch, const Reading& reading) const;
  ReadingTime time_of(const Moment& moment);
  Wait find(const WaitingBatch& batch, const ReadingTime& time, Bound bound,
            std::optional<Position>& found);
  Wait place_reading(const WaitingBatch& batch, Reading& reading);
  /// A later reading must not be overruled by an earlier one that is listed beyond its pulse.
  void keep_order(Reading& reading, const Moment& moment, Pulse window);
  /// Lists it no earlier than `pulse`, and as late if that is beyond its own `window`.
  void put_off(Reading& reading, Pulse pulse, Pulse window);
  Wait place_batch(WaitingBatch& batch);
  void list(WaitingBatch batch, Placed& placed) const;
  /// The first window that a batch which still waits has a reading for.
  Pulse first_awaited();
  /// While batches wait: the first window that one which is not held yet can have a reading for.
  Pulse first_unheard();
  /// What the readings that wait leave of these pulses.
  SensorRivals rivals_in(PulseRange closing);
  /// As much as fits one entry.
  Placed step();
  void proceed();
  Duration shortfall();

  Env& env_;
  log::Client& log_;
  const Instrument& instrument_;
  bool shares_clock_;
  const StreamState& state_;
  const PulseDates& recent_;
  Outlet outlet_;
  Pending proceeding_;
  WaitingQueue queue_;
  std::optional<PulseSearch> search_;
  Progress progress_;
  bool lacks_room_ = false;
  /// The batches so far allow the pulses before this to be closed.
  Pulse closable_;
  /// One past the last pulse in which the source is known to have been there.
  Pulse watched_end_;
  /// The newest reading so far, and the last pulse at which it or an earlier life's is listed.
  Moment newest_;
  Pulse newest_at_;
  /// By sensor, where a value that still stood was last listed.
  std::map<std::string, Pulse> restated_at_;
  uint64_t session_ = 0;
  /// The source's last watermark, and whether it owes another.
  std::optional<Moment> watermark_;
  bool is_prompted_ = false;
  /// That watermark came while the queue could not hold it.
  bool has_missed_watermark_ = false;
};

}  // namespace halvard::ingest
