#pragma once

// What the bridge saves as the timing source's cursor.
//
// The bridge works in steps. A step reads each partition up to some offset, and then numbers and
// closes the pulses up to some times. Those choices depend on clocks and on the network, so they
// are saved before any of the step's events. What the step yields then follows from the cursor and
// Kafka's messages alone, and a new bridge can finish it.

#include <algorithm>
#include <compare>
#include <cstdint>
#include <limits>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/codec.hpp"

namespace halvard::kafka {

inline constexpr uint32_t kCursorFormat = 5;
inline constexpr int64_t kNoOffset = std::numeric_limits<int64_t>::max();
inline constexpr int64_t kNeverNs = std::numeric_limits<int64_t>::max();

struct Partition {
  std::string topic;
  int32_t number = 0;
  auto operator<=>(const Partition&) const = default;
  MSGPACK_DEFINE(topic, number)
};

/// Where a message is. `partition` is a position in `Checkpoint::places`.
struct Origin {
  size_t partition = 0;
  int64_t offset = 0;
  auto operator<=>(const Origin&) const = default;
};

/// Tells a partition from another of the same name.
struct LastMessage {
  int64_t offset = -1;
  uint64_t checksum = 0;
  MSGPACK_DEFINE(offset, checksum)
};

/// A message that could not be read is of a pulse between these times.
struct UnreadableTimes {
  int64_t from_ns = 0;
  int64_t until_ns = 0;
  /// No later message of its partition has told of a pulse yet.
  bool is_last = true;
  /// Only until the end of the step that read it.
  std::optional<int64_t> first_written_ns;
  MSGPACK_DEFINE(from_ns, until_ns, is_last, first_written_ns)
};

struct Place {
  Partition partition;
  /// The first offset that has not been read.
  int64_t next = 0;
  /// The earlier messages that a new bridge reads again. Going back from `next`, these are the
  /// lengths of stretches that are in turn skipped and read.
  std::vector<int64_t> held;
  LastMessage last;
  /// The latest of Kafka's timestamps so far.
  int64_t written_ns = 0;
  /// The time of the last pulse that it told of, or 0.
  int64_t pulse_ns = 0;
  /// If it has been replaced, messages written before this were read from its predecessor.
  int64_t replaced_ns = 0;
  /// If messages were lost, pulses before this time may lack them.
  int64_t lost_until_ns = 0;
  /// Whether some surely were. If not, only pulses with no message at all are in doubt, and those
  /// after `lost_from_ns` unless that is 0.
  bool surely_lost = false;
  /// Whether that is still to be reported.
  bool newly_lost = false;
  int64_t lost_from_ns = 0;
  /// How much later than a message that is left a lost one's pulse may be.
  int64_t lost_margin_ns = 0;
  /// See `Progress::validity_ns`.
  int64_t validity_end = 0;
  /// The offset of the last message that a new place passes over, which is read only for its time.
  int64_t last_passed = -1;
  /// Until one of the messages that a loss left is read, one past their last offset.
  int64_t left_end = 0;
  /// Messages before this offset are older than the place. Only the state that they left is read.
  int64_t looked_back_end = 0;
  /// `Repeats` holds its messages of this time and later.
  int64_t repeats_from_ns = 0;
  std::vector<UnreadableTimes> unreadable;
  /// The first of its earlier messages whose pulses are still open. A new bridge reads from there
  /// to tell their repeats, but can go on without them.
  int64_t recall_from = kNoOffset;
  /// Empty if Kafka does not tell it.
  std::string topic_id;

