#include "cluster/state/slow_hosts.hpp"

#include <set>

#include "formats/tree_messages.hpp"

namespace halvard::cluster {

void name_slow_hosts(Survey& survey) {
  if (survey.supervisors.size() < 2) return;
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
