#include <fmt/format.h>
#include <unistd.h>

#include <atomic>
#include <cmath>

#include "adapters/generator/generator.hpp"
#include "formats/batch.hpp"
#include "ops/cli/cluster_option.hpp"
#include "ops/cli/command.hpp"
#include "ops/cli/interrupt.hpp"
#include "ops/cli/progress_bar.hpp"
#include "platform/process_setup.hpp"

namespace halvard::cli {
namespace {

using generator::Progress;

constexpr Duration kWorthSaying = 250ms;
constexpr Duration kWarningInterval = 5s;
constexpr size_t kRetainedBytes = size_t{256} << 20;

/// Tells the user how the play is going: the run on standard output, the rest on standard error.
class Narrator {
 public:
  Narrator(double pulse_hz, bool bar) : pulse_hz_(pulse_hz), wants_bar_(bar) {}

  void tell(const Progress& progress) {
    if (progress.run != kNoRun && !std::exchange(run_told_, true)) {
      fmt::print("run {}\n", progress.run);
      std::fflush(stdout);
    }
    const Instant now = std::chrono::steady_clock::now();
    if (now >= quiet_until_ && (progress.behind >= kWorthSaying || !progress.trouble.empty())) {
      quiet_until_ = now + kWarningInterval;
      clear_bar();
      warn(progress);
    }
    if (!wants_bar_ || progress.saved.pulses == 0) return;
    if (!bar_) bar_.emplace();
    // A play with no set end fills the bar once a minute.
    const auto minute = static_cast<uint64_t>(std::ceil(60 * pulse_hz_));
    const uint64_t total = progress.planned_pulses > 0 ? progress.planned_pulses : minute;
    bar_->show((progress.saved.pulses - 1) % total + 1, total,
               fmt::format("{:.1f} s, {:.1f} M events saved",
                           static_cast<double>(progress.saved.pulses) / pulse_hz_,
                           static_cast<double>(progress.saved.events) / 1e6));
  }

  void clear_bar() { bar_.reset(); }

 private:
  static void warn(const Progress& progress) {
    if (progress.behind >= kWorthSaying) {
      fmt::print(stderr, "halvard: the generator is {:.1f} s behind real time\n",
                 to_seconds(progress.behind));
    }
    if (!progress.trouble.empty()) fmt::print(stderr, "halvard: waiting: {}\n", progress.trouble);
  }

