#include "serve/recount/pulse_slices.hpp"

#include <cmath>

#include "formats/reduction.hpp"
#include "model/instrument/histogram.hpp"
#include "model/instrument/motors.hpp"
#include "model/instrument/slicing.hpp"
#include "serve/offline/every_gap.hpp"

namespace halvard::recount {
namespace {

/// There is at least one.
std::vector<Axis> pulse_axes(const HistogramSpec& spec) {
  std::vector<Axis> axes = spec.axes();
  std::erase_if(axes, [](const Axis& axis) { return !is_of_pulse(axis); });
  if (axes.empty()) axes.push_back({Quantity::kRunTime, 0, 1e18, 1});
  return axes;
}

/// NaN if they are not all in one bin.
double one_of(ValueRange values, const Axis& axis) {
  const auto parts = [&](double edge) { return values.low < edge && edge <= values.high; };
  return values.low < values.high && std::ranges::any_of(bin_edges(axis), parts) ? NAN : values.low;
}

}  // namespace

PulseSlices::PulseSlices(offline::History& history, const offline::Run& run,
                         std::vector<HistogramSpan> histograms)
    : instrument_(history.instrument()), run_(run), histograms_(std::move(histograms)) {
  for (size_t index = 0; index < histograms_.size(); ++index) {
    const HistogramSpec& spec = histograms_[index].spec;
    const bool is_live = (spec.id & Reduction::kIdBit) == 0;
    if (awaits_sensors(spec))
      patience_[index] = is_live ? waiting_pulses(instrument_, spec) : UINT64_MAX;
  }
  if (patience_.empty()) return;
  points_ = offline::sensor_points(history, run);
  rivals_ = {history, run};
  offline::visit_last_frames(history, run, [this](const Frame& frame) {
    if (!frame.waited.empty()) waited_[frame.window.begin] = frame.waited;
  });
  for (const auto& [version, settings] : run.settings) {
    for (const NamedMotor& one : motors_in(revised(instrument_, settings.revision.parts)))
      motors_[settings.revision.version][one.name] = one.motor;
  }
}

std::vector<HistogramSpan> PulseSlices::with_monitors() const {
  std::vector<HistogramSpan> all = histograms_;
  for (const HistogramSpan& span : histograms_) {
    for (const SourceSpec& source : instrument_.sources) {
      if (slice_count(span.spec) == 0 || source.kind != SourceKind::kMonitor) continue;
      HistogramSpec spec{.id = span.spec.id, .monitor = source.name, .motors = span.spec.motors};
      spec.set_axes(pulse_axes(span.spec));
      all.push_back({std::move(spec), span.begin, span.end});
    }
  }
  return all;
}

ValueRange PulseSlices::reading_at(const std::string& sensor, Pulse pulse,
                                   uint64_t patience) const {
  const auto waited = waited_.find(run_.window_of(pulse).begin);
  const bool too_late = waited != waited_.end() && waited->second.contains(sensor) &&
                        waited->second.at(sensor) > patience;
  const auto points = points_.find(sensor);
  if (too_late || points == points_.end()) return kAnyValue;
  return rivals_.around(offline::value_in(points->second, pulse), sensor, pulse);
}

std::map<HistogramId, double> PulseSlices::sorted(Pulse pulse) const {
  std::map<HistogramId, double> values;
  for (const auto& [index, patience] : patience_) {
    const HistogramSpan& span = histograms_[index];
    if (pulse < span.begin || pulse >= span.end) continue;
    const Window& window = run_.window_of(pulse);
    bool lagged = false;
    const bool skipped = window.pulses.empty();
    for (const std::string& name : span.spec.motors) {
      const Motor& motor = motors_.at(window.revision).at(name);

      for (const PulseInfo& one : skipped ? std::vector{PulseInfo{window.begin}} : window.pulses) {
        const auto [low, high] = reading_at(name, one.pulse, patience);
        for (const double reading : {low, high})
          lagged = lagged || !(std::abs(reading - motor.position) <= motor.tolerance);
      }
    }
    const Axis* axis = sensor_axis(span.spec);
    if (lagged) continue;
    const Pulse sensed = skipped ? window.begin : pulse;
    values[span.spec.id] =
        axis != nullptr ? one_of(reading_at(axis->sensor, sensed, patience), *axis) : 0;
  }
  return values;
}

std::vector<Exposure> PulseSlices::exposures_of(const HistogramSpan& span, const Sums& sums) const {
  const size_t sources = instrument_.sources.size();
  std::vector<Exposure> slices(slice_count(span.spec), {.tallies = std::vector<Tallies>(sources),
                                                        .live = std::vector<Live>(sources)});
  std::vector<std::pair<Axis, std::vector<double>>> axes;
  for (const Axis& axis : pulse_axes(span.spec)) axes.emplace_back(axis, bin_edges(axis));
  const auto slice_of = [&](const PulseInfo& pulse) -> Exposure* {
    std::map<HistogramId, double> values = sorted(pulse.pulse);
    if (awaits_sensors(span.spec) && !values.contains(span.spec.id)) return nullptr;
    size_t slice = 0;
    for (const auto& [axis, edges] : axes) {
      double value = axis.quantity == Quantity::kPeriod ? pulse.period : values[span.spec.id];
      if (axis.quantity == Quantity::kRunTime)
        value = static_cast<double>(pulse.pulse - run_.begin()) / instrument_.pulse_hz;
      if (!(value >= axis.low && value < axis.high)) return nullptr;
      slice = slice * axis.bins + (std::ranges::upper_bound(edges, value) - edges.begin() - 1);
    }
    return &slices[slice];
  };
  for (const Window& window : run_.windows) {
    if (window.begin < span.begin || window.begin >= span.end) continue;
    for (const PulseInfo& pulse : window.pulses) {
      Exposure* const slice = slice_of(pulse);
      for (SourceIndex source = 0; slice != nullptr && source < sources; ++source) {
        const auto away = sums.not_live.find(source);
        if (away == sums.not_live.end() || !contains(away->second, pulse.pulse))
          slice->live[source].add(pulse);
      }
    }
  }
  return slices;
}

void PulseSlices::finish(Sums& sums) const {
  size_t next = histograms_.size();
  for (const HistogramSpan& span : histograms_) {
    if (slice_count(span.spec) == 0) continue;
    std::vector<Exposure>& slices = sums.slices[span.spec.id] = exposures_of(span, sums);
    for (SourceIndex source = 0; source < instrument_.sources.size(); ++source) {
      if (instrument_.sources[source].kind != SourceKind::kMonitor) continue;
      const Histogram& counts = sums.histograms[next++];
      for (size_t slice = 0; slice < slices.size(); ++slice)
        slices[slice].tallies[source].saved = counts.bins[slice];
    }
  }
  sums.histograms.resize(histograms_.size());
}

}  // namespace halvard::recount
