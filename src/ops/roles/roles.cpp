#include "ops/roles/roles.hpp"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include <csignal>
#include <stdexcept>
#include <thread>

#include "adapters/nexus/cansas.hpp"
#include "base/error.hpp"
#include "cluster/access/cluster_file.hpp"
#include "cluster/access/descriptions.hpp"
#include "cluster/access/level_record.hpp"
#include "cluster/access/pending_edits.hpp"
#include "cluster/access/presence.hpp"
#include "cluster/access/source_routes.hpp"
#include "cluster/access/token_peers.hpp"
#include "cluster/placement/places.hpp"
#include "cluster/state/own_disk.hpp"
#include "model/instrument/load.hpp"
#include "ops/roles/disk_watch.hpp"
#include "ops/roles/exporter_process.hpp"
#include "ops/roles/node_process.hpp"
#include "ops/roles/retention.hpp"
#include "ops/roles/standing_orders.hpp"
#include "ops/supervisor/etcd_member.hpp"
#include "ops/supervisor/host_level.hpp"
#include "ops/supervisor/makeup_learner.hpp"
#include "ops/supervisor/spawn.hpp"
#include "ops/supervisor/start_digests.hpp"
#include "pipeline/catalogue/deletion_notes.hpp"
#include "pipeline/frames/begun_runs.hpp"
#include "pipeline/frames/checkpointer.hpp"
#include "pipeline/ingest/ingest.hpp"
#include "pipeline/ingest/orders/unlisted_orders.hpp"
#include "pipeline/reduction/service.hpp"
#include "pipeline/retention/quota_gate.hpp"
#include "pipeline/root/root.hpp"
#include "pipeline/tree/merger.hpp"
#include "pipeline/worker/worker.hpp"
#include "platform/cores.hpp"
#include "platform/give_way.hpp"
#include "platform/own_shelf.hpp"
#include "platform/process_setup.hpp"
#include "serve/gateway/gateway.hpp"
#include "serve/recount/services.hpp"
#include "storage/archive/archiver.hpp"
#include "storage/blobs/server.hpp"
#include "storage/log/node.hpp"
#include "storage/pieces/server.hpp"
#include "storage/store/disk_store.hpp"
#include "storage/store/host_budgets.hpp"

namespace halvard::cluster {
namespace {

/// Workers and nodes are many, and their messages are small.
constexpr size_t kLittleFreedMemory = size_t{4} << 20;
constexpr size_t kMaxLinkThreads = 8;
/// All sources send at the same moment of a pulse, so a thread that is this busy makes them wait.
constexpr double kBusyShare = 0.3;
/// `halvard level --raise` waits for longer than this.
constexpr Duration kDirectoryCheckPause = 1s;
/// `halvard up` ends such a process sooner, once it has learnt the new makeup.
constexpr Duration kOutgrownWait = 5s;

class LogProcess final : public Role {
 public:
  LogProcess(shell::RealEnv& env, const Cluster& cluster)
      : store_(open_store(env, cluster)),
        blobs_(env, blobs::open_disk_blob_store(cluster.data_of(env.address()) / "blobs")),
        pieces_(env, *store_, cluster.roster()),
        node_(log::make_node(env, *store_, cluster.roster(),
                             std::bind_front(&LogProcess::adopt, this))) {
    env.access();
    shell::receive_onto_shelf(pieces::Put::kType);
    // Log nodes that share a machine share its cores. One with a host of its own gets all by TLS.
    const size_t here = std::max<size_t>(cluster.roster().near.size(), 1);
    const size_t cores = shell::usable_cores() / here;
    const bool alone = cluster.facility.first_port != 0 && here == 1;
    if (cores >= 2)
      env.use_link_threads(std::min(cores / 2, kMaxLinkThreads), alone ? 0 : kBusyShare);
  }

  Report report() const override {
    Report report = node_->report();
    blobs_.add_to(report);
    pieces_.add_to(report);
    return report;
  }

 private:
  void adopt(std::unique_ptr<Link> link, const Message& first) {
    if (pieces::is_piece_message(first.type)) return pieces_.adopt(std::move(link), first);
    blobs_.adopt(std::move(link), first);
  }

