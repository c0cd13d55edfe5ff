#include "serve/pictures/unheeded_doubts.hpp"

#include <algorithm>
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

void add_each(PulseRanges& ranges, const PulseRanges& more) {
  for (const PulseRange& range : more) add_range(ranges, range);
}

}  // namespace

void KnownDoubts::add(const RunSummary& run) {
  KnownDoubts own;
  own.late_ = run.late_doubts;
  for (const auto& [name, doubt] : run.late_doubts) {
    if (run.plan.gates.contains(name)) own.of_gates_[name] = doubt.pulses;
  }
  own.known_pulses_ = {{run.plan.begin, run.plan.end.value_or(Pulse::max())}};
  add(own);
}

void KnownDoubts::add_unknown(const RunSummary* run) {
  may_lack_gates_ = may_lack_gates_ || run == nullptr || !run->plan.gates.empty();
}

void KnownDoubts::add(const KnownDoubts& more) {
  for (const auto& [name, doubt] : more.late_) {
    if (const auto [own, is_new] = late_.try_emplace(name, doubt); !is_new)
      add_each(own->second.pulses, doubt.pulses);
  }
  for (const auto& [name, pulses] : more.of_gates_) add_each(of_gates_[name], pulses);
  add_each(known_pulses_, more.known_pulses_);
  may_lack_gates_ = may_lack_gates_ || more.may_lack_gates_;
}

SensorDoubts KnownDoubts::unheeded_by(const Summed& summed) const {
  SensorDoubts doubts;
  const auto add_own = [&](const std::string& name, const PulseRanges& pulses) {
    for (const auto& [begin, end] : pulses) {
      const PulseRange own{std::max(begin, summed.extent.begin), std::min(end, summed.extent.end)};
      if (!own.empty()) add_range(doubts[name], own);
    }
  };
  for (const auto& [name, heeded] : allowed_for(summed)) {
    if (late_.contains(name) && late_.at(name) != heeded) add_own(name, late_.at(name).pulses);
  }
  for (const auto& [name, pulses] : of_gates_) add_own(name, pulses);
  return doubts;
}

bool KnownDoubts::are_all_for(const Summed& summed) const {
  const Extent& extent = summed.extent;
  const auto holds_all = [&](PulseRange known) {
    return known.begin <= extent.begin && extent.end <= known.end;
  };
  return !may_lack_gates_ && (extent.empty() || !goes_by_a_sensor(summed) ||
                              std::ranges::any_of(known_pulses_, holds_all));
}

bool goes_by_a_sensor(const Summed& summed) {
  return !allowed_for(summed).empty();
}

}  // namespace halvard::gateway
