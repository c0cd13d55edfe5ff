#include "ops/supervisor/dropped_hosts.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "cluster/access/host_record.hpp"
#include "cluster/placement/held_archives.hpp"
#include "cluster/state/hindrance.hpp"
#include "cluster/state/survey.hpp"
#include "ops/supervisor/guessing.hpp"

namespace halvard::cluster {
namespace {

/// In a table by role, a host may stay for other work, and lose its disks.
bool keeps_its_place(const Facility& facility, const Process& disk) {
  const auto lists = [&](const char* role) {
    return facility.hosts.contains(role) &&
           std::ranges::count(facility.hosts.at(role), disk.host) > 0;
  };
  if (!facility.pool.empty() || !facility.hosts.contains("log"))
    return std::ranges::count(facility.host_names(), disk.host) > 0;
  return lists("log") || (disk.role == "archiver" && lists("archiver"));
}

bool has_any(const Finding& finding, std::initializer_list<const char*> metrics) {
  return std::ranges::any_of(metrics, [&](const char* name) {
    return finding.report.metrics.contains(name) && finding.report.metrics.at(name) > 0;
  });
}

/// Its host is starting it, so what it lacks is not known yet.
bool is_about_to_work(const Finding& disk) {
  const std::string& state = disk.report.state;
  return state == "dead" || state == "starting" || state == kWaitingState;
}

/// If one of the cluster's hosts has made the change already, refusing saves nothing.
bool has_dropped(const Cluster& running, const HostRecords& records,
                 const std::vector<Process>& dropped) {
  return std::ranges::any_of(without_guesses(records), [&](const auto& answer) {
    const Places& places = answer.second.places;
    const auto has_moved = [&](const Process& disk) {
      const auto hosts = places.find(disk.role);
      return hosts == places.end() || disk.index >= hosts->second.size() ||
             hosts->second[disk.index] != disk.host;
    };
    return answer.second.cluster == running.identity && std::ranges::all_of(dropped, has_moved);
  });
}

struct Stakes {
  /// The dropped hosts that may have data of which there are too few other copies.
  std::set<std::string> needed;
  /// Those of them that still serve it. Of the others nothing can be saved by refusing.
  std::set<std::string> serving;
  /// A disk that stays, and still copies what it is to keep.
  Address filling;
};

Stakes survey_stakes(const Cluster& running, const Facility& file,
                     const std::vector<Process>& disks) {
  // As in `ask_hosts`, this may be the host's own `up`, whose routes and sockets are in use.
  Cluster outside = running;
  outside.file.clear();
  outside.host.clear();
  shell::RealEnv env("survey", outside.network());
  Stakes stakes;
  std::set<std::string> unheard;
  bool all_heard = true;
  for (const Finding& disk : survey(env, running, disks, kHostAnswerLimit).processes) {
    const std::string& host = disk.process.host;
    if (keeps_its_place(file, disk.process)) {
      if (is_about_to_work(disk) ||
          has_any(disk, {"archive_streams_filling", "log_missing_entries"})) {
        stakes.filling = disk.report.name;
      }
      all_heard = all_heard && disk.answered;
      continue;
    }
    const bool drained =
        std::ranges::count(running.facility.drained, host) > 0 &&
        !has_any(disk, {"archive_streams_needed", "log_streams_placed", "pieces_held_stripes"});
    if (drained && !disk.answered) unheard.insert(host);
    if (drained) continue;
    stakes.needed.insert(host);
    if (disk.answered || disk.pid) stakes.serving.insert(host);
  }
  // Such a host cannot say whether its drain was finished, so only the others can show it.
  if (!all_heard || !stakes.filling.empty()) stakes.needed.merge(unheard);
  return stakes;
}

}  // namespace

size_t count_dropped_hosts(const Places& places, const Facility& file) {
  std::set<std::string> dropped;
  for (const auto& [role, hosts] : places) {
    if (role != "log" && role != "archiver") continue;
    for (const std::string& host : hosts) {
      if (!keeps_its_place(file, {.role = role, .host = host})) dropped.insert(host);
    }
  }
  return dropped.size();
}

std::optional<std::string> objection_to_dropping(const Cluster& running, const Facility& file) {
  std::vector<Process> disks = running.facility.processes("log");
  std::ranges::copy(running.facility.processes("archiver"), std::back_inserter(disks));
  std::vector<Process> dropped = disks;
  std::erase_if(dropped, std::bind_front(keeps_its_place, std::cref(file)));
  if (dropped.empty() || has_dropped(running, ask_other_hosts(running), dropped)) return {};

  const Stakes stakes = survey_stakes(running, file, disks);
  const bool several = stakes.needed.size() >= log::kArchiveCopies;
  const bool too_soon = !stakes.filling.empty() && has_left_archives(places_of(running.facility));
  if (stakes.serving.empty() || (!several && !too_soon) ||
      has_dropped(running, ask_hosts(running, other_hosts(running)), dropped)) {
    return {};
  }
  if (several) {
    return fmt::format(
        "the facility file leaves out {}, which may have the only copies of saved events. Drain "
        "them first, or take them out one at a time, with a clean status between",
        fmt::join(stakes.needed, " and "));
  }
  return fmt::format(
      "the facility file leaves out {}, which may have the only copy of saved events while {} is "
      "still copying. Wait for a clean status first",
      *stakes.serving.begin(), stakes.filling);
}

}  // namespace halvard::cluster
