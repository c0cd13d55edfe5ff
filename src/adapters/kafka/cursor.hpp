#pragma once

// What the bridge saves as the timing source's cursor.
//
// The bridge works in steps. A step reads each partition up to some offset, and then numbers and
// closes the pulses up to some times. Those choices depend on clocks and on the network, so they
// are saved before any of the step's events. What the step yields then follows from the cursor and
// Kafka's messages alone, and a new bridge can finish it. What is decided between two steps, such
// as giving a producer up, is part of the next step's checkpoint.

#include <algorithm>
#include <compare>
#include <cstdint>
#include <limits>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "adapters/kafka/tally.hpp"
#include "base/codec.hpp"
#include "model/instrument/instrument.hpp"

namespace halvard::kafka {

inline constexpr uint32_t kCursorFormat = 6;
inline constexpr int64_t kNoOffset = std::numeric_limits<int64_t>::max();
inline constexpr int64_t kNeverNs = std::numeric_limits<int64_t>::max();

/// The cursor has room for so many.
inline constexpr size_t kMaxProducers = 128;

/// Keeps the place of a field that only earlier formats have.
struct Unused {
  template <class Packer>
  void msgpack_pack(Packer& out) const {
    out.pack_nil();
  }
  static void msgpack_unpack(const msgpack::object& /*from*/) {}
};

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
  /// See `replaced_end`.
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
  std::vector<UnreadableTimes> unreadable;
  /// After a bridge of format 5: the first of its earlier messages whose pulses are still open. The
  /// first step reads from there to learn their producers, but can go on without them.
  int64_t recall_from = kNoOffset;
  /// Empty if the brokers have not told it.
  std::string topic_id;
  /// If it has been replaced, messages before this offset may have been read from its predecessor.
  /// For want of an id, that is taken to be so if they were written by `replaced_ns`, or are of a
  /// pulse before `replaced_pulse_ns`.
  int64_t replaced_end = 0;
  int64_t replaced_pulse_ns = 0;
  Unused unused;

  /// Holds the offsets from `first` up to `next`, apart from `skipped`.
  void hold(int64_t first, const std::set<int64_t>& skipped);
  /// The first offset that is still needed.
  int64_t first() const;
  /// Where a new bridge begins to read.
  int64_t first_to_read() const;
  std::set<int64_t> skipped() const;
  MSGPACK_DEFINE(partition, next, held, last, written_ns, pulse_ns, replaced_ns, lost_until_ns,
                 surely_lost, newly_lost, lost_from_ns, lost_margin_ns, validity_end, last_passed,
                 left_end, looked_back_end, unused, unreadable, recall_from, topic_id, replaced_end,
                 replaced_pulse_ns)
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

struct ProducerKey {
  std::string topic;
  /// Its messages' `source_name`.
  std::string name;
  /// Its pu00s are followed apart from its ev44s.
  bool of_timing = false;
  /// Only if several have the name, each on a partition of its own.
  std::optional<int32_t> partition;
  auto operator<=>(const ProducerKey&) const = default;
  MSGPACK_DEFINE(topic, name, of_timing, partition)
};

/// Names that several producers have, and whether two of those share a partition too.
using SharedNames = std::map<ProducerKey, bool>;

/// A producer's messages on one partition.
struct Stay {
  /// 0 if it was once the only one.
  int64_t first_ns = 0;
  Reach reach;
  MSGPACK_DEFINE(first_ns, reach.last_ns, reach.sure_ns)
};

struct ProducerState {
  /// Of the messages that have been passed on. Those that are still held are not in it.
  Tally tally;
  /// How far it has come on each of its partitions, by their numbers.
  std::map<int32_t, Stay> partitions;
  /// The sources that it has had events for, sorted. Or timing, if it tells of more than vetoes.
  std::vector<std::string> sources;
  /// The time of the first message that is held until `tally` has room.
  int64_t put_off_ns = kNeverNs;
  /// The ids and times of the last few that were given up for their times.
  std::vector<std::pair<int64_t, int64_t>> dropped;
  /// How far it has come, and the bridge's clock and the others' pulses when that last moved.
  int64_t reached_ns = 0;
  int64_t moved_at_ns = 0;
  int64_t moved_horizon_ns = 0;
  /// Whether its silence has been reported.
  bool is_noticed = false;
  /// Until it moves, nothing waits for it, and its sources are not live unless it `is_retired`.
  bool is_given_up = false;
  bool is_retired = false;
  /// It only stands for a name, whose producers are told apart by their partitions.
  bool is_split = false;
  MSGPACK_DEFINE(tally, partitions, sources, put_off_ns, dropped, reached_ns, moved_at_ns,
                 moved_horizon_ns, is_noticed, is_given_up, is_retired, is_split)
};

using Producers = std::map<ProducerKey, ProducerState>;

struct TimeRange {
  int64_t from_ns = 0;
  int64_t until_ns = 0;
  MSGPACK_DEFINE(from_ns, until_ns)
};

/// How far a source's pulses are closed, and what the next step may close. Timing closes a pulse as
/// it is numbered, and is live for it if it declares it.
struct SourceProgress {
  /// The first pulse that still takes events.
  Pulse open;
  /// Its producers have nothing more for the pulses up to this time.
  int64_t complete_ns = kNeverNs;
  /// Whether it has a producer, and none is given up. If not, no pulse that it closes is live.
  bool is_fed = true;
  /// Whether one of them is not listed, or does not count its messages.
  bool is_presumed = false;
  /// Pulses that lack messages, in order.
  std::vector<TimeRange> lost;
  /// For each block of open pulses, at most how many it has told Halvard of.
  std::map<uint64_t, uint64_t> told;
  MSGPACK_DEFINE(open, complete_ns, is_fed, is_presumed, lost, told)
};

/// How far pulses have been numbered and closed.
struct Progress {
  Pulse next_pulse;
  /// The time of the pulse before it, or 0.
  int64_t last_pulse_ns = 0;
  /// Pulses before this time are numbered. A run's start or stop up to it has been ordered.
  int64_t closed_ns = 0;
  /// The run that the bridge has started and not stopped.
  std::optional<Job> run;
  /// As `Readings` packs them.
  Bytes sensors;
  std::vector<Anchor> anchors;
  /// The first pulse that any source still takes events of.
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
  /// Messages up to this time may have been passed on without a record in `producers`.
  int64_t forgotten_ns = 0;
  PhaseState phase;
  /// The times of the `INVALID` alarms that stand, as `Readings` packs them.
  std::map<uint64_t, int64_t> invalid_since;
  /// Readings up to this time may have been followed by ones that are lost.
  int64_t unwatched_until_ns = 0;
  /// A hash of each reading that waits, although a newer one of its sensor has taken effect.
  std::vector<uint64_t> strays;
  Producers producers;
  /// By name.
  std::map<std::string, SourceProgress> sources;
  /// Omissions that the next step is to record.
  std::vector<std::string> notes;
  /// The last bridge had format 5 or lower, and no step has been made since.
  bool takes_over = false;
  Unused unused;

