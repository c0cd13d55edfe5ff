// Sources of readings in a storm of faults, judged against what each really sent, and when.
// HALVARD_SEEDS=FIRST:COUNT runs other seeds.

#include <gtest/gtest.h>

#include <cstdlib>
#include <list>
#include <sstream>

#include "ingest/rig.hpp"
#include "sdk/source/spooled_core.hpp"
#include "sdk/source/time_watermarks.hpp"
#include "source/memory_spool.hpp"

namespace halvard::sim {
namespace {

constexpr Duration kStormPeriod{16'666'667};

/// A program on a machine of its own.
struct StormProgram {
  std::string name;
  bool spools = false;
  World::Clocks clocks;
  SpoolFiles files;
  Era files_era = 0;
  Env* env = nullptr;
  std::optional<Standing> standing;
  Instant joined_at;
  bool is_over = false;
  bool is_paused = false;
  /// What it was given while it was paused.
  std::vector<Batch> unread;
};

struct SentReading {
  std::string source;
  Instant at;
  /// With its era, if the source stated it.
  std::optional<Pulse> stated;
  bool is_acknowledged = false;
  int times_listed = 0;
};

/// What a storm has exercised.
using StormTally = std::map<std::string, uint64_t>;

class PlacingStorm {
 public:
  PlacingStorm(uint64_t seed, StormTally& tally)
      : tally_(tally),
        rig_(seed, 2 + (seed % 2),
             [](Instrument& instrument) {
               for (const char* name : {"spooled", "piped", "shared", "stating"}) {
                 SourceSpec& spec = instrument.sources.emplace_back(name, SourceKind::kSensors);
                 spec.sensors = {{name}};
                 spec.shares_timing_clock = spec.name == "shared";
               }
             }),
        declares_at_end_(world_.below(2) == 0) {
    for (const Address& ingest : rig_.ingests) reboot_ingest(ingest);
    for (const char* name : {"timing", "sensors", "spooled", "piped", "shared", "stating"}) {
      StormProgram& program = programs_.emplace_back(name);
      program.spools = program.name == "spooled" || program.name == "shared" ||
                       (program.name == "timing" && world_.below(2) == 0);
      boot(program);
      if (program.name != "timing" && program.name != "shared") set_wall(program, wild_error());
      world_.add(name, [this, &program](Env& env) { return start(program, env); });
    }
    beat();
    for (StormProgram& program : programs_) {
      if (&program != &timing() && program.name != "stating") read_now_and_then(program);
    }
  }

  void run() {
    // Its first readings are from before it has joined.
    world_.cut("spooled", "*");
    world_.run_for(1s);
    calm();
    world_.run_for(1s);
    for (int round = 0; round < 8; ++round) {
      for (uint64_t faults = 1 + world_.below(3); faults > 0; --faults) {
        strike();
        world_.run_for(world_.between(10ms, 2s));
      }
      calm();
      world_.run_for(world_.between(100ms, 3s));
    }
    is_reading_ = false;
    for (int second = 0; second < 15; ++second) {
      calm();
      world_.run_for(1s);
    }
    judge();
  }

 private:
  struct TruePulse {
    /// With its era.
    Pulse pulse;
    Instant began;
  };

  StormProgram& timing() { return programs_.front(); }
  SourceCore* core_of(const StormProgram& program) { return world_.find<SourceCore>(program.name); }

  World::Clocks new_clocks(Duration wall_error) {
    return {world_.random()() | 1, wall_error, world_.between(0s, 1'000'000s),
            static_cast<int64_t>(world_.below(161)) - 80};
  }

  /// An error within a period is believed, as the manual says.
  Duration wild_error() {
    const Duration most = std::array<Duration, 3>{200ms, 5s, 4000s}[world_.below(3)];
    return world_.between(45ms, most) * (world_.below(2) == 0 ? 1 : -1);
  }

  void set_wall(StormProgram& program, Duration error) {
    program.clocks.wall_error = error;
    world_.set_clocks(program.name, program.clocks);
  }

  void boot(StormProgram& program) {
    program.clocks = new_clocks(program.clocks.wall_error);
    program.files.identity.clock_offset_ns.reset();
    world_.set_clocks(program.name, program.clocks);
  }

  void reboot_ingest(const Address& ingest) {
    world_.kill(ingest, true);
    world_.set_clocks(ingest, new_clocks(wild_error()));
    world_.restart(ingest);
  }

