#include "cluster/healing/turns.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <set>

namespace halvard::cluster {
namespace {

constexpr size_t kRacksToSpareOne = 3;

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

std::vector<Turn> plan_turns(const Facility& facility, const std::string& last) {
  const std::vector<std::string> hosts = facility.host_names();
  std::map<std::string, Turn> racks;
  for (const std::string& host : hosts) racks[facility.rack_of(host)].push_back(host);
  std::vector<Turn> turns;
  for (auto [name, rack] : racks) {
    std::erase(rack, last);
    if (racks.size() >= kRacksToSpareOne && !rack.empty() && !why_indispensable(facility, rack)) {
      turns.push_back(std::move(rack));
    } else {
      for (const std::string& host : rack) turns.push_back({host});
    }
  }
  if (std::ranges::count(hosts, last) > 0) turns.push_back({last});
  return turns;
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
