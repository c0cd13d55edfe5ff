#pragma once

// What ingest keeps in each entry's `state`: all that the stream's next writer needs.

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "formats/commands.hpp"
#include "formats/source_messages.hpp"
#include "formats/source_record.hpp"
#include "model/instrument/missing_geometry.hpp"
#include "pipeline/ingest/state/flight_watch.hpp"
#include "pipeline/ingest/state/liveness.hpp"
#include "pipeline/ingest/state/sensor_watch.hpp"
#include "pipeline/ingest/state/split_events.hpp"

namespace halvard::ingest {

inline constexpr uint32_t kStateFormat = 2;

struct DatingState {
  /// In order, from that of the last pulse that is in a window.
  std::vector<PulseDate> dates;
  /// Of the pulse that was declared last, and the earliest that it can be shown to have been due.
  PulseDate last;
  int64_t last_due_ns = 0;
  /// As in a `Record`.
  std::optional<PulseDate> before_era;
  MSGPACK_DEFINE(dates, last, last_due_ns, before_era)
};

/// The entries from the first up to and including the last that holds a `WaitingBatch`.
struct WaitingEntries {
  Offset begin;
  Offset end;

  bool empty() const { return begin >= end; }
  bool operator==(const WaitingEntries&) const = default;
  MSGPACK_DEFINE(begin, end)
};

/// A run is paused from a later pulse on, or resumed.
struct PlannedPause {
  RunId run = kNoRun;
  Pulse at;
  bool paused = false;
  /// It was ordered for the present, by which its run may prove to have reached its preset.
  bool is_for_present = false;
  MSGPACK_DEFINE(run, at, paused, is_for_present)
};

/// A stop for whichever run proves to be going on at `at`, once timing has declared that far.
struct PlannedStop {
  Pulse at;
  std::string by;
  /// Later runs were ordered after it.
  RunId last_run = kNoRun;
  MSGPACK_DEFINE(at, by, last_run)
};

/// An order that is for a time, which timing has not passed yet.
struct TimedOrder {
  /// A start has its `run`, and a histogram its id.
  Command command;
  /// On the pulses' clock.
  int64_t time_ns = 0;
  /// By the clock of the ingest that took it, for the history.
  int64_t given_ns = 0;
  /// Later runs were ordered after it.
  RunId last_run = kNoRun;
  /// What its giver may have been told.
  CommandReply foreseen;
  /// Once timing has passed it. Windows are cut no further until it has been carried out.
  std::optional<Pulse> pulse;
  /// A large command is the body of this entry, and the state has only its outline.
  std::optional<Offset> body_at;
  /// The state has been read, and that body not yet.
  bool lacks_body = false;

  static auto fields(auto& it, auto& command) {
    return msgpack::type::make_define_array(command, it.time_ns, it.given_ns, it.last_run,
                                            it.foreseen, it.pulse, it.body_at);
  }
  void msgpack_pack(auto& packer) const {
    const Command outline{.kind = command.kind,
                          .id = command.id,
                          .by = command.by,
                          .histogram = {.name = command.histogram.name}};
    fields(*this, body_at ? outline : command).msgpack_pack(packer);
  }
  void msgpack_unpack(const msgpack::object& packed) {
    fields(*this, command).msgpack_unpack(packed);
    lacks_body = body_at.has_value();
  }
};

struct TimingState {
  /// The closed pulses that are in no window yet. It has only `begin`, `end`, `pulses` and
  /// `earlier`.
  Window forming;
  /// Pulses from `forming.end` on, in order.
  std::vector<PulseInfo> declared;
  std::vector<uint64_t> joins;
  bool idle = true;

  uint64_t settings_version = 0;
  Offset settings_at;
  uint32_t veto_mask = 0;
  /// Whether the settings are still to be written again.
  bool restate = false;
  HistogramId last_histogram = 0;
  /// Changes of settings that are still to come, in order of `at`.
  std::vector<Command> planned;

