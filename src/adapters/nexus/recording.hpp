#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "adapters/nexus/contents.hpp"
#include "adapters/nexus/pulse_times.hpp"
#include "adapters/nexus/series.hpp"
#include "adapters/nexus/spectrum_map.hpp"
#include "adapters/nexus/times.hpp"
#include "formats/source_record.hpp"
#include "model/instrument/event_distributor.hpp"

namespace halvard::nexus {

/// Consecutive events of one pulse.
struct Slice {
  /// The ID of one of `Recording::pulses`. In an export it may be one between them.
  uint64_t pulse = 0;
  uint64_t first = 0;
  uint64_t count = 0;
  /// How long before that pulse the file's times count from. It is negative if they count from
  /// later.
  int64_t earlier_ns = 0;
};

/// One NXevent_data.
struct EventStream {
  enum class Kind : uint8_t {
    kDetector,
    kMonitor,
    /// An export's vetoed and unknown events, from the source called `name`.
    kRejected,
    /// An export's events of pixels that were masked for a part of its run.
    kMasked,
    /// An export's events of pulses that were never declared.
    kUndeclared,
  };

  /// The most events that are read at once.
  static constexpr uint64_t kMaxRead = uint64_t{1} << 20;

  Kind kind = Kind::kDetector;
  std::string name;
  Node group;
  /// Absent for a monitor, and for a detector of one pixel, which has `only_id`.
  std::optional<Node> ids;
  Node offsets;
  uint64_t size = 0;
  double offset_unit_ns = 1;
  /// What is added to each of `offsets`, as it is stored.
  double offset_shift = 0;
  /// In order of pulse. Empty ones are left out.
  std::vector<Slice> slices;
  /// How many of its first events are in no pulse.
  uint64_t before_pulses = 0;
  std::optional<uint32_t> only_id;
  /// Its `event_time_zero`, in the file's order, with any wild time mended.
  std::vector<int64_t> times_ns;
  /// If its detector's ids are shifted: those that it lists, and what is added to them.
  PixelRange own_ids{0, UINT32_MAX};
  int64_t id_offset = 0;

  /// An id that no pixel can have becomes the highest one. So does a time of flight that is not a
  /// number, or beyond 2.147 s.
  EventList read(uint64_t first, uint64_t count) const;
};

struct SensorLog {
  std::string name;
  std::string unit;
  /// The last before the first pulse.
  std::optional<Reading> in_force;
  /// The others, in order of time. `Reading::pulse` is one of the recording's IDs.
  std::vector<Reading> readings;
};

/// What one of an export's sources lacked.
struct Loss {
  std::string source;
  /// A pixel of each of its banks. Empty for a monitor.
  std::vector<uint32_t> pixels;
  /// In the recording's IDs.
  PulseRanges not_live;
  /// Events that came too late, or that it dropped.
  uint64_t events = 0;
  /// The last that it said of input that it had left out.
  std::string omission;
};

/// A NeXus event file, checked and brought into Halvard's units. Only its events stay on disk.
struct Recording {
  Contents contents;
  FileClock clock;
  /// In order of spectrum. Empty unless the events carry spectrum numbers, and a map is given.
  std::vector<MappedPixel> spectra;
  /// By the path of a detector that numbers its pixels by itself, what is added to its ids.
  std::map<std::string, int64_t> id_offsets;
  /// Their IDs count from 0, and skip those of pulses that the instrument did not get. `vetoed` is
  /// the file's own verdict, and those that it pauses or gates are `held` too.
  std::vector<PulseInfo> pulses;
  /// 0 if the file has too few usable pulse times to tell.
  double period_ns = 0;
  /// Whether the pulses keep to the rate that it was opened with, or else to one of their own.
  /// If not, their IDs say nothing of time.
  bool keeps_beat = true;
  /// Times this close are of one pulse.
  int64_t same_pulse_ns = kSamePulseNs;
  /// How much later than a pulse's time some group of events has it.
  int64_t spread_ns = 0;
  std::vector<EventStream> streams;
  std::vector<SensorLog> sensors;
  /// The pixels that the file masks, sorted, by the ids that its events carry.
  std::vector<PixelRange> mask;
  /// By ID, what an export masks from there on.
  std::map<uint64_t, std::vector<PixelRange>> passing_masks;
  /// The periods of the pulses that are not vetoed. Empty if the file has none.
  std::set<int64_t> periods;

