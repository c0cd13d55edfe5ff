#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "adapters/nexus/contents.hpp"
#include "adapters/nexus/times.hpp"
#include "formats/source_record.hpp"
#include "model/instrument/event_distributor.hpp"

namespace halvard::nexus {

/// What settles a file that is ambiguous. Each is empty unless the user gave it.
struct ReadOptions {
  std::filesystem::path file;
  std::string entry;
  /// Of `event_time_offset`, and of `event_time_zero`. They override the file's.
  std::string time_unit;
  std::string pulse_time_unit;
  std::filesystem::path spectrum_map;
  /// The paths, or their ends, of the only groups whose events are a detector's.
  std::vector<std::string> events;
  /// The one period whose pulses count.
  std::optional<int64_t> period;
};

/// Consecutive events of one pulse.
struct Slice {
  /// The ID of one of `Recording::pulses`.
  uint64_t pulse = 0;
  uint64_t first = 0;
  uint64_t count = 0;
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
  /// In order of pulse. Empty ones are left out.
  std::vector<Slice> slices;
  /// How many of its first events are in no pulse.
  uint64_t before_pulses = 0;
  std::optional<uint32_t> only_id;
  /// Its `event_time_zero`, in the file's order, with any wild time mended.
  std::vector<int64_t> times_ns;

  /// An id that no pixel can have becomes the highest one. So does a time of flight that is not a
  /// number, or beyond 2.147 s.
  EventList read(uint64_t first, uint64_t count) const;
};

struct SensorLog {
  std::string name;
  std::string unit;
  /// In order of time. `Reading::pulse` is the ID of one of `Recording::pulses`.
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
};

/// A NeXus event file, checked and brought into Halvard's units. Only its events stay on disk.
struct Recording {
  Contents contents;
  /// Their IDs count from 0, and skip those of pulses that the instrument did not get. `vetoed` is
  /// the file's own verdict.
  std::vector<PulseInfo> pulses;
  /// 0 if the file has too few usable pulse times to tell.
  double period_ns = 0;
  std::vector<EventStream> streams;
  std::vector<SensorLog> sensors;
  /// The pixels that the file masks, sorted.
  std::vector<PixelRange> mask;
  /// The periods of the pulses that are not vetoed. Empty if the file has none.
  std::set<int64_t> periods;

  std::vector<Loss> losses;
  /// How many pulse IDs it spans.
  uint64_t length = 0;

  /// The position of the last pulse that began by `time_ns`, or -1. There is none long after the
  /// last.
  std::optional<int64_t> pulse_at(int64_t time_ns) const;
};

/// Throws `Error`, naming what is wrong, or what is ambiguous and the option that settles it.
Recording open_recording(const ReadOptions& options, const Note& note);

// Its steps, in order.

/// Decides which groups hold neutrons, and opens them.
void open_streams(Recording& recording, const ReadOptions& options, const Note& note);
/// Makes one list of pulses, and cuts the streams by it.
void find_pulses(Recording& recording, const ReadOptions& options, const Note& note);
/// For an export: spaces its pulses as their IDs were, and reads its losses.
void read_exported_gaps(Recording& recording);
/// Throws `Error` if two groups have events of the same pixels and pulses.
void refuse_repeated_detectors(const Recording& recording);
/// Fills in the pulses' charges and vetoes, and the periods.
void read_pulse_logs(Recording& recording, const ReadOptions& options, const Note& note);
/// Leaves out the pulses from before the run's start and after its end.
void keep_pulses_of_run(Recording& recording, const Note& note);
void read_sensors(Recording& recording, const Note& note);

/// The log of each pulse's charge, if there is one.
std::optional<Node> charge_log_of(const Contents& contents);
/// Throws `Error` unless `unit`, which was given with `option`, is one of time.
double stated_unit(const std::string& option, const std::string& unit);

}  // namespace halvard::nexus
