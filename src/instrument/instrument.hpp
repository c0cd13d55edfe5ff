#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "base/time.hpp"
#include "instrument/settings.hpp"

namespace halvard {

/// A rectangle of pixels, row after row. Row 0 is at the bottom, and column 0 on the left.
struct Bank {
  std::string name;
  uint32_t width = 0;
  uint32_t height = 0;
  /// The ids of its pixels in that order: width * height in all.
  std::vector<PixelRange> ids;
};

enum class SourceKind : uint8_t { kTiming, kDetector, kMonitor, kSensors };

struct Sensor {
  std::string name;
  std::string unit;
};

struct SourceSpec {
  std::string name;
  SourceKind kind = SourceKind::kDetector;
  /// A detector's banks, as positions in `Instrument::banks`. Any other pixel is unknown to it.
  std::vector<uint32_t> banks;
  std::vector<Sensor> sensors;
  /// Into how many shares its stream is cut. 0 for the timing system and for sensors.
  uint32_t shares = 0;
};

/// How many processes of each role an instrument has.
struct ProcessCounts {
  uint32_t workers = 2;
  uint32_t nodes = 2;
  /// With 0, the roots gather from the nodes.
  uint32_t mergers = 2;
  uint32_t roots = 2;
  uint32_t ingests = 2;
};

/// The timing system is always the first source, and is named `timing`.
inline constexpr SourceIndex kTimingSource = 0;

/// A checked description. It is cheap to load: per-pixel tables are made on demand, by bank.
struct Instrument {
  std::string name;
  double pulse_hz = 60;
  uint32_t window_pulses = 6;
  /// A multiple of `window_pulses`.
  uint32_t barrier_pulses = 600;
  /// How long after its last pulse period a window closes, for flight times beyond one period.
  Duration close_delay{};
  std::vector<Bank> banks;
  std::vector<SourceSpec> sources;
  /// The settings that it starts with.
  Settings settings;
  ProcessCounts processes;
  /// Whether a healthy process computes a late one's shares.
  bool stand_in = true;
  bool snapshots = true;

  Duration window_period() const {
    return Duration(static_cast<int64_t>(1e9 * window_pulses / pulse_hz));
  }
  std::string stream_of(SourceIndex source) const { return name + "/" + sources[source].name; }
  /// No source may be named `frames`.
  std::string frame_stream() const { return name + "/frames"; }
};

}  // namespace halvard
