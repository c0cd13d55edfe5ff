#pragma once

#include <array>
#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/time.hpp"
#include "model/instrument/bank_ids.hpp"
#include "model/instrument/pixel_grid.hpp"
#include "model/instrument/settings.hpp"

namespace halvard {

/// In metres from the sample: z along the beam, y up, x to the beam's left.
using Position = std::array<double, 3>;

/// Columns on a circle around the sample, in the horizontal plane.
struct Arc {
  /// The angles from the beam of the first and the last column. Negative is to the beam's right.
  double first_degrees = 0;
  double last_degrees = 0;
  double pixel_height_m = 0;
};

/// A flat panel.
struct Panel {
  Position first_pixel{};
  Position column_step{};
  Position row_step{};

  Position at(size_t column, size_t row) const {
    Position place = first_pixel;
    for (size_t axis = 0; axis < place.size(); ++axis) {
      place[axis] += static_cast<double>(column) * column_step[axis];
      place[axis] += static_cast<double>(row) * row_step[axis];
    }
    return place;
  }
};

/// DIFC, in microseconds per angstrom, rising evenly from a bank's first pixel to its last.
struct DifcRamp {
  double first = 0;
  double last = 0;
};

/// Where a table with a row for each pixel is, if there is one.
struct TableSource {
  std::string path;
  /// As in a `PixelTable`. If they are set, even to nothing, the file is never read.
  std::optional<Bytes> values;

  explicit operator bool() const { return !path.empty(); }
};

/// What the description says about a bank's place. Read it through `BankGeometry`.
struct Placement {
  /// From the sample, or 0 if not stated.
  double distance_m = 0;
  std::optional<Arc> arc;
  std::optional<Panel> panel;
  TableSource positions;
};

/// What replaces the DIFC that a bank's place gives.
struct Calibration {
  std::optional<DifcRamp> ramp;
  TableSource table;
};

/// A rectangle of pixels. Row 0 is at the bottom, and column 0 on the left.
struct Bank {
  std::string name;
  uint32_t width = 0;
  uint32_t height = 0;
  /// The ids of its pixels in `id_order`: width * height in all.
  BankIds ids;
  Placement placement;
  IdOrder id_order;
  Calibration calibration;
  /// Each pixel's number on a `group` axis.
  TableSource groups;
  /// How motors have moved it from its placement, in this order: metres along the beam, degrees
  /// upward about the sample, and degrees to the left about it.
  std::array<double, 3> arm{};
  /// Of each pixel's face, or 0 if not stated. See `SolidAngles`.
  double pixel_area_m2 = 0;

  uint32_t pixels() const { return width * height; }
  PixelGrid grid() const { return {width, height, id_order}; }
};

/// The wavelengths that the choppers let through. They tell which pulse made a neutron whose time
/// counts from the latest one. See `band.hpp`.
struct Band {
  static constexpr uint32_t kMaxStride = 16;

  /// In angstrom.
  double start = 0;
  std::optional<double> end;
  /// Neutrons come only from the pulses whose ID, modulo `stride`, is `phase`.
  uint32_t stride = 1;
  uint32_t phase = 0;
  /// From the moderator. An event has the period that was in force when it passed there.
  std::optional<double> period_distance_m;
  bool operator==(const Band&) const = default;
};

/// A spectrometer fixes one of these, in meV. The other is 0, and elastic scattering has neither.
struct FixedEnergy {
  double incident = 0;
  double final = 0;

  explicit operator bool() const { return incident > 0 || final > 0; }
};

enum class SourceKind : uint8_t { kTiming, kDetector, kMonitor, kSensors };

struct SourceSpec {
  std::string name;
  SourceKind kind = SourceKind::kDetector;
  /// A detector's banks, as positions in `Instrument::banks`. Any other pixel is unknown to it.
  std::vector<uint32_t> banks;
  std::vector<Sensor> sensors;
  /// Into how many shares its stream is cut. 0 for the timing system and for sensors.
  uint32_t shares = 0;
  /// A monitor's distance from the moderator, or 0 if not stated.
  double flight_path_m = 0;
  /// Its own among a revision's.
  std::vector<FormerSensor> former_sensors;
  /// A monitor's times count from the pulse that made each neutron, though there is a band.
  bool whole_times = false;
  /// For sensors: their machine's clock, and their readings' times, are the timing system's.
  bool shares_timing_clock = false;
  /// For sensors: windows go on without them after this long a silence. With 0 they never do.
  Duration silence_limit{};
  /// It has been retired, or comes only with a later makeup. It keeps its number and its stream.
  bool absent = false;

