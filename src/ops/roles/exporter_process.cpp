#include "ops/roles/exporter_process.hpp"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include "cluster/access/cluster_file.hpp"
#include "cluster/facility/exporter_settings.hpp"
#include "ops/roles/after_export.hpp"
#include "ops/roles/export_children.hpp"
#include "ops/roles/file_checks.hpp"
#include "pipeline/catalogue/sweep.hpp"
#include "pipeline/exports/duty_watch.hpp"
#include "pipeline/exports/overtaken_results.hpp"
#include "pipeline/retention/quota_gate.hpp"
#include "platform/files.hpp"

namespace halvard::cluster {
namespace {

retention::RuleWatch::Hosts hosts_at_work(const Cluster& cluster) {
  return [file = std::make_shared<ClusterFile>(cluster)] {
    const std::shared_ptr<const Cluster> now = file->current();
    std::map<Address, std::string> hosts;
    for (const std::string& host : now->facility.host_names())
      hosts[supervisor_address(host)] = host;
    for (const std::string& host : now->facility.drained) hosts.erase(supervisor_address(host));
    return hosts;
  };
}

/// All that only the exporter on duty does.
class Duty {
 public:
  Duty(shell::RealEnv& env, const Cluster& cluster, const Process& process)
      : instrument_(cluster.facility.instrument(process.instrument)),
        log_(log::make_client(env, cluster.roster())),
        editor_(env, *log_, instrument_),
        files_(env, instrument_, editor_, export_in_children(env, cluster, process), has_changed),
        overtaken_(env, *log_, instrument_, editor_),
        hosts_(env, instrument_.name, exporter_settings(cluster.facility, instrument_.name),
               hosts_at_work(cluster)),
        sweep_(env, *log_, instrument_, std::bind_front(&Duty::take, this)) {
    const RetentionRule& rule = cluster.facility.retention.at(instrument_.name);
    if (const auto& commands = cluster.facility.after_export; commands.contains(instrument_.name)) {
      hand_overs_.emplace(
          env, editor_, rule.command_stores,
          run_after_export(env, instrument_, commands.at(instrument_.name), rule.command_stores));
    }
    if (rule == RetentionRule()) return;
    retention_.emplace(env, *log_, cluster.roster(), instrument_, rule, hosts_,
                       check_files_in_threads(env));
  }

  void add_to(Report& report) const {
    files_.add_to(report);
    hosts_.add_to(report);
    if (hand_overs_) hand_overs_->add_to(report);
    if (retention_) return retention_->add_to(report);
    report.metrics[retention::kQuotaMetric] = 0;
  }

 private:
  void take(RunId run, const catalogue::Record& record) {
    if (!instrument_.export_pattern.empty()) {
      files_.take(run, record);
      overtaken_.take(run, record);
    }
    if (hand_overs_) hand_overs_->take(run, record);
    if (retention_) retention_->take(run, record);
  }

  const Instrument& instrument_;
  std::unique_ptr<log::Client> log_;
  catalogue::Editor editor_;
  exports::Queue files_;
  exports::OvertakenResults overtaken_;
  std::optional<exports::HandOvers> hand_overs_;
  retention::RuleWatch hosts_;
  std::optional<retention::Retention> retention_;
  catalogue::Sweep sweep_;
};

exports::FilePart read_file_part(const exports::FileRequest& request) {
  const auto failure = [&request](const std::string& cause) {
    return exports::FilePart{fmt::format("cannot read {}: {}", request.path, cause)};
  };
  const shell::Descriptor file(
      ::open(request.path.c_str(), O_RDONLY | O_CLOEXEC | O_NOFOLLOW | O_NONBLOCK));
  struct stat facts {};
  if (!file || ::fstat(file.get(), &facts) != 0) return failure(shell::last_error());
  if (std::cmp_not_equal(facts.st_size, request.bytes) || request.from >= request.bytes)
    return failure("it has changed since it was written");
  std::vector<uint8_t> content(std::min(exports::kFilePartBytes, request.bytes - request.from));
  const ssize_t got =
      ::pread(file.get(), content.data(), content.size(), static_cast<off_t>(request.from));
  if (got != std::ssize(content)) return failure(got < 0 ? shell::last_error() : "it has shrunk");
  return {.content = Bytes(std::move(content))};
}

class ExporterProcess final : public Role {
 public:
  ExporterProcess(shell::RealEnv& env, const Cluster& cluster, const Process& process)
      : env_(env),
        name_(process.name()),
        watch_(env, cluster.facility.instrument(process.instrument), process.index,
               [this, &cluster, process](bool on_duty) {
                 duty_ = on_duty ? std::make_unique<Duty>(env_, cluster, process) : nullptr;
               }) {
    env.listen([this](std::unique_ptr<Link> link) { accept(std::move(link)); });
  }

  Report report() const override {
    Report report{name_, duty_ ? "running" : "standby"};
    if (duty_) duty_->add_to(report);
    return report;
  }

 private:
  struct Peer {
    std::unique_ptr<Link> link;
    Pending reading;
  };

  void accept(std::unique_ptr<Link> link) {
    const Link* key = link.get();
    Peer& peer = peers_[key] = {std::move(link)};
    peer.link->on_close = [this, key](const std::string& /*reason*/) { peers_.erase(key); };
    peer.link->on_message = [this, &peer](const Message& message) {
      std::ignore = dispatch(message, [&](const exports::FileRequest& request) {
        const auto part = std::make_shared<exports::FilePart>();
        peer.reading = env_.offload_in(
            "downloads", [part, request] { *part = read_file_part(request); },
            [part, &peer] { peer.link->send(*part); });
      });
    };
  }

  shell::RealEnv& env_;
  std::string name_;
  std::unique_ptr<Duty> duty_;
  exports::DutyWatch watch_;
  std::map<const Link*, Peer> peers_;
};

}  // namespace

std::unique_ptr<Role> make_exporter_process(shell::RealEnv& env, const Cluster& cluster,
                                            const Process& process) {
  return std::make_unique<ExporterProcess>(env, cluster, process);
}

}  // namespace halvard::cluster
