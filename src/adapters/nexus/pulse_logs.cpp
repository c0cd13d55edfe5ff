// What a file says of each pulse: its charge, whether it counts, and its period.

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "adapters/nexus/layout.hpp"
#include "adapters/nexus/log_placing.hpp"
#include "adapters/nexus/recording.hpp"
#include "adapters/nexus/units.hpp"
#include "base/error.hpp"

namespace halvard::nexus {
namespace {

/// No source comes near this in one pulse, and in picocoulombs every source passes it.
constexpr double kImpossibleChargeUah = 1000;

/// The one log of the first of these names that any has. Of several, it is the one in a group that
/// facilities keep for logs of pulses.
std::optional<Node> find_log(const Recording& recording,
                             std::initializer_list<std::string_view> names) {
  for (const std::string_view name : names) {
    recording.contents.require_readable(name);
    std::vector<Node> found;
    std::ranges::copy_if(recording.contents.logs, std::back_inserter(found),
                         [&](const Node& log) { return log.name() == name; });
    const auto is_elsewhere = [](const Node& log) {
      return log.parent().name() != "framelog" && log.parent().name() != "DASlogs";
    };
    if (!std::ranges::all_of(found, is_elsewhere)) std::erase_if(found, is_elsewhere);
    for (size_t at = 1; at < found.size(); ++at) {
      if (!read_series(found[0], recording.clock)
               .is_copy_of(read_series(found[at], recording.clock)))
        throw Error("both {} and {} may be the run's {}", found[0].path(), found[at].path(), name);
    }
    if (!found.empty()) return found[0];
  }
  return std::nullopt;
}

std::optional<Node> charge_log_of(const Recording& recording) {
  return find_log(recording, {kRawChargeLog, kChargeLog, "pulse_charge"});
}

/// Unlike one that is only vetoed, it does not count as time.
void hold(PulseInfo& pulse, uint8_t bit = PulseInfo::kPaused) {
  pulse.vetoed = true;
  pulse.held |= bit;
}

class PulseLogs {
 public:
  PulseLogs(Recording& recording, const Note& note)
      : recording_(recording),
        contents_(recording.contents),
        pulses_(recording.pulses),
        note_(note),
        placer_(recording, note),
        exported_(is_export(contents_.entry)) {
    recording.spread_ns = placer_.spread_ns();
  }

  /// A pulse whose charge is not known gets NaN.
  void read_charge(const std::string& stated_unit) {
    const std::optional<Node> log = charge_log_of(recording_);
    if (!log) require_groups_of_logs();
    const Series charge = log ? read_series(*log, recording_.clock) : Series();
    if (charge.values.empty())
      return note_("there is no proton_charge log with values, so every pulse has a charge of 0");
    const double unit = charge_unit(*log, charge, stated_unit);
    const PlacedLog placed = placer_.place(*log, charge);
    if (!placed.is_of_each_pulse) {
      log->fail(fmt::format("its {} values are not one for each of the {} pulses",
                            charge.values.size(), pulses_.size()));
    }
    for (size_t at = 0; at < pulses_.size(); ++at)
      pulses_[at].charge_uah = placed.values[at] * unit;
  }

  void read_vetoes() {
    require_groups_of_logs();
    apply_flags(kVetoBitsLog, false, [&](size_t at, double bits) {
      pulses_[at].veto_bits = static_cast<uint32_t>(std::min(bits, 0x1p32 - 1));
    });
    if (exported_) {
      apply_flags(kVetoedLog, false,
                  [&](size_t at, double vetoed) { pulses_[at].vetoed = vetoed != 0; });
      read_holds(kPausedPulses, PulseInfo::kPaused);
      return read_holds(kGatedPulses, PulseInfo::kGated);
    }
    apply_flags("good_frame_log", true,
                [&](size_t at, double good) { pulses_[at].vetoed |= good == 0; });
    read_pauses();
    if (const std::optional<Node> times =
            contents_.entry.find("DASlogs/Veto_pulse/veto_pulse_time");
        times && times->size() > 0) {
      for (const int64_t time : recording_.clock.read_log(*times)) {
        if (const std::optional<size_t> at = placer_.nearest(time)) pulses_[*at].vetoed = true;
      }
    }
    if (const auto vetoed = std::ranges::count_if(pulses_, &PulseInfo::vetoed); vetoed > 0)
      note_(fmt::format("the file pauses or vetoes {} pulses", vetoed));
  }

