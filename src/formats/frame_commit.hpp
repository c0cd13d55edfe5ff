#pragma once

// What the root writes to an instrument's frame stream. An entry's head is a `Commit`, and its body
// is the `CommitBody` with the bins that it adds. Its reach is the end of the newest window so far.

#include <algorithm>
#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "compute/fold/counts.hpp"
#include "formats/exposure.hpp"
#include "formats/late_doubts.hpp"
#include "formats/sensor_sum.hpp"
#include "formats/source_record.hpp"
#include "model/instrument/instrument.hpp"

namespace halvard {

inline constexpr uint32_t kCommitFormat = 1;

/// Wall-clock moments on a window's way, for measuring: the latest over its parts.
struct Stamps {
  int64_t ingested_ns = 0;
  int64_t read_ns = 0;
  int64_t folded_ns = 0;
  int64_t gathered_ns = 0;

  /// Takes the later of each moment.
  void raise(const Stamps& other) {
    ingested_ns = std::max(ingested_ns, other.ingested_ns);
    read_ns = std::max(read_ns, other.read_ns);
    folded_ns = std::max(folded_ns, other.folded_ns);
    gathered_ns = std::max(gathered_ns, other.gathered_ns);
  }
  MSGPACK_DEFINE(ingested_ns, read_ns, folded_ns, gathered_ns)
};

/// One publication of one window. It states the window's counts so far, not what is new.
struct Frame {
  /// Its entry's offset plus 1. Viewers see it with its commit's `leap` added.
  uint64_t seq = 0;
  Window window;
  bool complete = false;
  /// Whether this window has been published before.
  bool correction = false;
  /// The late sources, and the workers whose shares are missing though their source is not late.
  std::vector<std::string> missing;
  /// The sources of which anything is missing.
  std::vector<SourceIndex> incomplete_sources;
  /// By source.
  std::vector<Tallies> tallies;
  std::vector<Reading> readings;
  /// Each sensor's last reading before the window, once its source has closed the window.
  std::vector<Reading> in_force;
  /// Its run's saved events so far, over all windows; 0 between runs.
  uint64_t run_events = 0;
  Stamps stamps;
  /// The sources of which no share is in the frame yet.
  std::vector<SourceIndex> unheard;
  /// Of the others, those that have any.
  std::map<SourceIndex, Gaps> gaps;
  /// The sources of which some shares are written off. With any, the window is never complete.
  std::vector<SourceIndex> lost;
  /// It lacks only those, so no correction follows.
  bool given_up = false;
  /// By sensor, the pulses for which it has lost its value: it is not valid, has gone stale, or has
  /// not been read since its source was last not live.
  std::map<std::string, PulseRanges> sensor_gaps;
  /// Those of them that end the window so, though they are meant to be read regularly.
  std::vector<std::string> overdue;
  /// By the name of its sensor, whether each motor was where the description has it in every pulse.
  std::map<std::string, bool> motors;
  /// By sensor, how many pulses after the window its readings came, if that is over
  /// `kLeastWaitingWindows`. It is the most there can be if they were too many to list.
  std::map<std::string, uint64_t> waited;
  /// The first source with a lagging motor that may have given events the wrong pulse's veto.
  std::optional<SourceIndex> doubted_by;
  /// Those of this window, and of the earlier ones whose neutrons may arrive in it.
  Strays strays;
  /// The `hash_of_mask` of its settings. It is 0 in what was stored before this was recorded.
  uint64_t mask = 0;
  SensorDoubts sensor_doubts;
  /// Of the sources that it has whole, those that have any.
  std::map<SourceIndex, Misses> misses;
  /// The doubted pulses, with the values that they may have had. 6bf92923 recorded none, and its
  /// frames go by the values in force.
  SensorRivals rivals;

