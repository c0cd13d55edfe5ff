#include "adapters/nexus/series.hpp"

#include <algorithm>
#include <cmath>
#include <map>

#include "adapters/nexus/times.hpp"
#include "base/error.hpp"

namespace halvard::nexus {
namespace {

/// EPICS's severity for a reading that means nothing.
constexpr int64_t kInvalidSeverity = 3;

std::vector<int64_t> times_of(const Node& log, const char* name, const Node& entry) {
  try {
    const std::optional<Node> times = log.find(name);
    return times ? read_times(*times, time_unit_of(*times), entry) : std::vector<int64_t>();
  } catch (const Error&) {
    return {};
  }
}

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

/// ESS logs each change of alarm, as a number or a word.
void apply_alarms(const Node& log, const Node& entry, Series& series) {
  const std::optional<Node> severities = log.find("alarm_severity");
  if (!severities) return;
  std::vector<bool> invalid;
  for (const std::string& word : severities->texts()) invalid.push_back(word == "INVALID");
  if (severities->holds_numbers()) {
    for (const int64_t code : severities->read<int64_t>())
      invalid.push_back(code == kInvalidSeverity);
  }
  const std::vector<int64_t> times = times_of(log, "alarm_time", entry);
  std::map<int64_t, bool> changes;
  for (size_t at = 0; at < std::min(times.size(), invalid.size()); ++at)
    changes[times[at]] = invalid[at];
  for (size_t at = 0; at < series.times_ns.size(); ++at) {
    const auto after = changes.upper_bound(series.times_ns[at]);
    if (after != changes.begin() && std::prev(after)->second) series.values[at] = NAN;
  }
}

}  // namespace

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

Series read_series(const Node& log, const Node& entry) {
  const std::optional<Node> values = log.find("value");
  if (!values || !values->holds_numbers()) log.fail("its value is not a list of numbers");
  Series series{values->attribute("units"), read_scaled(*values), times_of(log, "time", entry)};
  if (series.unit.empty()) series.unit = log.attribute("units");
  // A writer adds a value and its time one after the other.
  if (log.is_being_written() && !series.times_ns.empty() && values->shape().size() == 1) {
    series.values.resize(std::min(series.values.size(), series.times_ns.size()));
    series.times_ns.resize(series.values.size());
  }
  if (!series.times_ns.empty() && series.times_ns.size() != series.values.size())
    log.fail("it does not have one value for each time");
  apply_valid_marks(log, series);
  apply_alarms(log, entry, series);
  return series;
}

std::optional<Series> try_read_series(const Node& log, const Node& entry) {
  try {
    return read_series(log, entry);
  } catch (const Error&) {
    return std::nullopt;
  }
}

}  // namespace halvard::nexus
