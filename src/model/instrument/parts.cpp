#include "model/instrument/parts.hpp"

#include <algorithm>
#include <cmath>

#include "base/error.hpp"
#include "model/instrument/geometry.hpp"
#include "model/instrument/kept_tables.hpp"
#include "model/instrument/load_banks.hpp"
#include "model/instrument/motors.hpp"
#include "model/instrument/pixel_file.hpp"
#include "model/instrument/revision.hpp"
#include "model/instrument/spelling.hpp"

namespace halvard {
namespace {

/// In angstrom.
constexpr double kMaxWavelength = 1000;
constexpr double kMaxCellEdge = 1e6;
constexpr double kMaxEmissionDelayUs = 1e5;

void apply_own_keys(Instrument& instrument, const PartInput& part) {
  instrument.moderator_distance_m = load_distance(part.keys, "moderator_distance");
}

void apply_emission(Instrument& instrument, const PartInput& part) {
  instrument.emission_delay_us =
      part.keys.number("emission_delay_us", -kMaxEmissionDelayUs, kMaxEmissionDelayUs, 0);
}

/// Nothing if it is not stated.
std::optional<bool> load_whole_times(const StrictTable& keys) {
  if (!keys.has("times_from")) return std::nullopt;
  const std::string from = keys.text("times_from");
  if (from != "own_pulse" && from != "latest_pulse")
    keys.fail("times_from", R"('times_from' must be "own_pulse" or "latest_pulse")");
  return from == "own_pulse";
}

void apply_band(Instrument& instrument, const PartInput& part) {
  const StrictTable& keys = part.keys;
  const bool has_band = keys.has("wavelength_start");
  const std::optional<bool> whole = load_whole_times(keys);
  if (whole == has_band) {
    keys.fail("times_from", has_band ? "'wavelength_start' says that times count from the latest "
                                       "pulse, and 'times_from' that they do not"
                                     : "times that count from the latest pulse need "
                                       "'wavelength_start', where the choppers' band begins");
  }
  instrument.whole_times = whole.value_or(false);
  instrument.band.reset();
  if (!has_band) {
    for (const std::string_view key : {"wavelength_end", "pulse_stride", "pulse_phase"}) {
      if (keys.has(key)) keys.fail(key, fmt::format("'{}' needs 'wavelength_start'", key));
    }
    // Flights within one period pass every distance during their own pulse.
    if (keys.number("period_distance", 0, kMaxDistanceM, 0) > 0 &&
        instrument.close_delay > Duration())
      keys.fail("period_distance",
                "with flights of over a period, 'period_distance' needs 'wavelength_start'");
    return;
  }
  Band& band = instrument.band.emplace();
  band.start = keys.number("wavelength_start", 0, kMaxWavelength);
  if (keys.has("wavelength_end")) band.end = keys.number("wavelength_end", 0, kMaxWavelength);
  if (band.end && *band.end <= band.start)
    keys.fail("wavelength_end", "'wavelength_end' must be above 'wavelength_start'");
  band.stride = keys.count("pulse_stride", 1, Band::kMaxStride, 1);
  if (band.stride > 1 && !keys.has("pulse_phase")) {
    keys.fail("pulse_stride",
              "'pulse_stride' needs 'pulse_phase': the remainder that it leaves of the IDs of the "
              "pulses in use");
  }
  band.phase = keys.count("pulse_phase", 0, band.stride - 1, 0);
  if (keys.has("period_distance"))
    band.period_distance_m = keys.number("period_distance", 0, kMaxDistanceM);
}

void apply_energy(Instrument& instrument, const PartInput& part) {
  instrument.energy = {part.keys.number("incident_energy", 1e-6, 1e9, 0),
                       part.keys.number("final_energy", 1e-6, 1e9, 0)};
  if (instrument.energy.incident > 0 && instrument.energy.final > 0)
    part.keys.fail("final_energy", "only one of 'incident_energy' and 'final_energy' can be fixed");
}

void apply_crystal(Instrument& instrument, const PartInput& part) {
  instrument.ub.clear();
  if (!part.keys.has("ub")) return;
  toml::array rows = part.keys.array("ub");
  const auto is_row = [](const toml::node& row) {
    return row.is_array() && row.as_array()->size() == 3;
  };
  if (std::all_of(rows.begin(), rows.end(), is_row)) rows.flatten();
  for (const toml::node& number : rows)
    instrument.ub.push_back(number.value<double>().value_or(NAN));
  if (instrument.ub.size() != 9 ||
      !std::ranges::all_of(instrument.ub, [](double one) { return std::abs(one) <= 1000; }))
    part.keys.fail("ub", "'ub' must be three rows of three numbers, in 1/angstrom");
  for (size_t index = 0; index < 3; ++index) {
    const auto [x, y, z] = hkl_row(instrument, index);
    if (!(std::hypot(x, y, z) < kMaxCellEdge)) part.keys.fail("ub", "'ub' has no inverse");
  }
}

void apply_goniometer(Instrument& instrument, const PartInput& part) {
  instrument.goniometer = part.keys.has("goniometer")
                              ? part.keys.numbers("goniometer", 3, -360, 360)
                              : std::vector<double>(3);
}

void apply_groups(Instrument& instrument, const PartInput& part) {
  TableSource& groups = instrument.banks[bank_named(instrument, part.name)].groups;
  groups = load_groups(part.keys);
  groups.values = part.table;
}

PixelTable read_groups(const Instrument& instrument, uint32_t bank) {
  return make_table(group_table(instrument, bank));
}

void apply_place(Instrument& instrument, const PartInput& part) {
  Placement& placement = instrument.banks[bank_named(instrument, part.name)].placement;
  placement = load_placement(part.keys);
  placement.positions.values = part.table;
}

void apply_size(Instrument& instrument, const PartInput& part) {
  instrument.banks[bank_named(instrument, part.name)].pixel_area_m2 = load_pixel_area(part.keys);
}

PixelTable read_positions(const Instrument& instrument, uint32_t bank) {
  const TableRules rules = rules_of(instrument.banks[bank].placement.positions.path);
  return make_table(read_position_file(instrument, bank, rules));
}

void apply_calibration(Instrument& instrument, const PartInput& part) {
  Calibration& calibration = instrument.banks[bank_named(instrument, part.name)].calibration;
  calibration = load_calibration(part.keys);
  calibration.table.values = part.table;
}

PixelTable read_calibration(const Instrument& instrument, uint32_t bank) {
  const TableRules rules = rules_of(instrument.banks[bank].calibration.table.path);
  return make_table(read_difc_file(instrument, bank, rules));
}

void apply_monitor(Instrument& instrument, const PartInput& part) {
  SourceSpec& monitor = source_named(instrument, SourceKind::kMonitor, part.name);
  monitor.flight_path_m = load_distance(part.keys, "flight_path");
  monitor.whole_times = load_whole_times(part.keys).value_or(false);
}

void apply_position(Instrument& instrument, const PartInput& part) {
  instrument.motor_positions[std::string(part.name)] =
      part.keys.has("position") ? part.keys.number("position", -1e12, 1e12) : NAN;
}

void apply_sensor(Instrument& instrument, const PartInput& part) {
  if (const auto cause = check_name(part.name)) throw Error("a sensor's name: {}", *cause);
  const SourceSpec* home = nullptr;
  if (!part.removed) {
    const std::string name = part.keys.name("source", kDefaultSensorSource);
    home = &source_named(instrument, SourceKind::kSensors, name);
  }
  for (SourceSpec& source : instrument.sources) {
    const auto old = std::ranges::find(source.sensors, part.name, &Sensor::name);
    if (&source == home) {
      Sensor& sensor = old == source.sensors.end() ? source.sensors.emplace_back() : *old;
      sensor = load_sensor(std::string(part.name), part.keys);
    } else if (old != source.sensors.end()) {
      source.sensors.erase(old);
    }
  }
}

}  // namespace

std::span<const PartKind> part_kinds() {
  static const std::vector<PartKind> kKinds{
      {.name = "instrument", .keys = {"moderator_distance"}, .apply = apply_own_keys},
      {.name = "emission",
       .keys = {"emission_delay_us"},
       .apply = apply_emission,
       .is_optional = true,
       .level = kLevel4},
      {.name = "band",
       .keys = {"times_from", "wavelength_start", "wavelength_end", "pulse_stride", "pulse_phase",
                "period_distance"},
       .apply = apply_band,
       .is_optional = true},
      {.name = "energy",
       .keys = {"incident_energy", "final_energy"},
       .apply = apply_energy,
       .is_optional = true},
      {.name = "crystal", .keys = {"ub"}, .apply = apply_crystal, .is_optional = true},
      {.name = "goniometer",
       .keys = {"goniometer"},
       .apply = apply_goniometer,
       .is_optional = true},
      {.name = "place",
       .list = "bank",
       .keys = {"distance", "two_theta", "pixel_height", "first_pixel", "column_step", "row_step",
                "position_file"},
       .apply = apply_place,
       .file_key = "position_file",
       .columns = 3,
       .least_value = -kMaxDistanceM,
       .read_file = read_positions,
       .outdates = "calibration"},
      {.name = "size",
       .list = "bank",
       .keys = {"pixel_size"},
       .apply = apply_size,
       .is_optional = true,
       .level = kLevel4},
      {.name = "calibration",
       .list = "bank",
       .keys = {"difc", "difc_file"},
       .apply = apply_calibration,
       .file_key = "difc_file",
       .columns = 1,
       .read_file = read_calibration,
       .more_columns = 2},
      {.name = "grouping",
       .list = "bank",
       .keys = {"group_file"},
       .apply = apply_groups,
       .file_key = "group_file",
       .columns = 1,
       .read_file = read_groups,
       .is_optional = true},
      {.name = "monitor",
       .list = "monitor",
       .keys = {"flight_path", "times_from"},
       .apply = apply_monitor},
      {.name = "sensor",
       .list = "sensor",
       .keys = {"unit", "source", "stale_after_s", "pv", "drives", "banks", "offset", "tolerance"},
       .apply = apply_sensor},
      {.name = "position",
       .list = "sensor",
       .keys = {"position"},
       .apply = apply_position,
       .is_optional = true}};
  return kKinds;
}

Sensor load_sensor(std::string name, const StrictTable& keys) {
  return {.name = std::move(name),
          .unit = keys.text("unit", ""),
          .stale_after_s = keys.has("stale_after_s") ? keys.number("stale_after_s", 1e-3, 1e9) : 0,
          .pv = keys.text("pv", ""),
          .motor = load_motor(keys)};
}

std::vector<std::string_view> with_part_keys(std::string_view list,
                                             std::vector<std::string_view> keys) {
  for (const PartKind& kind : part_kinds()) {
    if (kind.list == list) keys.insert(keys.end(), kind.keys.begin(), kind.keys.end());
  }
  return keys;
}

PartName::PartName(std::string_view whole) {
  const size_t slash = whole.find('/');
  const std::string_view first = whole.substr(0, slash);
  std::vector<std::string_view> names;
  for (const PartKind& one : part_kinds()) {
    names.push_back(one.name);
    if (one.name == first) kind = &one;
  }
  if (kind == nullptr) {
    throw Error("a description has no part '{:.64}'; {}", first, suggest(first, names));
  }
  if (kind->list.empty() != (slash == std::string_view::npos)) {
    throw Error("the part is named '{}{}'", first, kind->list.empty() ? "" : "/NAME");
  }
  if (!kind->list.empty()) name = whole.substr(slash + 1);
}

uint32_t bank_named(const Instrument& instrument, std::string_view name) {
  std::vector<std::string_view> names;
  for (const Bank& bank : instrument.banks) {
    if (bank.name == name) return static_cast<uint32_t>(names.size());
    names.emplace_back(bank.name);
  }
  throw Error("there is no bank '{:.64}', and only the facility file adds one; {}", name,
              suggest(name, names));
}

SourceSpec& source_named(Instrument& instrument, SourceKind kind, std::string_view name) {
  std::vector<std::string_view> names;
  for (SourceSpec& source : instrument.sources) {
    if (source.kind != kind || source.absent) continue;
    if (source.name == name) return source;
    names.emplace_back(source.name);
  }
  throw Error("there is no {} '{:.64}', and only the facility file adds one; {}",
              kind == SourceKind::kMonitor ? "monitor" : "source of sensors", name,
              suggest(name, names));
}

}  // namespace halvard
