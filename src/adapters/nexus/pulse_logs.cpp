// What a file says of each pulse: its charge, whether it counts, and its period.

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "adapters/nexus/layout.hpp"
#include "adapters/nexus/recording.hpp"
#include "adapters/nexus/series.hpp"
#include "adapters/nexus/units.hpp"
#include "base/error.hpp"

namespace halvard::nexus {
namespace {

/// The first of these names that a log has.
std::optional<Node> find_log(const Contents& contents,
                             std::initializer_list<std::string_view> names) {
  for (const std::string_view name : names) {
    const auto found = std::ranges::find(contents.logs, name, &Node::name);
    if (found != contents.logs.end()) return *found;
  }
  return std::nullopt;
}

class PulseLogs {
 public:
  PulseLogs(Recording& recording, const Note& note)
      : recording_(recording),
        contents_(recording.contents),
        pulses_(recording.pulses),
        note_(note),
        exported_(is_export(contents_.entry)) {}

  void read_charge() {
    const std::optional<Node> log = charge_log_of(contents_);
    const std::optional<Series> charge =
        log ? try_read_series(*log, contents_.entry) : std::nullopt;
    // ISIS writes microamp-hours, at times without saying so.
    const std::optional<double> unit =
        charge ? microamp_hours_in(charge->unit.empty() ? "uAh" : charge->unit) : std::nullopt;
    if (!log || !charge || !unit)
      return note_(
          "there is no proton_charge log in a known unit, so every pulse has a charge of 0");
    apply(*log, *charge, [&](size_t at, double value) { pulses_[at].charge_uah += value * *unit; });
  }

  void read_vetoes() {
    apply_log(kVetoBitsLog, [&](size_t at, double bits) {
      pulses_[at].veto_bits |= static_cast<uint32_t>(std::min(bits, 0x1p32 - 1));
    });
    if (exported_)
      return apply_log(kVetoedLog,
                       [&](size_t at, double vetoed) { pulses_[at].vetoed = vetoed != 0; });
    apply_log("good_frame_log", [&](size_t at, double good) { pulses_[at].vetoed |= good == 0; });
    if (const std::optional<Node> log = find_log(contents_, {"pause"}))
      apply_state(*log, [&](size_t at, double paused) { pulses_[at].vetoed |= paused != 0; });
    if (const std::optional<Node> times =
            contents_.entry.find("DASlogs/Veto_pulse/veto_pulse_time");
        times && times->size() > 0) {
      for (const int64_t time : read_times(*times, time_unit_of(*times), contents_.entry)) {
        if (const std::optional<size_t> at = nearest(time)) pulses_[*at].vetoed = true;
      }
    }
    if (const auto vetoed = std::ranges::count_if(pulses_, &PulseInfo::vetoed); vetoed > 0)
      note_(fmt::format("the file pauses or vetoes {} pulses", vetoed));
  }

  void read_periods(std::optional<int64_t> chosen) {
    std::vector<std::optional<int64_t>> periods(pulses_.size());
    const auto set = [&](size_t at, double period) { periods[at] = std::llround(period); };
    if (!exported_) apply_log("period_log", set);
    for (const EventStream& stream : recording_.streams) {
      if (const std::optional<Node> numbers = stream.group.find("period_number")) {
        Series series{"", numbers->read<double>(), stream.times_ns};
        series.values.resize(series.times_ns.size(), NAN);
        apply(*numbers, series, set);
      }
    }
    std::set<int64_t>& found = recording_.periods;
    for (size_t at = 0; at < pulses_.size(); ++at) {
      if (periods[at] && !pulses_[at].vetoed) found.insert(periods[at].value_or(0));
    }
    const std::optional<Node> stated = contents_.entry.find("periods/number");
    if (found.empty() && stated && stated->size() == 1 && stated->read<int64_t>()[0] > 1)
      stated->fail(
          "the file has several periods, but no period_log to say which pulse is in which");
    if (!chosen) return;
    if (!found.contains(*chosen))
      throw Error("the file has no period {}; its periods are [{}]", *chosen,
                  fmt::join(found, ", "));
    for (size_t at = 0; at < pulses_.size(); ++at) pulses_[at].vetoed |= periods[at] != chosen;
    found = {*chosen};
  }