  bool is_last() const { return complete || given_up; }
  bool has_whole(SourceIndex source) const {
    return source < tallies.size() && std::ranges::count(incomplete_sources, source) == 0;
  }
  uint64_t events() const {
    uint64_t sum = 0;
    for (const Tallies& source : tallies) sum += source.saved;
    return sum;
  }
  MSGPACK_DEFINE(seq, window, complete, correction, missing, incomplete_sources, tallies, readings,
                 in_force, run_events, stamps, unheard, gaps, lost, given_up, sensor_gaps, overdue,
                 motors, waited, doubted_by, strays, mask, sensor_doubts, misses, rivals)
};

/// A doubt of a sensor's value that lasts to a window's end.
struct OpenDoubt {
  /// Frames have stated it of every pulse from this one on.
  Pulse since;
  /// Those of the rivals in the last pulse.
  ValueRange values;
  MSGPACK_DEFINE(since, values)
};

/// By sensor.
using OpenDoubts = std::map<std::string, OpenDoubt>;

/// Some shares of one source, whose frontier moves past a frame's window. A sensor source counts
/// as having the one share 0.
struct Coverage {
  SourceIndex source = 0;
  std::vector<Share> shares;
  /// Into how many shares the stream is cut. It changes only while all have the same frontier.
  uint32_t share_count = 1;
  /// What they add to the window.
  Tallies tallies;
  /// They replace the frame state's. Until the frame is composed, they are as in a `WindowInput`.
  std::vector<Reading> readings;
  /// They are written off, and add nothing.
  bool lost = false;
  /// The names whose last reading here is of a sensor that a release has ended.
  std::vector<std::string> outdated;
  /// By name, the source's sensors in this window. They are not stored.
  std::shared_ptr<const std::map<std::string, Sensor>> sensors;
  /// What they add to the window's run, if it has one.
  SensorSums sums;
  /// As in a `WindowInput`. They are not stored.
  SensorRivals rivals;
  /// They replace the frame state's.
  OpenDoubts open_doubts;
  MSGPACK_DEFINE(source, shares, share_count, tallies, readings, lost, outdated, sums, open_doubts)
};

/// An operator's order to go on without whatever has not been counted of a source in the windows of
/// these pulses, since every copy of some of it is lost.
struct WriteOff {
  SourceIndex source = 0;
  PulseRange pulses;
  std::string by;
  /// Only for the timing system: the entry after which its stream is read on, and the runs as they
  /// stand there. Those that have ended are the ones of which every record is lost.
  Offset resume_at;
  std::vector<RunPlan> runs;
  bool operator==(const WriteOff&) const = default;
  MSGPACK_DEFINE(source, pulses, by, resume_at, runs)
};

/// Windows that a source is written off for without a new frame, since their last ones are lost.
struct PassedWindows {
  SourceIndex source = 0;
  PulseRange pulses;
  /// Those that end by this pulse lack no other source, and so are not open any more.
  Pulse over_before;
  MSGPACK_DEFINE(source, pulses, over_before)
};

/// The stretch of a run that one binning covers.
struct HistogramSpan {
  HistogramSpec spec;
  Pulse begin;
  Pulse end;
  Exposure exposure;
  /// Of the run before `begin`, which a backfill would add.
  Exposure earlier;
  bool backfilled = false;
  MSGPACK_DEFINE(spec, begin, end, exposure, earlier, backfilled)
};

/// Whether the workers' own totals, summed through the tree, equal the root's. It is impossible if
/// a worker missed events that have since left both the log and the archive.
enum class Audit : uint8_t { kPending, kEqual, kDifferent, kImpossible };

/// Pulses of a run that a source was not live for. For the timing system, IDs that it did not
/// declare, other than those that count as time.
struct RunGap {
  SourceIndex source = 0;
  PulseRange pulses;
  bool operator==(const RunGap&) const = default;
  MSGPACK_DEFINE(source, pulses)
};

/// A run lists at most this many gaps of a source: its latest, and the longest of the others.
inline constexpr ptrdiff_t kMaxListedGaps = 16;

/// One source's events of a run's pulses that were saved after those had closed.
struct LateTally {
  uint64_t events = 0;
  /// They cover the windows during which the events came, which may be long after the run.
  PulseRanges came_in;
  /// How many of them are for the run's late part, and the first window that had such. 14da856
  /// only tallied them.
  uint64_t due = 0;
  Pulse due_from;
  MSGPACK_DEFINE(events, came_in, due, due_from)
};

struct RunSummary {
  RunPlan plan;
  /// The times of its first and last pulses so far.
  int64_t start_ns = 0;
  int64_t end_ns = 0;
  Exposure exposure;
  std::vector<HistogramSpan> histograms;
  /// Once it is finished, the entry of the frame stream whose body is its final totals.
  std::optional<Offset> totals_at;
  Audit audit = Audit::kPending;
  /// In order of source, and then of pulse.
  std::vector<RunGap> gaps;
  std::map<SourceIndex, Omissions> omissions;
  std::map<SourceIndex, LateTally> late;
  /// By source, the windows of which its totals lack saved events or readings.
  std::map<SourceIndex, PulseRanges> lost;
  /// By sensor, the pulses for which it had lost its value. Past `kMaxListedGaps`, the two that are
  /// nearest each other become one.
  std::map<std::string, PulseRanges> sensor_gaps;
  /// By source, as in `Gaps`. Past `kMaxListedGaps`, stretches are joined.
  std::map<SourceIndex, PulseRanges> presumed;
  /// Each in the unit that it had first. Like the two below, `unguarded` is joined as `presumed`
  /// is.
  SensorSums sensors;
  PulseRanges paused;
  PulseRanges gated;
  /// That of the instrument in all its windows. Nothing until it has one, or if a release that
  /// knew only the first recorded it.
  std::optional<uint32_t> makeup;
  /// Joined as `sensor_gaps` are.
  SensorDoubts sensor_doubts;
  /// By source, as in `Gaps`. They are joined as `presumed` is.
  std::map<SourceIndex, PulseRanges> shut_out;
  /// Those of `sensor_doubts` that its own frames lack, and so its histograms too.
  LateDoubts late_doubts;