  SourceProgress& of(const SourceSpec& source);
  /// The first pulse that the source keeps open for events.
  Pulse open_of(const SourceSpec& source) const;
  /// No pulse so far takes more events, and when they were is forgotten.
  void close_all();
  MSGPACK_DEFINE(next_pulse, last_pulse_ns, closed_ns, unused, run, sensors, anchors, open, named,
                 earlier_anchors, validity_ns, rate_from, begun, readings_displaced, described,
                 last_header_ns, units, unit_of, run_clock_lead_ns, run_aborted, phasing, unused,
                 forgotten_ns, unused, unused, phase, invalid_since, unwatched_until_ns, strays,
                 producers, sources, notes, takes_over)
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
  /// Of only its pulses and orders, which do not depend on the banks.
  uint64_t numbering = 0;
  MSGPACK_DEFINE(digest, orders, last_pulse_ns, closed_ns, run, numbering)
};

struct Step {
  /// For each place, the offset before which it reads.
  std::vector<int64_t> ends;
  /// The bridge's clock.
  int64_t now_ns = 0;
  /// Pulses up to this time are numbered.
  int64_t horizon_ns = 0;
  /// None after this time is closed, whatever `SourceProgress` allows.
  ByKind<int64_t> complete_ns{kNeverNs, kNeverNs};
  /// Tells it from other steps in the sources' own cursors.
  uint64_t id = 1;
  StepResult result;
  /// That of its pulses.
  Era era = 0;
  /// Its messages were read before this time, by the bridge's clock.
  int64_t read_by_ns = kNeverNs;
  /// Those that it has shown.
  SharedNames shared;
  MSGPACK_DEFINE(ends, now_ns, horizon_ns, complete_ns, id, result, era, read_by_ns, shared)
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
  /// The run that the last start began: nothing if it was refused, and `kNoRun` if it is not known.
  std::optional<RunId> started = kNoRun;
  /// That of the banks and monitors which the events of the step, and of the last pulses before it,
  /// were dealt to.
  std::optional<uint32_t> makeup;
  Unused unused;
  MSGPACK_DEFINE(format, fingerprint, checkpoint, step, orders_given, started, unused, unused,
                 unused, makeup)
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
