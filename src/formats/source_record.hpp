#pragma once

// What ingest writes at the head of each entry of a source's stream. The body is event blocks,
// or in the timing stream some of a `PixelTable`'s values.

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/pulse_ranges.hpp"
#include "base/recent_pulses.hpp"
#include "formats/flight.hpp"
#include "formats/piece_listing.hpp"
#include "formats/placing.hpp"
#include "formats/readings.hpp"
#include "formats/rivals.hpp"
#include "formats/run_plan.hpp"
#include "model/instrument/settings.hpp"

namespace halvard {

inline constexpr uint32_t kRecordFormat = 2;

/// The pulses from `begin` up to, but not including, `end`. The timing stream's writer cuts windows
/// and records them, so no reader can disagree about them. They tile all pulse IDs from 0: each
/// ends at the next multiple of the window length, or earlier where a command takes effect or the
/// timing system signs off. A stretch that the timing system skipped is one window with no
/// `pulses`.
struct Window {
  Pulse begin;
  Pulse end;
  RunId run = kNoRun;
  /// Where that run began.
  Pulse run_begin;
  uint64_t settings_version = 0;
  /// An entry of the timing stream, this one or a recent one, whose head holds those settings.
  Offset settings_at;
  /// For each source, how often it had joined when the window was cut.
  std::vector<uint64_t> joins;
  std::vector<PulseInfo> pulses;
  /// False in stored windows from before gaps were recorded, whose totals bin every pulse that is
  /// not vetoed and take every source for live.
  bool records_gaps = false;
  /// The version of the description in those settings.
  uint64_t revision = 0;
  /// As of the pulse before `begin`. 14da856 recorded none.
  RecentPulses earlier;
  /// If it has no pulses and ends a run: how many of the run's last IDs count as time.
  uint32_t skipped = 0;
  /// As of the pulse before `begin`.
  Flight flight;
  /// False in those that f716f8f8 stored, whose totals leave the events out of band uncounted and
  /// have no `Overruns`.
  bool counts_out_of_band = false;
  /// The number of the instrument's makeup in those settings.
  uint32_t makeup = 0;

  /// As `Flight::follow`. Returns the flight as of its end.
  Flight follow_flight(const Flight::Visit& visit) const {
    Flight now = flight;
    now.follow({begin, end}, pulses, visit);
    return now;
  }
  Flight flight_at_end() const { return follow_flight({}); }
  /// As of one of its pulses, declared or not.
  RecentPulses recent_at(Pulse pulse) const {
    RecentPulses recent = earlier;
    Pulse next = begin;
    for (const PulseInfo& info : pulses) {
      if (info.pulse > pulse) break;
      recent.skip(info.pulse - next);
      recent.add(info.vetoed, info.period);
      next = info.pulse + 1;
    }
    recent.skip(pulse + 1 - next);
    return recent;
  }
  bool operator==(const Window&) const = default;
  MSGPACK_DEFINE(begin, end, run, run_begin, settings_version, settings_at, joins, pulses,
                 records_gaps, revision, earlier, skipped, flight, counts_out_of_band, makeup)
};

/// An order to fill a histogram that was added at `end` from the start of its run.
struct Backfill {
  RunId run = kNoRun;
  HistogramSpec histogram;
  Pulse end;
  bool operator==(const Backfill&) const = default;
  MSGPACK_DEFINE(run, histogram, end)
};

/// Written as the stream's watermark passes `cut`, a multiple of the barrier interval.
struct Barrier {
  Pulse cut;
  /// No entry before this one tells about a pulse from `cut` on. At most the barrier's own offset.
  Offset resume_at;
  MSGPACK_DEFINE(cut, resume_at)
};

/// Input that a source says it has left out, whether or not it could count the events in it.
struct Omissions {
  uint64_t count = 0;
  /// The source's own sentence about the last one.
  std::string latest;