  /// Takes the parts that can still grow once the run is finished, and then only in the catalogue.
  void take_late_news(const RunSummary& newer) {
    late = newer.late;
    sensors = newer.sensors;
    sensor_doubts = newer.sensor_doubts;
    shut_out = newer.shut_out;
    late_doubts = newer.late_doubts;
  }
  /// The instrument with the banks and sources that the run has, or will have.
  const Instrument& counted_with(const Instrument& newest) const {
    const bool has_begun = exposure.pulses > 0 || !histograms.empty() || totals_at;
    return newest.under(makeup.value_or(has_begun ? 0 : newest.makeup));
  }
  /// Of `counted_with`. A source that was retired while it sent may have events in the next run.
  bool has_source(const Instrument& instrument, SourceIndex source) const {
    return source < instrument.sources.size() &&
           (!instrument.sources[source].absent || exposure.tallies_of(source).saved > 0 ||
            late.contains(source));
  }
  uint64_t late_of(SourceIndex source) const {
    return late.contains(source) ? late.at(source).events : 0;
  }
  MSGPACK_DEFINE(plan, start_ns, end_ns, exposure, histograms, totals_at, audit, gaps, omissions,
                 late, lost, sensor_gaps, presumed, sensors, paused, gated, makeup, sensor_doubts,
                 shut_out, late_doubts)
};

/// From `at` on, a source has a sensor of this name, or no longer has it. A sensor that gets
/// another unit ends and begins.
struct SensorChange {
  SourceIndex source = 0;
  std::string name;
  Pulse at;
  bool begins = false;
  /// As in a `FormerSensor`, for an order of 8c0f843, which recorded none.
  int64_t ordered_ns = 0;
  MSGPACK_DEFINE(source, name, at, begins, ordered_ns)
};

struct Commit {
  uint32_t format = kCommitFormat;
  /// A frame. `covers` and the body's counts match one to one, and add to its window and its run.
  std::optional<Frame> frame;
  std::vector<Coverage> covers;
  /// The frame only says that the timing system is late. Its window is a guess at the next one.
  bool provisional = false;
  /// The frame is for a skipped stretch of pulse IDs with nothing in it, and is its only one.
  /// Viewers are not shown it.
  bool hidden = false;
  /// Present when the frame's window is the first with these settings.
  std::optional<Settings> settings;

  /// Commands from the timing stream, whose entries before `timing_next` are now accounted for.
  std::vector<RunPlan> runs;
  std::vector<Backfill> backfills;
  Offset timing_next;

  /// The body's one `Counts` is this backfill, and adds to its run.
  std::optional<Backfill> backfilled;
  /// The run is finished, and the body's one `Counts` is its final totals.
  std::optional<RunSummary> finished;
  /// The run has been audited and catalogued, and leaves the frame state.
  std::optional<RunSummary> retired;
  /// With a window's first frame, the entry of the timing stream that holds the window.
  Offset window_at;
  /// This backfill is dropped, since its events are gone.
  std::optional<Backfill> abandoned;
  /// The late events of the commits before this offset are in the catalogue, and leave the frame
  /// state.
  Offset late_catalogued;
  std::optional<WriteOff> write_off;
  /// They come before the first frame under their description.
  std::vector<SensorChange> sensors;
  /// With `backfilled`: the binning need not have been in any window of the run.
  bool opens_span = false;
  /// What its number is above its offset plus 1. Each leader's numbers leap to its clock's
  /// microseconds, so that a cluster which is restored from a copy uses none of them again.
  uint64_t leap = 0;
  /// The commits up to this one have every `SensorChange` that matters. 8c0f843 recorded none.
  bool sensors_known = false;
  /// That of the commit before, if it differs. Every copy of that commit may be lost.
  std::optional<uint64_t> earlier_leap;
  std::optional<PassedWindows> passed;
  /// The late events that the frame tells of are for their runs' late parts. 14da856 had none.
  bool late_due = false;
  /// By source: those that came in the windows before this pulse are in those parts.
  std::map<SourceIndex, Pulse> late_counted;
  MSGPACK_DEFINE(format, frame, covers, provisional, hidden, settings, runs, backfills, timing_next,
                 backfilled, finished, retired, window_at, abandoned, late_catalogued, write_off,
                 sensors, opens_span, leap, sensors_known, earlier_leap, passed, late_due,
                 late_counted)
};

struct CommitBody {
  std::vector<Counts> counts;
  MSGPACK_DEFINE(counts)
};

}  // namespace halvard

MSGPACK_ADD_ENUM(halvard::Audit)
