#include "cluster/facility/exporter_settings.hpp"

#include <fmt/format.h>

namespace halvard::cluster {

std::string exporter_settings(const Facility& facility, const std::string& instrument) {
  const auto found = facility.retention.find(instrument);
  if (found == facility.retention.end()) return {};
  const RetentionRule& rule = found->second;
  std::string command;
  if (const auto words = facility.after_export.find(instrument);
      words != facility.after_export.end())
    command = fmt::format(" {:?} {}", fmt::join(words->second, " "), rule.command_stores);
  return fmt::format("{} {} {} {} {} {}{}", facility.instrument(instrument).export_pattern,
                     rule.keep_frames.value_or(-1s).count(), rule.keep_events.value_or(-1s).count(),
                     rule.keep_outside_runs.value_or(-1s).count(), rule.keep_free, rule.quota_bytes,
                     command);
}

}  // namespace halvard::cluster
