#include "serve/pictures/unheeded_doubts.hpp"

#include <ranges>

#include "model/instrument/slicing.hpp"

namespace halvard::gateway {
namespace {

/// By each sensor that the sum goes by, the doubt that it allows for.
LateDoubts allowed_for(const Summed& summed) {
  LateDoubts sensors = summed.heeded;
  if (const Axis* axis = sensor_axis(summed.spec)) sensors.try_emplace(axis->sensor);
  for (const std::string& motor : summed.spec.motors) sensors[motor] = {};
  if (!summed.order) return sensors;
  for (const SensorRange& range : summed.order->filter.sensors) sensors.try_emplace(range.sensor);
  // Events are placed by the motors' values in force, whatever rivals those have.
  for (const std::string& motor : summed.extremes | std::views::keys) sensors[motor] = {};
  return sensors;
}

}  // namespace

std::optional<SensorDoubts> unheeded_doubts(const Summed& summed,
                                            const std::optional<LateDoubts>& of_run) {
  SensorDoubts doubts;
  for (const auto& [name, heeded] : allowed_for(summed)) {
    if (!of_run) return std::nullopt;
    if (!of_run->contains(name) || of_run->at(name) == heeded) continue;
    for (const auto& [begin, end] : of_run->at(name).pulses) {
      const PulseRange own{std::max(begin, summed.extent.begin), std::min(end, summed.extent.end)};
      if (!own.empty()) doubts[name].push_back(own);
    }
  }
  return doubts;
}

}  // namespace halvard::gateway
