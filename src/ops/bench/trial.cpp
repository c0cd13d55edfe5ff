#include "ops/bench/trial.hpp"

#include <fmt/format.h>

#include <csignal>
#include <cstring>
#include <deque>

#include "base/error.hpp"
#include "ops/bench/meter.hpp"
#include "ops/bench/step.hpp"
#include "platform/real_env.hpp"
#include "platform/scratch.hpp"

namespace halvard::bench {
namespace {

namespace fs = std::filesystem;

/// A trial gives up rather than leave less than this on the disk.
constexpr uintmax_t kDiskReserveBytes = uintmax_t{3} << 30;
constexpr const char* kLedger = "ledger.jsonl";
constexpr Duration kPoll = 50ms;
/// For a cluster to start, and for a run to finish after its last pulse.
constexpr Duration kPatience = 120s;

/// Waits, while watching for signals and for a disk that fills up.
class Waiter {
 public:
  explicit Waiter(shell::RealEnv& env, fs::path disk = {}) : env_(env), disk_(std::move(disk)) {
    for (const int signal : {SIGINT, SIGTERM, SIGHUP}) {
      env.on_signal(signal, [] { throw Error("interrupted"); });
    }
  }

  /// Returns false if the limit comes first.
  bool until(const std::function<bool()>& done, Duration limit = Duration::max()) {
    for (const Instant start = env_.now(); !done(); env_.run_until([] { return false; }, kPoll)) {
      if (env_.now() - start > limit) return false;
      if (!disk_.empty() && fs::space(disk_).available < kDiskReserveBytes) {
        throw Error("the disk of {} is nearly full: measure for fewer seconds, or give --scratch",
                    disk_.parent_path().string());
      }
    }
    return true;
  }

  void until_ready(Step& step, std::string_view what) {
    until([&] { return step.printed("ready") || step.succeeded(); }, kPatience);
    if (!step.printed("ready")) throw Error("{} did not start:\n{}", what, step.last_words());
  }

