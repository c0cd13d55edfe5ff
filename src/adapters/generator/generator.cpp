#include "adapters/generator/generator.hpp"

#include <algorithm>
#include <cmath>
#include <future>
#include <numeric>

#include "adapters/generator/player.hpp"
#include "base/error.hpp"
#include "base/wall_clock.hpp"
#include "model/instrument/joining.hpp"
#include "sdk/client/send_command.hpp"

namespace halvard::generator {
namespace {

/// Where pulse IDs start on an instrument that has had none. They need more than 32 bits on
/// purpose.
constexpr Pulse kFirstPulseEver{9'100'000'000};
constexpr Duration kHeadStart = 30ms;
constexpr Duration kWatchInterval = 200ms;
/// How long a play that is ending early waits for its last acknowledgements.
constexpr Duration kWindDown = 5s;
constexpr double kMaxPulseEvents = 2e8;

std::optional<uint64_t> plus(std::optional<uint64_t> pulses, uint64_t more) {
  return pulses ? std::optional(*pulses + more) : std::nullopt;
}

std::vector<SourceIndex> chosen_sources(const Instrument& instrument, const Options& options) {
  for (const std::string& name : options.sources) {
    if (auto cause = check_source_name(instrument, name)) throw Error("{}", *cause);
  }
  std::vector<SourceIndex> chosen;
  for (SourceIndex source = 0; source < instrument.sources.size(); ++source) {
    if (options.sources.empty() ||
        std::ranges::count(options.sources, instrument.sources[source].name) > 0) {
      chosen.push_back(source);
    }
  }
  if (chosen.front() != kTimingSource &&
      (!options.first_pulse || !options.start_ns || options.run)) {
    throw Error(
        "a generator that does not play timing needs the --first-pulse and --start-at of the one "
        "that does, and leaves --run to it");
  }
  return chosen;
}

std::optional<uint64_t> count_pulses(const Instrument& instrument, const Options& options) {
  if (!(options.traffic.rate * options.traffic.burst / instrument.pulse_hz <= kMaxPulseEvents)) {
    throw Error("that rate would put over {:g} events in one pulse", kMaxPulseEvents);
  }
  if (options.traffic.hot_pixel + options.traffic.hot_strip > 1) {
    throw Error("the hot pixel and the hot strip would have more than all the events");
  }
  if (!options.seconds) return std::nullopt;
  return std::max<uint64_t>(1, std::llround(*options.seconds * instrument.pulse_hz));
}

void check_first_pulse(const Options& options, Pulse untouched) {
  if (options.first_pulse && *options.first_pulse < untouched && !options.start_ns) {
    throw Error("pulse {} has passed: the next possible one is {}", *options.first_pulse,
                untouched);
  }
}

source::Vacancy find_vacancy(const cluster::Cluster& cluster, const Instrument& instrument,
                             const std::vector<SourceIndex>& sources, const Options& options) {
  source::Vacancy vacancy(cluster, instrument,
                          {sources, options.displace, options.run, options.first_pulse});
  check_first_pulse(options, vacancy.untouched());
  return vacancy;
}

class Play {
 public:
  Play(const cluster::Cluster& cluster, const Options& options,
       const std::function<bool(const Progress&)>& watch)
      : cluster_(cluster),
        options_(options),
        watch_(watch),
        instrument_(cluster.instrument_to_send(options.instrument)),
        sources_(chosen_sources(instrument_, options)),
        lead_in_(std::llround(options.lead_in_seconds * instrument_.pulse_hz)),
        pulses_(plus(count_pulses(instrument_, options), lead_in_)),
        scene_(instrument_, options.traffic, pulses_),
        vacancy_(find_vacancy(cluster, instrument_, sources_, options)),
        ledger_(sources_.size(), options.ledger, options.events_out) {}

  Progress run() {
    progress_.planned_pulses = pulses_.value_or(0);
    try {
      join();
      prepare();
    } catch (const Error&) {
      leave();
      throw;
    }
    Schedule schedule(instrument_.pulse_hz, progress_.first_pulse,
                      options_.start_ns.value_or(system_ns() + kHeadStart.count()),
                      pulses_.value_or(UINT64_MAX));
    const std::optional<std::string> failure = perform(schedule);
    if (options_.run && schedule.pulses() != pulses_ && !abandoned_) stop_run(schedule.pulses());
    if (failure) throw Error("{}{}", *failure, losses());
    return progress_;
  }

 private:
  void join() {
    std::vector<std::future<std::unique_ptr<Player>>> joining;
    for (const SourceIndex source : sources_) {
      joining.push_back(std::async(std::launch::async, [this, source] {
        return std::make_unique<Player>(cluster_, scene_, source, ledger_, vacancy_,
                                        options_.packets);
      }));
    }
    std::exception_ptr failure;
    for (auto& player : joining) {
      try {
        players_.push_back(player.get());
      } catch (const Error&) {
        if (!failure) failure = std::current_exception();
      }
    }
    if (failure) std::rethrow_exception(failure);
  }

  /// So that no window waits for sources that will play nothing.
  void leave() {
    for (const auto& player : players_) player->leave();
  }

  void prepare() {
    Pulse& first = progress_.first_pulse;
    for (const auto& player : players_) first = std::max(first, player->untouched());
    check_first_pulse(options_, first);
    if (first == Pulse{}) first = kFirstPulseEver;
    const uint64_t length = instrument_.window_pulses;
    first = options_.first_pulse.value_or(first + (length - first.value % length) % length);
    jump();
    if (!options_.run) return;

    // If an earlier generator was killed, its run keeps the pulses that were planned for it.
    const CommandReply started =
        command({.kind = Command::Kind::kStartRun,
                 .at = lead_in_ > 0 ? first + lead_in_ : options_.first_pulse,
                 .name = options_.title});
    if (!started.error.empty()) throw Error("cannot start a run: {}", started.error);
    progress_.run = started.run;
    if (std::exchange(first, started.at - lead_in_) != started.at - lead_in_) jump();
    if (pulses_) stop_run(*pulses_);
  }

  void jump() {
    for (const auto& player : players_) player->jump_to(progress_.first_pulse);
    for (const auto& player : players_) {
      while (!player->source().flush(kWatchInterval)) {
        if (!watch_({.trouble = player->source().trouble()})) throw Error("interrupted");
      }
    }
  }

  /// A refusal means that someone else has stopped the run, which they may.
  void stop_run(uint64_t pulses) {
    const CommandReply stopped = command({.kind = Command::Kind::kStopRun,
                                          .at = progress_.first_pulse + pulses,
                                          .run = progress_.run});
    if (stopped.in_doubt) throw Error("cannot stop run {}: {}", progress_.run, stopped.error);
  }

  CommandReply command(Command command) const {
    return send_command(cluster_, instrument_, "generator", std::move(command));
  }

  /// Returns the first failure.
  std::optional<std::string> perform(Schedule& schedule) {
    std::vector<std::future<void>> playing;
    for (const auto& player : players_) {
      playing.push_back(std::async(std::launch::async, [&] { player->play(schedule); }));
    }
    std::optional<std::string> failure;
    std::optional<Instant> give_up_at;
    while (!playing.empty()) {
      const Instant now = std::chrono::steady_clock::now();
      if ((!report() || failure) && !give_up_at) {
        schedule.cut_short();
        give_up_at = now + kWindDown + instrument_.close_delay;
      }
      if (give_up_at && now > *give_up_at && !std::exchange(abandoned_, true)) {
        for (const auto& player : players_) player->abandon("gave up waiting for the cluster");
      }
      playing.front().wait_for(kWatchInterval);
      std::erase_if(playing, [&](std::future<void>& player) {
        if (player.wait_for(0s) != std::future_status::ready) return false;
        try {
          player.get();
        } catch (const Error& error) {
          if (!failure) failure = error.what();
        }
        return true;
      });
    }
    report();
    return failure;
  }

  bool report() {
    progress_.saved = ledger_.tally();
    progress_.behind = {};
    progress_.switches = 0;
    progress_.trouble.clear();
    for (const auto& player : players_) {
      progress_.behind = std::max(progress_.behind, player->lateness());
      progress_.most_behind = std::max(progress_.most_behind, player->most_lateness());
      progress_.switches += player->source().totals().switches;
      if (progress_.trouble.empty() && player->waiting() > 1s) {
        progress_.trouble = player->source().trouble();
      }
    }
    progress_.most_behind = std::max(progress_.most_behind, progress_.behind);
    return watch_(progress_);
  }

  std::string losses() const {
    uint64_t events = 0;
    for (const auto& player : players_) events += player->source().totals().lost_events;
    return events == 0 ? "" : fmt::format("; {} events were not acknowledged", events);
  }

  const cluster::Cluster& cluster_;
  const Options& options_;
  const std::function<bool(const Progress&)>& watch_;
  const Instrument instrument_;
  const std::vector<SourceIndex> sources_;
  const uint64_t lead_in_;
  /// With the lead-in.
  const std::optional<uint64_t> pulses_;
  const Scene scene_;
  /// It comes before the ledger, which empties its files.
  const source::Vacancy vacancy_;
  Ledger ledger_;
  std::vector<std::unique_ptr<Player>> players_;
  Progress progress_;
  bool abandoned_ = false;
};

}  // namespace

Progress generate(const cluster::Cluster& cluster, const Options& options,
                  const std::function<bool(const Progress&)>& watch) {
  return Play(cluster, options, watch).run();
}

}  // namespace halvard::generator
