#include "model/instrument/retention_rule.hpp"

#include <fmt/format.h>

#include <cmath>

#include "model/instrument/strict_table.hpp"

namespace halvard {

RetentionRule load_retention_rule(const StrictTable& description) {
  const auto above_zero = [&](std::string_view key, double most) {
    const double value = description.number(key, 0, most);
    if (value == 0)
      description.fail(key, fmt::format("'{}' must be above 0; leave it out to set no limit", key));
    return value;
  };
  const auto hours = [&](std::string_view key) -> std::optional<Duration> {
    if (!description.has(key)) return std::nullopt;
    return Duration(std::llround(above_zero(key, 1e6) * 3600e9));
  };
  RetentionRule rule{.keep_events = hours("keep_events_hours"),
                     .keep_outside_runs = hours("keep_outside_runs_hours"),
                     .keep_frames = hours("keep_frames_hours"),
                     .keep_free = description.number("keep_free_percent", 0, 100, 0) / 100,
                     .command_stores = description.flag("after_export_stores", false)};
  if (description.has("quota_gb"))
    rule.quota_bytes = static_cast<uint64_t>(std::ceil(1e9 * above_zero("quota_gb", 1e9)));
  return rule;
}

}  // namespace halvard