  bool is_monitor() const { return kind == SourceKind::kMonitor && !absent; }
  bool has_events() const { return kind == SourceKind::kDetector || kind == SourceKind::kMonitor; }
};

/// How many processes of each role an instrument has.
struct ProcessCounts {
  uint32_t workers = 2;
  uint32_t nodes = 2;
  /// With 0, the roots gather from the nodes.
  uint32_t mergers = 0;
  uint32_t roots = 2;
  uint32_t ingests = 2;
  /// One beside each root, if they have anything to do.
  uint32_t exporters = 0;
};

/// The timing system is always the first source.
inline constexpr SourceIndex kTimingSource = 0;
inline constexpr const char* kTimingName = "timing";

struct Makeups;

/// Those of an instrument that has had several. See `makeup.hpp`. Each of them has such a handle
/// too, so only a copy keeps them alive.
class MakeupsHandle {
 public:
  MakeupsHandle() = default;
  explicit MakeupsHandle(const Makeups& all) : all_(&all) {}
  MakeupsHandle(const MakeupsHandle& other);
  MakeupsHandle& operator=(const MakeupsHandle& other);
  MakeupsHandle(MakeupsHandle&&) noexcept = default;
  MakeupsHandle& operator=(MakeupsHandle&&) noexcept = default;
  ~MakeupsHandle() = default;

  const Makeups* get() const { return all_; }

 private:
  const Makeups* all_ = nullptr;
  std::shared_ptr<const Makeups> owner_;
};

/// A checked description. It is cheap to load: per-pixel tables are made on demand, by bank.
struct Instrument {
  std::string name;
  double pulse_hz = 60;
  /// The largest fraction by which the true rate may differ. The default covers a source that
  /// follows the mains.
  double pulse_hz_tolerance = 0.005;
  /// How far the clock that dates the pulses is ahead of UTC.
  Duration pulse_clock_lead{};
  uint32_t window_pulses = 6;
  /// A multiple of `window_pulses`.
  uint32_t barrier_pulses = 300;
  /// How long after its last pulse period a window closes, for flight times beyond one period.
  Duration close_delay{};
  /// As stated in the description, or 0 if flight times lie within one pulse period.
  Duration longest_flight_time{};
  /// From the moderator to the sample, or 0 if not stated.
  double moderator_distance_m = 0;
  /// How long after its pulse's time a neutron leaves the moderator. It may be negative.
  double emission_delay_us = 0;
  /// With a band, times count from the latest pulse, and are unwrapped.
  std::optional<Band> band;
  /// Whether the description says that they count from the pulse that made each neutron.
  bool whole_times = false;
  FixedEnergy energy;
  /// A crystal's UB matrix by rows, in 1/angstrom without 2 pi, or empty if not stated.
  std::vector<double> ub;
  /// Omega, chi and phi, in degrees.
  std::vector<double> goniometer{0, 0, 0};
  /// By sensor, the reading that the geometry stands at.
  std::map<std::string, double> motor_positions;
  std::vector<Bank> banks;
  BanksById banks_by_id{banks};
  /// The timing system, then the detectors, the monitors and the sensor sources. Those that were
  /// added follow, in the order of their coming.
  std::vector<SourceSpec> sources;
  /// The settings that it starts with.
  Settings settings;
  ProcessCounts processes;
  /// Whether a healthy process computes a late one's shares.
  bool stand_in = true;
  bool snapshots = true;
  /// Where each run's file is written, or empty. See `export_pattern.hpp`.
  std::string export_pattern;
  /// The number of the makeup whose banks and sources these are. A process has the newest.
  uint32_t makeup = 0;
  /// How many of the last sources came with later ones.
  uint32_t later_sources = 0;
  MakeupsHandle makeups;

  /// With the banks and sources of that makeup. Throws `UnknownMakeup`.
  const Instrument& under(uint32_t number) const;
  /// Those that have a place in a ledger.
  uint32_t counted_sources() const { return static_cast<uint32_t>(sources.size()) - later_sources; }
  double emission_delay_ns() const { return 1000 * emission_delay_us; }
  Duration window_period() const {
    return Duration(static_cast<int64_t>(1e9 * window_pulses / pulse_hz));
  }
  std::optional<SourceIndex> find_source(std::string_view source_name) const {
    for (SourceIndex source = 0; source < sources.size(); ++source) {
      if (sources[source].name == source_name) return source;
    }
    return std::nullopt;
  }
  /// Null if there is none.
  const Sensor* find_sensor(std::string_view sensor_name) const {
    for (const SourceSpec& source : sources) {
      for (const Sensor& sensor : source.sensors) {
        if (sensor.name == sensor_name) return &sensor;
      }
    }
    return nullptr;
  }
  std::string stream_of(SourceIndex source) const { return name + "/" + sources[source].name; }
  /// No source may be named `frames`.
  std::string frame_stream() const { return name + "/frames"; }
  /// No source's name starts with an underscore.
  std::string catalogue_stream() const { return name + "/_runs"; }
};

}  // namespace halvard
