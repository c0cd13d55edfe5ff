// It applies a reduction's order by the rules of docs/reference/reducing-again.md, from the
// sources' own streams and with none of the reducers' code, which goes by the frames.

#include "model/instrument/motors.hpp"
#include "serve/offline/entries.hpp"
#include "serve/offline/run_readings.hpp"
#include "serve/recount/recount.hpp"
#include "serve/recount/run_rivals.hpp"

namespace halvard::recount {
namespace {

class Filter {
 public:
  Filter(offline::History& history, const offline::Run& run, const PulseFilter& filter)
      : filter_(filter) {
    if (filter.sensors.empty()) return;
    points_ = offline::sensor_points(history, run);
    rivals_ = {history, run};
  }

  bool passes(Pulse pulse) {
    const auto holds = [&](const SensorRange& range) {
      const double value = offline::value_in(points_[range.sensor], pulse);
      const auto [low, high] = rivals_.around(value, range.sensor, pulse);
      return low >= range.low && high < range.high;
    };
    return filter_.pulses.contains(pulse) && std::ranges::all_of(filter_.sensors, holds);
  }

 private:
  const PulseFilter& filter_;
  std::map<std::string, std::vector<offline::SensorPoint>> points_;
  RunRivals rivals_;
};

void veto_anew(offline::Run& run, const ReductionOrder& order, Filter& filter) {
  const uint64_t before_run =
      filter.passes(run.begin()) ? run.windows.front().earlier.vetoed : ~0ULL;
  for (Window& window : run.windows) {
    for (PulseInfo& info : window.pulses) {
      if (order.veto_mask) info.vetoed = (info.veto_bits & *order.veto_mask) != 0 || info.held != 0;
      info.vetoed = info.vetoed || !filter.passes(info.pulse);
    }
    window.earlier.vetoed = 0;
    const uint64_t into_run = window.begin - run.begin();
    for (uint32_t lag = 0; lag < RecentPulses::kLags; ++lag) {
      const bool vetoed = lag < into_run ? run.vetoed(window.begin - 1 - lag)
                                         : ((before_run >> (lag - into_run)) & 1) != 0;
      if (vetoed && window.earlier.is_declared(lag)) window.earlier.vetoed |= 1ULL << lag;
    }
  }
}

void apply_to_settings(const Instrument& first, const ReductionOrder& order, offline::Run& run) {
  for (auto& [version, settings] : run.settings) {
    settings.mask = order.mask.value_or(settings.mask);
    if (order.parts.empty()) continue;
    const uint64_t revision = settings.revision.version;
    revise(settings.revision, with_driven_values(first, settings.revision.parts, order.parts),
           /*from_file=*/false);
    settings.revision.version = revision + 1;
  }
}

void place_lagging(offline::History& history, const HistogramSpec& spec, offline::Run& run) {
  std::map<uint64_t, std::vector<NamedMotor>> motors;
  for (const auto& [version, settings] : run.settings) {
    const Instrument described = revised(history.instrument(), settings.revision.parts);
    for (const NamedMotor& one : motors_in(described)) {
      if (std::ranges::count(motors_of_reduction(described, spec), one.name) > 0)
        motors[version].push_back(one);
    }
  }
  if (motors.empty()) return;
  auto points = offline::sensor_points(history, run);
  for (const Window& window : run.windows) {
    for (uint64_t index = 0; index < std::max<size_t>(window.pulses.size(), 1); ++index) {
      const Pulse pulse = window.begin + index;
      std::map<std::string, double> positions;
      for (const auto& [name, source, motor] : motors[window.settings_version]) {
        const double reading = offline::value_in(points[name], pulse);
        if (std::abs(reading - motor.position) <= motor.tolerance) continue;
        if (can_follow(motor, reading)) positions[name] = reading;
      }
      if (positions.empty()) continue;
      Settings placed = run.settings.at(window.settings_version);
      placed.revision.parts = with_motors_at(placed.revision.parts, positions);
      const uint64_t version = UINT64_MAX - run.placed.size();
      run.placed[pulse] = placed.version = placed.revision.version = version;
      run.settings[version] = std::move(placed);
    }
  }
}

}  // namespace

Verdict check_reduction(offline::History& history, offline::Run run, const Reduction& reduction,
                        const Progress& progress) {
  const auto order = offline::catalogued_body<ReductionOrder>(history, reduction.order_at);
  const auto result =
      offline::catalogued_body<ReductionResult>(history, reduction.result_at.value());
  run.late_rivals = result.late_rivals;
  Filter filter(history, run, order.filter);
  apply_to_settings(history.instrument(), order, run);
  place_lagging(history, order.histogram, run);
  veto_anew(run, order, filter);
  const Pulse first = std::clamp(order.filter.pulses.begin, run.begin(), run.end() - 1);
  const Pulse end = std::min(order.filter.pulses.end, run.end()) + RecentPulses::kLags;
  run.summary.histograms = {{order.histogram, run.window_of(first).begin,
                             run.window_of(std::min(end, run.end()) - 1).end}};
  const Sums sums = count_run(history, run, progress);
  const std::optional<LateSums> late = count_late(history, run, result.late);
  for (Window& window : run.windows) {
    std::erase_if(window.pulses, [&](const PulseInfo& info) { return !filter.passes(info.pulse); });
    if (!filter.passes(window.end - 1)) window.skipped = 0;
  }
  return compare(history.instrument(), run, sums, late, result);
}

}  // namespace halvard::recount
