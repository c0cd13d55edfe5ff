#include "system/keeping.hpp"

#include "base/error.hpp"
#include "serve/recount/recount.hpp"
#include "storage/archive/messages.hpp"

namespace halvard::system {
namespace {

constexpr Duration kCleanWithin = 60s;
/// An archiver syncs its files within this time.
constexpr Duration kSyncedWithin = 3s;

}  // namespace

Cluster::Plan Keeper::plan(sim::ChangingHosts& hosts) {
  return [&hosts](log::Roster& roster) {
    for (size_t node = 0; node < roster.logs.size(); ++node) roster.ring.push_back(node);
    roster.racks = roster.machines = roster.ring;
    hosts.follow(roster);
  };
}

Keeper::Keeper(Cluster& cluster, sim::ChangingHosts& hosts, uint64_t seed, Duration length,
               std::map<std::string, uint64_t>& done, bool trace)
    : cluster_(cluster),
      world_(cluster.world()),
      hosts_(hosts),
      done_(done),
      trace_(trace),
      env_(world_.add_client("keeper")),
      weak_log_(world_.below(cluster.logs().size())),
      weak_archiver_(cluster.processes().at("archiver")[world_.below(3)]),
      archive_backup_(std::make_shared<sim::MemoryFileSystem>()) {
  cluster.logs().check_disks();
  std::mt19937_64 random(~seed);
  const auto schedule = [&](void (Keeper::*deed)(), uint64_t times) {
    for (; times > 0; --times) {
      world_.after(Duration(random() % length.count()), [this, deed] { (this->*deed)(); });
    }
  };
  schedule(&Keeper::change_runs, 15);
  schedule(&Keeper::delete_run, 8);
  schedule(&Keeper::drain, random() % 8);
  schedule(&Keeper::empty_etcd, random() % 2);
  schedule(&Keeper::back_up, seed % 3 * 3);
  schedule(&Keeper::swap_log_disk, seed % 4);
  schedule(&Keeper::swap_archive, random() % 3);
}

void Keeper::did(const std::string& deed, const std::string& detail) {
  ++done_[deed];
  if (!trace_) return;
  fmt::print("{:8.3f} {} {}\n", to_seconds(world_.now() - cluster_.started_at()), deed, detail);
}

void Keeper::change_runs() {
  cluster_.command({.kind = Command::Kind::kStopRun});
  cluster_.command({.kind = Command::Kind::kStartRun});
}

// Its neighbours are always kept, so that a deletion which takes too much shows.
void Keeper::delete_run() {
  std::vector<RunPlan> plans;
  for (const auto& [id, run] : cluster_.retired()) {
    if (id % 2 == 0) plans.push_back(run.plan);
  }
  if (plans.empty()) return;
  const RunPlan& plan = plans[world_.below(plans.size())];
  ordered_.insert(plan.id);
  did("delete", fmt::format("run {}", plan.id));
  // Those that are not told must learn of it from their partners.
  for (const Address& archiver : cluster_.processes().at("archiver")) {
    if (world_.below(3) == 0) continue;
    give({.run = plan.id, .begin = plan.begin, .end = plan.end.value(), .by = "ada"}, archiver);
  }
}

void Keeper::give(const archive::Deletion& order, const Address& archiver) {
  Link& link = *links_.emplace_back(env_.dial(archiver));
  const archive::DeleteRequest request{cluster_.instrument().name, {order}};
  link.on_close = [](const std::string& /*reason*/) {};
  link.on_message = [this, &link, request, archiver](const Message& message) {
    if (!decode<archive::DeleteReply>(message.body).value().done) {
      return world_.after(200ms, [&link, request] { link.send(request); });
    }
    if (archiver != weak_archiver_) deleted_.insert(request.deletions.front().run);
  };
  link.send(request);
}

void Keeper::drain() {
  const size_t node = world_.below(cluster_.logs().size());
  if (hosts_.toggle(node)) did("change of hosts", cluster_.logs().address(node));
}

// As the runbook has it, but the hosts lose power in place of being stopped.
void Keeper::empty_etcd() {
  did("empty etcd");
  for (const auto& [role, addresses] : cluster_.processes()) {
    if (role == "source") continue;
    for (const Address& address : addresses) {
      world_.kill(address, true);
      world_.after(world_.between(5ms, 1s), [this, address = address] { world_.restart(address); });
    }
  }
  world_.empty_etcd();
}

void Keeper::back_up() {
  log_backup_ = cluster_.logs().disk(weak_log_).contents;
  archive_backup_ = cluster_.archive_disks().at(weak_archiver_)->after_power_cut(world_.random()());
}

void Keeper::swap_log_disk() {
  const Address& node = cluster_.logs().address(weak_log_);
  did(log_backup_.notes.empty() ? "empty log disk" : "old log disk", node);
  cluster_.logs().replace_disk(weak_log_, log_backup_);
  world_.after(world_.between(5ms, 1s), [this, node] { world_.restart(node); });
}

void Keeper::swap_archive() {
  did(archive_backup_->total_bytes() == 0 ? "empty archive" : "old archive", weak_archiver_);
  cluster_.replace_archive(weak_archiver_, archive_backup_->after_power_cut(0));
}

std::vector<std::string> Keeper::verdict() {
  world_.run_for(kSyncedWithin);
  if (!world_.run_until([&] { return storage_problems(cluster_).empty(); }, kCleanWithin)) {
    return {"a complaint outlived the storm: " + storage_problems(cluster_).front()};
  }
  world_.run_for(kSyncedWithin);
  std::vector<std::string> violations;
  for (const Address& archiver : cluster_.processes().at("archiver")) {
    check_recounts(archiver, violations);
  }
  return violations;
}

void Keeper::check_recounts(const Address& left_out, std::vector<std::string>& violations) {
  offline::Directories others;
  for (const auto& [archiver, disk] : cluster_.archive_disks()) {
    if (archiver != left_out) others.archives.push_back({"archive", disk->after_power_cut(0)});
  }
  offline::History history(cluster_.instrument(), others);
  for (const auto& [id, summary] : cluster_.retired()) {
    const std::string name = fmt::format("run {} without {}", id, left_out);
    try {
      const offline::Run run = load_run(history, id, Duration::zero());
      const recount::Verdict verdict = recount::compare(
          cluster_.instrument(), run, recount::count_run(history, run, [](uint64_t /*events*/) {}));
      ++done_["recount"];
      if (!verdict.equal()) violations.push_back(name + ": " + verdict.differences.front());
      if (deleted_.contains(id) && verdict.events > 0) {
        violations.push_back(name + " was deleted, and recounts");
      }
    } catch (const Error& error) {
      const bool deleted = std::string_view(error.what()).find("deleted") != std::string::npos;
      ++done_["recount of a deleted run"];
      if (!deleted || !ordered_.contains(id)) violations.push_back(name + ": " + error.what());
    }
  }
}

std::vector<std::string> storage_problems(Cluster& cluster) {
  std::vector<std::string> problems;
  const auto add = [&](const Address& process, const Report& report) {
    for (const std::string& problem : report.problems) problems.push_back(process + ": " + problem);
  };
  for (size_t node = 0; node < cluster.logs().size(); ++node) {
    const Address& address = cluster.logs().address(node);
    const Report report = cluster.logs().report(node);
    add(address, report);
    for (const Report& part : report.parts) add(address, part);
  }
  for (const Address& archiver : cluster.processes().at("archiver")) {
    add(archiver, cluster.world().find<Role>(archiver)->report());
  }
  return problems;
}

}  // namespace halvard::system
