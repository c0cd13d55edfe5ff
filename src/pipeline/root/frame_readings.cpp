#include "pipeline/root/frame_readings.hpp"

#include <cmath>
#include <ranges>

#include "formats/sensor_of_reading.hpp"
#include "formats/slices.hpp"
#include "pipeline/root/window_sums.hpp"
#include "pipeline/windows/listed_readings.hpp"

namespace halvard::root {
namespace {

/// Timing has stood if a pulse comes this much later than it was due.
constexpr double kStandstillNs = 1e9;

const Gates& gates_of(const FrameState& frame_state, RunId run) {
  static const Gates kNone;
  return frame_state.runs.contains(run) ? frame_state.runs.at(run).plan.gates : kNone;
}

/// Follows one source's sensors through one window.
class SensorWalk {
 public:
  SensorWalk(const Instrument& instrument, const FrameState& frame_state, Coverage& cover,
             Frame& frame)
      : period_ns_(1e9 / instrument.pulse_hz),
        frame_state_(frame_state),
        cover_(cover),
        frame_(frame),
        window_(frame.window),
        sums_(window_, gates_of(frame_state, window_.run)) {
    if (cover.source < frame_state.last_pulses.size())
      before_ = frame_state.last_pulses[cover.source];
    if (const auto gaps = frame.gaps.find(cover.source); gaps != frame.gaps.end())
      not_live_ = gaps->second.not_live;
    if (cover.lost) not_live_ = {{window_.begin, window_.end}};
    if (cover.source >= frame_state.readings.size()) return;
    for (const auto& [name, reading] : frame_state.readings[cover.source]) {
      if (was_ended_by_release(reading, INT64_MAX)) continue;
      Held& held = held_[name] = {reading, sensor_of(reading), window_.begin};
      if (reading.pulse <= before_.pulse || window_.pulses.empty()) continue;
      // No pulse has been declared since the reading, so this is the first bound on its time.
      const int64_t bound_ns = window_.pulses.front().time_ns;
      const int64_t age_ns = std::max<int64_t>(reading.age_ns, 0);
      held.reading.read_ns = std::min(reading.read_ns, std::max(bound_ns, age_ns) - age_ns);
      held.changed = true;
    }
  }

  /// `readings` are in order of pulse and then of saving, interruptions included. They are left as
  /// a frame lists them.
  void walk(std::vector<Reading>& readings) {
    const bool opens_interrupted = std::ranges::any_of(readings, [this](const Reading& one) {
      return is_interruption(one) && one.pulse == window_.begin;
    });
    if (opens_interrupted || contains(not_live_, window_.begin)) interrupt(window_.begin);
    for (Held& held : held_ | std::views::values) {
      expire(held, window_.begin + 1);
      if (held.sensor != nullptr) frame_.in_force.push_back(held.reading);
    }
    auto gap = not_live_.begin();
    for (Reading& reading : readings) {
      for (; gap != not_live_.end() && gap->begin <= reading.pulse; ++gap) interrupt(gap->begin);
      is_interruption(reading) ? interrupt(reading.pulse) : take(reading);
    }
    if (gap != not_live_.end()) interrupt(gap->begin);
    std::erase_if(readings, is_interruption);
    for (auto& [name, held] : held_) {
      leave(held, window_.end);
      if (!held.reading.valid && held.sensor != nullptr && held.sensor->stale_after_s > 0)
        frame_.overdue.push_back(name);
      if (held.changed) cover_.readings.push_back(std::move(held.reading));
      if (held.outdated) cover_.outdated.push_back(name);
    }
    if (!cover_.sensors) return;
    for (auto& [name, rivals] : std::exchange(cover_.rivals, {})) {
      if (cover_.sensors->contains(name)) state_doubt(name, std::move(rivals));
    }
    cover_.sums = sums_.finish(*cover_.sensors);
  }

 private:
  /// The last reading of a name.
  struct Held {
    Reading reading;
    /// Null unless it is of the sensor that has its name in this window.
    const Sensor* sensor = nullptr;
    /// Since when it has been valid, or not, within the window.
    Pulse since;
    bool changed = false;
    bool outdated = false;
  };

  const Sensor* sensor_of(const Reading& reading) const {
    if (!cover_.sensors) return nullptr;
    const auto found = cover_.sensors->find(reading.name);
    return found != cover_.sensors->end() && is_of(reading, found->second.start.generation)
               ? &found->second
               : nullptr;
  }

  bool was_ended_by_release(const Reading& reading, int64_t given_ns) const {
    return frame_state_.sensors.has_ended(cover_.source, reading, given_ns, window_.begin,
                                          frame_state_.settings.revision);
  }

  /// The earlier frames have doubted the sensor's value from this pulse to their end.
  Pulse doubted_since(const std::string& name) const {
    const OpenDoubt* doubt = frame_state_.open_doubt(cover_.source, name);
    return doubt != nullptr ? doubt->since : window_.begin;
  }

