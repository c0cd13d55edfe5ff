// Which pulses readings are given, against when they were really taken.

#include <gmock/gmock.h>

#include "ingest/rig.hpp"
#include "sdk/source/spooled_core.hpp"
#include "sdk/source/time_watermarks.hpp"
#include "source/memory_spool.hpp"

namespace halvard::sim {
namespace {

using testing::HasSubstr;

constexpr uint64_t kFirst = 960'000;

/// A timing system in real time, and a thermometer whose every value is the pulse under way.
class Thermometer {
 public:
  explicit Thermometer(double pulse_hz = 60, uint32_t window_pulses = 6, uint64_t seed = 1,
                       bool shares_clock = false)
      : rig(seed, 2,
            [&](Instrument& instrument) {
              instrument.pulse_hz = pulse_hz;
              instrument.window_pulses = window_pulses;
              instrument.barrier_pulses = 10 * window_pulses;
              instrument.sources.back().shares_timing_clock = shares_clock;
            }),
        period_(static_cast<int64_t>(1e9 / pulse_hz)),
        timing_([&] {
          for (const char* life : {"timing-0", "timing-1"}) rig.world.set_clocks(life, {.name = 2});
          if (shares_clock) rig.world.set_clocks("thermometer", {.name = 4});
          return &rig.connect("timing");
        }()),
        began_(rig.world.now()) {
    declare(0);
    rig.world.run_for(2s);
  }

  void start(bool spooled = false) {
    spooled_ = spooled;
    if (std::exchange(started_, true)) return rig.world.restart("thermometer");
    rig.world.add("thermometer", [this](Env& env) -> std::shared_ptr<void> {
      env_ = &env;
      SourceOptions options{
          .name = "sensors", .ingests = rig.ingests, .has_backlog = [this] { return has_input; }};
      SourceEvents events{.on_outcome =
                              [this](const Outcome& outcome) {
                                EXPECT_EQ(outcome.reason, "");
                                ++outcomes;
                              },
                          .on_failed = [this](const std::string& reason) { failure = reason; }};
      if (!spooled_) return std::shared_ptr(make_source_core(env, options, events));
      return std::shared_ptr<SourceCore>(
          source::make_spooled_core(env, std::make_shared<MemorySpool>(files),
                                    {1 << 20, source::SpoolOptions::kReadings}, options, events));
    });
    rig.world.run_for(1us);
  }

  SourceCore& core() { return *rig.world.find<SourceCore>("thermometer"); }
  uint64_t now() const {
    const uint64_t periods = (rig.world.now() - began_) / period_;
    return id_in(periods >= stop_from_ && periods < stop_until_ ? stop_from_ - 1 : periods);
  }

  /// From the next pulse, timing stands for so many periods, and goes on `jump` IDs further.
  void stop_timing(uint64_t periods, uint64_t jump) {
    stop_from_ = (rig.world.now() - began_) / period_ + 1;
    stop_until_ = stop_from_ + periods;
    jump_ = jump;
  }

  void read(int times, Duration interval, size_t at_once = 1) {
    for (; times > 0; --times) {
      const Reading reading{.name = "temperature", .value = static_cast<double>(now())};
      core().send({.readings = std::vector(at_once, reading)});
      taken_ += at_once;
      rig.world.run_for(interval);
    }
  }

  int64_t wall_ns() const { return source::moment_at(*env_).wall_ns; }

  void give(const Reading& reading, Duration age) {
    core().send({.readings = {reading}, .taken = source::moment_at(*env_, env_->now() - age)});
    ++taken_;
  }

  /// Pauses the source for as long as `meanwhile` takes. It then gets what `queue` took.
  void pause(const std::function<void()>& meanwhile) {
    rig.world.set_paused("thermometer", true);
    has_input = true;
    meanwhile();
    rig.world.set_paused("thermometer", false);
    rig.world.run_for(1ms);
    for (const auto& [reading, at] : std::exchange(queued_, {}))
      give(reading, rig.world.now() - at);
    has_input = false;
  }

  void queue(int times, Duration interval) {
    for (; times > 0; --times) {
      queued_.emplace_back(Reading{.name = "temperature", .value = static_cast<double>(now())},
                           rig.world.now());
      rig.world.run_for(interval);
    }
  }

  /// Waits until so much of a window has passed.
  void wait_for_phase(double part) {
    const Duration window = period_ * rig.instrument.window_pulses;
    const Duration wanted = std::chrono::duration_cast<Duration>(window * part);
    rig.world.run_for((wanted + window - (rig.world.now() - began_) % window) % window);
  }

  /// Requires every reading to be placed, within `error` pulses.
  void expect_placed_within(double error) {
    rig.world.run_for(4s + rig.instrument.window_period());
    size_t saved = 0;
    for (const Seen& seen : rig.stream("sensors")) {
      for (const Reading& reading : seen.record.readings) {
        ASSERT_NEAR(static_cast<double>(reading.pulse.value), reading.value, error);
        ++saved;
      }
    }
    EXPECT_EQ(saved, taken_);
  }

  /// Requires every reading to be placed: in its own window, or with a range that holds its pulse.
  /// Returns how many are marked.
  size_t expect_honest() {
    rig.world.run_for(4s + rig.instrument.window_period());
    size_t marked = 0;
    for (const Reading& reading : readings()) {
      const Pulse truth{static_cast<uint64_t>(reading.value)};
      if (reading.placement == Placing::kExact) {
        const uint32_t window = rig.instrument.window_pulses;
        EXPECT_EQ(round_down(reading.pulse, window).value, round_down(truth, window).value);
      } else {
        ++marked;
        EXPECT_LE(reading.earliest.value, truth.value);
        EXPECT_GE(reading.latest.value, truth.value);
      }
    }
    EXPECT_EQ(unplaced(), 0);
    EXPECT_EQ(silently_outdated(), 0);
    return marked;
  }

  /// The pulses that were doubted while they were open.
  PulseRanges doubted() const {
    PulseRanges all;
    Pulse closed;
    for (const Seen& seen : rig.stream("sensors")) {
      for (const auto& [name, ranges] : seen.record.doubts) {
        for (const PulseRange& range : ranges)
          add_range(all, {std::max(range.begin, closed), range.end});
      }
      closed = seen.record.closed;
    }
    return all;
  }

  /// How many pulses had an outdated value, and the newer as no rival though it was taken in time.
  size_t silently_outdated() const {
    const PulseRanges doubts = doubted();
    Rivals rivals;
    Pulse closed;
    for (const Seen& seen : rig.stream("sensors")) {
      for (auto [name, more] : seen.record.rivals) {
        more.take_before(closed);
        rivals.add(more);
      }
      closed = seen.record.closed;
    }
    size_t count = 0;
    for (const Reading& reading : readings()) {
      if (reading.placement != Placing::kEstimated) continue;
      for (Pulse pulse{static_cast<uint64_t>(reading.value)}; pulse < reading.pulse; ++pulse) {
        const std::optional<ValueRange> values = rivals.values_in({pulse, pulse + 1});
        count += contains(doubts, pulse) && values && values->contains(reading.value) ? 0 : 1;
      }
    }
    return count;
  }