  /// Holds the offsets from `first` up to `next`, apart from `skipped`.
  void hold(int64_t first, const std::set<int64_t>& skipped);
  /// The first offset that is still needed.
  int64_t first() const;
  /// Where a new bridge begins to read.
  int64_t first_to_read() const;
  std::set<int64_t> skipped() const;
  MSGPACK_DEFINE(partition, next, held, last, written_ns, pulse_ns, replaced_ns, lost_until_ns,
                 surely_lost, newly_lost, lost_from_ns, lost_margin_ns, validity_end, last_passed,
                 left_end, looked_back_end, repeats_from_ns, unreadable, recall_from, topic_id)
};

struct LastReading {
  int64_t time_ns = 0;
  double value = 0;
  MSGPACK_DEFINE(time_ns, value)
};

struct RunStop {
  int64_t time_ns = kNeverNs;
  int64_t written_ns = 0;
  /// Whether the run's start gave it.
  bool planned = true;
  MSGPACK_DEFINE(time_ns, written_ns, planned)
};

/// A run as Kafka tells of it.
struct Job {
  std::string name;
  std::string id;
  int64_t start_ns = 0;
  RunStop stop;
  MSGPACK_DEFINE(name, id, start_ns, stop)
};

/// A pulse from which later ones are a whole number of periods away, until the next anchor.
struct Anchor {
  Pulse pulse;
  int64_t time_ns = 0;
  MSGPACK_DEFINE(pulse, time_ns)
};

/// One value for the detectors, and one for the monitors, which have partitions of their own.
template <class T>
struct ByKind {
  T detectors{};
  T monitors{};
  bool operator==(const ByKind&) const = default;
  MSGPACK_DEFINE(detectors, monitors)
};

/// How sure the phase is under pulse skipping. See `Phasing`.
struct PhaseState {
  /// The last pulse that had a message, or 0.
  int64_t heard_ns = 0;
  /// From this pulse to that one, each ID surely stands for one pulse.
  int64_t unbroken_from_ns = 0;
  /// The longest stretch without messages that the phase has been carried over.
  int64_t longest_unheard_ns = 0;
  /// A pulse after such a stretch was not near a whole number of periods.
  bool has_drifted = false;
  MSGPACK_DEFINE(heard_ns, unbroken_from_ns, longest_unheard_ns, has_drifted)
};

/// How far pulses have been numbered and closed.
struct Progress {
  Pulse next_pulse;
  /// The time of the pulse before it, or 0.
  int64_t last_pulse_ns = 0;
  /// Pulses before this time are numbered. A run's start or stop up to it has been ordered.
  int64_t closed_ns = 0;
  /// What format 1 has in place of `sensors`.
  std::map<std::string, LastReading> readings_by_name;
  /// The run that the bridge has started and not stopped.
  std::optional<Job> run;
  /// As `Readings` packs them.
  Bytes sensors;
  std::vector<Anchor> anchors;
  /// The first pulse that still takes events.
  ByKind<Pulse> open;
  /// Whether a run's start has ever named this instrument.
  bool named = false;
  /// Those before `anchors`, as `PulseTimes` packs them.
  std::vector<int64_t> earlier_anchors;
  /// An alarm or a connection's state has taken effect if it is before this time and before its
  /// place's `validity_end`.
  int64_t validity_ns = 0;
  /// The pulse from which the rate is being measured.
  Anchor rate_from;
  /// A hash of each of the latest starts that were ordered.
  std::vector<uint64_t> begun;
  /// Another program has been the sources since, so the readings in force may be its own.
  bool readings_displaced = false;
  /// A hash of the sensors' units and sources, or 0 if they are not known.
  uint64_t described = 0;
  /// The time of the last pu00 in a numbered pulse, or 0.
  int64_t last_header_ns = 0;
  /// The units that Kafka has stated, and for each of `sensors` a position among them.
  std::vector<std::string> units;
  std::vector<uint8_t> unit_of;
  /// How far the pulses' clock was ahead of the computer's by the start of `run`, beyond the
  /// declared lead.
  int64_t run_clock_lead_ns = 0;
  /// Whether its stop is an abort.
  bool run_aborted = false;
  /// The `phasing_of` that the last pulse's ID keeps to, or 0.
  uint64_t phasing = 0;
  /// A stop waits for the promised pulses up to this time.
  int64_t hastened_ns = 0;
  /// A new bridge cannot recall every message from before this time.
  int64_t forgotten_ns = 0;
  /// An order counts on there being pulses up to this time, if only empty ones.
  int64_t promised_ns = 0;
  /// Only in a bridge's last cursor: checksums of the messages that its successor is to recall, as
  /// far as they fit. Kafka may delete those before it starts.
  std::vector<uint64_t> handed_on;
  PhaseState phase;
  /// The times of the `INVALID` alarms that stand, as `Readings` packs them.
  std::map<uint64_t, int64_t> invalid_since;
  /// Readings up to this time may have been followed by ones that are lost.
  int64_t unwatched_until_ns = 0;
  /// A hash of each reading that waits, although a newer one of its sensor has taken effect.
  std::vector<uint64_t> strays;

