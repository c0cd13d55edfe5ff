#include <thread>

#include "archive/marks.hpp"
#include "base/error.hpp"
#include "catalogue/operator.hpp"
#include "cli/cluster_option.hpp"
#include "cli/command.hpp"
#include "cli/run_choice.hpp"
#include "cli/user_name.hpp"
#include "recount/run.hpp"
#include "shell/ask_etcd.hpp"

namespace halvard::cli {
namespace {

/// A run that has just been stopped is in the catalogue once its totals are audited.
constexpr Duration kCataloguePatience = 5s;
constexpr Duration kQuietWait = 5s;
constexpr Duration kPollDelay = 200ms;

struct Options : RunChoice {
  bool lead_in = false;
};

MetaValue must_get(shell::RealEnv& env, const std::string& key) {
  const std::optional<MetaValue> value = shell::get_key(env, key);
  if (!value) throw Error("etcd does not answer; deleting needs a running cluster");
  return *value;
}

RunPlan finished_plan(shell::RealEnv& env, catalogue::Operator& runs, const std::string& instrument,
                      RunId run) {
  for (const Instant start = env.now(); env.now() - start < kCataloguePatience;) {
    const auto summary = runs.find(run).summary;
    if (summary && summary->plan.end) return summary->plan;
    std::this_thread::sleep_for(kPollDelay);
  }
  throw Error("{} has no finished run {}", instrument, run);
}

/// Where the last run with any pulses before `plan` ended. A cancelled run has none, and may lie
/// anywhere, even inside another.
Pulse lead_in_begin(shell::RealEnv& env, catalogue::Operator& runs, const std::string& instrument,
                    const RunPlan& plan) {
  if (plan.end == plan.begin) return plan.begin;
  for (RunId run = plan.id - 1; run != kNoRun; --run) {
    const RunPlan earlier = finished_plan(env, runs, instrument, run);
    if (earlier.end > earlier.begin) return earlier.end.value_or(plan.begin);
  }
  return {};
}

/// Waits until the instrument's latest order, if any, has been answered.
MetaValue answered_order(shell::RealEnv& env, const std::string& key, int64_t after_revision) {
  for (Instant tell_at = env.now() + kQuietWait;; std::this_thread::sleep_for(kPollDelay)) {
    MetaValue value = must_get(env, key);
    const auto order = decode<archive::Deletion>(value.value);
    if (value.revision > after_revision && (!order || order->waiting.empty())) return value;
    if (order && env.now() >= tell_at) {
      fmt::print(stderr, "waiting for {} to delete run {}; Ctrl-C does not cancel that\n",
                 fmt::join(order->waiting, ", "), order->run);
      tell_at = Instant::max();
    }
  }
}

int delete_events(const cluster::Cluster& cluster, const Options& options) {
  const Instrument& instrument = cluster.facility.instrument(options.instrument);
  const std::string& name = instrument.name;
  if (cluster.facility.archivers == 0) throw Error("this cluster has no archiver");
  shell::RealEnv env("archive-delete", cluster.network());
  catalogue::Operator runs(env, cluster.facility.roster(), instrument);
  const RunPlan plan = finished_plan(env, runs, name, options.run);
  // Events that reached an archive after the deletion would stay there.
  recount::History archives(instrument,
                            {.archives = recount::directories_of(cluster, instrument).archives});
  const Pulse end = recount::load_run(archives, options.run).end();
  const archive::Deletion order{options.run,
                                options.lead_in ? lead_in_begin(env, runs, name, plan) : plan.begin,
                                end, user_name(), recount::archivers_of(cluster, instrument)};
  const std::string key = archive::deletion_key(name);
  const MetaValue previous = answered_order(env, key, -1);
  if (!shell::swap_key(env, previous, encode(order))) {
    throw Error("etcd did not confirm the order; give it again");
  }
  const auto answer = decode<archive::Deletion>(answered_order(env, key, previous.revision).value);
  if (!answer || answer->run != options.run) {
    throw Error("another order replaced the archiver's answer; give this one again");
  }
  if (!answer->error.empty()) throw Error("the archiver could not do it: {}", answer->error);
  fmt::print("deleted the raw events of run {} of {}, which freed {:.1f} MB; its totals remain\n",
             options.run, name, static_cast<double>(answer->freed_bytes) / 1e6);
  return 0;
}

Action define(CLI::App& command) {
  const auto options = std::make_shared<Options>();
  command.require_subcommand(1);
  CLI::App& remove =
      *command.add_subcommand("delete", "Delete a finished run's raw events for good");
  options->define_run(remove);
  remove.add_flag("--with-lead-in", options->lead_in,
                  "Also delete the events between the previous run and this one");
  return [options, load = cluster_option(remove)] { return delete_events(load(), *options); };
}

const Subcommand kArchive("archive", "Look after the archive of raw events", define);

}  // namespace
}  // namespace halvard::cli