  std::vector<Reading> readings() const {
    std::vector<Reading> all;
    for (const Seen& seen : rig.stream("sensors")) {
      all.insert(all.end(), seen.record.readings.begin(), seen.record.readings.end());
    }
    return all;
  }

  /// Also requires every window to be closed.
  void expect_pulses_within(double error) {
    expect_placed_within(error);
    EXPECT_GE(rig.stream("sensors").back().record.closed, rig.windows().back().begin);
  }

  /// Timing signs off, and connects again with nothing to say.
  void idle_timing() {
    timing_runs = false;
    rig.send(*timing_, {.sign_off = true});
    timing_ = &rig.connect("timing");
  }

  size_t placed() const {
    size_t count = 0;
    for (const Seen& seen : rig.stream("sensors")) count += seen.record.readings.size();
    return count;
  }

  size_t unplaced() const { return taken_ - placed(); }

  void set_log_paused(bool paused) {
    for (size_t node = 0; node < rig.logs.size(); ++node) {
      rig.world.set_paused(rig.logs.address(node), paused);
    }
  }

  SpoolFiles files;
  std::string failure;
  size_t outcomes = 0;
  IngestRig rig;
  bool timing_runs = true;
  bool tells_time = true;
  bool tells_delay = false;
  bool has_input = false;
  Duration clock_error{};
  /// How long after its end the timing system tells of a pulse, given how many came before it.
  std::function<Duration(int64_t)> delay = [](int64_t /*index*/) { return Duration{}; };

 private:
  uint64_t id_in(uint64_t period) const {
    return kFirst + (period < stop_until_ ? period : period - (stop_until_ - stop_from_) + jump_);
  }

  void declare(uint64_t index) {
    rig.world.after(period_, [this, index] {
      const Duration time = (began_ + period_ * index).time_since_epoch() + World::kWallOffset;
      const Pulse pulse{id_in(index)};
      if (timing_runs && (index < stop_from_ || index >= stop_until_)) {
        const Batch batch{.pulses = {{pulse, tells_time ? (time + clock_error).count() : 0}},
                          .closed = pulse + 1,
                          .jump = true};
        const Duration late = delay(static_cast<int64_t>(index));
        if (late == Duration{}) timing_->core->send(batch);
        if (late > Duration{}) {
          rig.world.after(late, [this, batch, late] {
            Batch given = batch;
            const Duration at = (rig.world.now() - late).time_since_epoch();
            if (tells_delay) given.taken = {at.count(), (at + World::kWallOffset).count(), 2};
            timing_->core->send(given);
          });
        }
      }
      declare(index + 1);
    });
  }