  static std::unique_ptr<store::Store> open_store(shell::RealEnv& env, const Cluster& cluster) {
    store::DiskOptions options{.directory = cluster.data_of(env.address()),
                               .limit_bytes = cluster.facility.log_limit_bytes};
    options.on_failure = [](const std::string& reason) {
      throw Error("the disk has failed, and only a new process can use it again: {}", reason);
    };
    return store::open_disk_store(std::move(options), std::bind_front(&shell::RealEnv::post, &env));
  }

  std::unique_ptr<store::Store> store_;
  blobs::Server blobs_;
  pieces::Server pieces_;
  std::unique_ptr<Role> node_;
};

dev_t device_of(const Cluster& cluster, const Address& owner) {
  struct stat facts {};
  // A process that has yet to start will make its directory there.
  if (::stat(cluster.data_of(owner).c_str(), &facts) != 0) ::stat(cluster.data.c_str(), &facts);
  return facts.st_dev;
}

bool share_a_disk(const Cluster& cluster, const Process& one, const Process& other) {
  return one.host == other.host &&
         device_of(cluster, one.address()) == device_of(cluster, other.address());
}

/// Nothing unless the archiver's log node keeps its data on the same file system.
archive::LogBeside log_beside(const Cluster& cluster, const Process& archiver) {
  const Address log = cluster.roster().beside.at(archiver.address());
  if (!share_a_disk(cluster, cluster.facility.find(log).value(), archiver)) return {};
  return {log, cluster.data_of(log)};
}

/// Archivers that share a machine share its cores.
size_t cores_of_an_archiver(const Cluster& cluster) {
  const auto here = static_cast<size_t>(
      std::ranges::count(cluster.facility.processes("archiver"), cluster.host, &Process::host));
  return 1 + (shell::usable_cores() - 1) / std::max<size_t>(here, 1);
}

reduction::Threads reducing_threads(shell::RealEnv& env, const Cluster& cluster) {
  const size_t folders = cores_of_an_archiver(cluster);
  return {folders,
          [&env, folders](size_t thread, std::function<void()> work, std::function<void()> done) {
            const auto behind_all = [work = std::move(work), folds = thread < folders] {
              shell::give_way();
              std::optional<store::SpareWork> spare;
              if (folds) spare.emplace();
              work();
            };
            return env.offload_in(fmt::format("reduce-{}", thread), behind_all, std::move(done));
          }};
}

std::unique_ptr<Role> make_archiver(shell::RealEnv& env, const Cluster& cluster,
                                    const Process& process) {
  const Facility& facility = cluster.facility;
  archive::Options options{.directory = cluster.data_of(env.address()),
                           .instruments = facility.instruments,
                           .roster = cluster.roster(),
                           .limit_bytes = facility.archive_limit_bytes};
  for (const auto& [name, keepers] : facility.former) {
    try {
      options.instruments.push_back(load_instrument(first_description(cluster.data, name)));
    } catch (const Error& error) {
      // `halvard up` reports it, and the other instruments must not suffer.
      spdlog::error("{}", error.what());
    }
  }
  for (const Instrument& instrument : options.instruments)
    archive_description(cluster.data, options.directory, instrument.name);
  const auto file = std::make_shared<ClusterFile>(cluster);
  options.grow = [file, process,
                  directory = options.directory](const std::set<std::string>& names) {
    const std::shared_ptr<const Cluster> now = file->current();
    archive::Growth growth{.kept_in_log_bytes = kept_in_log(now->facility, process.address())};
    for (const Instrument& instrument : now->facility.instruments) {
      if (!names.contains(instrument.name)) continue;
      archive_description(now->data, directory, instrument.name);
      growth.instruments.push_back(instrument);
    }
    return growth;
  };
  options.shares_disk = [file, process](const Address& archiver) {
    const std::shared_ptr<const Cluster> now = file->current();
    const std::optional<Process> other = now->facility.find(archiver);
    return other && share_a_disk(*now, *other, process);
  };
  options.kept_in_log_bytes = kept_in_log(facility, process.address());
  options.offload_in = std::bind_front(&shell::RealEnv::offload_in, &env);
  options.log_beside = log_beside(cluster, process);
  options.trim_heap = shell::trim_heap;
  options.make_offline_service =
      [&env, &cluster](Env& /*own*/, const std::shared_ptr<archive::Directory>& directory,
                       const archive::FindInstrument& find) {
        return recount::make_services(
            env, directory, find,
            reduction::make_service(env, cluster.roster(), reducing_threads(env, cluster),
                                    directory, find),
            std::bind_front(&shell::RealEnv::offload_in, &env));
      };
  options.checkpoint_of = checkpoint_name;
  options.keep_checkpointing = keep_checkpointing;
  options.make_deletions_listener =
      [&env, file](Env& own, log::Client& log,
                   const Instrument& instrument) -> archive::DeletionsListener {
    const std::shared_ptr<const Cluster> now = file->current();
    // Its catalogue and its ingests are told when it returns.
    if (now->facility.former.contains(instrument.name)) return [](const auto& /*deletions*/) {};
    const auto follow_runs = [now, &own, &log, &instrument] {
      return follow_begun_runs(own, log, now->facility.roster(), instrument);
    };
    return
        [now, notes = std::make_shared<catalogue::DeletionNotes>(own, log, instrument, follow_runs),
         orders = std::make_shared<UnlistedOrders>(own, instrument),
         standing = std::make_shared<StandingOrders>(env, *now, log, instrument)](
            const std::vector<archive::Deletion>& deletions) {
          notes->take(deletions);
          orders->take(deletions);
          standing->take(deletions);
        };
  };
  return archive::make_archiver(env, std::move(options));
}

/// It follows the file, so that no ingest restarts for a change of the quota.
std::function<std::string(Pulse)> quota_check(Env& env, const Cluster& cluster,
                                              const std::string& name) {
  const auto keepers = [file = std::make_shared<ClusterFile>(cluster), name] {
    const std::shared_ptr<const Cluster> now = file->current();
    const auto rule = now->facility.retention.find(name);
    const bool has_quota = rule != now->facility.retention.end() && rule->second.quota_bytes > 0;
    return has_quota ? now->facility.addresses("exporter", name) : std::vector<Address>();
  };
  return [gate = std::make_shared<retention::QuotaGate>(env, keepers)](Pulse pulse) {
    return gate->objection(pulse);
  };
}

/// Follows the host's format level, and throws out of `env`'s loop if the process must not go on,
/// whatever it is waiting for. Nobody can find or stop one whose data directory has been deleted.
class DirectoryWatch {
 public:
  DirectoryWatch(Env& env, const Cluster& cluster, const shell::Descriptor& claim)
      : env_(env), cluster_(cluster), claim_(claim) {
    check();
  }