 private:
  shell::RealEnv& env_;
  fs::path disk_;
};

std::vector<std::string> generator_command(const Trial& trial, const cluster::Cluster& cluster,
                                           const std::string& name, const fs::path& ledger) {
  std::vector<std::string> words = {
      "generate",
      name,
      "--run",
      "--cluster=" + cluster.file.string(),
      "--ledger=" + ledger.string(),
      "--rate=" + trial.rate,
      fmt::format("--seconds={}", trial.warm_up_seconds + trial.seconds),
      fmt::format("--seed={}", trial.seed)};
  if (!trial.whole_pulses) words.push_back("--packets=" + trial.packets);
  words.insert(words.end(), trial.traffic.begin(), trial.traffic.end());
  return words;
}

std::vector<std::string> chaos_command(const Trial& trial, const cluster::Cluster& cluster) {
  std::vector<std::string> words = {"chaos",
                                    cluster.facility.instruments.front().name,
                                    "--cluster=" + cluster.file.string(),
                                    fmt::format("--kinds={}", fmt::join(trial.faults, ",")),
                                    fmt::format("--seconds={}", trial.seconds),
                                    fmt::format("--seed={}", trial.seed)};
  for (const auto& [name, value] : trial.chaos_options) words.push_back(name + "=" + value);
  return words;
}

/// The directory of each instrument that is played, in the facility's order.
using Folders = std::vector<fs::path>;

bool all_succeeded(std::deque<Step>& steps) {
  return std::ranges::count_if(steps, &Step::succeeded) == std::ssize(steps);
}

/// The first instrument gets the faults, and its records get the whole cluster's costs.
void play(const Trial& trial, const cluster::Cluster& cluster, const Folders& folders) {
  const std::vector<Instrument>& instruments = cluster.facility.instruments;
  shell::RealEnv env("bench", cluster.network());
  Waiter waiter(env, cluster.data.parent_path());

  std::deque<Step> audiences;
  for (size_t index = 0; index < folders.size(); ++index) {
    const size_t viewers = std::max<size_t>((trial.viewers + index) / folders.size(), 1);
    audiences.emplace_back(
        std::vector<std::string>{"bench", "view", instruments[index].name, "--cluster",
                                 cluster.file, "--viewers", std::to_string(viewers), "--records",
                                 folders[index]},
        folders[index] / "viewers.log");
  }
  for (Step& audience : audiences) waiter.until_ready(audience, "the viewers");

  Meter meter(env, cluster, folders.front() / "usage.jsonl");
  std::deque<Step> generators;
  for (size_t index = 0; index < folders.size(); ++index) {
    generators.emplace_back(
        generator_command(trial, cluster, instruments[index].name, folders[index] / kLedger),
        folders[index] / "generator.log");
    meter.include(kViewersLabel, audiences[index].pid());
    meter.include(kGeneratorLabel, generators[index].pid());
  }

  std::optional<Step> chaos;
  if (!trial.faults.empty()) {
    const fs::path ledger = folders.front() / kLedger;
    waiter.until(
        [&] { return all_succeeded(generators) || (exists(ledger) && !is_empty(ledger)); });
    waiter.until([&] { return all_succeeded(generators); }, trial.warm_up_seconds * 1s);
    chaos.emplace(chaos_command(trial, cluster), folders.front() / "faults.jsonl");
  }
  const auto played = [&] {
    if (chaos) chaos->succeeded();
    return all_succeeded(generators);
  };
  if (!waiter.until(played, (trial.warm_up_seconds + trial.seconds) * 1s + kPatience)) {
    throw Error("the cluster did not take the load:\n{}",
                std::ranges::find_if_not(generators, &Step::succeeded)->last_words());
  }
  if (chaos) waiter.until([&] { return chaos->succeeded(); });
  waiter.until([&] { return all_succeeded(audiences); }, kPatience);
  for (Step& audience : audiences) audience.interrupt();
  waiter.until([&] { return all_succeeded(audiences); });
}

/// Starts a cluster, and gives it to `measure` with an empty directory for the records.
template <class Measure>
auto with_cluster(const Trial& trial, const fs::path& scratch, fs::path records,
                  const Measure& measure) {
  const fs::path config = find_config(trial.config);
  const shell::Scratch directory(scratch);
  if (records.empty()) records = directory.path() / "records";
  fs::create_directories(records);
  if (!fs::is_empty(records)) throw Error("{} is not empty", records.string());

  const fs::path data = directory.path() / "data";
  Step up({"up", config, "--data", data}, records / "up.log");
  {
    shell::RealEnv env("bench", {});
    Waiter(env, directory.path()).until_ready(up, "the cluster");
  }
  return measure(cluster::load_cluster(data / "client.toml"), records);
}

}  // namespace

TrialResult judge_and_recount(const cluster::Cluster& cluster, const Instrument& instrument,
                              const fs::path& records, Duration warm_up) {
  const Records loaded = load_records(records);
  TrialResult verdict = judge(loaded, instrument, warm_up);
  if (!loaded.run) return verdict;

  shell::RealEnv env("bench", cluster.network());
  Waiter waiter(env);
  Step recount({"recount", instrument.name, "--cluster", cluster.file, "--run",
                std::to_string(loaded.run->id)},
               records / "recount.log");
  waiter.until([&] { return recount.exit_code().has_value(); });
  if (recount.exit_code() != 0) {
    verdict.problems.insert(verdict.problems.begin(), "the recount: " + recount.last_words());
  }
  return verdict;
}

TrialResult run_trial(const Trial& trial, const fs::path& scratch, const fs::path& records) {
  return with_cluster(trial, scratch, records,
                      [&](const cluster::Cluster& cluster, const fs::path& folder) {
                        play(trial, cluster, {folder});
                        return judge_and_recount(cluster, cluster.facility.instruments.front(),
                                                 folder, trial.warm_up_seconds * 1s);
                      });
}

FacilityResult run_facility_trial(const Trial& trial, const fs::path& scratch,
                                  const fs::path& records) {
  Trial calm = trial;
  calm.faults.clear();
  const auto measure = [&](const cluster::Cluster& cluster, const fs::path& folder) {
    Folders quiet;
    Folders storm;
    for (const Instrument& instrument : cluster.facility.instruments) {
      fs::create_directories(quiet.emplace_back(folder / "quiet" / instrument.name));
      fs::create_directories(storm.emplace_back(folder / "storm" / instrument.name));
    }
    play(calm, cluster, quiet);
    play(trial, cluster, storm);
    FacilityResult verdict;
    for (const Instrument& instrument : cluster.facility.instruments) {
      const auto judge_in = [&](const Folders& folders) {
        return judge_and_recount(cluster, instrument, folders[verdict.instruments.size()],
                                 trial.warm_up_seconds * 1s);
      };
      verdict.instruments.push_back({instrument.name, judge_in(quiet), judge_in(storm)});
    }
    return verdict;
  };
  return with_cluster(trial, scratch, records, measure);
}

}  // namespace halvard::bench