  void state_doubt(const std::string& name, Rivals rivals) {
    const PulseRanges& pulses = frame_.sensor_doubts[name] = rivals.pulses();
    if (const auto values = rivals.values_in({window_.end - 1, window_.end})) {
      const Pulse since = pulses.back().begin;
      cover_.open_doubts[name] = {since == window_.begin ? doubted_since(name) : since, *values};
    }
    sums_.add_rivals(name, rivals);
    frame_.rivals[name] = std::move(rivals);
  }

  /// The pulses before this window in which the reading's own sensor had its name, and its unit.
  PulseRange earlier_life_of(const Reading& reading) const {
    PulseRange life{{}, window_.begin};
    for (const FormerSensor& former : frame_state_.settings.revision.former_sensors) {
      if (former.source != cover_.source || former.name != reading.name) continue;
      if (is_of(reading, former.generation)) return {life.begin, std::min(life.end, former.until)};
      life.begin = former.until;
    }
    return sensor_of(reading) != nullptr ? life : PulseRange{};
  }

  /// For the pulses of a marked reading that its source had closed before it came.
  void doubt_closed_pulses(const Reading& reading, const Held& before) {
    const bool replaces = before.sensor != nullptr && before.sensor == sensor_of(reading);
    if (replaces) add_rival(cover_.rivals, reading, {window_.begin, window_.end});
    // Even with no earliest pulse, it was taken after the one before.
    const bool follows =
        !reading.earliest_id() && is_of(before.reading, reading.generation.value_or(0));
    const Pulse first = std::max(reading.earliest, follows ? before.reading.pulse : Pulse{});
    // The doubt that frames have stated may be for other readings.
    const ValueRange values = values_of(reading);
    const OpenDoubt* doubt = frame_state_.open_doubt(cover_.source, reading.name);
    const bool was_stated = replaces && doubt != nullptr && reading.placement != Placing::kLate &&
                            doubt->values.with(values) == doubt->values;
    const PulseRange life = earlier_life_of(reading);
    const PulseRange unstated{std::max(first, life.begin), was_stated ? doubt->since : life.end};
    if (!unstated.empty())
      frame_.gaps[cover_.source].late_rivals[reading.name].add(unstated, values);
  }

  void take(Reading& reading) {
    const int64_t given_ns = std::exchange(reading.read_ns, 0);
    // The first reading of a name puts no value in doubt, unless it is of a sensor that has gone.
    const bool may_rival = held_.contains(reading.name) || sensor_of(reading) == nullptr;
    Held& held = held_[reading.name];
    leave(held, reading.pulse);
    const bool outdated = was_ended_by_release(reading, given_ns);
    if (reading.has_range() && may_rival && (reading.generation || !outdated))
      doubt_closed_pulses(reading, held);
    held = {reading, outdated ? nullptr : sensor_of(reading), reading.pulse, true, outdated};
    held.reading.unit.reset();
    held.reading.read_ns = date(reading, given_ns);
    if (reading.age_ns > 0) {
      // Its own time is when it was measured, and the age counts back from when it was given.
      Reading given = reading;
      given.time_ns = 0;
      const int64_t measured_ns = std::max(date(given, given_ns), reading.age_ns) - reading.age_ns;
      held.reading.read_ns = std::min(held.reading.read_ns, measured_ns);
    }
    held.reading.valid = reading.valid && reading.placement != Placing::kUnplaced &&
                         !contains(not_live_, reading.pulse) && !comes_stale(held);
    reading.of_other_sensor = held.sensor == nullptr;
    if (!reading.of_other_sensor) reading.unit.reset();
  }

  /// How long before its pulse it may have been read.
  double earliness_ns(const Reading& reading) const {
    const uint64_t periods = reading.pulse - std::min(reading.earliest, reading.pulse);
    return reading.has_range() ? static_cast<double>(periods) * period_ns_ : 0;
  }

  /// When it was read at the earliest, by timing's clock. Another clock counts only within a
  /// standstill, of which the pulses tell nothing.
  int64_t date(const Reading& reading, int64_t given_ns) const {
    const auto next =
        std::ranges::lower_bound(window_.pulses, reading.pulse, {}, &PulseInfo::pulse);
    const int64_t after_ns = next == window_.pulses.begin() ? before_.time_ns : next[-1].time_ns;
    const int64_t own_ns = reading.time_ns != 0 ? reading.time_ns : given_ns;
    int64_t time_ns = std::max(own_ns, after_ns);
    if (next != window_.pulses.end()) {
      // Timing stood before its first pulse, too.
      const bool stood = after_ns == 0
                             ? window_.earlier.declared == 0
                             : ns_between(after_ns, next->time_ns) > period_ns_ + kStandstillNs;
      time_ns = stood ? std::min(time_ns, next->time_ns) : next->time_ns;
    }
    if (!reading.has_range()) return time_ns;
    const double early_ns = earliness_ns(reading);
    time_ns = early_ns < static_cast<double>(time_ns) ? time_ns - std::llround(early_ns) : 0;
    // With no earliest pulse, it may be from before the era's first.
    return reading.earliest_id() ? time_ns : std::min(time_ns, own_ns);
  }

