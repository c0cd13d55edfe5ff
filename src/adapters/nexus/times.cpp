#include "adapters/nexus/times.hpp"

#include <fmt/format.h>

#include <cmath>

#include "adapters/nexus/units.hpp"

namespace halvard::nexus {
namespace {

/// About the years 1973 and 2200, from 1970.
constexpr long double kSurelyAbsoluteNs = 1e17L;
constexpr long double kLatestNs = 7.3e18L;

}  // namespace

double time_unit_of(const Node& dataset) {
  const std::string unit = dataset.attribute("units");
  if (unit.empty()) return dataset.holds_integers() ? 1 : 1e9;
  const std::optional<double> size = nanoseconds_in(unit);
  if (!size) dataset.fail(fmt::format("{:?} is no unit of time; give --pulse-time-unit", unit));
  return *size;
}

std::vector<int64_t> read_times(const Node& dataset, double unit_ns, const Node& entry) {
  std::string stated = dataset.attribute("offset");
  if (stated.empty()) stated = dataset.attribute("start");
  const std::optional<int64_t> origin = parse_time(stated);
  if (!stated.empty() && !origin)
    dataset.fail(fmt::format("its origin {:?} is not an ISO 8601 time", stated));
  const std::optional<Node> start = entry.find("start_time");
  const int64_t start_ns = parse_time(start ? start->text() : "").value_or(0);
  const long double scale = dataset.attribute_number("scaling_factor").value_or(1);
  std::vector<int64_t> times;
  // A long double holds every 64-bit count of nanoseconds exactly.
  const auto convert = [&](const auto& values) {
    for (const long double value : values) {
      const long double since = value * unit_ns * scale;
      const long double time = since + origin.value_or(since > kSurelyAbsoluteNs ? 0 : start_ns);
      times.push_back(time >= 0 && time < kLatestNs ? std::llround(time) : kBadTime);
    }
  };
  if (dataset.holds_integers()) {
    convert(dataset.read<int64_t>());
  } else {
    convert(dataset.read<double>());
  }
  return times;
}

}  // namespace halvard::nexus
