#pragma once

#include <cmath>
#include <map>
#include <string>

#include "serve/offline/every_gap.hpp"

namespace halvard::recount {

/// The rivals that a run's frames state, and its `late_rivals`.
class RunRivals {
 public:
  RunRivals() = default;
  RunRivals(offline::History& history, const offline::Run& run) {
    for (auto [name, later] : run.late_rivals) {
      for (const Window& window : run.windows) {
        if (Rivals own = later.take_before(window.end); !own.empty())
          by_window_end_[window.end][name] = std::move(own);
      }
    }
    if (run.summary.sensor_doubts.empty()) return;
    offline::visit_last_frames(history, run, [this](const Frame& frame) {
      for (const auto& [name, own] : frame.rivals) by_window_end_[frame.window.end][name].add(own);
    });
  }

  /// All that a sensor may have been at a pulse at which `value` was in force.
  ValueRange around(double value, const std::string& sensor, Pulse pulse) const {
    if (std::isnan(value)) return kAnyValue;
    const ValueRange own{value, value};
    const auto window = by_window_end_.upper_bound(pulse);
    if (window == by_window_end_.end() || !window->second.contains(sensor)) return own;
    return own.with(window->second.at(sensor).values_in({pulse, pulse + 1}));
  }

 private:
  std::map<Pulse, SensorRivals> by_window_end_;
};

}  // namespace halvard::recount
