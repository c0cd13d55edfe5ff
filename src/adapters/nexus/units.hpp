#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

namespace halvard::nexus {

// Each takes the spellings that facilities use, and gives nothing for any other.
std::optional<double> nanoseconds_in(std::string_view unit);
std::optional<double> metres_in(std::string_view unit);
std::optional<double> radians_in(std::string_view unit);
std::optional<double> microamp_hours_in(std::string_view unit);

/// Turns a value in one unit into one in another.
struct Conversion {
  double factor = 1;
  double offset = 0;

  double operator()(double value) const { return value * factor + offset; }
};

/// For a sensor's units, which are free text. Nothing unless they are the same, or one is empty,
/// or both are common units of one quantity.
std::optional<Conversion> conversion(std::string_view from, std::string_view to);

/// Nanoseconds since 1970 from ISO 8601. A time with no zone is taken as UTC.
std::optional<int64_t> parse_time(std::string_view text);
/// Whether a time that `parse_time` takes states its zone.
bool has_zone(std::string_view text);
std::string format_time(int64_t time_ns);

}  // namespace halvard::nexus
