#include "ops/cli/run_choice.hpp"

#include <nlohmann/json.hpp>
#include <thread>

#include "base/error.hpp"
#include "cluster/access/descriptions.hpp"
#include "model/instrument/load.hpp"
#include "model/instrument/spelling.hpp"
#include "ops/cli/catalogue_operator.hpp"
#include "ops/cli/cluster_option.hpp"
#include "pipeline/catalogue/export_note.hpp"
#include "platform/cores.hpp"
#include "serve/offline/archived_instrument.hpp"
#include "serve/offline/late.hpp"
#include "serve/offline/undone.hpp"
#include "storage/store/host_budgets.hpp"

namespace halvard::cli {
namespace {

/// For the next of the late events that are tallied to reach their run's late part.
constexpr Duration kLatePatience = 10s;

/// The run's record, once its late part has the events that were tallied at the first look. Later
/// tallies are left out, since late events may keep coming.
catalogue::Record with_late_counted(catalogue::Operator& runs, const RunSummary& finished) {
  Instant progressed_at = std::chrono::steady_clock::now();
  catalogue::Record record = runs.find(finished.plan.id);
  const RunSummary& summary = record.summary ? *record.summary : finished;
  uint64_t fewest = UINT64_MAX;
  while (const uint64_t left = offline::uncounted_late(summary, record.late)) {
    const Instant now = std::chrono::steady_clock::now();
    if (left < fewest) progressed_at = now;
    fewest = std::min(fewest, left);
    if (now - progressed_at >= kLatePatience) break;
    std::this_thread::sleep_for(50ms);
    record.late = runs.find(finished.plan.id).late;
  }
  return record;
}

/// Does nothing without a running cluster. If that does not answer, it prints `otherwise`.
void use_catalogue(const cluster::Cluster& cluster, const std::string& instrument,
                   const char* otherwise,
                   const std::function<void(catalogue::Operator&, Env&)>& use) {
  if (cluster.file.empty()) return;
  const auto stopped = [&](const cluster::Process& member) {
    return member.host == cluster.host && !cluster.pid_of(member.address());
  };
  if (std::ranges::all_of(cluster.facility.processes("etcd"), stopped)) return;
  shell::RealEnv env("note", cluster.network());
  try {
    catalogue::Operator runs(env, cluster.facility.roster(),
                             cluster.facility.instrument(instrument));
    use(runs, env);
  } catch (const Error& error) {
    fmt::print(stderr, "halvard: {}: {}\n", otherwise, error.what());
  }
}

}  // namespace

std::function<cluster::Cluster()> RunChoice::define_cluster(CLI::App& command) const {
  return [this, &command, load = cluster_option(command)] {
    // NOLINTNEXTLINE(concurrency-mt-unsafe)
    const bool named = command.count("--cluster") > 0 || std::getenv("HALVARD_CLUSTER") != nullptr;
    if (named || archives.empty()) return load();
    if (const auto cause = check_name(instrument)) throw Error("{}", *cause);
    for (const store::Path& archive : archives) {
      const std::filesystem::path folder = cluster::descriptions_in(archive);
      if (!cluster::keeps_description(folder, instrument)) continue;
      return cluster::Cluster{.facility = {.instruments = {load_instrument(
                                               cluster::first_description(folder, instrument))}}};
    }
    throw Error("no archive that is given describes '{}'; give --cluster too", instrument);
  };
}

RunChoice::Saved RunChoice::open(const cluster::Cluster& cluster) const {
  return open(cluster, offline::directories_of(cluster, cluster.facility.instrument(instrument),
                                               archives, offline::Wait::kForAllButOne));
}

RunChoice::Saved RunChoice::open(const cluster::Cluster& cluster,
                                 offline::Directories directories) const {
  store::join_host({.data = cluster.data,
                    .standing = store::Standing::kSpare,
                    .spare_cores = store::spare_part_of(shell::usable_cores())});
  const auto described = offline::archived_instrument(cluster, instrument, archives, directories);
  return {described, {*described, std::move(directories)}};
}

int RunChoice::read_saved(const cluster::Cluster& cluster,
                          const std::function<int(offline::History&)>& read) const {
  Saved saved = open(cluster);
  while (true) {
    const size_t known = offline::count_deletions(saved.history, run);
    try {
      return read(saved.history);
    } catch (const Error&) {
      saved.history.refresh();
      if (offline::count_deletions(saved.history, run) <= known) throw;
    }
  }
}

offline::Run RunChoice::load(const cluster::Cluster& cluster, offline::History& history) const {
  offline::Run loaded = find(cluster, history);
  offline::await_late(history, loaded);
  return loaded;
}

// The files trail the cluster, and after a restore they may still have an undone run of that
// number. So the cluster is asked before they are read, and again afterwards.
offline::Run RunChoice::find(const cluster::Cluster& cluster, offline::History& history) const {
  catalogue::Record listed;
  bool answers = archives.empty();
  const auto ask = [&](const std::function<catalogue::Record(catalogue::Operator&)>& question) {
    if (!std::exchange(answers, false)) return;
    listed = {};
    use_catalogue(cluster, instrument, "late events of the last seconds may be missing",
                  [&](catalogue::Operator& runs, Env& /*env*/) {
                    listed = question(runs);
                    answers = true;
                  });
  };
  ask([this](catalogue::Operator& runs) { return runs.find(run); });
  // Only the log can tell then.
  if (answers && !listed.summary) history.refresh();
  while (true) {
    offline::Run loaded = offline::load_run(history, run, offline::kRunPatience, listed.summary);
    ask([&](catalogue::Operator& runs) { return with_late_counted(runs, loaded.summary); });
    if (listed.summary && !loaded.is(*listed.summary)) continue;
    // The cluster was asked last, so what only the files have was undone by a restore.
    if (!listed.summary && !listed.late.at) offline::update_late(history, loaded);
    offline::update_late(listed, loaded);
    return loaded;
  }
}

void RunChoice::note(const cluster::Cluster& cluster, const char* name, nlohmann::json text,
                     const offline::Run* read,
                     const std::function<void(catalogue::Record&)>& also) const {
  use_catalogue(cluster, instrument, "the list of runs will not show this",
                [&](catalogue::Operator& runs, Env& env) {
                  if (read != nullptr && !runs.is_in_history(read->landmark)) {
                    throw Error("the cluster does not have this run {}, as after a restore", run);
                  }
                  text["time_ns"] = env.wall_ns();
                  runs.note(run, name, catalogue::text_of_note(text), also);
                });
}

}  // namespace halvard::cli