  /// Whether it is too old for its own pulse, which timing need not have declared.
  bool comes_stale(const Held& held) const {
    if (held.sensor == nullptr || held.sensor->stale_after_s == 0) return false;
    const Reading& reading = held.reading;
    return std::max(earliness_ns(reading), static_cast<double>(reading.age_ns)) >
           held.sensor->stale_after_s * 1e9;
  }

  /// Makes the reading invalid if it is too old for a pulse before `end`.
  void expire(Held& held, Pulse end) {
    if (!held.reading.valid || held.sensor == nullptr || held.sensor->stale_after_s == 0) return;
    auto pulse = std::ranges::lower_bound(window_.pulses, held.since, {}, &PulseInfo::pulse);
    for (; pulse != window_.pulses.end() && pulse->pulse < end; ++pulse) {
      // After timing's clock is set back, nobody knows how old it is.
      const double age_ns = std::abs(ns_between(held.reading.read_ns, pulse->time_ns));
      if (age_ns > held.sensor->stale_after_s * 1e9) return invalidate(held, pulse->pulse);
    }
  }

  /// Its value has lasted until `end`.
  void add_up(const Held& held, Pulse end) {
    const bool lasted = held.since < end || held.reading.pulse >= window_.begin;
    const bool is_number = held.reading.valid && !std::isnan(held.reading.value);
    if (window_.run != kNoRun && held.sensor != nullptr && is_number && lasted)
      sums_.add(*held.sensor, held.reading, {held.since, end});
  }

  void invalidate(Held& held, Pulse at) {
    add_up(held, at);
    if (!std::exchange(held.reading.valid, false)) return;
    held.since = at;
    held.changed = true;
  }

  void interrupt(Pulse at) {
    for (Held& held : held_ | std::views::values) {
      expire(held, at);
      invalidate(held, at);
    }
  }

  /// The reading is replaced at `end`, or the window ends there.
  void leave(Held& held, Pulse end) {
    expire(held, end);
    add_up(held, end);
    if (held.sensor != nullptr && !held.reading.valid && held.since < end)
      add_range(frame_.sensor_gaps[held.reading.name], {held.since, end});
  }

  double period_ns_;
  const FrameState& frame_state_;
  Coverage& cover_;
  Frame& frame_;
  const Window& window_;
  WindowSums sums_;
  /// The last declared pulse before the window.
  PulseInfo before_;
  PulseRanges not_live_;
  std::map<std::string, Held> held_;
};

/// Whether some of the pulses that can have made the window's events count, and some do not.
bool origin_matters(const Window& window) {
  const RecentPulses& earlier = window.earlier;
  const uint64_t good = earlier.declared & ~earlier.vetoed;
  const uint64_t own_good = std::ranges::count(window.pulses, false, &PulseInfo::vetoed);
  return (good != 0 || own_good > 0) && (~good != 0 || own_good < window.end - window.begin);
}

bool is_in_step(const Frame& frame, const std::string& name, const Motor& motor) {
  return std::ranges::all_of(sensed_pulses(frame.window), [&](Pulse pulse) {
    const auto [low, high] = possible_values(frame, name, pulse);
    return motor.stands_at(low) && motor.stands_at(high);
  });
}

/// Notes what histograms that await the source's sensors go by.
void judge_sensors(const Instrument& instrument, const FrameState& frame_state,
                   const Coverage& cover, Frame& frame) {
  const auto gaps = frame.gaps.find(cover.source);
  const uint64_t waited =
      gaps != frame.gaps.end() && gaps->second.unlisted > 0
          ? UINT64_MAX
          : std::max(frame_state.published, frame.window.end) - frame.window.end;
  for (const auto& [name, stray] : frame_state.strays) {
    if (stray.source == cover.source && stray.bears_on(frame.window.begin))
      frame.strays.emplace(name, stray);
  }
  for (const auto& [name, sensor] : *cover.sensors) {
    if (waited > kLeastWaitingWindows * instrument.window_pulses) frame.waited[name] = waited;
    if (!sensor.motor) continue;
    frame.motors[name] = is_in_step(frame, name, *sensor.motor);
    note_stray({name, cover.source, *sensor.motor}, frame);
    if (!frame.doubted_by && sensor.motor->unwraps && !frame.motors[name] &&
        origin_matters(frame.window))
      frame.doubted_by = cover.source;
  }
}

}  // namespace

void add_readings(const Instrument& instrument, const FrameState& frame_state, Coverage& cover,
                  Frame& frame) {
  std::vector<Reading> readings = std::exchange(cover.readings, {});
  SensorWalk(instrument, frame_state, cover, frame).walk(readings);
  if (!readings.empty() && room_for(frame.readings) + room_for(readings) > kMaxWindowReadings)
    frame.gaps[cover.source].unlisted += keep_last_readings(readings);
  std::ranges::move(readings, std::back_inserter(frame.readings));
  if (cover.sensors) judge_sensors(instrument, frame_state, cover, frame);
}

}  // namespace halvard::root
