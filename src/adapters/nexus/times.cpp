#include "adapters/nexus/times.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "adapters/nexus/units.hpp"

namespace halvard::nexus {
namespace {

/// About the years 1973 and 2200, from 1970.
constexpr long double kSurelyAbsoluteNs = 1e17L;
constexpr long double kLatestNs = 7.3e18L;
/// EPICS counts from 1990.
constexpr int64_t kEpicsEpochNs = int64_t{631'152'000} * 1'000'000'000;
/// Zones lie whole quarters of an hour from UTC, and at most 14 hours.
constexpr int64_t kMinuteNs = int64_t{60} * 1'000'000'000;
constexpr int64_t kNearestZoneNs = 14 * kMinuteNs;
constexpr int64_t kFurthestZoneNs = 15 * 60 * kMinuteNs;

std::optional<double> own_time_unit(const Node& dataset, std::string_view advice) {
  const std::string unit = dataset.attribute("units");
  const std::optional<double> size = nanoseconds_in(unit);
  if (!size && !unit.empty()) dataset.fail(fmt::format("{:?} is no unit of time{}", unit, advice));
  return size;
}

/// Times of single precision may have been stored in double.
double grain_of(const Node& dataset) {
  if (dataset.holds_integers()) return 0;
  std::vector<double> values = dataset.read<double>();
  std::erase_if(values, [](double value) { return !(std::abs(value) < 1e30); });
  const auto is_single = [](double value) { return static_cast<float>(value) == value; };
  if (values.size() < 2 || !std::ranges::all_of(values, is_single)) return 0;
  // The very greatest may be wild.
  const auto late = values.end() - 2 - static_cast<ptrdiff_t>(values.size() / 100);
  std::ranges::nth_element(values, late);
  const float coarsest = std::abs(static_cast<float>(*late));
  return std::nextafter(coarsest, INFINITY) - coarsest;
}

}  // namespace

double stated_unit(const std::string& option, const std::string& unit) {
  const std::optional<double> size = nanoseconds_in(unit);
  if (!size) throw Error("{} takes ns, us, ms or s, not '{}'", option, unit);
  return *size;
}

FileClock::FileClock(const Node& entry, const ReadOptions& options) {
  if (!options.pulse_time_unit.empty())
    pulse_unit_ns_ = stated_unit("--pulse-time-unit", options.pulse_time_unit);
  if (!options.log_time_unit.empty())
    log_unit_ns_ = stated_unit("--log-time-unit", options.log_time_unit);
  if (!options.time_zone.empty()) {
    const std::string midnight = "1970-01-01T00:00:00" + options.time_zone;
    zone_ns_ = parse_time(midnight);
    if (!zone_ns_ || !has_zone(midnight) || std::abs(*zone_ns_) > kFurthestZoneNs)
      throw Error("--time-zone takes UTC or an offset such as -05:00, not '{}'", options.time_zone);
  }
  if (const std::optional<Node> start = entry.find("start_time"))
    start_ = parse(start->text()).value_or(Origin());
}

std::optional<FileClock::Origin> FileClock::parse(const std::string& text) const {
  const std::optional<int64_t> time = parse_time(text);
  if (!time) return std::nullopt;
  if (has_zone(text) || *time == 0 || *time == kEpicsEpochNs) return Origin{*time, Basis::kUtc};
  return Origin{*time + zone_ns_.value_or(0), zone_ns_ ? Basis::kUtc : Basis::kUnknownZone};
}

FileClock::Times FileClock::read(const Node& dataset, double unit_ns) const {
  std::string stated = dataset.attribute("offset");
  if (stated.empty()) stated = dataset.attribute("start");
  const std::optional<Origin> origin = parse(stated);
  if (!stated.empty() && !origin)
    dataset.fail(fmt::format("its origin {:?} is not an ISO 8601 time", stated));
  const long double scale = dataset.attribute_number("scaling_factor").value_or(1);
  Times result{origin.value_or(start_)};
  size_t absolute = 0;
  // A long double holds every 64-bit count of nanoseconds exactly.
  const auto convert = [&](const auto& values) {
    for (const long double value : values) {
      const long double since = value * unit_ns * scale;
      const bool is_absolute = !origin && since > kSurelyAbsoluteNs;
      const long double time = since + (is_absolute ? 0 : result.origin.time_ns);
      result.times_ns.push_back(time >= 0 && time < kLatestNs ? std::llround(time) : kBadTime);
      absolute += is_absolute ? 1 : 0;
    }
  };
  if (dataset.holds_integers()) {
    convert(dataset.read<int64_t>());
  } else {
    convert(dataset.read<double>());
  }
  if (absolute > 0 && absolute * 2 >= result.times_ns.size()) result.origin = {0, Basis::kUtc};
  return result;
}

std::vector<int64_t> FileClock::read_pulses(const Node& dataset) {
  const double unit_ns = pulse_unit_ns_ ? *pulse_unit_ns_
                                        : own_time_unit(dataset, "; give --pulse-time-unit")
                                              .value_or(dataset.holds_integers() ? 1 : 1e9);
  Times found = read(dataset, unit_ns);
  const double grain_ns =
      grain_of(dataset) * unit_ns * dataset.attribute_number("scaling_factor").value_or(1);
  grain_ns_ = std::max<int64_t>(grain_ns_, std::llround(std::min(grain_ns, 1e18)));
  if (!pulses_ && !found.times_ns.empty())
    pulses_ = Origin{found.times_ns.front(), found.origin.basis};
  return std::move(found.times_ns);
}

std::vector<int64_t> FileClock::read_log(const Node& dataset) const {
  std::optional<double> unit_ns = own_time_unit(dataset, "");
  if (!unit_ns) unit_ns = log_unit_ns_;
  if (!unit_ns && dataset.holds_integers()) {
    const auto is_clear = [](int64_t value) { return value == 0 || value > kSurelyAbsoluteNs; };
    if (!std::ranges::all_of(dataset.read<int64_t>(), is_clear)) {
      throw Ambiguous("{}: its times are whole numbers with no unit; give --log-time-unit",
                      dataset.path());
    }
    unit_ns = 1;
  }
  Times found = read(dataset, unit_ns.value_or(1e9));
  if (found.times_ns.empty() || !pulses_ || pulses_->time_ns == kBadTime ||
      found.origin.basis == pulses_->basis) {
    return std::move(found.times_ns);
  }
  if (found.origin.basis == Basis::kNone)
    throw Ambiguous("{}: it has no `start`, and the entry has no start_time", dataset.path());
  const auto distance = [&](int64_t time) { return std::abs(time - pulses_->time_ns); };
  const int64_t apart = distance(found.origin.time_ns > kEpicsEpochNs
                                     ? found.origin.time_ns
                                     : std::ranges::min(found.times_ns, {}, distance));
  if (apart >= kNearestZoneNs && apart <= kFurthestZoneNs) {
    throw Ambiguous(
        "{}: its start lies {} minutes from the first pulse, and only one of them has a time zone; "
        "give --time-zone for the other",
        dataset.path(), (apart + kMinuteNs / 2) / kMinuteNs);
  }
  return std::move(found.times_ns);
}

std::optional<int64_t> FileClock::read_near(const std::string& text, int64_t pulse_ns) const {
  const std::optional<Origin> time = parse(text);
  if (!time) return std::nullopt;
  const bool sure = time->basis == Basis::kUtc && pulses_ && pulses_->basis != Basis::kUnknownZone;
  if (!sure && std::abs(time->time_ns - pulse_ns) >= kNearestZoneNs) return std::nullopt;
  return time->time_ns;
}

}  // namespace halvard::nexus
