#include "adapters/nexus/series.hpp"

#include <algorithm>
#include <boost/algorithm/string/predicate.hpp>
#include <cmath>
#include <map>
#include <utility>

#include "adapters/nexus/times.hpp"
#include "base/error.hpp"
#include "base/utf8.hpp"

namespace halvard::nexus {
namespace {

/// EPICS's severity for a reading that means nothing.
constexpr int64_t kInvalidSeverity = 3;

/// ISIS marks each reading.
void apply_valid_marks(const Node& log, Series& series) {
  const std::optional<Node> marks = log.find("value_valid");
  if (!marks) return;
  const std::vector<int64_t> valid = marks->read<int64_t>();
  if (valid.size() != series.values.size()) marks->fail("it must have a mark for each value");
  for (size_t at = 0; at < valid.size(); ++at) {
    if (valid[at] == 0) series.values[at] = NAN;
  }
}

/// From each time on, whether readings mean nothing. ESS logs each change, as a number or a word.
using Alarms = std::map<int64_t, bool>;

/// A severity that is not known vouches for nothing.
bool is_harmless(const std::string& severity) {
  const std::array words{"NO_ALARM", "NO_CHANGE", "NONE", "OK", "MINOR", "MAJOR"};
  return severity.empty() || std::ranges::any_of(words, [&](const char* word) {
           return boost::istarts_with(severity, word);
         });
}

/// Entries count in the file's order, since a rebooted IOC dates its alarm 1990. One that steps
/// back begins as early, or ends as late, as the times of the values in `value_times` allow.
Alarms in_order(const std::vector<int64_t>& times, const std::vector<bool>& invalid,
                const std::vector<int64_t>& value_times) {
  Alarms alarms;
  std::vector<int64_t> strays;
  int64_t latest = INT64_MIN;
  for (size_t at = 0; at < std::min(times.size(), invalid.size()); ++at) {
    if (times[at] >= latest) {
      alarms[latest = times[at]] = invalid[at];
    } else if (invalid[at]) {
      const auto own = std::ranges::find(value_times, times[at]);
      if (own != value_times.end() && own != value_times.begin())
        latest = std::max(latest, *std::max_element(value_times.begin(), own));
      if (latest < INT64_MAX) alarms[++latest] = true;
      strays.push_back(times[at]);
    } else if (const auto next =
                   std::ranges::find_if(value_times, [&](int64_t time) { return time > latest; });
               next != value_times.end()) {
      alarms[latest = *next] = false;
    }
  }
  // A value that came with such an alarm means nothing either.
  for (const int64_t time : strays) {
    const auto after = alarms.upper_bound(time + 1);
    alarms.try_emplace(time + 1, after != alarms.begin() && std::prev(after)->second);
    alarms.try_emplace(time, true);
  }
  return alarms;
}

Alarms read_alarms(const Node& log, const FileClock& clock, const Series& series) {
  const std::optional<Node> severities = log.find("alarm_severity");
  if (!severities) return {};
  std::vector<bool> invalid;
  for (const std::string& word : severities->texts()) invalid.push_back(!is_harmless(word));
  if (severities->holds_numbers()) {
    for (const int64_t code : severities->read<int64_t>())
      invalid.push_back(code < 0 || code >= kInvalidSeverity);
  }
  if (std::ranges::count(invalid, true) == 0) return {};
  return in_order(clock.read_log(log.child("alarm_time")), invalid, series.times_ns);
}

/// Repeats the value in force wherever an alarm begins or ends, and no value comes with it.
void add_alarm_entries(const Alarms& alarms, Series& series) {
  std::map<int64_t, double> by_time;
  for (size_t at = 0; at < series.times_ns.size(); ++at)
    by_time[series.times_ns[at]] = series.values[at];
  bool was_invalid = false;
  for (const auto& [time, invalid] : alarms) {
    const auto after = by_time.upper_bound(time);
    if (std::exchange(was_invalid, invalid) == invalid || after == by_time.begin()) continue;
    const auto [last_ns, value] = *std::prev(after);
    // A value that came during the alarm does not become good by the alarm's end.
    const auto then = alarms.upper_bound(last_ns);
    if (last_ns == time || (then != alarms.begin() && std::prev(then)->second)) continue;
    series.times_ns.push_back(time);
    series.values.push_back(value);
  }
}

void apply_alarms(const Alarms& alarms, Series& series) {
  for (size_t at = 0; at < series.times_ns.size(); ++at) {
    const auto after = alarms.upper_bound(series.times_ns[at]);
    if (after != alarms.begin() && std::prev(after)->second) series.values[at] = NAN;
  }
}

struct Disconnection {
  int64_t begin_ns = 0;
  int64_t end_ns = INT64_MAX;
};

/// In order, and apart. A disconnection is dated by the forwarder's clock, and a connection by the
/// sensor's last change, so where their times contradict the file's order, that order holds.
std::vector<Disconnection> read_disconnections(const Node& log, const FileClock& clock) {
  constexpr int64_t kConnected = 2;
  const std::optional<Node> states = log.find("connection_status");
  if (!states) return {};
  std::vector<bool> connected;
  for (const std::string& word : states->texts())
    connected.push_back(boost::iequals(word, "CONNECTED"));
  if (states->holds_numbers()) {
    for (const int64_t code : states->read<int64_t>()) connected.push_back(code == kConnected);
  }
  if (std::ranges::count(connected, false) == 0) return {};
  const std::vector<int64_t> times = clock.read_log(log.child("connection_status_time"));
  std::vector<Disconnection> found;
  for (size_t at = 0; at < std::min(times.size(), connected.size()); ++at) {
    const bool was_connected = found.empty() || found.back().end_ns != INT64_MAX;
    if (connected[at] == was_connected) continue;
    if (connected[at]) {
      found.back().end_ns = std::max(times[at], found.back().begin_ns);
      continue;
    }
    int64_t begin_ns = times[at];
    for (; !found.empty() && found.back().end_ns >= begin_ns; found.pop_back())
      begin_ns = std::min(begin_ns, found.back().begin_ns);
    found.push_back({begin_ns});
  }
  return found;
}

/// The sensor has no value during each, and has its latest again at the end.
void apply_disconnections(const std::vector<Disconnection>& disconnections, Series& series) {
  if (disconnections.empty()) return;
  std::map<int64_t, double> by_time;
  for (size_t at = 0; at < series.times_ns.size(); ++at) {
    const int64_t time_ns = series.times_ns[at];
    by_time[time_ns] = series.values[at];
    const auto next = std::ranges::upper_bound(disconnections, time_ns, {}, &Disconnection::end_ns);
    if (next != disconnections.end() && next->begin_ns <= time_ns) series.values[at] = NAN;
  }
  const auto add = [&](int64_t time_ns, double value) {
    series.times_ns.push_back(time_ns);
    series.values.push_back(value);
  };
  for (const auto& [begin_ns, end_ns] : disconnections) {
    if (begin_ns > by_time.begin()->first) add(begin_ns, NAN);
    if (end_ns == INT64_MAX || end_ns <= by_time.begin()->first) continue;
    const auto [last_ns, value] = *std::prev(by_time.upper_bound(end_ns));
    if (last_ns < end_ns || begin_ns == end_ns) add(end_ns, value);
  }
}

Series read_without_alarms(const Node& log, const FileClock& clock) {
  const std::optional<Node> values = log.find("value");
  if (!values || !values->holds_numbers()) log.fail("its value is not a list of numbers");
  const std::string unit = values->attribute("units");
  Series series{as_utf8(unit.empty() ? log.attribute("units") : unit), read_scaled(*values)};
  try {
    if (const std::optional<Node> times = log.find("time"))
      series.times_ns = clock.read_log(*times);
  } catch (const Error& error) {
    series.time_fault = error.what();
    series.times_are_ambiguous = dynamic_cast<const Ambiguous*>(&error) != nullptr;
  }
  // A writer adds a value and its time one after the other.
  if (log.is_being_written() && !series.times_ns.empty() && values->shape().size() == 1) {
    series.values.resize(std::min(series.values.size(), series.times_ns.size()));
    series.times_ns.resize(series.values.size());
  }
  if (!series.times_ns.empty() && series.times_ns.size() != series.values.size())
    log.fail("it does not have one value for each time");
  apply_valid_marks(log, series);
  return series;
}

}  // namespace

bool Series::is_copy_of(const Series& other) const {
  const auto same = [](double a, double b) { return a == b || (std::isnan(a) && std::isnan(b)); };
  return unit == other.unit && times_ns == other.times_ns &&
         std::ranges::equal(values, other.values, same);
}

std::vector<double> Series::during(int64_t begin_ns, int64_t end_ns) const {
  if (times_ns.empty() || begin_ns == kBadTime) return values;
  std::map<int64_t, double> by_time;
  for (size_t at = 0; at < values.size(); ++at) {
    if (std::isfinite(values[at])) by_time[times_ns[at]] = values[at];
  }
  auto next = by_time.upper_bound(begin_ns);
  if (next != by_time.begin()) --next;
  std::vector<double> found;
  for (; next != by_time.end() && (found.empty() || next->first <= end_ns); ++next)
    found.push_back(next->second);
  return found;
}

std::vector<double> read_scaled(const Node& field) {
  const double scale = field.attribute_number("scaling_factor").value_or(1);
  const double offset = field.attribute_number("offset").value_or(0);
  std::vector<double> values = field.read<double>();
  for (double& value : values) value = (value + offset) * scale;
  return values;
}

Series read_series(const Node& log, const FileClock& clock) {
  Series series = read_without_alarms(log, clock);
  if (!series.times_ns.empty()) apply_alarms(read_alarms(log, clock, series), series);
  return series;
}

Series read_sensor_series(const Node& log, const FileClock& clock) {
  Series series = read_without_alarms(log, clock);
  if (series.times_ns.empty()) return series;
  const Alarms alarms = read_alarms(log, clock, series);
  add_alarm_entries(alarms, series);
  apply_alarms(alarms, series);
  apply_disconnections(read_disconnections(log, clock), series);
  return series;
}

}  // namespace halvard::nexus