  /// The pulses that the charge log has no value for. Their charge is given as 0.
  PulseRanges uncharged;
  /// Why the charges, the vetoes, or the sensor of a name cannot be told. Each stops a replay that
  /// needs them.
  std::string charge_doubt;
  std::string veto_doubt;
  std::map<std::string, std::string> sensor_doubts;

  std::vector<Loss> losses;
  /// How many pulse IDs it spans.
  uint64_t length = 0;
  /// How many IDs each of an export's own takes.
  uint64_t stride = 1;
  /// From each of an export's own IDs that has a pulse or events, or is at an end of its run, to
  /// the recording's.
  std::map<uint64_t, uint64_t> renumbering;
  /// Whether an export begins with skipped IDs that its run did not count as time.
  bool begins_with_gap = false;
  bool ends_with_gap = false;
};

/// Throws `Error`, naming what is wrong, or what is ambiguous and the option that settles it.
/// Pulses and pixels are numbered as the instrument's are, or with none as suits the file.
Recording open_recording(const ReadOptions& options, const Instrument* instrument,
                         const Note& note);

/// What is added to a detector's `numbers`, and those with it added.
int64_t id_offset_of(const Recording& recording, const Node& numbers);
std::vector<uint32_t> listed_ids(const Recording& recording, const Node& numbers);
/// Whether the events lie in the detector, or are named after it.
bool is_of(const EventStream& stream, const Node& detector);
/// Whether there is a map, and a detector's `numbers` are its spectra.
bool lists_spectra(const Recording& recording, const Node& numbers);
/// The ids that the events of a detector's pixels carry. With `chosen`, only of those pixels.
std::vector<uint32_t> carried_ids(const Recording& recording, const Node& numbers,
                                  const std::vector<bool>& chosen = {});

// Its steps, in order.

/// Decides which groups hold neutrons, and opens them.
void open_streams(Recording& recording, const ReadOptions& options, const Note& note);
/// Shifts apart the ids of detectors that each number their pixels by themselves.
void separate_detectors(Recording& recording, const Instrument* instrument, const Note& note);
/// Makes one list of pulses, and cuts the streams by it.
void find_pulses(Recording& recording, const ReadOptions& options, double pulse_hz,
                 const Note& note);
/// For an export: spaces its pulses as their IDs were, and reads its losses and masks.
void read_exported_gaps(Recording& recording, double pulse_hz);
/// The recording's ID for one of an export's own. It is negative before the run, and there is none
/// after it.
std::optional<int64_t> renumbered(const Recording& recording, int64_t own_id);
/// Reads an export's rows of a first ID and one past the last, as the recording's IDs.
PulseRanges read_pulse_rows(const Recording& recording, const Node& rows);
/// Throws `Error` if two groups have events of the same pulses, and the same pixels or monitor.
void refuse_repeated_events(const Recording& recording, const ReadOptions& options);
/// Fills in the pulses' charges and vetoes, and the periods.
void read_pulse_logs(Recording& recording, const ReadOptions& options, const Note& note);
/// Leaves out the pulses from before the run's start and after its end.
void keep_pulses_of_run(Recording& recording, const Note& note);
void read_sensors(Recording& recording, const Note& note);

/// Cuts a stream by its `event_index`. Each slice's pulse is a position in its own pulse times.
void slice_by_index(EventStream& stream, bool exported, const Note& note);
/// The log of the pulses' charges. It is empty if there is none that can be read.
Series charge_series_of(const Recording& recording);

}  // namespace halvard::nexus
