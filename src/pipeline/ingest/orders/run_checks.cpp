#include "pipeline/ingest/orders/run_checks.hpp"

#include <cmath>

#include "base/levels.hpp"
#include "model/instrument/bin_range.hpp"
#include "model/instrument/spelling.hpp"

namespace halvard::ingest {
namespace {

/// The path of a run's file has these beside the fields.
constexpr std::array<std::string_view, 5> kReservedFields{"instrument", "run", "title", "date",
                                                          "year"};

std::optional<std::string> check_preset_monitor(const Instrument& instrument,
                                                const Preset& preset) {
  const auto source = instrument.find_source(preset.monitor);
  if (source && instrument.sources[*source].is_monitor()) return std::nullopt;
  return fmt::format("there is no monitor '{:.64}'", preset.monitor);
}

std::optional<std::string> check_preset_result(const Preset& preset) {
  if (preset.result.empty()) return std::nullopt;
  if (const auto cause = check_name(preset.result)) return "a preset's result: " + *cause;
  if (preset.relative_error == 0) return "a preset on a result needs a relative error";
  if (preset.counts == 0 && !(preset.histogram.empty() && preset.monitor.empty()))
    return "beside a result, a preset's histogram or monitor needs counts";
  if (known_level() >= kLevel4) return std::nullopt;
  return fmt::format("results need format level {}; run `halvard level --raise`", kLevel4);
}

std::optional<std::string> check_preset(const Instrument& instrument, const Preset& preset) {
  for (const double amount : {preset.seconds, preset.charge_uah, preset.relative_error}) {
    if (!std::isfinite(amount) || amount < 0) return fmt::format("a preset cannot be {}", amount);
  }
  if (preset.relative_error >= 1) return "a relative error is a fraction, such as 0.01 for 1%";
  if (auto cause = check_preset_result(preset)) return cause;
  if (preset.range && preset.histogram.empty()) return "a preset's range needs a histogram";
  if (preset.range && !(preset.range->low < preset.range->high))
    return "a preset's range must rise";
  if (!preset.histogram.empty() && preset.counts == 0 && preset.relative_error == 0)
    return "a preset on a histogram needs counts or a relative error";
  if (preset.monitor.empty()) return std::nullopt;
  if (!preset.histogram.empty()) return "a preset counts a monitor or a histogram, not both";
  return check_preset_monitor(instrument, preset);
}

std::optional<std::string> check_fields(const RunFields& fields) {
  if (fields.size() > kMaxRunFields || encode(fields).size() > kMaxRunFieldBytes) {
    return fmt::format("a run has at most {} fields, with {} bytes in all", kMaxRunFields,
                       kMaxRunFieldBytes);
  }
  for (const auto& [name, field] : fields) {
    if (const auto cause = check_name(name)) return "a field's name: " + *cause;
    if (std::ranges::count(kReservedFields, name) > 0)
      return fmt::format("every run has its own '{}', so no field can have that name", name);
    if (field.form != RunField::Form::kList && field.texts.size() != 1)
      return fmt::format("the field '{}' is malformed", name);
    if (field.text().find('\0') != std::string::npos)
      return fmt::format("the field '{}' has a null character, which no NeXus file can hold", name);
  }
  return std::nullopt;
}

const Sensor* sensor_named(const Instrument& described, std::string_view name) {
  for (const SourceSpec& source : described.sources) {
    const auto found = std::ranges::find(source.sensors, name, &Sensor::name);
    if (found != source.sensors.end()) return &*found;
  }
  return nullptr;
}

std::optional<std::string> check_gate(const Instrument& described, const std::string& name,
                                      const Gate& gate) {
  if (const Sensor* sensor = sensor_named(described, name)) {
    if (sensor->unit == gate.unit) return std::nullopt;
    return fmt::format("the sensor '{}' is not in {}, as its gate is", name, gate.unit);
  }
  std::vector<std::string_view> names;
  for (const SourceSpec& source : described.sources) {
    for (const Sensor& sensor : source.sensors) names.emplace_back(sensor.name);
  }
  return fmt::format("there is no sensor '{}' for the gate; {}", name, suggest(name, names));
}

std::optional<std::string> check_preset_histogram(const Instrument& described,
                                                  const Settings& settings, const Preset& preset) {
  std::vector<std::string_view> names;
  for (const HistogramSpec& spec : settings.histograms) {
    names.emplace_back(spec.name);
    if (spec.name != preset.histogram) continue;
    if (shape_of(described, spec).size() > kMaxPresetBins)
      return fmt::format("'{}' has over {} bins, too many for a preset", spec.name, kMaxPresetBins);
    if (!preset.range) return std::nullopt;
    if (!spec.axis) return fmt::format("'{}' has no axis for the preset's range", spec.name);
    const auto [first, end] = bins_centred_in(*spec.axis, preset.range->low, preset.range->high);
    if (first < end) return std::nullopt;
    return fmt::format("no bin of '{}' has its centre in the preset's range", spec.name);
  }
  return fmt::format("there is no histogram '{:.64}' for the preset; {}", preset.histogram,
                     suggest(preset.histogram, names));
}

}  // namespace

std::optional<std::string> check_run_order(const Instrument& instrument, const Command& command) {
  if (command.queues && command.at)
    return "a queued run begins when the one before it ends, not at a stated pulse";
  if (command.gates.size() > kMaxGates) return fmt::format("a run has at most {} gates", kMaxGates);
  for (const auto& [name, gate] : command.gates) {
    if (const auto cause = check_name(name)) return "a gate's sensor: " + *cause;
    if (!(gate.range.low <= gate.range.high)) {
      return fmt::format("the gate on '{}' is from {} to {}, so it would never open", name,
                         gate.range.low, gate.range.high);
    }
  }
  const auto cause = check_preset(instrument, command.preset);
  return cause ? cause : check_fields(command.fields);
}

void give_units(const Instrument& described, Gates& gates) {
  for (auto& [name, gate] : gates) {
    if (const Sensor* sensor = sensor_named(described, name)) gate.unit = sensor->unit;
  }
}

std::optional<std::string> check_needs(const Instrument& described, const Settings& settings,
                                       const Preset& preset, const Gates& gates) {
  for (const auto& [name, gate] : gates) {
    if (auto cause = check_gate(described, name, gate)) return cause;
  }
  if (!preset.monitor.empty()) return check_preset_monitor(described, preset);
  if (preset.histogram.empty()) return std::nullopt;
  return check_preset_histogram(described, settings, preset);
}

}  // namespace halvard::ingest