  void read_periods(std::optional<int64_t> chosen) {
    const std::vector<double> periods = periods_by_pulse();
    std::set<int64_t>& found = recording_.periods;
    size_t unknown = 0;
    for (size_t at = 0; at < pulses_.size(); ++at) {
      if (pulses_[at].vetoed) continue;
      if (std::isnan(periods[at])) {
        ++unknown;
      } else {
        found.insert(std::llround(periods[at]));
      }
    }
    const std::optional<Node> stated = contents_.entry.find("periods/number");
    const bool unlogged = std::ranges::all_of(periods, [](double one) { return std::isnan(one); });
    if (unlogged && stated && stated->size() == 1 && stated->read<int64_t>()[0] > 1)
      stated->fail(
          "the file has several periods, but no period_log to say which pulse is in which");
    // NeXus counts periods from 1, but some files do from 0.
    const double first = std::ranges::count(periods, 0) > 0 ? 0 : 1;
    for (size_t at = 0; at < pulses_.size() && !unlogged; ++at) {
      const double period = std::round(periods[at]) - first;
      pulses_[at].period =
          period >= 0 && period < UINT32_MAX ? static_cast<uint32_t>(period) : UINT32_MAX;
    }
    if (!chosen) return;
    if (!found.contains(*chosen))
      throw Error("the file has no period {}; its periods are [{}]", *chosen,
                  fmt::join(found, ", "));
    if (unknown > 0)
      note_(fmt::format("{} pulses are in no known period, and are vetoed", unknown));
    for (size_t at = 0; at < pulses_.size(); ++at) {
      if (std::round(periods[at]) != static_cast<double>(*chosen)) hold(pulses_[at]);
    }
    found = {*chosen};
  }

 private:
  void require_groups_of_logs() const {
    for (const char* name : {"DASlogs", "framelog", "neutron_prod_info"})
      contents_.require_readable(name);
  }

  double charge_unit(const Node& log, const Series& charge, const std::string& stated) const {
    const std::string& unit = stated.empty() ? charge.unit : stated;
    if (const std::optional<double> size = microamp_hours_in(unit)) return *size;
    if (!unit.empty())
      log.fail(fmt::format("{:?} is no unit of charge, and there is no --charge-unit", unit));
    if (std::ranges::any_of(charge.values, [](double one) { return one > kImpossibleChargeUah; }))
      log.fail("it has no unit, its values are too large for uAh, and there is no --charge-unit");
    // ISIS writes microamp-hours, at times without saying so.
    note_(fmt::format("{} has no unit, and is taken to be in uAh (--charge-unit overrides)",
                      log.path()));
    return 1;
  }

  /// A log of vetoes has a value for each pulse, or lists only those that it vetoes, or has one for
  /// each change. `set(position, value)` takes each pulse's.
  template <class Set>
  void apply_flags(std::string_view name, bool zero_vetoes, Set set) {
    const std::optional<Node> log = find_log(recording_, {name});
    if (!log) return;
    const Series series = read_series(*log, recording_.clock);
    const auto vetoes = [&](double value) { return (value == 0) == zero_vetoes; };
    if (std::ranges::none_of(series.values, vetoes)) return;
    PlacedLog placed = placer_.place_states(*log, series, vetoes);
    const bool only_vetoes = std::ranges::all_of(series.values, vetoes);
    if (!only_vetoes && !placed.is_of_each_pulse) placed.values = placer_.in_force(*log, series);
    size_t unknown = 0;
    for (size_t at = 0; at < pulses_.size(); ++at) {
      if (!std::isnan(placed.values[at])) {
        set(at, placed.values[at]);
      } else if (!only_vetoes && placed.is_of_each_pulse && placer_.is_listed(at)) {
        pulses_[at].vetoed = true;
        ++unknown;
      }
    }
    if (unknown > 0)
      note_(fmt::format("{} has no value for {} pulses, so they are vetoed", log->path(), unknown));
  }

