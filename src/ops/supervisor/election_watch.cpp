#include "ops/supervisor/election_watch.hpp"

#include <spdlog/spdlog.h>

#include <nlohmann/json.hpp>

#include <fstream>

#include "ops/supervisor/etcd_term.hpp"
#include "platform/etcd_client.hpp"

namespace halvard::cluster {
namespace {

namespace fs = std::filesystem;

fs::path patience_mark(const Cluster& cluster, const Process& member) {
  return cluster.run_directory() / (member.name() + ".patient");
}

bool is_patient(const Cluster& cluster, const Process& member) {
  std::error_code unreadable;
  return fs::exists(patience_mark(cluster, member), unreadable);
}

}  // namespace

Duration election_timeout(const Cluster& cluster, const Process& member) {
  return is_patient(cluster, member) ? ElectionPace::kPatientTimeout : ElectionPace::kUsualTimeout;
}

ElectionWatch::ElectionWatch(shell::RealEnv& env, const Cluster& cluster,
                             const std::vector<Process>& own, Restart restart)
    : env_(env),
      cluster_(cluster),
      own_(own),
      restart_(std::move(restart)),
      tick_(env.after(ElectionPace::kLookEvery, [this] { tick(); })) {}

void ElectionWatch::tick() {
  tick_ = env_.after(ElectionPace::kLookEvery, [this] { tick(); });
  calls_.clear();
  for (const Process& process : own_) {
    if (process.role != "etcd") continue;
    judge(process);
    const bool is_well = led_.contains(process.index) && !is_patient(cluster_, process);
    for (size_t member = 0; member < env_.etcd().members(); ++member) {
      if (member == process.index || !is_well) ask(member);
    }
  }
  led_.clear();
}

void ElectionWatch::ask(size_t member) {
  auto [call, on_answer] = Pending::guard(shell::EtcdClient::Done(
      [this, member](const nlohmann::json* status, const std::string& /*failure*/, bool /*sent*/) {
        if (status != nullptr && status->value("leader", "0") != "0") led_.insert(member);
      }));
  calls_.push_back(std::move(call));
  env_.etcd().call(member, "maintenance/status", nlohmann::json::object(), ElectionPace::kLookEvery,
                   on_answer);
}

void ElectionWatch::judge(const Process& member) {
  Watched& watched =
      watched_.try_emplace(member.index, Watched{ElectionPace(member.index)}).first->second;
  const uint64_t term = *watched.found;
  if (!watched.looking.waiting() && led_.empty()) {
    // Its disk may hang.
    watched.looking = env_.offload_in(
        "elections",
        [found = watched.found, directory = cluster_.data_of(member.address())] {
          *found = logged_term(directory);
        },
        [] {});
  }
  const ElectionPace::Look look{.patient = is_patient(cluster_, member),
                                .voted = std::exchange(watched.term, term) < term,
                                .any_has_leader = !led_.empty(),
                                .all_have_leader = led_.size() == env_.etcd().members()};
  if (!watched.pace.wants_change(look)) return;
  if (std::error_code failed; look.patient) {
    fs::remove(patience_mark(cluster_, member), failed);
  } else {
    std::ofstream(patience_mark(cluster_, member)).close();
  }
  if (is_patient(cluster_, member) == look.patient) return;
  spdlog::warn("{}, so {} restarts with an election timeout of {} ms",
               look.patient ? "etcd has long had a leader"
                            : "etcd's elections keep failing, as they do on slow disks",
               member.name(), election_timeout(cluster_, member) / 1ms);
  restart_(member.address());
}

}  // namespace halvard::cluster
