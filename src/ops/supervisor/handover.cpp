#include "ops/supervisor/handover.hpp"

#include <algorithm>
#include <array>
#include <csignal>

#include "cluster/access/presence.hpp"
#include "ops/supervisor/etcd_lead.hpp"
#include "ops/supervisor/spawn.hpp"

namespace halvard::cluster {
namespace {

/// Takeovers need the log and etcd, and nodes would restart their workers.
constexpr std::array<std::string_view, kRoles.size()> kStages{
    "root", "ingest", "exporter", "gateway", "merger", "node", "worker", "archiver", "log", "etcd"};
/// Over two windows, so that no window pays for two stages.
constexpr Duration kStagePause = 250ms;
constexpr Duration kEndingPoll = 20ms;

}  // namespace

Handover::Handover(shell::RealEnv& env, const Cluster& cluster, std::vector<std::string> leaving)
    : env_(env), cluster_(cluster), leaving_(std::move(leaving)) {
  const std::vector<Process> members = cluster_.facility.processes("etcd");
  const auto own = std::ranges::find(members, cluster_.host, &Process::host);
  const auto heir = std::ranges::find_if(members, [this](const Process& member) {
    return std::ranges::count(leaving_, member.host) == 0;
  });
  if (own == members.end() || heir == members.end()) {
    end_stage(0);
    return;
  }
  passing_lead_ = pass_lead_of_etcd(env_, own->index, heir->index, [this] { end_stage(0); });
}

std::vector<int> Handover::pids_of(size_t stage) const {
  std::vector<int> pids;
  for (const Address& address : claimed_addresses(cluster_.run_directory())) {
    const std::optional<Process> process = cluster_.facility.find(address);
    if (!process || process->role != kStages.at(stage)) continue;
    if (const std::optional<int> pid = cluster_.pid_of(address)) pids.push_back(*pid);
  }
  return pids;
}

void Handover::end_stage(size_t stage) {
  done_ = stage == kStages.size();
  if (done_) return;
  const std::vector<int> pids = pids_of(stage);
  if (pids.empty()) return end_stage(stage + 1);
  std::ranges::for_each(pids, ask_to_end);
  await_stage(stage, env_.now());
}

void Handover::await_stage(size_t stage, Instant began) {
  const std::vector<int> pids = pids_of(stage);
  if (pids.empty()) {
    step_ = env_.after(kStagePause, [=, this] { end_stage(stage + 1); });
    return;
  }
  if (env_.now() - began > kEndingGrace) {
    for (const int pid : pids) ::kill(pid, SIGKILL);
  }
  step_ = env_.after(kEndingPoll, [=, this] { await_stage(stage, began); });
}

}  // namespace halvard::cluster
