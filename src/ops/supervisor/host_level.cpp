#include "ops/supervisor/host_level.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <fstream>

#include "base/error.hpp"
#include "cluster/access/label.hpp"
#include "cluster/placement/places.hpp"
#include "cluster/state/own_disk.hpp"
#include "ops/supervisor/ask_each.hpp"
#include "platform/files.hpp"

namespace halvard::cluster {
namespace {

/// The releases before levels look at this file too.
std::filesystem::path start_level_file(const std::filesystem::path& data) {
  return data / "run" / "protocol";
}

void require_fit(Levels levels, const LevelRecord& working, const std::string& host) {
  if (const auto cause = why_too_old(levels, working)) throw Error("{}", *cause);
  if (working.level >= levels.oldest) return;
  throw Error(
      "{} runs a version of Halvard that cannot work beside this one, which needs format level {}. "
      "To change versions, stop every host with `halvard down`, install the program on each, and "
      "then start them{}",
      host, levels.oldest,
      working.level >= kFirstLevel ? ". Or go one release at a time, and raise the level after each"
                                   : "");
}

std::vector<std::filesystem::path> labelled_disks(const Cluster& cluster) {
  std::vector<std::filesystem::path> disks;
  for (const char* role : kRolesWithDisks) {
    for (const Process& process : cluster.facility.processes(role)) {
      const std::filesystem::path disk = cluster.data_of(process.address());
      if (process.host == cluster.host && read_label(disk) &&
          holds_own_data(cluster, process.address())) {
        disks.push_back(disk);
      }
    }
  }
  return disks;
}

}  // namespace

void note_fresh_start(const std::filesystem::path& data) {
  shell::write_private_file(start_level_file(data), std::to_string(program_levels().oldest));
}

Level working_level(const std::filesystem::path& data) {
  Level noted = 0;
  std::ifstream(start_level_file(data)) >> noted;
  return noted < kFirstLevel ? noted : std::max(noted, read_level(data).level);
}

void require_level(const std::filesystem::path& data, Levels levels) {
  LevelRecord working = read_level(data);
  working.level = working_level(data);
  require_fit(levels, working, "this host");
}

bool require_level(shell::RealEnv& env, const std::vector<std::string>& hosts, Duration limit) {
  auto reports = ask_each<Report>(env, hosts, ReportRequest{}, limit);
  for (auto& [host, report] : reports)
    require_fit(program_levels(), {static_cast<Level>(report.metrics[kWorkingLevelMetric])}, host);
  return !reports.empty();
}

LevelRecord record_level(const Cluster& cluster, LevelRecord heard) {
  const std::vector<std::filesystem::path> disks = labelled_disks(cluster);
  std::vector<LevelRecord> all{read_level(cluster.data), std::move(heard)};
  std::ranges::transform(disks, std::back_inserter(all), read_level);
  all.push_back({program_levels().oldest});
  const LevelRecord highest = std::ranges::max(all, {}, &LevelRecord::level);
  raise_level(cluster.data, highest);
  for (const std::filesystem::path& disk : disks) {
    try {
      raise_level(disk, highest);
    } catch (const Error& error) {
      spdlog::warn("{}", error.what());
    }
  }
  return highest;
}

LevelRecord highest_level(const Cluster& cluster, const HostRecords& records) {
  LevelRecord highest;
  for (const auto& [host, record] : records) {
    if (record.cluster == cluster.identity && record.level.level > highest.level)
      highest = record.level;
  }
  return highest;
}

}  // namespace halvard::cluster