 private:
  /// The position of the pulse within half a period of a time.
  std::optional<size_t> nearest(int64_t time_ns) const {
    if (time_ns == kBadTime) return std::nullopt;
    const int64_t half = std::llround(recording_.period_ns / 2);
    const int64_t at = recording_.pulse_at(time_ns + half).value_or(-1);
    return at < 0 ? std::nullopt : std::optional<size_t>(at);
  }

  /// For each of a log's values, its pulse. They go by their times if those all fit, and otherwise
  /// by position if the events list as many pulses.
  std::vector<std::optional<size_t>> pulses_of(const Series& series) const {
    const size_t count = series.values.size();
    std::vector<std::optional<size_t>> found(count);
    const auto by_time = [&](const std::vector<int64_t>& times) {
      std::ranges::transform(times, found.begin(), [&](int64_t time) { return nearest(time); });
      return std::ranges::all_of(found, &std::optional<size_t>::has_value);
    };
    if (!exported_ && by_time(series.times_ns)) return found;
    const auto listing = std::ranges::find(
        recording_.streams, count, [](const EventStream& one) { return one.times_ns.size(); });
    if (!exported_ && listing != recording_.streams.end() && by_time(listing->times_ns))
      return found;
    for (size_t at = 0; count == pulses_.size() && at < count; ++at) found[at] = at;
    return found;
  }

  /// Calls `set(position, value)` for a log that has a value for each pulse.
  template <class Set>
  void apply(const Node& log, const Series& series, Set set) {
    const std::vector<std::optional<size_t>> places = pulses_of(series);
    size_t unplaced = 0;
    for (size_t at = 0; at < places.size(); ++at) {
      const std::optional<size_t>& place = places[at];
      if (place && std::isfinite(series.values[at]) && series.values[at] >= 0) {
        set(*place, series.values[at]);
      } else {
        ++unplaced;
      }
    }
    if (unplaced > 0)
      note_(fmt::format("{}: {} values fit no pulse, and are left out", log.path(), unplaced));
  }

  template <class Set>
  void apply_log(std::string_view name, Set set) {
    if (const std::optional<Node> log = find_log(contents_, {name}))
      apply(*log, read_series(*log, contents_.entry), set);
  }

  /// The same for a log that has a value for each change.
  template <class Set>
  void apply_state(const Node& log, Set set) {
    const std::optional<Series> series = try_read_series(log, contents_.entry);
    if (!series || series->times_ns.empty())
      return note_(fmt::format("{} has no usable times or values, and is not applied", log.path()));
    std::map<int64_t, double> changes;
    for (size_t at = 0; at < series->values.size(); ++at) {
      if (series->times_ns[at] != kBadTime && std::isfinite(series->values[at]))
        changes[series->times_ns[at]] = series->values[at];
    }
    for (size_t at = 0; at < pulses_.size(); ++at) {
      const auto after = changes.upper_bound(pulses_[at].time_ns);
      if (after != changes.begin()) set(at, std::prev(after)->second);
    }
  }

  Recording& recording_;
  const Contents& contents_;
  std::vector<PulseInfo>& pulses_;
  const Note& note_;
  bool exported_;
};

}  // namespace

std::optional<Node> charge_log_of(const Contents& contents) {
  return find_log(contents, {kRawChargeLog, kChargeLog, "pulse_charge"});
}

void read_pulse_logs(Recording& recording, const ReadOptions& options, const Note& note) {
  PulseLogs logs(recording, note);
  logs.read_charge();
  logs.read_vetoes();
  logs.read_periods(options.period);
}

}  // namespace halvard::nexus