  /// Whether any numbered pulse still takes events.
  bool has_open_pulses() const { return std::min(open.detectors, open.monitors) < next_pulse; }
  /// No pulse so far takes more events, and when they were is forgotten.
  void close_all();
  MSGPACK_DEFINE(next_pulse, last_pulse_ns, closed_ns, readings_by_name, run, sensors, anchors,
                 open, named, earlier_anchors, validity_ns, rate_from, begun, readings_displaced,
                 described, last_header_ns, units, unit_of, run_clock_lead_ns, run_aborted, phasing,
                 hastened_ns, forgotten_ns, promised_ns, handed_on, phase, invalid_since,
                 unwatched_until_ns, strays)
};

/// The state between two steps.
struct Checkpoint {
  std::vector<Place> places;
  Progress progress;
  MSGPACK_DEFINE(places, progress)
};

/// What a step came to. A new bridge may lack some of its messages, or know other sensors, and
/// tells by this whether it has come to the same.
struct StepResult {
  /// Of all that it yields, apart from what goes to sources of sensors.
  uint64_t digest = 0;
  size_t orders = 0;
  // As in `Progress`.
  int64_t last_pulse_ns = 0;
  int64_t closed_ns = 0;
  std::optional<Job> run;
  /// Of only its pulses and orders, which do not depend on the banks. Format 3 has none.
  std::optional<uint64_t> numbering;
  MSGPACK_DEFINE(digest, orders, last_pulse_ns, closed_ns, run, numbering)
};

struct Step {
  /// For each place, the offset before which it reads.
  std::vector<int64_t> ends;
  /// The bridge's clock.
  int64_t now_ns = 0;
  /// Pulses up to this time are numbered.
  int64_t horizon_ns = 0;
  /// Those of them up to this time take no more events.
  ByKind<int64_t> complete_ns{kNeverNs, kNeverNs};
  /// Up to this time, readings get empty pulses where there are no others.
  int64_t silent_ns = 0;
  /// Tells it from other steps in the sources' own cursors. It is 0 in format 1.
  uint64_t id = 1;
  /// The format whose rules it was made by, and is to be finished by.
  uint32_t format = kCursorFormat;
  /// Before format 3 there is none.
  std::optional<StepResult> result;
  /// That of its pulses. Before format 3 it is not known.
  std::optional<Era> era;
  /// How far pulses' times are behind Kafka's timestamps.
  int64_t pulse_lag_ns = 0;
  /// Its messages were read before this time, by the bridge's clock.
  int64_t read_by_ns = kNeverNs;
  /// Its messages that repeat ones which are not held. That can be told from this time on.
  std::vector<uint64_t> old_repeats;
  int64_t remembered_from_ns = 0;
  /// The least `pulse_lag_ns` of late, or 0 if producers' usual delays explain that.
  int64_t steady_lag_ns = 0;
  MSGPACK_DEFINE(ends, now_ns, horizon_ns, complete_ns, silent_ns, id, format, result, era,
                 pulse_lag_ns, read_by_ns, old_repeats, remembered_from_ns, steady_lag_ns)
};

struct Cursor {
  uint32_t format = kCursorFormat;
  /// Of the settings that decide what a step yields.
  uint64_t fingerprint = 0;
  Checkpoint checkpoint;
  /// The step after the checkpoint, which may be unfinished.
  std::optional<Step> step;
  /// How many of its orders have been answered.
  size_t orders_given = 0;
  /// The run that the last start began: nothing if it was refused, and `kNoRun` in format 1.
  std::optional<RunId> started = kNoRun;
  /// By the bridge's clock: when the brokers last answered, and until when producers were being
  /// given time to reconnect.
  int64_t answered_ns = 0;
  int64_t grace_until_ns = 0;
  /// That of the last step.
  int64_t pulse_lag_ns = 0;
  /// That of the banks and monitors which the events of the step, and of the last pulses before it,
  /// were dealt to. Before format 5 there is none.
  std::optional<uint32_t> makeup;
  /// As `Pacer::clock_lead_ns`.
  std::optional<int64_t> clock_lead_ns;
  MSGPACK_DEFINE(format, fingerprint, checkpoint, step, orders_given, started, answered_ns,
                 grace_until_ns, pulse_lag_ns, makeup, clock_lead_ns)
};

/// The cursor of each other source: how much of a step it has saved.
struct SourceCursor {
  uint64_t step = 0;
  size_t batches = 0;
  /// The watermark at which the bridge left a source of sensors, if that is known.
  std::optional<Pulse> left_at;
  /// Of all its batches of events for that step, and whether those are all saved. A bridge that
  /// knows other banks may come to other batches.
  std::optional<uint64_t> digest;
  bool is_whole = false;
  MSGPACK_DEFINE(step, batches, left_at, digest, is_whole)
};

}  // namespace halvard::kafka