  void read_pauses() {
    const std::optional<Node> log = find_log(recording_, {"pause"});
    if (!log) return;
    const Series series = read_series(*log, recording_.clock);
    const auto pauses = [](double value) { return std::isfinite(value) && value != 0; };
    if (std::ranges::none_of(series.values, pauses)) return;
    const std::vector<double> states = placer_.in_force(*log, series);
    for (size_t at = 0; at < pulses_.size(); ++at) {
      if (pauses(states[at])) hold(pulses_[at]);
    }
  }

  void read_holds(const char* name, uint8_t bit) {
    const std::optional<Node> rows = contents_.entry.find(fmt::format("{}/{}", kHolds, name));
    if (!rows) return;
    const PulseRanges held = read_pulse_rows(recording_, *rows);
    for (PulseInfo& pulse : pulses_) {
      if (contains(held, pulse.pulse)) hold(pulse, bit);
    }
  }

  /// NaN where none is known.
  std::vector<double> periods_by_pulse() {
    std::vector<double> periods(pulses_.size(), NAN);
    const auto take = [&](const Node& log, const Series& series) {
      const PlacedLog placed = placer_.place_states(log, series);
      const bool timed = !series.times_ns.empty() && pulses_[0].time_ns != kBadTime;
      const std::vector<double> held = timed ? placer_.in_force(log, series) : placed.values;
      for (size_t at = 0; at < pulses_.size(); ++at) {
        const bool own = !std::isnan(placed.values[at]) || placer_.is_listed(at);
        const double period = placed.is_of_each_pulse && own ? placed.values[at] : held[at];
        if (!std::isnan(period)) periods[at] = period;
      }
    };
    if (const std::optional<Node> log =
            exported_ ? own_period_log(contents_.entry) : find_log(recording_, {"period_log"})) {
      const Series series = read_series(*log, recording_.clock);
      if (std::ranges::adjacent_find(series.values, std::not_equal_to()) != series.values.end()) {
        take(*log, series);
      } else if (!series.values.empty()) {
        std::ranges::fill(periods, series.values[0]);
      }
    }
    for (const EventStream& stream : recording_.streams) {
      if (const std::optional<Node> numbers = stream.group.find("period_number")) {
        Series series{"", numbers->read<double>(), stream.times_ns};
        series.values.resize(series.times_ns.size(), NAN);
        take(*numbers, series);
      }
    }
    return periods;
  }

  Recording& recording_;
  const Contents& contents_;
  std::vector<PulseInfo>& pulses_;
  const Note& note_;
  LogPlacer placer_;
  bool exported_;
};

}  // namespace

Series charge_series_of(const Recording& recording) try {
  const std::optional<Node> log = charge_log_of(recording);
  return log ? read_series(*log, recording.clock) : Series();
} catch (const Error&) {
  return {};
}

void read_pulse_logs(Recording& recording, const ReadOptions& options, const Note& note) {
  if (!options.charge_unit.empty() && !microamp_hours_in(options.charge_unit))
    throw Error("--charge-unit takes uAh, pC, nC, uC or C, not '{}'", options.charge_unit);
  PulseLogs logs(recording, note);
  try {
    logs.read_charge(options.charge_unit);
  } catch (const Error& error) {
    recording.charge_doubt = error.what();
  }
  try {
    logs.read_vetoes();
  } catch (const Error& error) {
    recording.veto_doubt = error.what();
  }
  logs.read_periods(options.period);
}

}  // namespace halvard::nexus
