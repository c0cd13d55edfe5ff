#include "serve/recount/recount.hpp"

#include <nlohmann/json.hpp>

#include <algorithm>
#include <future>

#include "base/error.hpp"
#include "ops/cli/command.hpp"
#include "ops/cli/progress_bar.hpp"
#include "ops/cli/run_choice.hpp"
#include "ops/cli/verdict_note.hpp"
#include "serve/offline/late.hpp"

namespace halvard::cli {
namespace {

struct RecountArguments : RunChoice {
  bool json = false;
};

recount::Sums count(offline::History& history, const offline::Run& run) {
  ProgressBar bar;
  return recount::count_run(history, run, [&](uint64_t events) {
    bar.show(events, run.totals.tallies.saved, fmt::format("{} events recounted", events));
  });
}

/// Adds what it finds to `verdict`, and returns their names.
std::vector<std::string> check_reductions(offline::History& history, const offline::Run& run,
                                          recount::Verdict& verdict) {
  std::vector<std::string> names;
  ProgressBar bar;
  for (const Reduction& reduction : run.reductions) {
    if (!reduction.result_at) continue;
    const std::string& name = names.emplace_back(reduction.spec.name);
    const recount::Verdict own =
        recount::check_reduction(history, run, reduction, [&](uint64_t events) {
          bar.show(events, run.totals.tallies.saved, fmt::format("reduction {}", name));
        });
    verdict.bins += own.bins;
    verdict.different_bins += own.different_bins;
    std::ranges::copy(own.differences, std::back_inserter(verdict.differences));
  }
  return names;
}

void print(const RecountArguments& options, const recount::Verdict& verdict, double seconds) {
  for (const std::string& difference : verdict.differences) fmt::print("{}\n", difference);
  fmt::print("run {} of {}: recounted {} events in {:.2f} s ({:.0f} M events/s)\n", options.run,
             options.instrument, verdict.events, seconds,
             static_cast<double>(verdict.events) / seconds / 1e6);
  if (verdict.late_events > 0) fmt::print("and {} events of its late part\n", verdict.late_events);
  if (verdict.equal()) {
    fmt::print("exact: all {} bins and every tally equal the run's totals\n", verdict.bins);
  } else {
    fmt::print("DIFFERENT from the run's totals, in {} of {} bins\n", verdict.different_bins,
               verdict.bins);
  }
}

int recount_run(const cluster::Cluster& cluster, const RecountArguments& options, Instant start,
                offline::History& history) {
  const offline::Run run = options.find(cluster, history);
  offline::Run with_late = run;
  auto counting_late = std::async(std::launch::async, [&] {
    offline::await_late(history, with_late);
    return recount::count_late(history, with_late);
  });
  const recount::Sums sums = count(history, run);
  const std::optional<recount::LateSums> late = counting_late.get();
  recount::Verdict verdict = recount::compare(history.instrument(), with_late, sums, late);
  const std::vector<std::string> reductions = check_reductions(history, with_late, verdict);
  const double seconds = to_seconds(std::chrono::steady_clock::now() - start);

  nlohmann::json json = verdict_note(options.run, verdict, seconds);
  json["reductions"] = reductions;
  if (options.json) {
    fmt::print("{}\n", json.dump());
  } else {
    print(options, verdict, seconds);
    if (!reductions.empty())
      fmt::print("that includes its reductions: {}\n", fmt::join(reductions, ", "));
  }
  std::fflush(stdout);
  if (late && late->awaited > 0) {
    const std::string lack = fmt::format(
        "{} more late events are saved, but the late part does not have them yet", late->awaited);
    // A copy may be of any moment.
    if (options.archives.empty() && verdict.equal())
      throw Error("{}. `halvard status` says what they wait for", lack);
    fmt::print(stderr, "halvard: {}\n", lack);
  }
  options.note(cluster, catalogue::kRecountNote, json, &run);
  return verdict.equal() ? 0 : 1;
}

Action define_recount(CLI::App& command) {
  const auto options = std::make_shared<RecountArguments>();
  options->define_run(command);
  options->define_archives(command);
  command.add_flag("--json", options->json, "Print the verdict as JSON");
  return [options, load = options->define_cluster(command)] {
    const cluster::Cluster cluster = load();
    const Instant start = std::chrono::steady_clock::now();
    return options->read_saved(cluster, [&](offline::History& history) {
      return recount_run(cluster, *options, start, history);
    });
  };
}

const Subcommand kRecount("recount", "Count a run's raw events again, and compare every bin",
                          define_recount);

}  // namespace
}  // namespace halvard::cli
