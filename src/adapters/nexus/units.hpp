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

/// Nanoseconds since 1970 from ISO 8601. A time with no zone is taken as UTC.
std::optional<int64_t> parse_time(std::string_view text);
/// Whether a time that `parse_time` takes states its zone.
bool has_zone(std::string_view text);
std::string format_time(int64_t time_ns);

}  // namespace halvard::nexus