  Duration period_;
  Env* env_ = nullptr;
  Life* timing_;
  Instant began_;
  uint64_t stop_from_ = 0;
  uint64_t stop_until_ = 0;
  uint64_t jump_ = 0;
  bool started_ = false;
  bool spooled_ = false;
  size_t taken_ = 0;
  std::vector<std::pair<Reading, Instant>> queued_;
};

TEST(Places, HoldThroughAPauseOfTheLog) {
  for (const bool tells_time : {true, false}) {
    Thermometer beam;
    beam.tells_time = tells_time;
    beam.start();
    beam.read(20, 103ms);
    beam.set_log_paused(true);
    beam.read(60, 103ms);
    beam.set_log_paused(false);
    beam.read(40, 103ms);
    beam.expect_pulses_within(1);
  }
}

TEST(Places, HoldWhileTimingAloneIsCutOffOrDead) {
  for (const bool dead : {false, true}) {
    Thermometer beam;
    beam.start();
    beam.read(20, 103ms);
    if (!dead) beam.rig.world.cut("timing-0", "*");
    beam.timing_runs = !dead;
    beam.read(120, 103ms);
    EXPECT_EQ(beam.outcomes, 140);
    EXPECT_GE(beam.unplaced(), 120);
    beam.rig.world.heal();
    beam.timing_runs = true;
    beam.read(40, 103ms);
    beam.expect_pulses_within(1);
  }
}

TEST(Places, HoldThroughOneFaultAfterAnother) {
  for (uint64_t seed = 0; seed < 6; ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    Thermometer beam(60, 6, seed);
    World& world = beam.rig.world;
    beam.tells_time = seed % 3 != 0;
    beam.start(seed % 2 == 0);
    beam.read(20, 103ms);
    for (int round = 0; round < 8; ++round) {
      const uint64_t fault = world.below(5);
      if (fault == 0) beam.set_log_paused(true);
      if (fault == 1) world.cut("timing-0", "*");
      if (fault == 2) world.cut("*", "thermometer");
      for (const Address& ingest : beam.rig.ingests) {
        if (fault == 3) world.kill(ingest, true);
        if (fault == 4) world.set_paused(ingest, true);
      }
      beam.read(1 + static_cast<int>(world.below(60)), 103ms);
      world.heal();
      beam.read(static_cast<int>(world.below(40)), 103ms);
    }
    world.run_for(10s);
    beam.expect_pulses_within(2);
  }
}

enum class Outage : uint8_t { kCut, kCutAndNewIngests, kCutAndNewLife, kOfTiming, kNone };

class PlacesOverABreakInTiming
    : public testing::TestWithParam<std::tuple<Outage, uint64_t, uint64_t>> {};

TEST_P(PlacesOverABreakInTiming, HoldThoughItComesInAnOutage) {
  const auto [outage, periods, jump] = GetParam();
  Thermometer beam;
  World& world = beam.rig.world;
  beam.start(outage == Outage::kCutAndNewLife);
  beam.read(20, 103ms);
  if (outage != Outage::kNone)
    world.cut(outage == Outage::kOfTiming ? "timing-0" : "thermometer", "*");
  beam.read(20, 103ms);
  beam.stop_timing(periods, jump);
  // Readings of the stop belong to no pulse, and the window under way is closed by the clock.
  world.run_for(periods * 16667us + beam.rig.instrument.window_period() + 20ms);
  beam.read(30, 103ms);
  if (outage == Outage::kCutAndNewLife) {
    world.kill("thermometer");
    beam.start(true);
  }
  for (const Address& ingest : beam.rig.ingests) {
    if (outage == Outage::kCutAndNewIngests) world.kill(ingest);
    world.restart(ingest);
  }
  beam.read(30, 103ms);
  // Of the 80 that were taken in the outage.
  EXPECT_EQ(beam.unplaced() >= 75, outage != Outage::kNone) << beam.unplaced();
  world.heal();
  beam.read(40, 103ms);
  beam.expect_pulses_within(1);
}

INSTANTIATE_TEST_SUITE_P(Each, PlacesOverABreakInTiming,
                         testing::Combine(testing::Values(Outage::kCut, Outage::kCutAndNewIngests,
                                                          Outage::kCutAndNewLife, Outage::kOfTiming,
                                                          Outage::kNone),
                                          testing::Values(0, 10, 360),
                                          testing::Values(0, 100, 600'000)));

TEST(Places, HoldThoughOnePulseOfAnOutageHasAWrongTime) {
  for (const Duration error : {-3600s, 3600s}) {
    Thermometer beam;
    beam.start();
    beam.read(20, 103ms);
    beam.rig.world.cut("thermometer", "*");
    beam.rig.world.cut("*", "thermometer");
    beam.read(30, 103ms);
    beam.clock_error = error;
    beam.rig.world.run_for(17ms);
    beam.clock_error = {};
    beam.read(30, 103ms);
    EXPECT_GE(beam.unplaced(), 60U);
    beam.rig.world.heal();
    beam.read(30, 103ms);
    beam.expect_pulses_within(1);
  }
}

TEST(Places, HoldThoughTimingsClockIsSetBackInAnOutage) {
  for (const int readings_in_it : {0, 1}) {
    Thermometer beam;
    beam.start();
    beam.read(20, 103ms);
    beam.rig.world.run_for(1s);
    beam.rig.world.cut("thermometer", "*");
    beam.rig.world.cut("*", "thermometer");
    for (const Duration error : {0s, -1s}) {
      beam.clock_error = error;
      beam.rig.world.run_for(1500ms);
      beam.read(readings_in_it, 1500ms);
    }
    EXPECT_EQ(beam.unplaced(), 2U * readings_in_it);
    EXPECT_NE(beam.core().trouble(), "") << "it was not cut off";
    beam.rig.world.heal();
    beam.rig.world.run_for(3s);
    beam.read(60, 103ms);
    beam.expect_pulses_within(1);
  }
}

TEST(Places, HoldThoughTimingsClockIsSetBackByLessThanAWindow) {
  for (const Duration error : {-40ms, -80ms}) {
    Host host;
    Thermometer beam;
    beam.rig.world.place("thermometer", host);
    beam.start();
    beam.read(20, 103ms);
    beam.clock_error = error;
    beam.read(80, 103ms);
    beam.expect_pulses_within(1);
  }
}

TEST(Places, HoldThoughTimingSignsOffInAnOutage) {
  Thermometer beam;
  beam.start();
  beam.read(20, 103ms);
  beam.rig.world.cut("thermometer", "*");
  beam.rig.world.cut("*", "thermometer");
  beam.read(50, 103ms);
  beam.idle_timing();
  beam.rig.world.run_for(4s);
  ASSERT_LE(beam.placed(), 20);
  beam.rig.world.heal();
  beam.expect_pulses_within(1);
}

TEST(Places, OfAStopInAnOutageComeAfterItsLastPulse) {
  Thermometer beam;
  beam.start();
  beam.read(20, 103ms);
  beam.rig.world.cut("thermometer", "*");
  beam.rig.world.cut("*", "thermometer");
  beam.rig.world.run_for(1s);
  beam.stop_timing(360, 0);
  beam.rig.world.run_for(3s);
  const Pulse last{beam.now()};
  beam.read(1, 4s);
  beam.rig.world.heal();
  ASSERT_TRUE(beam.rig.world.run_until([&] { return beam.placed() == 21; }, 10s));
  Pulse stamp;
  for (const Seen& seen : beam.rig.stream("sensors")) {
    if (!seen.record.readings.empty()) stamp = seen.record.readings.back().pulse;
  }
  EXPECT_EQ(stamp, last + 1);
}

class AStormOfReadings : public testing::TestWithParam<uint64_t> {};

TEST_P(AStormOfReadings, KeepsTheirPulsesThroughOutagesKillsAndABreakInTiming) {
  Thermometer beam(60, 6, GetParam());
  World& world = beam.rig.world;
  beam.start(true);
  beam.read(20, 103ms);
  const uint64_t break_in = world.below(4);
  for (uint64_t round = 0; round < 4; ++round) {
    const uint64_t fault = world.below(4);
    if (fault == 0) beam.set_log_paused(true);
    if (fault == 1) world.cut("timing-0", "*");
    if (fault == 2) world.cut("thermometer", "*");
    for (const Address& ingest : beam.rig.ingests) {
      if (fault == 3) world.kill(ingest, true);
    }
    beam.read(1 + static_cast<int>(world.below(30)), 103ms);
    if (round == break_in) {
      const uint64_t periods = world.below(2) * world.below(400);
      beam.stop_timing(periods, world.below(2) * world.below(1000));
      world.run_for(periods * 16667us + 2 * beam.rig.instrument.window_period());
    }
    beam.read(1 + static_cast<int>(world.below(30)), 103ms);
    if (world.below(2) == 0) {
      world.run_for(200ms);
      world.kill("thermometer");
      beam.start(true);
      beam.read(static_cast<int>(world.below(20)), 103ms);
    }
    EXPECT_GE(beam.unplaced(), 2U) << "no readings waited in round " << round;
    world.heal();
    beam.read(static_cast<int>(world.below(60)), 103ms);
  }
  world.run_for(10s);
  beam.expect_pulses_within(2);
}

INSTANTIATE_TEST_SUITE_P(Seeds, AStormOfReadings, testing::Range<uint64_t>(0, 24));
INSTANTIATE_TEST_SUITE_P(OnceFailed, AStormOfReadings, testing::Values(438));

TEST(ASensorSource, SendsNothingBehindItsSignOff) {
  Thermometer beam;
  beam.start();
  beam.read(10, 103ms);
  beam.set_log_paused(true);
  beam.core().send({.sign_off = true});
  beam.rig.world.run_for(400ms);
  beam.set_log_paused(false);
  beam.rig.world.run_for(3s);
  ASSERT_NE(beam.rig.stream("sensors").back().record.signed_off, 0U);
  for (const Address& ingest : beam.rig.ingests) {
    for (const Report& part : beam.rig.world.find<Role>(ingest)->report().parts) {
      if (part.name != "sensors") continue;
      EXPECT_EQ(part.problems, std::vector<std::string>{});
    }
  }
}

TEST(Places, OfABusySourceDoNotCrowdOnePulseInAnOutage) {
  Thermometer beam;
  beam.start();
  beam.read(10, 100ms, 1000);
  beam.set_log_paused(true);
  beam.read(100, 100ms, 1000);
  beam.set_log_paused(false);
  beam.expect_pulses_within(1);
}

TEST(Places, HoldThroughAnOutageOfMorePulsesThanCanBeOpen) {
  Thermometer beam;
  beam.start();
  beam.read(60, 17ms);
  beam.set_log_paused(true);
  beam.read(kMaxOpenPulses + 500, 17ms);
  beam.set_log_paused(false);
  beam.rig.world.run_for(10s);
  beam.expect_pulses_within(1);
}

TEST(Places, InTheLastPulseOfAWindowStayInIt) {
  Thermometer beam(5, 2);
  beam.start();
  beam.rig.world.run_for(2s);
  beam.wait_for_phase(0.875);
  beam.read(16, 400ms);
  beam.expect_pulses_within(0);
}

TEST(Places, AreRightJustAfterJoiningInTheMiddleOfAWindow) {
  Thermometer beam(60, 60);
  beam.wait_for_phase(0.55);
  beam.start();
  beam.read(5, 20ms);
  beam.expect_pulses_within(1);
}

TEST(Places, AreNotWildInWindowsOfOverTenSeconds) {
  Thermometer beam(60, 960);
  beam.rig.world.run_for(16s);
  beam.start();
  beam.read(34, 1s);
  beam.expect_pulses_within(1);
}

TEST(Places, AreRightThoughALongWindowIsLate) {
  Thermometer beam(60, 600);
  beam.start();
  beam.rig.world.run_for(10s);
  beam.wait_for_phase(0.07);
  beam.read(45, 200ms);
  beam.rig.world.cut("timing-0", "*");
  beam.rig.world.run_for(1s);
  beam.read(1, 1ms);
  beam.rig.world.run_for(1500ms);
  EXPECT_EQ(beam.outcomes, 46);
  beam.rig.world.heal();
  beam.expect_pulses_within(1);
}

TEST(Places, FromASpoolAreThoseOfWhenTheyWereTaken) {
  Thermometer beam;
  beam.start(true);
  beam.read(10, 103ms);
  beam.rig.world.cut("thermometer", "*");
  beam.read(30, 203ms);
  beam.rig.world.kill("thermometer");
  beam.rig.world.run_for(6s);
  beam.rig.world.mend("thermometer", "*");
  beam.start(true);
  beam.read(10, 103ms);
  beam.rig.world.kill("thermometer");
  beam.rig.world.run_for(6s);
  beam.start(true);
  beam.read(10, 103ms);
  beam.expect_pulses_within(1);
}

TEST(Places, AreGivenWhenTimingComesInBunchesFromAnotherClock) {
  for (const int64_t bunch : {12, 60}) {
    SCOPED_TRACE(bunch);
    Thermometer beam;
    beam.clock_error = 37s;
    beam.delay = [bunch](int64_t index) { return (bunch - 1 - index % bunch) * 16'660us + 1us; };
    beam.rig.world.run_for(2s);
    beam.start();
    beam.read(40, 203ms);
    beam.expect_pulses_within(1);
  }
}

TEST(Places, HoldWhileTimingCatchesUpSlowly) {
  for (const bool tells_time : {true, false}) {
    Thermometer beam;
    beam.tells_time = tells_time;
    beam.delay = [](int64_t index) {
      return index < 300 ? Duration{} : std::max<Duration>(3s - (index - 300) * 2ms, {});
    };
    beam.start();
    beam.read(320, 103ms);
    beam.expect_honest();
    beam.expect_pulses_within(2);
  }
}

class PlacesUnderOverload : public testing::TestWithParam<std::tuple<std::string, bool>> {};

TEST_P(PlacesUnderOverload, HoldWhileTicksAreSteadilyLate) {
  const auto [slow, tells_time] = GetParam();
  Thermometer beam;
  World& world = beam.rig.world;
  beam.tells_time = tells_time;
  beam.start();
  beam.read(20, 103ms);
  std::vector<Address> victims{slow};
  if (slow == "ingests") victims = beam.rig.ingests;
  if (slow == "log")
    victims = {beam.rig.logs.address(0), beam.rig.logs.address(1), beam.rig.logs.address(2)};
  size_t most_waiting = 0;
  for (const Duration delay : {50ms, 100ms, 200ms, 300ms, 300ms, 300ms, 100ms, 0ms}) {
    for (const Address& victim : victims) world.set_slow(victim, delay);
    beam.read(20, 103ms);
    most_waiting = std::max(most_waiting, beam.unplaced());
  }
  EXPECT_GE(most_waiting, 1U) << "nothing was slow";
  beam.expect_pulses_within(1);
}

INSTANTIATE_TEST_SUITE_P(Each, PlacesUnderOverload,
                         testing::Combine(testing::Values("ingests", "log", "thermometer"),
                                          testing::Bool()));

TEST(Places, HoldWhenTimingBeginsInAnOutage) {
  Thermometer beam;
  beam.start();
  beam.idle_timing();
  beam.rig.world.run_for(2s);
  beam.set_log_paused(true);
  beam.timing_runs = true;
  beam.read(60, 103ms);
  beam.set_log_paused(false);
  beam.read(20, 103ms);
  beam.expect_pulses_within(1);
}

TEST(WaitingReadings, AreSavedWhileTimingIsIdleAndPlacedWhenItBegins) {
  Thermometer beam;
  beam.start();
  beam.idle_timing();
  beam.read(5, 103ms);
  EXPECT_EQ(beam.outcomes, 5);
  beam.set_log_paused(true);
  beam.read(60, 103ms);
  beam.set_log_paused(false);
  EXPECT_TRUE(beam.rig.world.run_until([&] { return beam.outcomes == 65; }, 5s));
  EXPECT_EQ(beam.placed(), 0);
  beam.timing_runs = true;
  beam.expect_pulses_within(1);
}

TEST(WaitingReadings, AreMarkedIfDeadTimingIsRestarted) {
  for (const bool spooled : {false, true}) {
    for (const bool is_cut_off : {false, true}) {
      Thermometer beam;
      beam.start(spooled);
      beam.read(10, 103ms);
      beam.timing_runs = false;
      beam.read(80, 103ms);
      ASSERT_LT(beam.placed(), 20);
      if (is_cut_off) beam.rig.world.cut("thermometer", "*");
      ASSERT_EQ(beam.rig.command({.kind = Command::Kind::kRestartTiming}).error, "");
      EXPECT_GE(beam.expect_honest(), 80);
      EXPECT_EQ(era_of(beam.rig.stream("sensors").back().record.closed), 1);
      beam.rig.world.heal();
      beam.rig.world.run_for(4s);
      EXPECT_THAT(beam.failure, HasSubstr("timing was restarted"));
    }
  }
}

enum class Ending : uint8_t { kKilled, kSignsOff, kIsClosed };

class WaitingReadingsOfALife : public testing::TestWithParam<std::tuple<Ending, int, bool>> {};

TEST_P(WaitingReadingsOfALife, OutlastItAndTheirIngest) {
  const auto [ending, readings, kills_ingests] = GetParam();
  Thermometer beam;
  World& world = beam.rig.world;
  beam.start();
  beam.read(10, 103ms);
  world.cut("timing-0", "*");
  beam.read(readings, 103ms);
  const Instant ended_at = world.now();
  if (ending == Ending::kSignsOff) {
    beam.core().send({.sign_off = true});
    ASSERT_TRUE(world.run_until([&] { return beam.core().ended(); }, 1s));
  }
  if (ending == Ending::kIsClosed) {
    ASSERT_EQ(beam.rig.command({.kind = Command::Kind::kCloseSource, .name = "sensors"}).error, "");
    ASSERT_TRUE(world.run_until([&] { return !beam.failure.empty(); }, 1s));
    EXPECT_THAT(beam.failure, HasSubstr("ordered this source closed"));
  }
  EXPECT_LT(world.now() - ended_at, 100ms);
  world.kill("thermometer");
  for (const Address& ingest : beam.rig.ingests) {
    if (kills_ingests) world.kill(ingest);
  }
  world.run_for(10s);
  ASSERT_GE(beam.unplaced(), readings);
  EXPECT_EQ(beam.rig.stream("sensors").back().record.signed_off, 0) << "windows must wait";
  for (const Address& ingest : beam.rig.ingests) world.restart(ingest);
  world.mend("timing-0", "*");
  beam.expect_placed_within(1);
  EXPECT_EQ(beam.rig.stream("sensors").back().record.signed_off, ending == Ending::kKilled ? 0 : 1);
}

INSTANTIATE_TEST_SUITE_P(Each, WaitingReadingsOfALife,
                         testing::Combine(testing::Values(Ending::kKilled, Ending::kSignsOff,
                                                          Ending::kIsClosed),
                                          testing::Values(2, 80), testing::Bool()));

TEST(WaitingReadings, KeepTheirOrderThoughTheyAreMoreThanAnIngestHolds) {
  Thermometer beam;
  beam.start();
  beam.read(10, 103ms);
  beam.rig.world.cut("timing-0", "*");
  beam.read(200, 53ms, 1000);
  EXPECT_EQ(beam.outcomes, 210);
  beam.rig.world.heal();
  beam.read(50, 53ms, 10);
  beam.expect_pulses_within(1);
  EXPECT_TRUE(std::ranges::is_sorted(beam.readings(), {}, &Reading::value));
}

TEST(WaitingReadings, AreNotOvertakenByALifeThatStatesItsPulses) {
  Thermometer beam;
  beam.start();
  beam.read(10, 103ms);
  beam.rig.world.cut("timing-0", "*");
  beam.read(10, 103ms);
  beam.rig.world.kill("thermometer");
  const Pulse pulse{beam.now()};
  const Batch stated{.readings = {{pulse, "temperature", 1e9}}, .closed = pulse + 1, .jump = true};
  EXPECT_EQ(beam.rig.send(beam.rig.connect("sensors"), stated).reason, "");
  beam.rig.world.mend("timing-0", "*");
  beam.rig.world.run_for(5s);
  ASSERT_EQ(beam.placed(), 21);
  EXPECT_TRUE(std::ranges::is_sorted(beam.readings(), {}, &Reading::value));
  EXPECT_EQ(beam.readings().back().pulse, pulse);
  for (const Reading& reading : beam.readings()) EXPECT_NE(reading.placement, Placing::kLate);
  EXPECT_EQ(beam.rig.stream("sensors").back().record.closed, pulse + 1);
}

TEST(Places, AreTrueIfTimingReturnsWhileTheirSourceIsBeingClosed) {
  Thermometer beam;
  World& world = beam.rig.world;
  beam.start();
  beam.read(10, 103ms);
  world.cut("timing-0", "*");
  beam.read(10, 103ms);
  ASSERT_GE(beam.unplaced(), 8);
  const Instant ordered_at = world.now();
  world.after(1s, [&] { world.heal(); });
  ASSERT_EQ(beam.rig.command({.kind = Command::Kind::kCloseSource, .name = "sensors"}).error, "");
  EXPECT_LT(world.now() - ordered_at, 5s);
  beam.expect_placed_within(1);
}

TEST(Places, OfAReadingThatIsGivenAfterItsPulseWasClosedComeWithItsTime) {
  Thermometer beam;
  beam.start();
  beam.read(30, 103ms);
  beam.give({.name = "temperature"}, 2s);
  beam.give({.name = "temperature"}, 1s);
  beam.rig.world.run_for(1s);
  std::vector<Reading> saved;
  for (const Seen& seen : beam.rig.stream("sensors")) {
    saved.insert(saved.end(), seen.record.readings.begin(), seen.record.readings.end());
  }
  ASSERT_EQ(saved.size(), 32);
  EXPECT_EQ(Duration(saved[31].time_ns - saved[30].time_ns), 1s);
}

TEST(Places, StayInTheirWindowWhenTimingStopsInIt) {
  for (const double phase : {0.1, 0.3, 0.6, 0.95}) {
    Thermometer beam;
    beam.start();
    beam.read(20, 103ms);
    beam.wait_for_phase(phase);
    const uint64_t to_come = beam.now() + 1;
    beam.stop_timing(60, 0);
    beam.rig.world.run_for(300ms);
    beam.read(5, 103ms);
    beam.rig.world.run_for(3s);
    ASSERT_EQ(beam.unplaced(), 0);
    for (const Seen& seen : beam.rig.stream("sensors")) {
      for (const Reading& reading : seen.record.readings) {
        if (reading.value + 1 < static_cast<double>(to_come)) continue;
        EXPECT_EQ(reading.pulse.value / 6, to_come / 6) << phase;
      }
    }
  }
}

TEST(Places, HoldWhenTimingBeginsInAShortPause) {
  for (const Duration idle : {1s, 600s}) {
    Thermometer beam;
    beam.start();
    beam.idle_timing();
    beam.rig.world.run_for(idle);
    beam.pause([&] {
      beam.timing_runs = true;
      beam.rig.world.run_for(200ms);
      beam.queue(6, 103ms);
    });
    beam.read(20, 103ms);
    beam.expect_pulses_within(1);
  }
}

TEST(Places, HoldWhileTimingsOwnProgramFallsBehindByAClockThatAgrees) {
  Host host;
  Thermometer beam;
  beam.rig.world.place("thermometer", host);
  beam.delay = [](int64_t index) {
    return std::max<Duration>(1500ms - std::abs(index - 1000) * 2ms, {});
  };
  beam.start();
  beam.read(300, 103ms);
  beam.expect_pulses_within(2);
}

TEST(Places, HoldThoughTimingIsAlwaysLateIfItSaysSo) {
  for (const Duration late : {1s, 20s}) {
    Thermometer beam;
    beam.tells_delay = true;
    beam.delay = [late](int64_t /*index*/) { return late; };
    beam.rig.world.run_for(late + 10s);
    beam.start();
    beam.read(100, 103ms);
    beam.rig.world.run_for(late);
    beam.expect_pulses_within(1);
  }
}

TEST(Places, DoNotHoldUpTheCloseOfAPausedSource) {
  Thermometer beam;
  beam.start();
  beam.read(10, 103ms);
  beam.timing_runs = false;
  beam.rig.world.set_paused("thermometer", true);
  beam.rig.world.run_for(1s);
  const Instant ordered_at = beam.rig.world.now();
  ASSERT_EQ(beam.rig.command({.kind = Command::Kind::kCloseSource, .name = "sensors"}).error, "");
  EXPECT_LT(beam.rig.world.now() - ordered_at, 2s);
}

TEST(Places, OfARelayAreThoseOfWhenItWasGivenThem) {
  for (const bool spooled : {false, true}) {
    Thermometer beam;
    beam.start(spooled);
    beam.read(10, 103ms);
    beam.has_input = true;
    const Reading reading{.name = "temperature", .value = static_cast<double>(beam.now())};
    beam.rig.world.run_for(2s);
    beam.give(reading, 2s);
    beam.has_input = false;
    beam.expect_pulses_within(1);
  }
}

class PlacesOfAPausedRelay : public testing::TestWithParam<std::tuple<uint64_t, uint64_t, bool>> {};

TEST_P(PlacesOfAPausedRelay, HoldThoughTimingSignsOffAndReturns) {
  const auto [periods, jump, spooled] = GetParam();
  Thermometer beam;
  beam.start(spooled);
  beam.read(20, 103ms);
  beam.pause([&] {
    beam.queue(10, 103ms);
    beam.stop_timing(periods, jump);
    beam.rig.world.run_for(20ms);
    beam.idle_timing();
    beam.timing_runs = true;
    beam.rig.world.run_for(periods * 16667us + 20ms);
    beam.queue(40, 103ms);
  });
  beam.read(40, 103ms);
  beam.expect_pulses_within(1);
}

INSTANTIATE_TEST_SUITE_P(Each, PlacesOfAPausedRelay,
                         testing::Combine(testing::Values(10, 60), testing::Values(0, 600'000),
                                          testing::Bool()));

/// A new life has heard no ticks, and a new ingest does not know how old its first one is.
class PlacesOfANewLifeAtNewIngests : public testing::Test {
 protected:
  PlacesOfANewLifeAtNewIngests() {
    beam.start(true);
    beam.read(20, 103ms);
  }

  void kill_ingests() {
    for (const Address& ingest : beam.rig.ingests) world.kill(ingest);
  }

  void restart_all() {
    world.run_for(200ms);
    world.kill("thermometer");
    beam.start(true);
    for (const Address& ingest : beam.rig.ingests) world.restart(ingest);
  }

  Thermometer beam;
  World& world = beam.rig.world;
};

TEST_F(PlacesOfANewLifeAtNewIngests, WaitForTimingThatIsCutOff) {
  kill_ingests();
  beam.read(30, 103ms);
  world.cut("timing-0", "*");
  restart_all();
  world.run_for(10s);
  EXPECT_GE(beam.unplaced(), 29);
  world.heal();
  world.run_for(10s);
  beam.expect_pulses_within(2);
}

TEST_F(PlacesOfANewLifeAtNewIngests, HoldThoughTimingSignedOffLongBefore) {
  world.cut("thermometer", "*");
  world.cut("*", "thermometer");
  beam.read(50, 103ms);
  beam.idle_timing();
  world.run_for(4s);
  ASSERT_GE(beam.unplaced(), 50);
  kill_ingests();
  restart_all();
  world.heal();
  world.run_for(10s);
  beam.expect_pulses_within(2);
}

TEST(Places, FromBeforeAJoinKeepTheTimeAtWhichTheyWereTaken) {
  Thermometer beam;
  beam.start(true);
  beam.rig.world.cut("thermometer", "*");
  beam.read(2, 10s);
  beam.rig.world.heal();
  beam.rig.world.run_for(8s);
  std::vector<Reading> saved;
  for (const Seen& seen : beam.rig.stream("sensors")) {
    saved.insert(saved.end(), seen.record.readings.begin(), seen.record.readings.end());
  }
  ASSERT_EQ(saved.size(), 2);
  EXPECT_EQ(saved[0].pulse, saved[1].pulse);
  EXPECT_EQ(Duration(saved[1].time_ns - saved[0].time_ns), 10s);
}

TEST(Places, ThatWaitForTimingOutliveAKillInTheirSpool) {
  Thermometer beam;
  beam.start(true);
  beam.read(10, 103ms);
  beam.rig.world.cut("timing-0", "*");
  beam.read(80, 103ms);
  ASSERT_LT(beam.placed(), 20);
  beam.rig.world.kill("thermometer");
  beam.start(true);
  beam.read(10, 103ms);
  beam.rig.world.heal();
  beam.read(40, 103ms);
  beam.expect_pulses_within(1);
}

/// Nothing that is known when these readings are saved tells their pulses.
class DoubtfulPlaces : public testing::Test {
 protected:
  void expect_last(Placing placement, uint64_t pulse) {
    world.run_for(6s);
    beam.expect_honest();
    const Reading last = beam.readings().back();
    EXPECT_EQ(last.placement, placement);
    EXPECT_NEAR((placement == Placing::kLate ? last.earliest : last.pulse).value, pulse, 1);
  }

  /// Returns the pulse under way, which is in the middle of its window.
  uint64_t read_one() {
    beam.wait_for_phase(0.5);
    const uint64_t pulse = beam.now();
    beam.read(1, 1ms);
    return pulse;
  }

  Thermometer beam;
  World& world = beam.rig.world;
};

TEST_F(DoubtfulPlaces, HoldForAFlushWhileTimingIsCutOffForLong) {
  beam.start();
  beam.read(20, 103ms);
  world.cut("timing-0", "*");
  world.run_for(2s);
  const uint64_t pulse = read_one();
  world.run_for(100ms);
  EXPECT_EQ(beam.outcomes, 21);
  world.run_for(8s);
  world.heal();
  expect_last(Placing::kExact, pulse);
}

TEST_F(DoubtfulPlaces, HoldWhenTimingBeginsWhileItAloneIsCutOff) {
  beam.start();
  beam.idle_timing();
  world.cut("timing-1", "*");
  beam.timing_runs = true;
  world.run_for(2s);
  const uint64_t pulse = read_one();
  world.run_for(1s);
  world.heal();
  expect_last(Placing::kExact, pulse);
}

TEST_F(DoubtfulPlaces, HoldWhileTimingsBacklogBarelyShrinks) {
  beam.delay = [](int64_t index) { return index < 300 ? Duration{} : 1s - (index - 300) * 10us; };
  beam.start();
  world.run_for(20s);
  expect_last(Placing::kExact, read_one());
}

TEST_F(DoubtfulPlaces, FromBeforeAFirstJoinAreLateAndNameTheirPulse) {
  world.cut("thermometer", "*");
  beam.start(true);
  const uint64_t pulse = read_one();
  world.run_for(2s);
  world.heal();
  expect_last(Placing::kLate, pulse);
}

TEST_F(DoubtfulPlaces, HoldAtNewIngestsWithWrongClocksOnceTimingHasSignedOff) {
  beam.start(true);
  beam.read(20, 103ms);
  world.cut("thermometer", "*");
  world.cut("*", "thermometer");
  world.run_for(2s);
  const uint64_t pulse = read_one();
  world.run_for(2s);
  beam.idle_timing();
  world.run_for(4s);
  world.kill("thermometer");
  for (const Address& ingest : beam.rig.ingests) world.kill(ingest);
  beam.start(true);
  world.heal();
  expect_last(Placing::kExact, pulse);
}

TEST(Places, HoldAtNewIngestsWhenTimingSignsOffBehindItsOwnBacklog) {
  Thermometer beam;
  World& world = beam.rig.world;
  // From now on, pulses are told of only 6 s from now, and all together.
  beam.delay = [until = world.now() + 6s, &world](int64_t index) {
    return until - world.now() + index * 1us;
  };
  world.run_for(1500ms);
  for (const Address& ingest : beam.rig.ingests) world.kill(ingest);
  world.heal();
  beam.start();
  world.run_for(500ms);
  beam.read(10, 103ms);
  world.run_for(500ms);
  beam.timing_runs = false;
  const size_t before = beam.rig.windows().size();
  ASSERT_TRUE(world.run_until([&] { return beam.rig.windows().size() > before + 30; }, 5s));
  ASSERT_EQ(beam.placed(), 0);
  beam.idle_timing();
  beam.expect_pulses_within(1);
}

TEST(Places, HoldAtNewIngestsWhenTimingSignsOffPromptlyByAClockThatIsBehind) {
  Thermometer beam;
  World& world = beam.rig.world;
  beam.clock_error = -3600s;
  beam.start(true);
  beam.read(20, 103ms);
  world.cut("thermometer", "*");
  world.cut("*", "thermometer");
  beam.read(20, 103ms);
  world.run_for(300ms);
  world.kill("thermometer");
  for (const Address& ingest : beam.rig.ingests) world.kill(ingest);
  for (const Address& ingest : beam.rig.ingests) world.restart(ingest);
  world.run_for(2s);
  beam.idle_timing();
  ASSERT_LE(beam.placed(), 20);
  beam.start(true);
  world.heal();
  world.run_for(10s);
  beam.expect_pulses_within(2);
}

TEST_F(DoubtfulPlaces, HoldWhenTimingThatIsAlwaysLateBegins) {
  beam.start();
  beam.idle_timing();
  beam.tells_delay = true;
  beam.delay = [](int64_t /*index*/) { return 1s; };
  beam.timing_runs = true;
  world.run_for(500ms);
  expect_last(Placing::kExact, read_one());
}

TEST(Marks, NameALateReadingsPulseThoughItIsLongPastAndBeforeAJump) {
  Thermometer beam;
  const Reading old{.name = "temperature", .value = static_cast<double>(beam.now())};
  beam.rig.world.run_for(10s);
  beam.stop_timing(60, 600'000);
  beam.rig.world.run_for(200s);
  beam.start();
  beam.give(old, 210s);
  beam.read(10, 103ms);
  EXPECT_GE(beam.expect_honest(), 1);
  const Reading late = beam.readings().front();
  EXPECT_EQ(late.placement, Placing::kLate);
  EXPECT_LE(late.latest - late.earliest, 12);
}

TEST(Marks, SpanADelayOfTimingThatItDoesNotStateUnlessTheClockIsShared) {
  for (const bool shares_clock : {false, true}) {
    Thermometer beam(60, 6, 1, shares_clock);
    beam.stop_timing(100, 0);
    beam.rig.world.run_for(100ms);
    beam.delay = [](int64_t /*index*/) { return 500ms; };
    beam.start();
    beam.rig.world.run_for(3s);
    beam.read(50, 103ms);
    EXPECT_EQ(beam.expect_honest(), shares_clock ? 0 : 50);
    beam.expect_pulses_within(shares_clock ? 0 : 1);
    for (const Reading& reading : beam.readings()) EXPECT_LE(reading.latest - reading.earliest, 33);
  }
}

TEST(Marks, AreNotGivenToAValueThatStillStandsThoughTheClockIsShared) {
  Thermometer beam(60, 6, 1, true);
  beam.start();
  beam.rig.world.run_for(1s);
  const auto pulse = static_cast<double>(beam.now());
  beam.give({.name = "temperature", .value = pulse, .time_ns = 1, .age_ns = 60'000'000'000}, 0s);
  EXPECT_EQ(beam.expect_honest(), 0);
  EXPECT_EQ(beam.readings().at(0).age_ns, 60'000'000'000);
}

TEST(Marks, ASharedClockTellsTheAgeThatARelayCouldOnlyBound) {
  for (const bool shares_clock : {false, true}) {
    Thermometer beam(60, 6, 1, shares_clock);
    beam.start();
    beam.rig.world.run_for(1s);
    const int64_t time_ns = beam.wall_ns() - 2'000'000'000;
    beam.give({.name = "temperature", .time_ns = time_ns, .age_ns = 4'600'000'000}, 0s);
    beam.rig.world.run_for(4s);
    EXPECT_EQ(beam.readings().at(0).age_ns, shares_clock ? 2'000'000'000 : 4'600'000'000);
  }
}

TEST(Marks, SayLateForAChangeThatIsStampedBeforeItsFormerValuesRenewal) {
  Thermometer beam(60, 60, 1, true);
  beam.start();
  beam.rig.world.run_for(1s);
  for (const double phase : {0.5, 0.1}) {
    beam.wait_for_phase(phase);
    beam.give({.name = "temperature", .value = 1, .age_ns = 1}, 0s);
    beam.give({.name = "temperature", .value = 2, .time_ns = beam.wall_ns() - 200'000'000}, 0s);
    beam.rig.world.run_for(3s);
  }
  const std::vector<Reading> placed = beam.readings();
  ASSERT_EQ(placed.size(), 4);
  EXPECT_EQ(placed[1].pulse, placed[0].pulse);
  EXPECT_EQ(placed[1].placement, Placing::kExact) << "it is in its own window";
  EXPECT_EQ(placed[3].pulse, placed[2].pulse);
  EXPECT_EQ(placed[3].placement, Placing::kLate);
}

TEST(Marks, AreGivenIfASharedClockIsFarWrongAndNoWindowWaitsForIt) {
  for (const Duration error : {-3600s, 3600s}) {
    Thermometer beam(60, 6, 1, true);
    beam.start();
    beam.read(10, 103ms);
    beam.rig.world.set_clocks("thermometer", {.name = 4, .wall_error = error});
    beam.read(10, 103ms);
    EXPECT_EQ(beam.expect_honest(), 10);
    beam.expect_pulses_within(1);
  }
}

TEST(Marks, SayUnplacedForAClockThatNeverMetTheCluster) {
  Thermometer beam;
  World& world = beam.rig.world;
  world.cut("thermometer", "*");
  beam.start(true);
  beam.read(3, 203ms);
  world.kill("thermometer");
  world.set_clocks("thermometer", {.name = 4});
  world.heal();
  beam.read(3, 203ms);
  world.run_for(3s);
  ASSERT_EQ(beam.unplaced(), 0);
  for (size_t index = 0; const Reading& reading : beam.readings()) {
    EXPECT_EQ(reading.placement == Placing::kUnplaced, index < 3);
    EXPECT_TRUE(index++ >= 3 || reading.time_ns != 0);
  }
}

TEST(ASharedClock, PlacesReadingsByTheirOwnTimesInAnyOrder) {
  Thermometer beam(60, 6, 1, true);
  World& world = beam.rig.world;
  beam.start();
  world.run_for(1s);
  beam.has_input = true;
  std::vector<Reading> taken;
  for (int count = 0; count < 20; ++count) {
    world.run_for(31ms);
    const Duration time = world.now().time_since_epoch() + World::kWallOffset;
    taken.push_back({{}, "temperature", static_cast<double>(beam.now()), time.count()});
  }
  std::ranges::shuffle(taken, world.random());
  beam.core().send({.readings = taken});
  beam.has_input = false;
  world.run_for(1s);
  ASSERT_EQ(beam.placed(), 20);
  for (const Reading& reading : beam.readings()) {
    EXPECT_EQ(reading.placement, Placing::kExact);
    EXPECT_EQ(reading.pulse.value, reading.value);
  }
}

TEST(Marks, SpanAJumpOfIdsInWhichARunBeginsIfTheReadingsPulseWasNotDeclared) {
  for (const bool shares_clock : {false, true}) {
    Thermometer beam(60, 6, 1, shares_clock);
    beam.start();
    beam.rig.world.run_for(1s);
    const Pulse start{beam.now() + 500};
    ASSERT_EQ(beam.rig.command({.kind = Command::Kind::kStartRun, .at = start}).error, "");
    beam.wait_for_phase(0.25);
    // One period passes without a pulse, which may have been skipped on either side of the jump.
    beam.stop_timing(1, 1003);
    const uint64_t before = beam.now();
    beam.rig.world.run_for(16667us);
    beam.read(1, 1s);
    ASSERT_EQ(beam.readings().size(), 1);
    const Reading reading = beam.readings().front();
    EXPECT_EQ(reading.placement, Placing::kEstimated);
    EXPECT_EQ(reading.earliest.value, before + 1);
    EXPECT_EQ(reading.latest.value, before + 1003);
  }
}

TEST(ASensorSource, ClosesEachWindowWithOneEntrySoonAfterTiming) {
  Thermometer beam;
  beam.start();
  beam.rig.world.run_for(1s);
  const size_t entries = beam.rig.stream("sensors").size();
  beam.read(200, 103ms);
  const std::vector<Seen>& sensors = beam.rig.stream("sensors");
  EXPECT_LE(sensors.size() - entries, 200 + 210);
  const auto closed_at = [](const std::vector<Seen>& stream, Pulse end) {
    return std::ranges::find_if(stream, [&](const Seen& one) { return one.record.closed >= end; })
        ->at;
  };
  std::vector<Duration> waits;
  for (Pulse end = sensors.back().record.closed; waits.size() < 190; end = end - 6) {
    waits.push_back(closed_at(sensors, end) - closed_at(beam.rig.stream("timing"), end));
  }
  std::ranges::sort(waits);
  fmt::print("median {} s, worst {} s\n", to_seconds(waits[95]), to_seconds(waits.back()));
  EXPECT_LT(waits.back(), 6ms);
}

TEST(AReadingOfAStandstill, IsDatedByWhenItWasTakenAndNotByWhenItIsPlaced) {
  Thermometer beam;
  beam.rig.world.set_clocks("thermometer", {.name = 4, .wall_error = 3600s});
  beam.start();
  beam.stop_timing(1200, 0);
  beam.rig.world.run_for(5s);
  const Duration taken = beam.rig.world.now().time_since_epoch() + World::kWallOffset;
  beam.read(1, 20s);
  EXPECT_LT(std::chrono::abs(Duration(beam.readings().at(0).read_ns) - taken), 100ms);
}

/// How many of 20 readings that `counts` chooses are listed outside their own windows.
size_t listed_elsewhere(Thermometer& beam, const std::function<bool(const Reading&)>& counts) {
  beam.rig.world.run_for(2s);
  beam.start();
  beam.rig.world.run_for(1s);
  for (int reading = 0; reading < 20; ++reading) {
    beam.wait_for_phase(0.03);
    beam.read(1, 20ms);
  }
  beam.rig.world.run_for(4s);
  EXPECT_EQ(beam.placed(), 20);
  return std::ranges::count_if(beam.readings(), [&](const Reading& one) {
    return counts(one) && one.pulse.value / 6 != static_cast<uint64_t>(one.value) / 6;
  });
}

TEST(Marks, ReachEveryWindowThatAReadingCanBeOfThoughTimingsClockIsBehind) {
  Thermometer beam;
  // After a stop, the earlier pulses no longer show that the clock is wrong.
  beam.stop_timing(60, 0);
  beam.clock_error = -500ms;
  EXPECT_EQ(listed_elsewhere(beam, std::mem_fn(&Reading::has_range)), 20);
  EXPECT_EQ(beam.silently_outdated(), 0);
  const std::vector<Reading> readings = beam.readings();
  EXPECT_EQ(beam.doubted(), (PulseRanges{{readings.front().earliest, readings.back().pulse}}));
}

TEST(Marks, ReachEveryWindowThatAReadingCanBeOfThroughFaults) {
  for (uint64_t seed = 0; seed < 6; ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    Thermometer beam(60, 6, seed);
    World& world = beam.rig.world;
    beam.stop_timing(600, 0);
    beam.clock_error = seed < 3 ? -500ms : -5s;
    world.run_for(11s);
    beam.start(seed % 2 == 0);
    world.run_for(1s);
    for (int round = 0; round < 9; ++round) {
      beam.read(1, 1ms * world.below(700));
      if (round % 3 == 0) world.cut("thermometer", "*");
      if (round % 3 == 1) world.cut("timing-0", "*");
      for (const Address& ingest : beam.rig.ingests) {
        if (round % 3 == 2) world.kill(ingest, true);
      }
      beam.read(2, 1ms * world.below(900));
      world.heal();
      beam.read(1, 8s);
    }
    EXPECT_EQ(beam.expect_honest(), 36);
    EXPECT_EQ(std::ranges::count(beam.readings(), Placing::kEstimated, &Reading::placement), 36);
  }
}

TEST(AReadingThatWaitsForLateTiming, HoldsNoWindowUp) {
  for (const bool signs_off : {false, true}) {
    Thermometer beam;
    beam.stop_timing(600, 0);
    beam.clock_error = -5s;
    beam.rig.world.run_for(11s);
    beam.start();
    beam.rig.world.run_for(1s);
    beam.read(1, 10ms);
    if (signs_off) beam.core().send({.sign_off = true});
    for (int window = 0; window < 30; ++window) {
      beam.rig.world.run_for(1ms);
      beam.wait_for_phase(0.3);
      EXPECT_EQ(beam.rig.stream("sensors").back().record.closed, beam.rig.windows().back().end);
    }
    EXPECT_EQ(beam.unplaced(), 1);
    EXPECT_EQ(beam.expect_honest(), 1);
  }
}

TEST(ASpoolOfReadings, IsRefusedAfterALifeWithoutIt) {
  Thermometer beam;
  beam.start(true);
  beam.rig.world.cut("thermometer", "*");
  beam.read(3, 200ms);
  beam.rig.world.kill("thermometer");
  beam.rig.world.mend("thermometer", "*");
  beam.start(false);
  beam.read(3, 500ms);
  beam.rig.world.kill("thermometer");
  beam.start(true);
  beam.rig.world.run_for(2s);
  EXPECT_THAT(beam.failure, HasSubstr("has run without this spool"));
}

}  // namespace
}  // namespace halvard::sim