  std::shared_ptr<void> start(StormProgram& program, Env& env) {
    program.env = &env;
    program.standing.reset();
    program.is_over = program.is_paused = false;
    program.unread.clear();
    if (std::exchange(program.files_era, era_) != era_) {
      program.files = {.identity = {.id = world_.random()() | 1}};
    }
    numbers_[program.name].clear();
    const SourceOptions options{.name = program.name,
                                .ingests = rig_.ingests,
                                .follow_timing = &program != &timing() && program.name != "stating",
                                .has_backlog = [&program] { return !program.unread.empty(); }};
    const SourceEvents events{
        [this, &program](const Standing& standing) {
          program.standing = standing;
          program.joined_at = world_.now();
        },
        [this, &program](const Outcome& outcome) {
          const auto& numbers = numbers_[program.name];
          if (outcome.fate == Outcome::kSaved && numbers.contains(outcome.number)) {
            sent_[numbers.at(outcome.number)].is_acknowledged = true;
          }
        },
        [&program](const std::string& /*reason*/) {
          program.is_over = true;
          program.files_era = kLastEra;
        }};
    if (!program.spools) return std::shared_ptr(make_source_core(env, options, events));
    const auto kind =
        &program == &timing() ? source::SpoolOptions::kTiming : source::SpoolOptions::kReadings;
    return std::shared_ptr<SourceCore>(source::make_spooled_core(
        env, std::make_shared<MemorySpool>(program.files), {4 << 20, kind}, options, events));
  }

  void give(StormProgram& program, Batch batch) {
    if (core_of(program) == nullptr || program.is_over) return;
    if (program.is_paused) return program.unread.push_back(std::move(batch));
    const auto index = batch.readings.empty() ? -1 : batch.readings[0].value;
    const uint64_t number = core_of(program)->send(std::move(batch));
    if (index >= 0) numbers_[program.name][number] = static_cast<size_t>(index);
  }

  Reading take_reading(const StormProgram& program, std::optional<Pulse> stated = {}) {
    sent_.push_back({program.name, world_.now(), stated});
    return {{id_of(stated.value_or(Pulse{}))},
            program.name == "sensors" ? "temperature" : program.name,
            static_cast<double>(sent_.size() - 1)};
  }

  void read_now_and_then(StormProgram& program) {
    world_.after(world_.between(1ms, 150ms), [this, &program] {
      read_now_and_then(program);
      // A reading from before a join is late, whatever its clock.
      const bool has_joined = program.standing && world_.now() - program.joined_at > kStormPeriod;
      if (!is_reading_ || core_of(program) == nullptr) return;
      if (program.name == "shared" && !has_joined) return;
      Batch batch{.readings = {take_reading(program)}};
      if (program.name != "piped") batch.taken = source::moment_at(*program.env);
      give(program, std::move(batch));
    });
  }

  /// One period of the beam.
  void beat() {
    world_.after(kStormPeriod, [this] { beat(); });
    while (!untold_.empty() && !timing_stalls_ &&
           world_.now() >= untold_.front().began + kStormPeriod + lateness_) {
      declare();
    }
    if (world_.now() < stands_until_) return;
    const Pulse pulse = std::exchange(next_pulse_, next_pulse_ + 1);
    beam_.push_back({in_era(era_, pulse), world_.now()});
    if (!shares_beam_ || pulse.value % 5 != 0) untold_.push_back(beam_.back());
    if (!declares_at_end_ && !timing_stalls_ && lateness_ == Duration{} && untold_.size() == 1) {
      declare();
    }
    StormProgram& stating = programs_.back();
    if (stating.standing && stating.standing->era == era_ && pulse >= stating.standing->closed) {
      Batch batch{.closed = pulse + 1, .jump = true};
      if (is_reading_ && world_.below(5) == 0) {
        batch.readings = {take_reading(stating, beam_.back().pulse)};
      }
      give(stating, std::move(batch));
    }
  }

  void declare() {
    const Pulse pulse{id_of(untold_.front().pulse)};
    const Duration time = untold_.front().began.time_since_epoch() + World::kWallOffset;
    untold_.pop_front();
    give(timing(), {.pulses = {{pulse, time.count()}}, .closed = pulse + 1, .jump = true});
  }

  void restart_timing() {
    calm();
    world_.kill("timing");
    untold_.clear();
    stands_until_ = Instant::max();
    ASSERT_EQ(rig_.command({.kind = Command::Kind::kRestartTiming}).error, "");
    ++era_;
    next_pulse_ = {1 + world_.below(2000)};
    stands_until_ = world_.now() + world_.between(0s, 3s);
  }

