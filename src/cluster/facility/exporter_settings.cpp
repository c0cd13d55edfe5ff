#include "cluster/facility/exporter_settings.hpp"

#include <fmt/format.h>

namespace halvard::cluster {

std::string exporter_settings(const Facility& facility, const std::string& instrument) {
  const auto found = facility.retention.find(instrument);
  if (found == facility.retention.end()) return {};
  const RetentionRule& rule = found->second;
  return fmt::format("{} {} {} {} {} {}", facility.instrument(instrument).export_pattern,
                     rule.keep_frames.value_or(-1s).count(), rule.keep_events.value_or(-1s).count(),
                     rule.keep_outside_runs.value_or(-1s).count(), rule.keep_free,
                     rule.quota_bytes);
}

}  // namespace halvard::cluster