  /// The runs that have not ended by `forming.begin`, in order. A queued one has an `end` if it was
  /// stopped when its turn may have come. No record has that until it begins or is cancelled.
  std::vector<RunPlan> runs;
  RunId last_run = kNoRun;
  /// Towards the first one's preset. The pulses include the skipped ones that count as time, and
  /// not those that were held.
  uint64_t run_pulses = 0;
  double run_charge_uah = 0;
  /// The bins of the binnings that have been replaced or removed during it, whose totals it keeps.
  uint64_t run_ended_bins = 0;
  /// The last pulse that went into a window, unless the timing system has signed off since.
  std::optional<Pulse> last_pulse;
  /// The binnings that were added during the first run without a backfill.
  std::vector<HistogramId> run_partial_histograms;
  /// As in `Ordered`.
  uint64_t mask_version = 0;
  Offset runs_end;
  /// As in a `Window`.
  uint64_t revision = 0;
  /// The entry of the newest `GivenOrder`.
  std::optional<Offset> last_order;
  /// Under the first run's earlier descriptions.
  MissingGeometry run_lacked;
  /// False in a stored state from before `run_lacked` was kept.
  bool keeps_run_lacked = false;
  /// It keeps a place in the format.
  int64_t unused = 0;
  /// The entry of the newest `AnswerPage`.
  std::optional<Offset> last_page;
  /// As in `Ordered`.
  std::vector<RunId> cancelled;
  /// The last that a `Command` was given.
  uint64_t generation = 0;
  /// In order of `at`.
  std::vector<PlannedPause> pauses;
  /// As in `Ordered`.
  uint32_t makeup = 0;
  /// The end of the last run that has left `runs` in this era.
  Pulse ran_until;
  /// The latest that timing has called the present. No order takes effect earlier unless it says.
  Pulse present;
  /// That of each queued run's order, if it was ahead. It is `Pulse::max()` until timing has said.
  std::map<RunId, Pulse> not_before;
  /// The newest run that has left `runs` without being cancelled. f716f8f8 kept none.
  std::optional<RunId> last_ended;
  /// What `last_run` was at the latest stop.
  RunId last_run_at_stop = kNoRun;
  /// In order of `at`.
  std::vector<PlannedStop> stops;
  /// In the order of their coming. Only at level 4.
  std::vector<TimedOrder> timed;
  MSGPACK_DEFINE(forming, declared, joins, idle, settings_version, settings_at, veto_mask, restate,
                 last_histogram, planned, runs, last_run, run_pulses, run_charge_uah,
                 run_ended_bins, last_pulse, run_partial_histograms, mask_version, runs_end,
                 revision, last_order, run_lacked, keeps_run_lacked, unused, last_page, cancelled,
                 generation, pauses, makeup, ran_until, present, not_before, last_ended,
                 last_run_at_stop, stops, timed)
};

/// The source's latest life.
struct SessionState {
  uint64_t id = 0;
  /// Its last parcel in the log, and the refusals that it may not have heard of.
  source::Ack settled;
  /// Why it is over, if it is.
  std::string ended;
  /// Only in the log: bit n is set if the parcel n before the last refused one was refused too.
  std::vector<uint8_t> earlier_refusals;
  /// As in `source::Open`.
  bool plays = false;
  bool declares_late = false;
  std::optional<int64_t> pulse_clock_lead_ns;

  static auto fields(auto& it, auto&... more) {
    return msgpack::type::make_define_array(it.id, it.settled, it.ended, it.earlier_refusals,
                                            it.plays, it.declares_late, more...);
  }
  /// It is in every entry, and only a bridge's timing has a lead.
  void msgpack_pack(auto& packer) const {
    pulse_clock_lead_ns ? fields(*this, pulse_clock_lead_ns).msgpack_pack(packer)
                        : fields(*this).msgpack_pack(packer);
  }
  void msgpack_unpack(const msgpack::object& packed) {
    fields(*this, pulse_clock_lead_ns).msgpack_unpack(packed);
  }
};

struct OpenEntry {
  OpenPulse saved;
  /// The first entry that tells about the pulse.
  Offset first;
  SplitEvents split;
  MSGPACK_DEFINE(saved, first, split)
};

struct Answer {
  CommandReply reply;
  Offset given_at;
  /// How many entries since then only gave a ticket.
  uint64_t tickets_since = 0;
  MSGPACK_DEFINE(reply, given_at, tickets_since)
};

struct StreamState {
  uint32_t format = kStateFormat;
  SessionState session;
  Bytes cursor;
  /// The source's watermark. In the timing stream, records tell only of whole windows before it.
  Pulse closed;
  /// In order of pulse.
  std::vector<OpenEntry> open;
  /// While `joined`, the join's number is `signed_off + 1`.
  uint64_t signed_off = 0;
  bool joined = false;
  /// Who ordered the last sign-off, if the source did not.
  std::string closed_by;