  void strike_timing() {
    // Lateness and a wrong clock on timing's machine can cancel out, so it has one at a time.
    const bool is_prompt = !timing_stalls_ && lateness_ == Duration{} && untold_.size() <= 1;
    const bool is_right = timing().clocks.wall_error == Duration{};
    const uint64_t fault = world_.below(8);
    if (fault == 0 && is_right) note("timing stalls"), timing_stalls_ = true;
    if (fault == 1 && is_right) note("timing lingers"), lateness_ = world_.between(30ms, 2s);
    if (fault == 2 && is_prompt) note("timing's clock leaps"), set_wall(timing(), wild_error());
    if (fault == 3) note("IDs jump"), next_pulse_ = next_pulse_ + world_.below(100'000);
    if (fault == 4) note("IDs are skipped"), shares_beam_ = !shares_beam_;
    if (fault == 5) note("timing restarts"), restart_timing();
    if (fault >= 6) note("the beam stops"), stands_until_ = world_.now() + world_.between(1ms, 4s);
    if (fault == 7 && is_prompt) {
      world_.run_for(2 * kStormPeriod);
      sign_off(timing());
    }
  }

  void sign_off(StormProgram& program) {
    note("a sign-off");
    give(program, {.sign_off = true});
    program.is_over = true;
  }

  void strike() {
    StormProgram& program = *std::next(programs_.begin(), world_.below(programs_.size()));
    const bool is_timing = &program == &timing();
    const Address& ingest = rig_.ingests[world_.below(rig_.ingests.size())];
    const uint64_t fault = world_.below(16);
    if (fault <= 1) note("a kill"), world_.kill(program.name, fault == 1);
    if (fault == 1) note("a reboot"), boot(program);
    if (fault == 2 || fault == 3) {
      note("a cut");
      world_.cut(program.name, "*");
      world_.cut("*", program.name);
    }
    for (int boots = 0; fault == 3 && boots < 2; ++boots) {
      world_.kill(program.name, true);
      boot(program);
      world_.restart(program.name);
      world_.run_for(world_.between(300ms, 1s));
    }
    if (fault == 4 && !is_timing && core_of(program) != nullptr && !program.is_paused) {
      note("a pause");
      world_.set_paused(program.name, program.is_paused = true);
      if (program.name == "piped") pipe_was_empty_at_ = world_.now();
    }
    if (fault == 5 && !is_timing && program.name != "shared") {
      note("a clock leaps");
      set_wall(program, wild_error());
    }
    if (fault == 6 && !is_timing) sign_off(program);
    if (fault == 7) note("an ingest reboots"), reboot_ingest(ingest);
    for (const Address& each : rig_.ingests) {
      if (fault == 8) reboot_ingest(each);
    }
    if (fault == 9) note("an ingest pauses"), world_.set_paused(ingest, true);
    if (fault == 10) note("an ingest is slow"), world_.set_slow(ingest, 100ms);
    for (size_t node = 0; fault == 11 && node < rig_.logs.size(); ++node) {
      world_.set_paused(rig_.logs.address(node), true);
    }
    if (fault >= 12) strike_timing();
  }

  void calm() {
    timing_stalls_ = false;
    lateness_ = {};
    set_wall(timing(), {});
    for (const StormProgram& program : programs_) {
      if (program.is_over) world_.kill(program.name);
    }
    world_.heal();
    for (StormProgram& program : programs_) {
      program.is_paused = false;
      for (Batch& batch : std::exchange(program.unread, {})) {
        if (program.name == "piped") {
          batch.taken = source::moment_at(*program.env);
          batch.taken->leeway_ns = (world_.now() - pipe_was_empty_at_).count() * 1001 / 1000;
        }
        give(program, std::move(batch));
      }
    }
  }

  void note(const std::string& what) { ++tally_[what]; }

  /// The pulses that a reading is rightly said to be of. While the beam stands, those are the IDs
  /// after the last pulse, up to the next.
  PulseRange truth_of(const SentReading& sent) const {
    if (sent.stated) return {*sent.stated, *sent.stated + 1};
    const auto next = std::ranges::upper_bound(beam_, sent.at, {}, &TruePulse::began);
    if (next == beam_.begin()) return {{}, next->pulse + 1};
    const TruePulse& last = *std::prev(next);
    if (sent.at < last.began + kStormPeriod) return {last.pulse, last.pulse + 1};
    // Nobody can tell where IDs that were never declared end and a stop begins.
    return {last.pulse + (window_of(last.pulse).pulses.empty() ? 0 : 1), next->pulse + 1};
  }

  const Window& window_of(Pulse pulse) const {
    return *std::ranges::upper_bound(windows_, pulse, {}, &Window::end);
  }

  void judge(const Reading& reading, SentReading& sent) {
    const PulseRange truth = truth_of(sent);
    SCOPED_TRACE(
        fmt::format("{} at {} s, of {} to {} in era {}, is at {} in era {}, marked {}, "
                    "from {} to {}",
                    sent.source, to_seconds(sent.at.time_since_epoch()), truth.begin, truth.end - 1,
                    era_of(truth.begin), reading.pulse, era_of(reading.pulse),
                    static_cast<int>(reading.placement), reading.earliest, reading.latest));
    ++sent.times_listed;
    note(std::array{"exact", "estimated", "late", "unplaced"}.at(
        static_cast<int>(reading.placement)));
    const auto holds_truth = [&](Pulse begin, Pulse end) {
      return begin < truth.end && truth.begin < end;
    };
    if (reading.placement == Placing::kExact) {
      const Window& window = window_of(reading.pulse);
      EXPECT_TRUE(holds_truth(window.begin, window.end));
      if (sent.source == "shared" && !window.pulses.empty()) {
        EXPECT_TRUE(truth.contains(reading.pulse));
      }
      return;
    }
    // No clock helps a reading from after the last pulse that an era's timing got to declare.
    const bool is_past_era = id_of(window_of(truth.begin).end) == 0;
    EXPECT_TRUE(!sent.stated && (sent.source != "shared" || is_past_era));
    if (reading.placement == Placing::kUnplaced) return;
    const bool has_floor = id_of(reading.earliest) != 0;
    const bool has_ceiling = id_of(reading.latest + 1) != 0;
    note(has_floor && has_ceiling ? "a closed range" : "an open range");
    EXPECT_TRUE(holds_truth(has_floor ? reading.earliest : Pulse{},
                            has_ceiling ? reading.latest + 1 : Pulse::max()));
  }

  void judge() {
    windows_ = rig_.windows();
    for (const StormProgram& program : programs_) {
      Pulse closed;
      for (const Seen& seen : rig_.stream(program.name)) {
        for (const Reading& reading : seen.record.readings) {
          ASSERT_GE(reading.pulse, closed) << "its window was complete without it";
          judge(reading, sent_.at(static_cast<size_t>(reading.value)));
          if (testing::Test::HasFailure()) return;
        }
        closed = seen.record.closed;
      }
      EXPECT_GE(closed + 18, windows_.back().end) << program.name << " holds windows up";
    }
    for (const SentReading& sent : sent_) {
      ASSERT_LE(sent.times_listed, 1);
      ASSERT_GE(sent.times_listed, sent.is_acknowledged ? 1 : 0)
          << sent.source << " at " << to_seconds(sent.at.time_since_epoch());
    }
  }

  StormTally& tally_;
  std::list<StormProgram> programs_;
  std::vector<SentReading> sent_;
  /// For each source's present life, which reading each batch holds.
  std::map<std::string, std::map<uint64_t, size_t>> numbers_;
  IngestRig rig_;
  World& world_ = rig_.world;
  bool is_reading_ = true;
  Instant pipe_was_empty_at_;

  std::vector<TruePulse> beam_;
  Era era_ = 0;
  Pulse next_pulse_{960'000};
  Instant stands_until_;
  /// Every fifth pulse goes to another target.
  bool shares_beam_ = false;
  /// The pulses that timing's program has yet to give, and what holds it up unbeknown to it.
  std::deque<TruePulse> untold_;
  bool declares_at_end_;
  bool timing_stalls_ = false;
  Duration lateness_{};
  std::vector<Window> windows_;
};

TEST(AStormOfSources, FindsALateReadingOfAnUndeclaredPulseWithinItsRange) {
  StormTally tally;
  PlacingStorm(154, tally).run();
}

TEST(AStormOfSources, LeavesEveryReadingInItsOwnWindowOrInItsMarkedRange) {
  uint64_t first = 0;
  uint64_t count = 18;
  if (const char* text = std::getenv("HALVARD_SEEDS")) {
    char colon = 0;
    std::istringstream(text) >> first >> colon >> count;
  }
  StormTally tally;
  // One mark is rare, so further seeds are run until it has occurred too.
  for (uint64_t seed = first; seed < first + count + 30; ++seed) {
    if (seed >= first + count && tally.size() == 22) break;
    SCOPED_TRACE(fmt::format("seed {}", seed));
    PlacingStorm(seed, tally).run();
    if (HasFailure()) return;
  }
  for (const auto& [what, times] : tally) fmt::print("{}: {}\n", what, times);
  EXPECT_EQ(tally.size(), 22U) << "some fault or mark never occurred";
  EXPECT_GT(tally["exact"], 5 * tally["estimated"]) << "marking everything is no answer";
}

}  // namespace
}  // namespace halvard::sim
