#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "ingest/records.hpp"
#include "instrument/dealer.hpp"
#include "nexus/contents.hpp"
#include "nexus/times.hpp"

namespace halvard::nexus {

/// What settles a file that is ambiguous. Each is empty unless the user gave it.
struct ReadOptions {
  std::filesystem::path file;
  std::string entry;
  /// Of `event_time_offset`, and of `event_time_zero`. They override the file's.
  std::string time_unit;
  std::string pulse_time_unit;
  std::filesystem::path spectrum_map;
};

/// Consecutive events of one pulse.
struct Slice {
  /// A position in `Recording::pulses`.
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
  };

  /// The most events that are read at once.
  static constexpr uint64_t kMaxRead = uint64_t{1} << 20;

  Kind kind = Kind::kDetector;
  std::string name;
  Node group;
  /// Absent for a monitor.
  std::optional<Node> ids;
  Node offsets;
  uint64_t size = 0;
  double offset_unit_ns = 1;
  /// In order of pulse. Empty ones are left out.
  std::vector<Slice> slices;

  /// An id that no pixel can have becomes the highest one. So does a time of flight that is not a
  /// number, or beyond 2.147 s.
  EventList read(uint64_t first, uint64_t count) const;
};

struct SensorLog {
  std::string name;
  std::string unit;
  /// In order of time. `Reading::pulse` is a position in `Recording::pulses`.
  std::vector<Reading> readings;
};

/// A NeXus event file, checked and brought into Halvard's units. Only its events stay on disk.
struct Recording {
  Contents contents;
  /// Their IDs are not set.
  std::vector<PulseInfo> pulses;
  /// 0 if the file has too few usable pulse times to tell.
  double period_ns = 0;
  std::vector<EventStream> streams;
  std::vector<SensorLog> sensors;
};

/// Throws `Error`, naming what is wrong, or what is ambiguous and the option that settles it.
Recording open_recording(const ReadOptions& options, const Note& note);

/// Fills in the pulses' charges and vetoes, and the sensors.
void read_logs(Recording& recording, const Note& note);

}  // namespace halvard::nexus