  Pulse reach;
  /// The last record's watermark.
  Pulse recorded;
  /// How many blocks the stream has, so that each share gets every nth whatever a pulse's size.
  uint64_t blocks = 0;
  /// To the most recent commands, oldest first.
  std::vector<Answer> answers;
  std::optional<TimingState> timing;
  Liveness liveness;
  /// The era of every pulse ID in the state.
  Era era = 0;
  /// `answers` has every one that was given from this entry on.
  Offset answers_from;
  /// As in `pieces::Listing`: the latest life's number, and the pieces so far.
  uint64_t life = 0;
  std::vector<uint64_t> pieces_listed;
  /// As in a `Standing`.
  int64_t last_reading_ns = 0;
  /// It keeps a place in the format.
  int64_t unused = 0;
  /// As in a `Standing`, when the entry was written.
  int64_t era_age_ns = 0;
  SensorWatch sensors;
  /// Of this and earlier lives of the source.
  ClockMeetings meetings;
  /// In the timing stream.
  std::optional<DatingState> dating;
  /// Those that are still to be placed.
  WaitingEntries waiting;
  /// The life has ended, and its sign-off counts once those are placed.
  bool is_leaving = false;
  /// It was others that ended it.
  bool is_dismissed = false;
  /// When the entry was written. It has no wall time.
  Moment written;
  /// As in a `Standing`.
  Moment last_reading;
  ClosedSplits closed_splits;
  std::optional<FlightWatch> flights;
  /// The latest that any of its writers has started with.
  uint32_t makeup = 0;
  /// How many pulses have been closed beyond that of the last saved events, or else of the join.
  uint64_t quiet_pulses = 0;

  /// Whether the pulse has been closed by a suspension, and not yet by the source itself.
  bool was_closed_for_it(Pulse pulse) const {
    return sensors.own_watermark.value_or(closed) <= pulse && pulse < closed;
  }
  /// One past the last pulse that the source has closed or told about. Closing `kPulseLimit`
  /// would end the era.
  Pulse told_end() const {
    return open.empty() ? closed : std::min(open.back().saved.pulse + 1, kPulseLimit - 1);
  }

  static auto fields(auto& it, auto&... more) {
    return msgpack::type::make_define_array(
        it.format, it.session, it.cursor, it.closed, it.open, it.signed_off, it.joined,
        it.closed_by, it.reach, it.recorded, it.blocks, it.answers, it.timing, it.liveness, it.era,
        it.answers_from, it.life, it.pieces_listed, it.last_reading_ns, it.unused, it.era_age_ns,
        it.sensors, it.meetings, it.dating, it.waiting, it.is_leaving, it.is_dismissed, it.written,
        it.last_reading, it.closed_splits, it.flights, more...);
  }
  /// It is in every entry, most instruments keep their first makeup, and most pulses have events.
  void msgpack_pack(auto& packer) const {
    if (quiet_pulses != 0) return fields(*this, makeup, quiet_pulses).msgpack_pack(packer);
    makeup == 0 ? fields(*this).msgpack_pack(packer) : fields(*this, makeup).msgpack_pack(packer);
  }
  void msgpack_unpack(const msgpack::object& packed) {
    fields(*this, makeup, quiet_pulses).msgpack_unpack(packed);
  }
};

}  // namespace halvard::ingest