  void add(const Omissions& later) {
    count += later.count;
    if (later.count > 0) latest = later.latest;
  }
  bool operator==(const Omissions&) const = default;
  MSGPACK_DEFINE(count, latest)
};

/// By sensor, the pulses in which a reading may have been taken that is listed only after them.
using SensorDoubts = std::map<std::string, PulseRanges>;

/// What the data of one source lacks.
struct Gaps {
  /// Pulses of which it may not have sent every event. Those that it did send are tallied apart.
  PulseRanges not_live;
  /// Events that were saved after their pulse had closed. They are in no window's counts.
  uint64_t late = 0;
  /// Events that were not saved: the source says that it dropped them, or they were refused.
  uint64_t left_out = 0;
  Omissions omissions;
  // Only a window has these two.
  /// `late`, by the pulse that they are of.
  std::map<Pulse, uint64_t> late_by_pulse;
  /// Readings that are saved, but too many for a frame to list.
  uint64_t unlisted = 0;
  /// Pulses that count as live only because a life that did not say whether it resumes is taken to.
  PulseRanges presumed;
  /// Earlier pulses of which it had events after it had closed them, and those were not saved.
  PulseRanges shut_out;
  /// Only a frame has these: rivals in earlier windows that their own frames could not state.
  SensorRivals late_rivals;

  bool has_tallies() const {
    return late > 0 || left_out > 0 || omissions.count > 0 || unlisted > 0 || !shut_out.empty();
  }
  bool empty() const { return not_live.empty() && presumed.empty() && !has_tallies(); }
  void add(const Gaps& later) {
    for (const PulseRange& range : later.not_live) add_range(not_live, range);
    for (const PulseRange& range : later.presumed) add_range(presumed, range);
    for (const PulseRange& range : later.shut_out) add_range(shut_out, range);
    late += later.late;
    left_out += later.left_out;
    omissions.add(later.omissions);
    for (const auto& [pulse, events] : later.late_by_pulse) late_by_pulse[pulse] += events;
    unlisted += later.unlisted;
  }
  bool operator==(const Gaps&) const = default;

  static auto fields(auto& it, auto&... more) {
    return msgpack::type::make_define_array(it.not_live, it.late, it.left_out, it.omissions,
                                            it.late_by_pulse, it.unlisted, it.presumed, more...);
  }
  /// Every record and delta has gaps, so they carry the rare parts only if they have any.
  void msgpack_pack(auto& packer) const {
    shut_out.empty() && late_rivals.empty()
        ? fields(*this).msgpack_pack(packer)
        : fields(*this, shut_out, late_rivals).msgpack_pack(packer);
  }
  void msgpack_unpack(const msgpack::object& packed) {
    fields(*this, shut_out, late_rivals).msgpack_unpack(packed);
  }
};

/// A change of settings that is ordered for a later pulse.
struct PlannedChange {
  uint64_t pulse_id = 0;
  /// A `Command::Kind`.
  uint8_t kind = 0;
  /// The histogram's, if it is about one.
  std::string name;
  std::string by;
  /// As in a `CommandReply`.
  bool awaits_pulse = false;
  bool operator==(const PlannedChange&) const = default;
  MSGPACK_DEFINE(pulse_id, kind, name, by, awaits_pulse)
};

/// What the commands so far come to, from the next pulse on. No frame may show it yet.
struct Ordered {
  uint64_t settings_version = 0;
  /// As in a `Window`.
  Offset settings_at;
  /// It rises when a change of the pixel or veto mask is planned, and when one takes effect.
  uint64_t mask_version = 0;
  /// The newest run that is not planned for a later pulse.
  RunId last_run = kNoRun;
  /// One past the last entry that has `runs`.
  Offset runs_end;
  std::vector<PlannedChange> planned;
  /// The runs that were last cancelled before they began, as many as can be planned at once.
  std::vector<RunId> cancelled;
  /// The number of the instrument's makeup.
  uint32_t makeup = 0;
  /// The first entry of this record's writer. A backup is made while no writer runs, so a restore
  /// undoes all of a writer's entries or none. 69582fe8 wrote 0.
  Offset writer_from;
  bool operator==(const Ordered&) const = default;
  MSGPACK_DEFINE(settings_version, settings_at, mask_version, last_run, runs_end, planned,
                 cancelled, makeup, writer_from)
};

/// A pulse that is added here must be added to `place_in_era` too.
struct Record {
  uint32_t format = kRecordFormat;
  /// The watermark, in every record: no later entry tells about a pulse before this one.
  Pulse closed;
  /// In every record, the last join that has signed off. The source adds nothing more to a window
  /// whose `joins` for it is this or less.
  uint64_t signed_off = 0;
  /// The body's events, which all belong to one pulse.
  Pulse pulse;
  uint64_t events = 0;
  std::vector<Reading> readings;
  std::optional<Barrier> barrier;