  double pulse_hz_;
  bool wants_bar_;
  std::optional<ProgressBar> bar_;
  bool run_told_ = false;
  Instant quiet_until_;
};

int play(const cluster::Cluster& cluster, const generator::Options& options, bool bar) {
  shell::retain_freed_memory(kRetainedBytes);
  shell::allow_many_files();
  const std::atomic<bool>& interrupted = catch_interrupts();
  const double pulse_hz = cluster.facility.instrument(options.instrument).pulse_hz;
  Narrator narrator(pulse_hz, bar || isatty(STDERR_FILENO) != 0);
  const Progress end = generator::generate(cluster, options, [&](const Progress& progress) {
    narrator.tell(progress);
    return !interrupted;
  });
  narrator.clear_bar();
  const double seconds = static_cast<double>(end.saved.pulses) / pulse_hz;
  fmt::print(stderr, "Saved {} events in {} pulses from pulse {}: {:.4g} M events/s.\n",
             end.saved.events, end.saved.pulses, end.first_pulse,
             seconds > 0 ? static_cast<double>(end.saved.events) / seconds / 1e6 : 0);
  if (end.most_behind >= kWorthSaying) {
    fmt::print(stderr, "The generator fell behind real time, by up to {:.1f} s.\n",
               to_seconds(end.most_behind));
  }
  if (end.switches > 0) fmt::print(stderr, "Sources changed ingest {} times.\n", end.switches);
  return 0;
}

/// `CLI::Range` lets NaN through.
CLI::Validator between(double least, double most) {
  return {[=](const std::string& text) {
            double value = 0;
            const bool good =
                CLI::detail::lexical_cast(text, value) && value >= least && value <= most;
            return good ? "" : fmt::format("{} is not a number from {} to {}", text, least, most);
          },
          ""};
}

void define_traffic(CLI::App& command, generator::Traffic& traffic) {
  const std::map<std::string, double> units{{"k", 1e3}, {"M", 1e6}, {"G", 1e9}};
  command
      .add_option("--rate", traffic.rate, "Mean events a second, such as 40M or 250k (default 1M)")
      ->transform(CLI::AsNumberWithUnit(units).description(""))
      ->check(between(0, 1e10));
  command.add_option("--seed", traffic.seed, "The same seed plays the same events (default 1)");
  command.add_option(
      "--sample", traffic.sample,
      fmt::format("Play the physics of one of: {}", fmt::join(generator::sample_names(), ", ")));
  command.add_option("--angle", traffic.angle, "A film's angle to the beam (default 0.8 degrees)")
      ->check(between(-45, 45));
  const auto shape = [&](const char* name, auto& value, double least, double most,
                         const char* help) {
    command.add_option(name, value, help)->check(between(least, most))->group("Traffic");
  };
  shape("--hot-bank", traffic.hot_bank, 0, 1, "One bank's share (default: twice another's)");
  shape("--hot-bank-seconds", traffic.hot_bank_seconds, 1e-3, 1e9,
        "How often another bank becomes the hot one (default: never)");
  shape("--skew", traffic.skew, 0, 4, "How unequal the other banks are, such as 1 (default 0)");
  shape("--hot-strip", traffic.hot_strip, 0, 1, "The share of one strip of pixels (default 0)");
  shape("--hot-pixel", traffic.hot_pixel, 0, 1, "One pixel's share (default 0)");
  shape("--prompt", traffic.prompt, 0, 1, "The share in a pulse's first 50 us (default 0.002)");
  shape("--burst", traffic.burst, 1, 100, "How much stronger two pulses a second are (default 1)");
}

void define_packets(CLI::App& command, const std::shared_ptr<generator::Options>& options) {
  const auto set = [options](const std::vector<size_t>& sizes) {
    const auto [least, most] = std::ranges::minmax(sizes);
    options->packets = {least, most};
  };
  command
      .add_option_function<std::vector<size_t>>(
          "--packets", set,
          "Events in a packet, such as 4000 or 1000,12000 (default: whole pulses)")
      ->type_name("LEAST[,MOST]")
      ->delimiter(',')
      ->expected(1, 2)
      ->allow_extra_args(false)
      ->check(between(1, kMaxBatchEvents))
      ->group("Traffic");
}

Action define_generate(CLI::App& command) {
  const auto options = std::make_shared<generator::Options>();
  const auto bar = std::make_shared<bool>(false);
  command.add_option("instrument", options->instrument, "The instrument to play")->required();
  define_traffic(command, options->traffic);
  define_packets(command, options);
  command
      .add_option("--seconds", options->seconds, "How long to play (default: until interrupted)")
      ->check(between(1e-3, 1e9));
  auto* run = command.add_flag("--run", options->run, "Put exactly these pulses in a new run");
  command.add_option("--title", options->title, "That run's title")->needs(run);
  command
      .add_option("--lead-in", options->lead_in_seconds,
                  "Seconds of beam before that run, so that slow neutrons are already on their way")
      ->check(between(0, 60))
      ->needs(run);
  command.add_option("--ledger", options->ledger, "Write a JSON line for each acknowledged pulse");
  command.add_option("--events-out", options->events_out, "Write every event as it is sent");
  command.add_flag("--displace", options->displace, "Take the places of live sources");
  command.add_flag("--progress", *bar, "Show progress even if standard error is no terminal");

  const char* sharing = "Sharing an instrument between generators";
  command.add_option("--sources", options->sources, "Play only these, such as timing,bank1")
      ->delimiter(',')
      ->allow_extra_args(false)
      ->group(sharing);
  command
      .add_option_function<uint64_t>(
          "--first-pulse", [options](uint64_t pulse) { options->first_pulse = Pulse{pulse}; },
          "The first pulse's ID")
      ->check(between(0, static_cast<double>(kPulseLimit.value) / 2))
      ->group(sharing);
  command
      .add_option_function<double>(
          "--start-at",
          [options](double seconds) { options->start_ns = std::llround(seconds * 1e9); },
          "When the first pulse begins, in seconds since 1970")
      ->check(between(1e9, 8e9))
      ->group(sharing);
  return [options, bar, load = cluster_option(command)] { return play(load(), *options, *bar); };
}

const Subcommand kGenerate("generate", "Play an instrument's sources in real time",
                           define_generate);

}  // namespace
}  // namespace halvard::cli
