#include <fmt/core.h>
#include <unistd.h>

#include <csignal>
#include <cstdlib>

#include "compute/fold/estimate.hpp"
#include "ops/bench/audience.hpp"
#include "ops/bench/fold_speed.hpp"
#include "ops/bench/meter.hpp"
#include "ops/bench/trial.hpp"
#include "ops/chaos/plan.hpp"
#include "ops/cli/cluster_option.hpp"
#include "ops/cli/command.hpp"
#include "platform/real_env.hpp"

namespace halvard::cli {
namespace {

namespace fs = std::filesystem;

constexpr size_t kMaxViewers = 2000;

int show(const auto& verdict, bool json) {
  fmt::print("{}", json ? verdict.json() + "\n" : verdict.text());
  return verdict.exact() ? 0 : 1;
}

/// A name that no other machine's records have.
fs::path own_file(const fs::path& records, std::string_view kind) {
  std::array<char, 256> host{};
  gethostname(host.data(), host.size() - 1);
  fs::create_directories(records);
  return records / fmt::format("{}-{}-{}.jsonl", kind, host.data(), getpid());
}

Action define_trial(CLI::App& command, const bench::Preset& preset) {
  struct Options {
    bench::Trial trial;
    // Not /tmp, which may be memory, where a sync costs nothing.
    std::string scratch = "/var/tmp";
    std::string records;
    bool json = false;
  };
  auto options = std::make_shared<Options>(Options{preset.trial});
  bench::Trial& trial = options->trial;
  command.option_defaults()->always_capture_default();
  command.add_option("--config", trial.config, "A facility file, or the name of an example");
  command.add_option("--rate", trial.rate, "Events per second");
  CLI::Option* packets = command.add_option("--packets", trial.packets, "Events in a packet");
  command.add_flag("--whole-pulses", trial.whole_pulses, "Send each pulse as one batch")
      ->excludes(packets);
  command.add_option("--seconds", trial.seconds, "How long to measure")
      ->check(CLI::Range(1, 86400));
  command.add_option("--warm-up", trial.warm_up_seconds, "Seconds before that, reported apart");
  command.add_option("--viewers", trial.viewers, "How many")
      ->check(CLI::Range(size_t{1}, kMaxViewers));
  command.add_option("--seed", trial.seed, "For the events and the faults");
  command.add_option("--faults", trial.faults, "Kinds of fault for `halvard chaos`")
      ->delimiter(',')
      ->check(CLI::IsMember(chaos::kind_names()));
  for (const std::string name : {"--roles", "--every", "--for"}) {
    command.add_option_function<std::string>(
        name,
        [&trial, name](const std::string& value) {
          trial.chaos_options[name] = value;
          if (trial.faults.empty()) trial.faults = {"kill", "pause"};
        },
        "As for `halvard chaos`");
  }
  command.add_option("--scratch", options->scratch, "Where the data goes until it is deleted")
      ->envname("TMPDIR");
  command.add_option("--records", options->records, "Keep the records and logs in this directory");
  command.add_flag("--json", options->json, "Print the figures as JSON");
  command.add_option("traffic", trial.traffic, "After --, more options for `halvard generate`");
  return [options, whole = preset.whole_facility] {
    const auto& [chosen, scratch, records, json] = *options;
    return whole ? show(bench::run_facility_trial(chosen, scratch, records), json)
                 : show(bench::run_trial(chosen, scratch, records), json);
  };
}

Action define_fold(CLI::App& command) {
  struct Options {
    std::string config = "powder";
    std::string vectors;
    bool json = false;
  };
  auto options = std::make_shared<Options>();
  command.add_option("--config", options->config, "A facility file, or the name of an example");
  command.add_option("--vectors", options->vectors, "Such as AVX2; by default the CPU's best");
  command.add_flag("--json", options->json, "Print the figures as JSON");
  return [options] {
    if (!options->vectors.empty()) bench::use_vectors(options->vectors);
    const auto facility = cluster::load_facility(bench::find_config(options->config));
    const double whole = bench::fold_speed(facility.instruments.front(), false);
    const double shared = bench::fold_speed(facility.instruments.front(), true);
    if (options->json) {
      fmt::print("{{\"whole_events_per_s\":{:.0f},\"shared_events_per_s\":{:.0f}}}\n", whole,
                 shared);
    } else {
      fmt::print("{}, with {} vectors\n", bench::cpu_name(), vector_target());
      fmt::print("{:.0f} M events/s on one core, with a delta for each source\n", whole / 1e6);
      fmt::print("{:.0f} M events/s on one core, with a delta for each share\n", shared / 1e6);
    }
    return 0;
  };
}

/// The options of the steps that measure a cluster that is already running.
struct StepOptions {
  std::function<cluster::Cluster()> load;
  std::string instrument;
  std::string records;
  size_t viewers = 150;
  uint32_t warm_up_seconds = 3;
  bool no_recount = false;
  bool json = false;
};

std::shared_ptr<StepOptions> step_options(CLI::App& command) {
  auto options = std::make_shared<StepOptions>(StepOptions{cluster_option(command)});
  command.option_defaults()->always_capture_default();
  command.add_option("--records", options->records, "The directory of records")->required();
  return options;
}

Action define_view(CLI::App& command) {
  auto options = step_options(command);
  command.add_option("NAME", options->instrument, "The instrument")->required();
  command.add_option("--viewers", options->viewers, "How many")
      ->check(CLI::Range(size_t{1}, kMaxViewers));
  return [options] {
    const cluster::Cluster cluster = options->load();
    bench::record_audience(cluster, cluster.facility.instrument(options->instrument),
                           options->viewers, own_file(options->records, "frames"), [] {
                             std::puts("ready");
                             std::fflush(stdout);
                           });
    return 0;
  };
}

Action define_meter(CLI::App& command) {
  return [options = step_options(command)] {
    const cluster::Cluster cluster = options->load();
    shell::RealEnv env("meter", cluster.network());
    const bench::Meter meter(env, cluster, own_file(options->records, "usage"));
    for (const int signal : {SIGINT, SIGTERM}) env.on_signal(signal, [&] { env.stop(); });
    env.run();
    return 0;
  };
}

Action define_judge(CLI::App& command) {
  auto options = step_options(command);
  command.add_option("NAME", options->instrument, "The instrument")->required();
  command.add_option("--warm-up", options->warm_up_seconds, "Seconds that are reported apart");
  command.add_flag("--no-recount", options->no_recount, "Judge without the cluster");
  command.add_flag("--json", options->json, "Print the figures as JSON");
  return [options] {
    const cluster::Cluster cluster = options->load();
    const Instrument& instrument = cluster.facility.instrument(options->instrument);
    const Duration warm_up = options->warm_up_seconds * 1s;
    return show(options->no_recount
                    ? bench::judge(bench::load_records(options->records), instrument, warm_up)
                    : bench::judge_and_recount(cluster, instrument, options->records, warm_up),
                options->json);
  };
}

Action define_bench(CLI::App& bench) {
  std::map<CLI::App*, Action> actions;
  const auto add = [&](const char* group, const std::string& name, const std::string& summary,
                       const std::function<Action(CLI::App&)>& define_one) {
    CLI::App* command = bench.add_subcommand(name, summary)->group(group);
    actions[command] = define_one(*command);
  };
  for (const bench::Preset& preset : bench::presets()) {
    add("Whole measurements", preset.name, preset.summary,
        [&](CLI::App& command) { return define_trial(command, preset); });
  }
  add("Whole measurements", "fold", "Events binned a second by one core", define_fold);
  const char* steps = "Steps, for a cluster that is already running";
  add(steps, "view", "Be many viewers, and record what they get until a run ends", define_view);
  add(steps, "meter", "Record this host's cores, memory and bytes until interrupted", define_meter);
  add(steps, "judge", "Report on gathered records, and recount their run", define_judge);
  bench.require_subcommand(1);
  return [&bench, actions] { return actions.at(bench.get_subcommands().front())(); };
}

const Subcommand kBench("bench", "Measure waits, cores and bytes, and check every count",
                        define_bench);

}  // namespace
}  // namespace halvard::cli
