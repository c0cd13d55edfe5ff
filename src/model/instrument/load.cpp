#include "model/instrument/load.hpp"

#include <algorithm>
#include <cmath>

#include "base/error.hpp"
#include "model/instrument/band.hpp"
#include "model/instrument/export_pattern.hpp"
#include "model/instrument/geometry.hpp"
#include "model/instrument/histogram.hpp"
#include "model/instrument/load_banks.hpp"
#include "model/instrument/makeup.hpp"
#include "model/instrument/motors.hpp"
#include "model/instrument/names.hpp"
#include "model/instrument/parts.hpp"
#include "model/instrument/reach.hpp"
#include "model/instrument/retention_rule.hpp"
#include "model/instrument/spelling.hpp"
#include "model/instrument/validate.hpp"

namespace halvard {
namespace {

constexpr uint32_t kMaxWorkers = 1000;
/// A time of flight is a signed 32-bit count of nanoseconds.
constexpr double kMaxFlightTimeMs = 2147;
/// A clock that shows local time is less than a day off.
constexpr double kMaxClockLeadS = 86'400;

void load_timing(const StrictTable& table, Instrument& instrument) {
  instrument.pulse_hz = table.number("pulse_hz", 0.1, 1000);
  instrument.pulse_hz_tolerance =
      table.number("pulse_hz_tolerance_ppm", 0, 1e5, instrument.pulse_hz_tolerance * 1e6) / 1e6;
  const double lead_s = table.number("pulse_clock_lead_s", -kMaxClockLeadS, kMaxClockLeadS, 0);
  instrument.pulse_clock_lead = Duration(std::llround(lead_s * 1e9));
  const auto tenth_of_a_second = static_cast<uint32_t>(std::lround(instrument.pulse_hz / 10));
  instrument.window_pulses = table.count("window_pulses", 1, 1000, std::max(tenth_of_a_second, 1U));
  instrument.barrier_pulses =
      table.count("barrier_pulses", 1, 1'000'000, instrument.window_pulses * 50);
  if (instrument.barrier_pulses % instrument.window_pulses != 0) {
    table.fail("barrier_pulses",
               fmt::format("'barrier_pulses' must be a multiple of the window's {} pulses",
                           instrument.window_pulses));
  }
  const double longest_ms = table.number("longest_flight_time_ms", 1e-3, kMaxFlightTimeMs, 0);
  instrument.longest_flight_time = Duration(std::llround(longest_ms * 1e6));
  const Duration period(std::llround(1e9 / instrument.pulse_hz));
  instrument.close_delay = std::max(instrument.longest_flight_time - period, Duration::zero());
}

void load_monitors(const StrictTable& description, Instrument& instrument) {
  for (const toml::table* entry : description.tables("monitor")) {
    const StrictTable table(*entry, with_part_keys("monitor", {"name"}));
    const std::string name = table.name("name");
    add_source(instrument, table, "name", name, SourceKind::kMonitor);
    PartName("monitor/").kind->apply(instrument, {name, table});
  }
}

/// In a host's copy, the keys that go by source are those of the newest file. They may name
/// sources that are not the first description's, or not in force yet.
std::vector<std::string_view> other_names(const toml::table& description, std::string_view key) {
  std::vector<std::string_view> names;
  if (!description.contains(kMakeupsKey)) return names;
  if (const toml::table* table = description[key].as_table()) {
    for (const auto& [name, value] : *table) names.push_back(name.str());
  } else if (const toml::array* list = description[key].as_array()) {
    for (const toml::node& name : *list) names.push_back(name.value_or(std::string_view()));
  }
  return names;
}

std::vector<std::string_view> sources_of_sensors(const Instrument& instrument,
                                                 std::vector<std::string_view> names) {
  for (const SourceSpec& source : instrument.sources) {
    if (source.kind == SourceKind::kSensors) names.emplace_back(source.name);
  }
  return names;
}

void load_silence_limits(const StrictTable& description, const toml::table& whole,
                         Instrument& instrument) {
  constexpr std::string_view kKey = "silence_limit_s";
  const bool is_by_source = whole[kKey].is_table();
  const auto limit_in = [](const StrictTable& table, std::string_view key) {
    return Duration(std::llround(table.number(key, 1, 1e6) * 1e9));
  };
  for (SourceSpec& source : instrument.sources) {
    if (source.kind != SourceKind::kSensors || source.absent || !description.has(kKey)) continue;
    if (!is_by_source) {
      source.silence_limit = limit_in(description, kKey);
    } else if (const StrictTable limits(description.table(kKey),
                                        sources_of_sensors(instrument, other_names(whole, kKey)));
               limits.has(source.name)) {
      source.silence_limit = limit_in(limits, source.name);
    }
  }
}

void load_export(const StrictTable& description, Instrument& instrument) {
  if (description.has("export") || load_retention_rule(description) != RetentionRule())
    instrument.processes.exporters = instrument.processes.roots;
  if (!description.has("export")) return;
  instrument.export_pattern = description.text("export");
  if (const auto cause = check_export_pattern(instrument.export_pattern))
    description.fail("export", *cause);
}

void load_shared_clocks(const StrictTable& description, const toml::table& whole,
                        Instrument& instrument) {
  constexpr std::string_view kKey = "shares_timing_clock";
  const std::vector<std::string_view> names =
      sources_of_sensors(instrument, other_names(whole, kKey));
  for (const std::string& name : description.texts(kKey)) {
    if (std::ranges::count(names, name) == 0) {
      description.fail(
          kKey, fmt::format("'{}' is not a source of sensors; {}", name, suggest(name, names)));
    }
    if (const auto source = instrument.find_source(name))
      instrument.sources[*source].shares_timing_clock = true;
  }
}

void check_retired_sources(const StrictTable& description, const Instrument& instrument) {
  for (const std::string& name : description.texts(kRetiredSourcesKey)) {
    if (!instrument.find_source(name)) continue;
    description.fail(kRetiredSourcesKey,
                     fmt::format("to retire '{}', take its sensors or its table out too", name));
  }
}

void load_sensors(const StrictTable& description, Instrument& instrument) {
  std::vector<std::string> names;
  for (const toml::table* entry : description.tables("sensor")) {
    const StrictTable table(*entry, with_part_keys("sensor", {"name"}));
    Sensor sensor = load_sensor(table.name("name"), table);
    if (std::ranges::count(names, sensor.name) > 0) {
      table.fail("name", fmt::format("two sensors are named '{}'", sensor.name));
    }
    if (names.size() == kMaxSensors) {
      table.fail("name", fmt::format("an instrument has at most {} sensors", kMaxSensors));
    }
    names.push_back(sensor.name);
    PartName("position/").kind->apply(instrument, {sensor.name, table});
    const std::string name = table.name("source", kDefaultSensorSource);
    SourceSpec* source = &instrument.sources[instrument.find_source(name).value_or(kTimingSource)];
    if (source->kind != SourceKind::kSensors) {
      source = &add_source(instrument, table, "source", name, SourceKind::kSensors);
    }
    source->sensors.push_back(std::move(sensor));
  }
}

ProcessCounts load_processes(const StrictTable& description) {
  const StrictTable table(description.table("processes"),
                          {"workers", "nodes", "mergers", "roots", "ingests"});
  ProcessCounts counts;
  counts.workers = table.count("workers", 1, kMaxWorkers, counts.workers);
  counts.nodes = table.count("nodes", 1, counts.workers, std::min(counts.nodes, counts.workers));
  counts.mergers = table.count("mergers", 0, counts.nodes, counts.mergers);
  counts.roots = table.count("roots", 1, 4, counts.roots);
  counts.ingests = table.count("ingests", 1, 64, counts.ingests);
  return counts;
}

/// Divides `workers` among `sources`, in whole nodes where there are enough of those.
void spread_workers(const std::vector<SourceSpec*>& sources, uint32_t workers,
                    const ProcessCounts& counts) {
  const auto count = static_cast<uint32_t>(sources.size());
  const bool by_node = workers == counts.workers && count <= counts.nodes;
  for (uint32_t worker = 0; worker < workers && count > 0; ++worker) {
    const uint32_t node = node_of_worker(worker, counts.workers, counts.nodes);
    ++sources[by_node ? node * count / counts.nodes : worker * count / workers]->shares;
  }
  for (SourceSpec* source : sources) source->shares = std::max(source->shares, 1U);
}

void load_shares(const StrictTable& description, const toml::table& whole, Instrument& instrument) {
  std::vector<std::string_view> names = other_names(whole, "shares");
  for (const SourceSpec& source : instrument.sources) {
    if (source.has_events()) names.push_back(source.name);
  }
  const StrictTable table(description.table("shares"), names);
  uint32_t free_workers = instrument.processes.workers;
  std::vector<SourceSpec*> unstated;
  for (SourceSpec& source : instrument.sources) {
    const bool is_monitor = source.kind == SourceKind::kMonitor;
    source.shares = table.count(source.name, 1, kMaxWorkers, is_monitor ? 1 : 0);
    if (source.kind != SourceKind::kDetector) continue;
    if (source.shares == 0) unstated.push_back(&source);
    free_workers -= std::min(free_workers, source.shares);
  }
  spread_workers(unstated, free_workers, instrument.processes);
}

std::vector<double> load_vector(const StrictTable& table) {
  return table.has("vector") ? table.numbers("vector", 3, -1e12, 1e12) : std::vector<double>();
}

std::vector<Axis> load_cuts(const StrictTable& histogram) {
  std::vector<Axis> cuts;
  const toml::table& all = histogram.table("where");
  const StrictTable where(all, quantity_names());
  for (const std::string_view name : quantity_names()) {
    if (!where.has(name)) continue;
    const Quantity quantity = parse_quantity(name).value();
    Axis& cut = cuts.emplace_back(Axis{quantity, 0, 0, 1, false, has_gravity_by_default(quantity)});
    std::vector<double> range;
    if (all[name].is_table()) {
      const StrictTable keys(where.table(name), {"range", "gravity", "vector"});
      range = keys.numbers("range", 2, -HUGE_VAL, HUGE_VAL);
      std::tie(cut.gravity, cut.vector) =
          std::pair(keys.flag("gravity", cut.gravity), load_vector(keys));
    } else {
      range = where.numbers(name, 2, -HUGE_VAL, HUGE_VAL);
    }
    std::tie(cut.low, cut.high) = std::pair(range[0], range[1]);
  }
  return cuts;
}

/// `key` holds its quantity.
Axis load_axis(const Instrument& instrument, const StrictTable& table, std::string_view key) {
  const std::string sensor = table.text("sensor", "");
  const Sensor* known = instrument.find_sensor(sensor);
  const std::string name = sensor.empty() ? table.text(key) : table.text(key, "sensor");
  const std::optional<Quantity> quantity = parse_quantity(name);
  if (!quantity)
    table.fail(key,
               fmt::format("there is no axis '{}'; {}", name, suggest(name, quantity_names())));
  const std::optional<double> first =
      table.has("range") ? std::nullopt : first_number_of(*quantity);
  std::vector<double> range;
  if (!first) range = table.numbers("range", 2, -1e12, 1e12);
  const uint32_t bins = table.count("bins", 1, kMaxAxisBins);
  if (first) range = {*first, *first + bins};
  return {*quantity,
          range[0],
          range[1],
          bins,
          table.flag("logarithmic", false),
          table.flag("gravity", has_gravity_by_default(*quantity)),
          sensor,
          known != nullptr ? known->unit : "",
          load_vector(table)};
}

void load_axes(const Instrument& instrument, const StrictTable& table, HistogramSpec& spec) {
  constexpr std::array kOneAxis{"axis", "range", "bins", "logarithmic", "gravity", "vector"};
  const auto* key = std::ranges::find_if(kOneAxis, [&](const char* one) { return table.has(one); });
  if (key != kOneAxis.end()) {
    if (table.has("axes")) table.fail(*key, fmt::format("'{}' does not go with 'axes'", *key));
    spec.axis = load_axis(instrument, table, "axis");
  } else if (table.has("axes")) {
    std::vector<Axis> axes;
    for (const toml::table* entry : table.tables("axes")) {
      axes.push_back(load_axis(
          instrument,
          {*entry, {"quantity", "sensor", "range", "bins", "logarithmic", "gravity", "vector"}},
          "quantity"));
    }
    if (axes.empty()) table.fail("axes", "'axes' is empty");
    spec.set_axes(std::move(axes));
  }
}

HistogramSpec load_histogram(const Instrument& instrument, const toml::table& entry) {
  const StrictTable table(
      entry, {"name", "axis", "range", "bins", "logarithmic", "gravity", "vector", "axes", "where",
              "banks", "groups_per_bank", "region", "monitor"});
  HistogramSpec spec;
  spec.name = table.name("name");
  load_axes(instrument, table, spec);
  spec.cuts = load_cuts(table);
  spec.banks = table.texts("banks");
  if (table.has("banks") && spec.banks.empty()) table.fail("banks", "'banks' is empty");
  spec.groups_per_bank = table.count("groups_per_bank", 0, kMaxPixels, 0);
  spec.region = load_ranges(table, "region");
  if (table.has("region") && spec.region.empty()) table.fail("region", "the region is empty");
  spec.monitor = table.text("monitor", "");
  return spec;
}

Settings load_settings(const StrictTable& description, const Instrument& instrument) {
  Settings settings;
  settings.version = 1;
  settings.veto_mask = description.count("veto_mask", 0, ~uint32_t{0}, settings.veto_mask);
  for (const toml::table* entry : description.tables("histogram")) {
    settings.histograms.push_back(load_histogram(instrument, *entry));
    settings.histograms.back().id = static_cast<HistogramId>(settings.histograms.size());
    if (const auto cause = check_settings(instrument, settings)) fail_at(*entry, *cause);
  }
  for (HistogramSpec& spec : settings.histograms) spec.motors = motors_of(instrument, spec);
  if (settings.histograms.empty()) settings.histograms.push_back({1, "image"});
  settings.mask = load_ranges(description, "mask");
  if (const auto cause = check_settings(instrument, settings)) description.fail("mask", *cause);
  return settings;
}

std::vector<Instrument> load_all(const toml::table& facility, std::string_view origin) {
  const toml::array* entries = facility["instrument"].as_array();
  if (entries == nullptr || !entries->is_array_of_tables()) {
    throw Error("{} has no [[instrument]] table", origin);
  }
  std::vector<Instrument> instruments;
  for (const toml::node& entry : *entries)
    instruments.push_back(load_instrument(*entry.as_table()));
  return instruments;
}

}  // namespace

Instrument load_instrument(const toml::table& table) {
  const StrictTable description(table, with_part_keys("", {"name",
                                                           "pulse_hz",
                                                           "pulse_hz_tolerance_ppm",
                                                           "pulse_clock_lead_s",
                                                           "window_pulses",
                                                           "barrier_pulses",
                                                           "longest_flight_time_ms",
                                                           "mask",
                                                           "veto_mask",
                                                           "stand_in",
                                                           "snapshots",
                                                           "processes",
                                                           "shares",
                                                           "hosts",
                                                           "bank",
                                                           "monitor",
                                                           "sensor",
                                                           "histogram",
                                                           "shares_timing_clock",
                                                           "silence_limit_s",
                                                           "export",
                                                           "after_export",
                                                           "after_export_stores",
                                                           "keep_events_hours",
                                                           "keep_outside_runs_hours",
                                                           "keep_frames_hours",
                                                           "keep_free_percent",
                                                           "quota_gb",
                                                           "number",
                                                           kRetiredSourcesKey,
                                                           kMakeupsKey}));
  Instrument instrument;
  instrument.name = description.name("name");
  load_timing(description, instrument);
  for (const PartKind& kind : part_kinds()) {
    if (kind.list.empty()) kind.apply(instrument, {"", description});
  }
  instrument.stand_in = description.flag("stand_in", true);
  instrument.snapshots = description.flag("snapshots", true);
  instrument.sources.push_back({kTimingName, SourceKind::kTiming});
  load_banks(description, instrument);
  load_monitors(description, instrument);
  if (const auto cause = check_band(instrument)) description.fail("wavelength_start", *cause);
  load_sensors(description, instrument);
  if (const auto cause = check_motors(instrument)) description.fail("sensor", *cause);
  apply_motors(instrument);
  check_retired_sources(description, instrument);
  instrument.processes = load_processes(description);
  load_export(description, instrument);
  load_shares(description, table, instrument);
  instrument.settings = load_settings(description, instrument);
  instrument =
      with_makeups(instrument, description.texts(kMakeupsKey), description.table("shares"));
  load_shared_clocks(description, table, instrument);
  load_silence_limits(description, table, instrument);
  return instrument;
}

std::vector<Instrument> load_instruments(const std::filesystem::path& path) {
  return load_all(parse_toml_file(path), path.string());
}

Instrument parse_instrument(std::string_view text) {
  try {
    return load_all(toml::parse(text), "the text").front();
  } catch (const toml::parse_error& error) {
    throw Error("line {}: {}", error.source().begin.line, error.description());
  }
}

void check_pixel_files(const Instrument& instrument) {
  for (uint32_t bank = 0; bank < instrument.banks.size(); ++bank) {
    const BankGeometry geometry(instrument, bank);
  }
  if (const auto cause = check_new_description(instrument)) throw Error("{}", *cause);
}

}  // namespace halvard
