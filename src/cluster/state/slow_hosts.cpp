#include "cluster/state/slow_hosts.hpp"

#include <algorithm>
#include <set>

#include "cluster/state/vitals.hpp"
#include "formats/tree_messages.hpp"

namespace halvard::cluster {
namespace {

/// What all hosts suffer is no host's fault.
constexpr double kTimesTheUsual = 5;

struct Sickness {
  const char* metric;
  double harmless;
  /// It gives the figures in the units of `words`.
  double scale;
  const char* words;
};

constexpr std::array<Sickness, 3> kSicknesses{
    {{kHostSyncMetric, 0.02, 1e3, "its disk takes {:.0f} ms for a sync, and others {:.1f} ms"},
     {kHostLossMetric, 0.002, 1e2, "its network loses {:.1f}% of segments, and others' {:.1f}%"},
     {kHostDelayMetric, 0.01, 1e3,
      "its processes wait {:.0f} ms for a core, and others' {:.1f} ms"}}};

void name_sick_hosts(Survey& survey, const Sickness& sickness) {
  std::vector<double> all;
  for (const Finding& up : survey.supervisors) {
    if (up.report.metrics.contains(sickness.metric))
      all.push_back(up.report.metrics.at(sickness.metric));
  }
  if (all.size() < 2) return;
  std::ranges::sort(all);
  const double usual = all[(all.size() - 1) / 2];
  // A lost segment is counted at both ends, so each other host has a part of a sick one's.
  const double times = sickness.metric == std::string_view(kHostLossMetric)
                           ? std::clamp(static_cast<double>(all.size()) / 2, 1.5, kTimesTheUsual)
                           : kTimesTheUsual;
  for (Finding& up : survey.supervisors) {
    const auto own = up.report.metrics.find(sickness.metric);
    if (own == up.report.metrics.end() || own->second <= sickness.harmless + times * usual)
      continue;
    up.report.problems.push_back(
        fmt::format("{} is sick: {}. Mend it, or drain it.", up.process.host,
                    fmt::format(fmt::runtime(sickness.words), sickness.scale * own->second,
                                sickness.scale * usual)));
  }
}

}  // namespace

void name_slow_hosts(Survey& survey) {
  if (survey.supervisors.size() < 2) return;
  for (const Sickness& sickness : kSicknesses) name_sick_hosts(survey, sickness);
  std::set<Address> late;
  for (const Finding& parent : survey.processes) {
    for (const Report& child : parent.report.parts) {
      if (child.state == tree::kLateChild) late.insert(child.name);
    }
  }
  std::set<std::string> hosts;
  for (const Finding& one : survey.processes) {
    if (one.process.role == "node" && one.answered && one.report.state != "draining" &&
        late.contains(one.report.name)) {
      hosts.insert(one.process.host);
    }
  }
  for (Finding& up : survey.supervisors) {
    if (!hosts.contains(up.process.host)) continue;
    up.report.problems.push_back(
        fmt::format("{} is slow, so other hosts fold its nodes' shares. Check its cores, network "
                    "and disk, or drain it.",
                    up.process.host));
  }
}

}  // namespace halvard::cluster
