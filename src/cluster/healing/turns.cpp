#include "cluster/healing/turns.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <functional>
#include <map>
#include <set>

namespace halvard::cluster {
namespace {

constexpr size_t kRacksToSpareOne = 3;
/// Those that stay take on the work, so a turn has at most one in so many of all hosts, and of a
/// large group.
constexpr size_t kHostsForEachAway = 4;
constexpr size_t kMembersForEachAway = 3;

/// Counts what a turn takes of each group.
class Absences {
 public:
  explicit Absences(const HostGroups& groups) {
    for (const HostGroup& group : groups) {
      for (const std::string& host : group.hosts) groups_of_[host].push_back(&group);
    }
  }

  /// Whether each group can do without these hosts, or else without none of them.
  bool can_spare(const Turn& hosts) const {
    return std::ranges::all_of(taken_by(hosts), [&](const auto& one) {
      const auto& [group, taken] = one;
      const auto is_member = [group](const std::string& host) {
        return std::ranges::binary_search(group->hosts, host);
      };
      return taken + group->needed <= group->hosts.size() ||
             std::ranges::count_if(hosts, is_member) == 1;
    });
  }

  /// Adds the hosts, unless a group that lacks some already would then lack too many.
  bool add(const Turn& hosts) {
    const Counts more = taken_by(hosts);
    for (const auto& [group, taken] : more) {
      const auto before = away_.find(group);
      if (before != away_.end() &&
          before->second + taken > group->hosts.size() / kMembersForEachAway) {
        return false;
      }
    }
    for (const auto& [group, taken] : more) away_[group] += taken;
    return true;
  }

 private:
  using Counts = std::map<const HostGroup*, size_t>;

  Counts taken_by(const Turn& hosts) const {
    Counts taken;
    for (const std::string& host : hosts) {
      const auto found = groups_of_.find(host);
      if (found == groups_of_.end()) continue;
      for (const HostGroup* group : found->second) ++taken[group];
    }
    return taken;
  }

  std::map<std::string, std::vector<const HostGroup*>> groups_of_;
  Counts away_;
};

/// The racks that can go as one, and the other racks' hosts.
std::vector<Turn> parties_of(const Facility& facility, const Absences& absences,
                             const std::function<bool(const std::string&)>& is_due) {
  std::map<std::string, Turn> racks;
  for (const std::string& host : facility.host_names()) {
    Turn& rack = racks[facility.rack_of(host)];
    if (is_due(host)) rack.push_back(host);
  }
  std::vector<Turn> parties;
  for (auto& [name, rack] : racks) {
    if (racks.size() >= kRacksToSpareOne && rack.size() > 1 && absences.can_spare(rack) &&
        !why_indispensable(facility, rack)) {
      parties.push_back(std::move(rack));
    } else {
      for (const std::string& host : rack) parties.push_back({host});
    }
  }
  return parties;
}

std::vector<std::string> complaints_of(const Finding& finding) {
  const Report& report = finding.report;
  std::vector<std::string> all = report.problems;
  for (const Report& part : report.parts) {
    for (const std::string& problem : part.problems) all.push_back(part.name + ": " + problem);
  }
  const bool settling = report.state == "starting" || report.state == "candidate";
  if (all.empty() && (settling || !finding.answered)) all.push_back("It is " + report.state + ".");
  const auto left = report.metrics.find("replacements_left");
  if (left != report.metrics.end() && left->second > 0)
    all.emplace_back("It is replacing processes.");
  return all;
}

}  // namespace

std::optional<std::string> why_indispensable(const Facility& facility, const Turn& hosts) {
  const auto staying = [&](std::string_view role, const std::string& instrument = {}) {
    std::vector<Process> left = facility.processes(role, instrument);
    std::erase_if(left, [&](const Process& process) {
      return std::ranges::count(hosts, process.host) > 0 ||
             std::ranges::count(facility.drained, process.host) > 0 ||
             std::ranges::count(facility.drained_nodes, process.address()) > 0;
    });
    return left;
  };
  if (2 * staying("etcd").size() <= facility.etcds) return "etcd would have no majority";
  std::set<std::string> racks;
  std::set<std::string> machines;
  for (const Process& log : staying("log")) {
    racks.insert(facility.rack_of(log.host));
    machines.insert(log.host);
  }
  std::set<std::string> all_racks;
  for (const Process& log : facility.processes("log")) all_racks.insert(facility.rack_of(log.host));
  if (machines.size() < 2 || (racks.size() < 2 && all_racks.size() >= kRacksToSpareOne))
    return "the log would have no two nodes that can commit";
  if (staying("gateway").empty()) return "no gateway would be left";
  for (const Instrument& instrument : facility.instruments) {
    for (const char* role : {"ingest", "root", "merger", "node"}) {
      if (staying(role, instrument.name).empty() &&
          !facility.processes(role, instrument.name).empty()) {
        return fmt::format("{} would have no {}", instrument.name, role);
      }
    }
  }
  return std::nullopt;
}

Turn next_turn(const Facility& facility, const HostGroups& groups,
               const std::set<std::string>& left, const std::string& last) {
  const size_t most = (facility.host_names().size() - facility.drained.size()) / kHostsForEachAway;
  const auto is_due = [&](const std::string& host) { return host != last && left.contains(host); };
  Absences absences(groups);
  Turn turn;
  for (const Turn& party : parties_of(facility, absences, is_due)) {
    if ((turn.empty() || turn.size() + party.size() <= most) && absences.add(party))
      std::ranges::copy(party, std::back_inserter(turn));
  }
  if (turn.empty() && left.contains(last)) turn.push_back(last);
  return turn;
}

std::optional<std::string> why_unclean(const Facility& facility, const Survey& found,
                                       const std::vector<std::string>& despite) {
  std::set<std::string> off;
  for (const Finding& up : found.supervisors) {
    if (!up.answered && std::ranges::count(facility.drained, up.process.host) > 0)
      off.insert(up.process.host);
  }
  for (const auto* findings : {&found.supervisors, &found.processes}) {
    for (const Finding& finding : *findings) {
      if (off.contains(finding.process.host)) continue;
      for (const std::string& complaint : complaints_of(finding)) {
        std::string line = fmt::format("{}: {}", finding.report.name, complaint);
        const auto covers = [&](const std::string& words) {
          return line.find(words) != std::string::npos;
        };
        if (std::ranges::none_of(despite, covers)) return line;
      }
    }
  }
  return std::nullopt;
}

}  // namespace halvard::cluster
