#pragma once

#include <optional>
#include <vector>

#include "adapters/nexus/recording.hpp"
#include "adapters/nexus/series.hpp"

namespace halvard::nexus {

struct PlacedLog {
  /// By the position of the pulse. NaN where it has no value, or several.
  std::vector<double> values;
  /// Whether the log goes pulse by pulse, wherever it has values at all.
  bool is_of_each_pulse = false;
};

/// Tells which of a recording's pulses each value of a log is for.
class LogPlacer {
 public:
  /// Both outlive it.
  LogPlacer(const Recording& recording, const Note& note);

  /// The position of the pulse within half a period of a time.
  std::optional<size_t> nearest(int64_t time_ns) const;
  /// Whether a group of events lists the pulse at this position.
  bool is_listed(size_t position) const { return listed_[position]; }

  /// Values go by their times. They go by position if the events list as many pulses, and no time
  /// says otherwise. Throws `Error` if neither serves.
  PlacedLog place(const Node& log, const Series& series) const;
  /// The same for vetoes or periods, which may also be logged at each change. `vetoes` picks the
  /// values that even such a log may repeat for each pulse.
  PlacedLog place_states(
      const Node& log, const Series& series,
      const std::function<bool(double)>& vetoes = [](double /*value*/) { return false; }) const;
  /// By how much a time may follow a pulse's and still be that pulse's own, on some group's clock.
  int64_t spread_ns() const { return spread_ns_; }
  /// For a log of changes: the last value up to each pulse, or NaN before the first.
  std::vector<double> in_force(const Node& log, const Series& series) const;

 private:
  using Positions = std::vector<std::optional<size_t>>;

  std::optional<size_t> within(int64_t time_ns, int64_t reach_ns) const;
  Positions by_time(const std::vector<int64_t>& times_ns, int64_t reach_ns) const;
  /// Empty unless there are just so many pulses.
  Positions by_order(size_t count) const;
  Positions positions_of(const Node& log, const Series& series) const;

  const Recording& recording_;
  const Note& note_;
  int64_t half_period_ns_;
  int64_t spread_ns_ = 0;
  bool exported_;
  std::vector<bool> listed_;
};

}  // namespace halvard::nexus
