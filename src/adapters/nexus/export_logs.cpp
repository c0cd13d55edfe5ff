#include <algorithm>
#include <cmath>

#include "adapters/nexus/export.hpp"
#include "adapters/nexus/layout.hpp"
#include "adapters/nexus/units.hpp"

namespace halvard::nexus {
namespace {

Node write_log_times(const Node& log, const recount::Run& run, const std::vector<double>& times) {
  return log.add("time", times).set("units", "s").set("start", format_time(run.summary.start_ns));
}

void write_pulse_logs(const Node& logs, const recount::Run& run) {
  const Node charge = logs.add_group(kChargeLog, "NXlog");
  const Node times =
      write_log_times(charge, run, for_pulses<double>(run, [&](const PulseInfo& pulse) {
                        return log_time(run, pulse.time_ns);
                      }));
  const auto good_charge = [](const PulseInfo& pulse) {
    return pulse.vetoed ? 0 : pulse.charge_uah;
  };
  charge.add("value", for_pulses<double>(run, good_charge)).set("units", "uAh");
  const auto add = [&](const char* name, const auto& values) {
    const Node log = logs.add_group(name, "NXlog");
    log.add_link("time", times);
    return log.add("value", values);
  };
  add(kRawChargeLog, for_pulses<double>(run, &PulseInfo::charge_uah)).set("units", "uAh");
  add(kVetoBitsLog, for_pulses<uint32_t>(run, &PulseInfo::veto_bits));
  add(kVetoedLog, for_pulses<int32_t>(run, &PulseInfo::vetoed));
  add(kPulseIdLog,
      for_pulses<uint64_t>(run, [](const PulseInfo& pulse) { return id_of(pulse.pulse); }));
}

void write_sensor_logs(const Node& logs, const Instrument& instrument, recount::History& history,
                       const recount::Run& run) {
  std::map<std::string, std::vector<std::pair<double, double>>> series;
  const auto keep = [&](const std::vector<Reading>& readings) {
    for (const Reading& reading : readings) {
      const int64_t time_ns =
          reading.time_ns != 0 ? reading.time_ns : time_of_pulse(instrument, run, reading.pulse);
      series[reading.name].emplace_back(log_time(run, time_ns),
                                        reading.valid ? reading.value : NAN);
    }
  };
  keep(readings_before(history, run));
  for (SourceIndex source = 0; source < instrument.sources.size(); ++source) {
    if (instrument.sources[source].kind != SourceKind::kSensors) continue;
    read_source(history, run, source,
                [&](const Record& record, const Bytes&) { keep(record.readings); });
  }
  for (const SourceSpec& source : instrument.sources) {
    for (const Sensor& sensor : source.sensors) {
      auto& points = series[sensor.name];
      std::ranges::stable_sort(points, {}, &std::pair<double, double>::first);
      std::vector<double> times;
      std::vector<double> values;
      std::vector<int32_t> valid;
      for (const auto& [time, value] : points) {
        valid.push_back(std::isnan(value) ? 0 : 1);
        times.push_back(time);
        values.push_back(value);
      }
      const Node log = add_named_group(logs, sensor.name, "NXlog");
      write_log_times(log, run, times);
      log.add("value", values).set("units", sensor.unit);
      if (std::ranges::count(valid, 0) > 0) log.add("value_valid", valid);
    }
  }
}

}  // namespace

double log_time(const recount::Run& run, int64_t time_ns) {
  return static_cast<double>(static_cast<long double>(time_ns) - run.summary.start_ns) / 1e9;
}

int64_t time_of_pulse(const Instrument& instrument, const recount::Run& run, Pulse pulse) {
  PulseInfo known{run.begin(), run.summary.start_ns};
  const auto after = std::ranges::upper_bound(run.windows, pulse, {}, &Window::begin);
  for (auto window = std::make_reverse_iterator(after); window != run.windows.rend(); ++window) {
    const auto next = std::ranges::upper_bound(window->pulses, pulse, {}, &PulseInfo::pulse);
    if (next == window->pulses.begin()) continue;
    known = next[-1];
    break;
  }
  // IDs from before a restart of timing say nothing about time.
  if (era_of(pulse) != era_of(known.pulse)) return known.time_ns;
  const auto periods = static_cast<double>(static_cast<int64_t>(pulse.value - known.pulse.value));
  return known.time_ns + std::llround(std::clamp(periods * 1e9 / instrument.pulse_hz, -1e18, 1e18));
}

void write_logs(const Node& entry, const Instrument& instrument, recount::History& history,
                const recount::Run& run) {
  const Node logs = entry.add_group("DASlogs", "NXcollection");
  write_pulse_logs(logs, run);
  write_sensor_logs(logs, instrument, history, run);
}

}  // namespace halvard::nexus
