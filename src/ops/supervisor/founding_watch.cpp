#include "ops/supervisor/founding_watch.hpp"

#include <algorithm>

#include "ops/supervisor/etcd_member.hpp"
#include "platform/files.hpp"

namespace halvard::cluster {

void FoundingWatch::look() {
  const std::vector<Process> members = cluster_.facility.processes("etcd");
  if (std::filesystem::exists(founded_marker(cluster_)) ||
      std::ranges::count(members, cluster_.host, &Process::host) == 0) {
    return;
  }
  survey_ = start_survey(env_, cluster_, members, kOwnSurveyLimit,
                         [this](const Survey& found) { note(found); });
}

void FoundingWatch::note(const Survey& found) const {
  const auto has_leader = [](const Finding& finding) {
    return finding.process.role == "etcd" && finding.answered && finding.report.problems.empty();
  };
  if (std::filesystem::exists(founded_marker(cluster_)) ||
      std::ranges::none_of(found.processes, has_leader))
    return;
  shell::write_private_file(founded_marker(cluster_), "");
}

}  // namespace halvard::cluster
