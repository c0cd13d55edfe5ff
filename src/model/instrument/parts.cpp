#include "model/instrument/parts.hpp"

#include <algorithm>

#include "base/error.hpp"
#include "model/instrument/kept_tables.hpp"
#include "model/instrument/load_banks.hpp"
#include "model/instrument/pixel_file.hpp"
#include "model/instrument/revision.hpp"
#include "model/instrument/spelling.hpp"

namespace halvard {
namespace {

void apply_own_keys(Instrument& instrument, const PartInput& part) {
  instrument.moderator_distance_m = load_distance(part.keys, "moderator_distance");
}

void apply_place(Instrument& instrument, const PartInput& part) {
  Placement& placement = instrument.banks[bank_named(instrument, part.name)].placement;
  placement = load_placement(part.keys);
  placement.positions.values = part.table;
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
  source_named(instrument, SourceKind::kMonitor, part.name).flight_path_m =
      load_distance(part.keys, "flight_path");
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
      sensor = {std::string(part.name), part.keys.text("unit", "")};
    } else if (old != source.sensors.end()) {
      source.sensors.erase(old);
    }
  }
}

}  // namespace

std::span<const PartKind> part_kinds() {
  static const std::vector<PartKind> kKinds{
      {.name = "instrument", .keys = {"moderator_distance"}, .apply = apply_own_keys},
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
      {.name = "calibration",
       .list = "bank",
       .keys = {"difc", "difc_file"},
       .apply = apply_calibration,
       .file_key = "difc_file",
       .columns = 1,
       .read_file = read_calibration},
      {.name = "monitor", .list = "monitor", .keys = {"flight_path"}, .apply = apply_monitor},
      {.name = "sensor", .list = "sensor", .keys = {"unit", "source"}, .apply = apply_sensor}};
  return kKinds;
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
  throw Error("there is no bank '{:.64}', and none can be added; {}", name, suggest(name, names));
}

SourceSpec& source_named(Instrument& instrument, SourceKind kind, std::string_view name) {
  std::vector<std::string_view> names;
  for (SourceSpec& source : instrument.sources) {
    if (source.kind != kind) continue;
    if (source.name == name) return source;
    names.emplace_back(source.name);
  }
  throw Error("there is no {} '{:.64}', and none can be added; {}",
              kind == SourceKind::kMonitor ? "monitor" : "source of sensors", name,
              suggest(name, names));
}

}  // namespace halvard
