#include "ops/bench/meter.hpp"

#include <nlohmann/json.hpp>

#include <regex>

#include "base/error.hpp"
#include "cluster/access/presence.hpp"
#include "ops/chaos/plan.hpp"
#include "platform/process_setup.hpp"

namespace halvard::bench {
namespace {

/// A killed process's last CPU time is missed, by half of this on average.
constexpr Duration kSampleInterval = 250ms;
constexpr Duration kAskInterval = 1s;
constexpr Duration kWeighInterval = 10s;
/// With more processes than this, the meter would itself be a load, so it looks less often.
constexpr size_t kManyProcesses = 1000;

Duration paced(Duration interval, size_t processes) {
  return processes > kManyProcesses ? 5 * interval : interval;
}

bool is_role(const std::string& peer) {
  return std::ranges::count(chaos::role_names(), peer) > 0;
}

/// Files come and go meanwhile.
double bytes_under(const std::filesystem::path& directory) {
  double sum = 0;
  std::error_code gone;
  for (std::filesystem::recursive_directory_iterator file(directory, gone), end; file != end;
       file.increment(gone)) {
    const uintmax_t size = file->file_size(gone);
    if (!gone) sum += static_cast<double>(size);
  }
  return sum;
}

}  // namespace

Meter::Meter(shell::RealEnv& env, const cluster::Cluster& cluster,
             const std::filesystem::path& file)
    : env_(env), cluster_(cluster), output_(file) {
  if (!output_) throw Error("cannot write {}", file.string());
  for (const cluster::Process& process : cluster.facility.processes()) {
    if (process.host == cluster.host) subjects_.push_back({process.role, process.address()});
  }
  subjects_.push_back({"up", cluster::kUpPresence});
  weigh_directories();
  sample();
  ask_for_bytes();
}

void Meter::include(const std::string& role, int pid) {
  subjects_.push_back({role, {}, pid});
}

void Meter::accumulate(const std::string& figure, int pid, double value) {
  totals_[figure] += value - std::exchange(last_values_[{figure, pid}], value);
}

void Meter::sample() {
  std::map<std::string, double> figures;
  for (Subject& subject : subjects_) {
    if (!subject.pid && !subject.address.empty()) subject.pid = cluster_.pid_of(subject.address);
    if (!subject.pid) continue;
    const std::map<std::string, double> usage = shell::usage_of(*subject.pid);
    if (usage.empty()) {
      subject.pid.reset();
      continue;
    }
    accumulate("cpu_seconds/" + subject.role, *subject.pid, usage.at("cpu_seconds_total"));
    const double bytes = usage.at("private_bytes");
    figures["processes/" + subject.role] += 1;
    figures["private_bytes/" + subject.role] += bytes;
    double& largest = figures["largest_private_bytes/" + subject.role];
    largest = std::max(largest, bytes);
  }
  figures.insert(totals_.begin(), totals_.end());
  figures.insert(disk_figures_.begin(), disk_figures_.end());
  output_ << nlohmann::json{{"time_ns", env_.wall_ns()}, {"figures", figures}} << '\n'
          << std::flush;
  sampling_ = env_.after(paced(kSampleInterval, subjects_.size()), [this] { sample(); });
}

void Meter::weigh_directories() {
  disk_figures_.clear();
  const auto weigh = [this](const std::string& name, const std::filesystem::path& directory) {
    double& largest = disk_figures_["largest_disk_bytes/" + name];
    largest = std::max(largest, bytes_under(directory));
  };
  for (const std::string role : {"log", "archiver", "etcd"}) {
    for (const Address& address : cluster_.facility.addresses(role)) {
      weigh(role, cluster_.data_of(address));
      if (role == "etcd") weigh("etcd's database", cluster_.data_of(address) / "member" / "snap");
    }
  }
  weighing_ = env_.after(kWeighInterval, [this] { weigh_directories(); });
}

void Meter::ask_for_bytes() {
  std::vector<cluster::Process> processes = cluster_.facility.processes();
  std::erase_if(processes, [&](const cluster::Process& process) {
    return process.host != cluster_.host || process.role == "worker" || process.role == "etcd";
  });
  surveying_ = cluster::start_survey(
      env_, cluster_, std::move(processes), kSampleInterval, [this](const cluster::Survey& survey) {
        for (const cluster::Finding& finding : survey.processes) count_bytes(finding);
        asking_ = env_.after(paced(kAskInterval, subjects_.size()), [this] { ask_for_bytes(); });
      });
}

// A hop is counted at its sender, unless that is a worker or an outsider, which cannot be asked.
void Meter::count_bytes(const cluster::Finding& finding) {
  static const std::regex sent("sent_to_(.+)_bytes_total");
  static const std::regex received("received_from_(.+)_bytes_total");
  if (!finding.answered || !finding.pid) return;
  for (const auto& [name, value] : finding.report.metrics) {
    std::smatch peer;
    std::string hop;
    if (std::regex_match(name, peer, sent)) {
      hop = finding.process.role + " to " + peer.str(1);
    } else if (std::regex_match(name, peer, received) &&
               (peer[1] == "worker" || !is_role(peer.str(1)))) {
      hop = peer.str(1) + " to " + finding.process.role;
    } else {
      continue;
    }
    accumulate("bytes/" + hop, *finding.pid, value);
  }
}

}  // namespace halvard::bench