 private:
  void check() {
    struct stat facts {};
    if (::fstat(claim_.get(), &facts) == 0 && facts.st_nlink == 0)
      throw Unwanted("its data directory has been deleted");
    const LevelRecord record = read_level(cluster_.data);
    if (const auto cause = why_too_old(program_levels(), record)) throw Unwanted(*cause);
    learn_level(record.level);
    timer_ = env_.after(kDirectoryCheckPause, [this] { check(); });
  }

  /// Not an `Error`, after which a wait would try again.
  using Unwanted = std::domain_error;

  Env& env_;
  const Cluster& cluster_;
  const shell::Descriptor& claim_;
  Pending timer_;
};

}  // namespace

std::unique_ptr<Role> make_role(shell::RealEnv& env, const Cluster& cluster,
                                const Process& process) {
  const std::string& role = process.role;
  if (role == "log") return std::make_unique<LogProcess>(env, cluster);
  if (role == "archiver") return make_archiver(env, cluster, process);
  if (role == "gateway")
    return gateway::make_gateway(env, cluster, process.index, nexus::curve_as_cansas);
  if (role == "exporter") return make_exporter_process(env, cluster, process);
  if (role == "node") return make_node_process(env, cluster, process);

  const Instrument& instrument = cluster.facility.instrument(process.instrument);
  const log::Roster roster = cluster.roster();
  if (role == "ingest") {
    env.access();
    return make_ingest(
        env, instrument, roster, quota_check(env, cluster, instrument.name),
        [&cluster, &instrument] { note_outgrown(cluster, instrument.name); },
        [&cluster, &instrument] {
          return pending_edits(cluster.run_directory()).contains(instrument.name);
        });
  }
  if (role == "root") return std::make_unique<root::Root>(env, instrument, roster, process.index);
  if (role == "merger")
    return std::make_unique<tree::Merger>(env, instrument, roster, process.index);
  return std::make_unique<worker::Worker>(env, instrument, roster, process.index);
}

namespace {

void run_role(const Cluster& cluster, const Process& process, const shell::Descriptor& claim,
              bool has_disk) {
  const Address address = process.address();
  const bool worker = process.role == "worker";
  if (worker || process.role == "node") shell::retain_freed_memory(kLittleFreedMemory);
  shell::Network network = cluster.network();
  // It is not woken to see whether a peer has moved: its node cannot, and snapshots are hedged.
  if (worker) network.edition = nullptr;
  shell::RealEnv env(address, std::move(network));
  for (const int signal : {SIGINT, SIGTERM}) env.on_signal(signal, [&env] { env.stop(); });
  const DirectoryWatch directory_watch(env, cluster, claim);
  // Setting OpenSSL up takes long enough to make a window late, were it left to a first snapshot.
  if (cluster.facility.first_port != 0) env.tls_client_context();
  const std::unique_ptr<Role> role = make_role(env, cluster, process);
  if (!worker) env.answer_reports([&role] { return role->report(); });
  if (cluster.facility.first_port != 0 && answers_routes(process)) answer_routes(env, cluster);
  std::optional<TokenPeers> token_peers;
  if (answers_routes(process)) token_peers.emplace(env, cluster);
  std::optional<DiskWatch> disk_watch;
  if (has_disk) disk_watch.emplace(env, cluster.data_of(address));
  if (!worker) spdlog::info("started");
  env.run();
}

}  // namespace

void serve(const Cluster& cluster, const Address& address) {
  own_program();
  const std::optional<Process> process = cluster.facility.find(address);
  if (!process || process->host != cluster.host)
    throw Error("{} does not run on this host", address);
  require_level(cluster.data);
  const shell::Descriptor claim =
      claim_presence(cluster.run_directory(), address, StartDigests(cluster).of(*process));
  if (!claim) throw Error("{} is already running", address);

  const bool has_disk = std::ranges::count(kRolesWithDisks, process->role) > 0;
  if (process->role == "log" || process->role == "archiver") {
    shell::share_one_heap();
    store::join_host(
        {.data = cluster.data, .spare_cores = store::spare_part_of(cores_of_an_archiver(cluster))});
  }
  if (has_disk) {
    shell::RealEnv env(address, cluster.network());
    const DirectoryWatch watch(env, cluster, claim);
    await_own_disk(env, cluster, *process);
  }

  if (process->role == "etcd") {
    shell::RealEnv env(address, cluster.network());
    const DirectoryWatch watch(env, cluster, claim);
    const std::vector<std::string> command = prepare_etcd_member(env, cluster, *process);
    // etcd inherits the claim, and makes its sockets in its working directory.
    ::fcntl(claim.get(), F_SETFD, 0);
    std::filesystem::current_path(cluster.run_directory());
    // It does not replace the sockets that a killed member left.
    for (const char* port : {":1", ":2"}) std::filesystem::remove(address + port);
    // Members must reach each other directly, whatever proxy the user's shell names.
    ::setenv("NO_PROXY", "*", 1);  // NOLINT(concurrency-mt-unsafe)
    // Go wakes a spare thread for each message, which is a quarter of an idle member's cost.
    // With hosts, it needs them all for the handshakes of a start.
    if (cluster.facility.hosts.empty())
      ::setenv("GOMAXPROCS", "1", 0);  // NOLINT(concurrency-mt-unsafe)
    // etcd takes these for flags.
    unset_variables("ETCD_");
    become(command);
  }

  try {
    run_role(cluster, *process, claim, has_disk);
  } catch (const UnknownMakeup& unknown) {
    spdlog::info("{}, so this process waits to be replaced", unknown.what());
    note_outgrown(cluster, unknown.instrument);
    std::this_thread::sleep_for(kOutgrownWait);
  }
}

}  // namespace halvard::cluster