  // Only in the timing stream, where an entry's reach is the end of the last window.
  std::vector<Window> windows;
  std::vector<RunPlan> runs;
  std::vector<Backfill> backfills;
  /// Present when they change, and again after each barrier, so that old entries are not needed.
  std::optional<Settings> settings;
  /// Whether the timing system has signed off, so that no further window is due.
  bool idle = false;

  /// When ingest took it, for measuring.
  int64_t received_ns = 0;

  /// `not_live` is of the pulses that this record closes. Beyond the watermark, a source that has
  /// signed off is not live either. With `late`, the body holds those events, and `events` is 0.
  Gaps gaps;
  /// The pulse under which the rest of `gaps` is tallied: the watermark before, or the open pulse
  /// that an omission names.
  Pulse gaps_at;
  /// In every record of the timing stream.
  std::optional<Ordered> ordered;
  /// If it has pieces, they hold the events, and the body is empty.
  pieces::Listing listing;
  /// In the timing stream, one past the entry of the newest `GivenOrder`. 8c0f843 wrote none.
  std::optional<Offset> orders_end;
  /// In the timing stream, if the body is of a table. 8c0f843 wrote none.
  std::optional<TableSection> section;
  /// Only 14da856 wrote it.
  std::optional<Moment> given;
  /// As in the `Parcel` that it was made from.
  int64_t given_age_ns = 0;
  /// In a stream of sensors: from this pulse on, no reading of an earlier record is in force.
  std::optional<Pulse> interrupted_at;
  /// In each record of such a stream while its last life was ended by others. It is then not live
  /// beyond the watermark.
  bool unwatched = false;
  /// With `gaps.late`: the events' own pulse is not known, and `pulse` is `gaps_at`. They are
  /// tallied as undeclared.
  bool unplaced = false;
  /// With late events that a spool had set aside, names their batch, so that it is saved only once.
  uint64_t origin = 0;
  /// With `settings`, if changes of the description are planned: its sensors after them all.
  std::optional<Revision> planned_sensors;
  /// In a stream of sensors: a batch that is saved here, and placed by a later record.
  std::optional<WaitingBatch> waiting;
  /// Whether any such batch is still to be placed.
  bool has_waiting = false;
  /// With `windows`: when their pulses began, and the one before and any closed ones after them.
  std::vector<PulseDate> dates;
  /// With an era's first window: the last date of the eras before.
  std::optional<PulseDate> date_before_era;
  /// Those of the timing program, which relate the dates to other clocks.
  ClockMeetings meetings;
  /// With `origin`: that batch's checksum, by which a copy of it is known. f716f8f8 wrote none.
  std::optional<uint64_t> origin_checksum;
  /// Of pulses that were open before it: for its own readings, and for those that still wait.
  SensorDoubts doubts;
  /// The same pulses, with those readings' values. 6bf92923 wrote none.
  SensorRivals rivals;

  static auto fields(auto& it, auto&... more) {
    return msgpack::type::make_define_array(
        it.format, it.closed, it.signed_off, it.pulse, it.events, it.readings, it.barrier,
        it.windows, it.runs, it.backfills, it.settings, it.idle, it.received_ns, it.gaps,
        it.gaps_at, it.ordered, it.listing, it.orders_end, it.section, it.given, it.given_age_ns,
        it.interrupted_at, it.unwatched, it.unplaced, it.origin, it.planned_sensors, it.waiting,
        it.has_waiting, it.dates, it.date_before_era, it.meetings, it.origin_checksum, more...);
  }
  /// Every node reads every record of events, so those do not carry what only sensors have.
  void msgpack_pack(auto& packer) const {
    doubts.empty() ? fields(*this).msgpack_pack(packer)
                   : fields(*this, doubts, rivals).msgpack_pack(packer);
  }
  void msgpack_unpack(const msgpack::object& packed) {
    fields(*this, doubts, rivals).msgpack_unpack(packed);
  }
};

}  // namespace halvard
