#include "ops/bench/costs.hpp"

#include <algorithm>
#include <span>

namespace halvard::bench {
namespace {

double figure_of(const Usage& usage, const std::string& name) {
  const auto found = usage.figures.find(name);
  return found == usage.figures.end() ? 0 : found->second;
}

void add_course(std::span<const Usage> series, const std::string& name,
                std::array<double, Costs::kStretches>& course_mb) {
  for (size_t index = 0; index < series.size(); ++index) {
    double& most = course_mb.at(index * course_mb.size() / series.size());
    most = std::max(most, figure_of(series[index], name) / 1e6);
  }
}

void add_host(std::span<const Usage> series, Costs& costs) {
  const double seconds = static_cast<double>(series.back().time_ns - series.front().time_ns) / 1e9;
  for (const auto& [name, last] : series.back().figures) {
    const double rate = (last - figure_of(series.front(), name)) / seconds;
    double peak = 0;
    for (const Usage& usage : series) peak = std::max(peak, figure_of(usage, name));

    const std::string kind = name.substr(0, name.find('/'));
    const std::string subject = name.substr(name.find('/') + 1);
    const bool is_long = seconds >= to_seconds(Costs::kLongEnough);
    if (kind == "largest_disk_bytes") {
      if (is_long) add_course(series, name, costs.disk_mb_over_time[subject]);
      continue;
    }
    if (kind == "bytes") {
      if (rate > 0) costs.mb_per_s[subject] += rate / 1e6;
      continue;
    }
    RoleCost& role = costs.roles[subject];
    if (kind == "processes") role.processes += peak;
    if (kind == "cpu_seconds") role.cores += rate;
    if (kind == "private_bytes") role.private_mb += peak / 1e6;
    if (kind == "largest_private_bytes") {
      role.largest_private_mb = std::max(role.largest_private_mb, peak / 1e6);
      if (is_long) add_course(series, name, costs.memory_mb_over_time[subject]);
    }
  }
}

}  // namespace

Costs measure_costs(const Records& records, int64_t begin_ns, int64_t end_ns) {
  Costs costs;
  for (const std::vector<Usage>& series : records.usage) {
    const std::span within(std::ranges::lower_bound(series, begin_ns, {}, &Usage::time_ns),
                           std::ranges::upper_bound(series, end_ns, {}, &Usage::time_ns));
    if (within.size() >= 2) add_host(within, costs);
  }
  for (const auto& [name, role] : costs.roles) {
    if (name == kGeneratorLabel || name == kViewersLabel) continue;
    costs.cluster.processes += role.processes;
    costs.cluster.cores += role.cores;
    costs.cluster.private_mb += role.private_mb;
    costs.cluster.largest_private_mb =
        std::max(costs.cluster.largest_private_mb, role.largest_private_mb);
  }
  return costs;
}

}  // namespace halvard::bench
