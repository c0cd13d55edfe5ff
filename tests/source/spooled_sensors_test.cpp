// A thermometer whose program is killed or cut off, and whose unit changes, judged by what it
// really read and when.

#include <gmock/gmock.h>

#include "ingest/rig.hpp"
#include "sdk/source/spooled_core.hpp"
#include "source/memory_spool.hpp"

namespace halvard::sim {
namespace {

using testing::Each;
using testing::Field;

/// Timing runs throughout. Each reading's value counts those before it.
class SpooledSensors : public testing::TestWithParam<uint64_t> {
 protected:
  static constexpr Duration kPulsePeriod{16'666'667};

  SpooledSensors() {
    beat();
    world.run_for(1s);
  }

  void start(bool with_spool = true) {
    spools = with_spool;
    world.kill("probe");
    world.restart("probe");
    world.run_for(1us);
  }

  void read(std::optional<uint64_t> pulse = {}) {
    const Reading reading{{pulse.value_or(0)}, "temperature", static_cast<double>(taken++)};
    world.find<SourceCore>("probe")->send({.readings = {reading}});
  }

  void set_cut_off(bool cut_off) { cut_off ? world.cut("probe", "*") : world.mend("probe", "*"); }

  void set_unit(const std::string& unit) {
    const Part part{fmt::format("unit = '{}'\nsource = 'sensors'", unit)};
    const Command edit{.kind = Command::Kind::kSetDescription,
                       .parts = {{"sensor/temperature", part}}};
    ASSERT_EQ(rig.command(edit).error, "");
  }

  /// Returns the pulses that passed with no program.
  PulseRange stay_dead_for(Duration time) {
    world.kill("probe");
    const Pulse from = present;
    world.run_for(time);
    return {from, present};
  }

  std::vector<Reading> saved() {
    world.run_for(3s);
    std::vector<Reading> all;
    for (const Seen& seen : rig.stream("sensors"))
      std::ranges::copy(seen.record.readings, std::back_inserter(all));
    return all;
  }

  void expect_unwatched(PulseRange dead) {
    Gaps gaps;
    for (const Seen& seen : rig.stream("sensors")) gaps.add(seen.record.gaps);
    for (Pulse pulse = dead.begin + 2; pulse + 2 < dead.end; ++pulse)
      ASSERT_TRUE(contains(gaps.not_live, pulse)) << pulse.value;
  }

  void add_probe() {
    world.add("probe", [this](Env& env) -> std::shared_ptr<void> {
      const SourceOptions options{"sensors", rig.ingests, 1 << 20, follows_timing};
      const SourceEvents events{
          .on_outcome = [](const Outcome& outcome) { EXPECT_EQ(outcome.reason, ""); },
          .on_failed = [](const std::string& reason) { ADD_FAILURE() << reason; }};
      if (!spools) return std::shared_ptr<SourceCore>(make_source_core(env, options, events));
      return std::shared_ptr<SourceCore>(
          source::make_spooled_core(env, std::make_shared<MemorySpool>(files),
                                    {1 << 20, source::SpoolOptions::kReadings}, options, events));
    });
    world.run_for(1us);
  }

  SpoolFiles files;
  IngestRig rig{GetParam()};
  World& world = rig.world;
  Pulse present{600};
  bool spools = true;
  bool follows_timing = true;
  size_t taken = 0;

 private:
  void beat() {
    world.after(kPulsePeriod, [this] {
      const Duration time = (world.now() - kPulsePeriod).time_since_epoch() + World::kWallOffset;
      timing_.core->send({.pulses = {{present, time.count()}}, .closed = present + 1});
      ++present;
      beat();
    });
  }

  Life& timing_ = rig.connect("timing");
};

TEST_P(SpooledSensors, LeaveAGapWhileKilledThoughTheNextLifeIsSlowToRead) {
  add_probe();
  for (const bool next_spools : {true, false}) {
    read();
    world.run_for(1s);
    const PulseRange dead = stay_dead_for(4s);
    start(next_spools);
    world.run_for(1s);
    expect_unwatched(dead);
  }
}

TEST_P(SpooledSensors, KeepTheReadingsThatTheyStampedBeforeTheyCouldJoin) {
  follows_timing = false;
  add_probe();
  const uint64_t first = present.value - 30;
  read(first);
  read(first + 1);
  const std::vector<Reading> readings = saved();
  ASSERT_EQ(readings.size(), 2);
  EXPECT_THAT(readings, Each(Field(&Reading::placement, Placing::kLate)));
  EXPECT_EQ(readings[1].earliest.value, first + 1);
}

TEST_P(SpooledSensors, AreNotRefusedForAWallClockThatIsBehind) {
  world.set_clocks("probe", {.name = 7, .wall_error = -3600s});
  add_probe();
  read();
  world.run_for(1s);
  world.kill("probe");
  files = {.identity = {.id = 6}};
  set_cut_off(true);
  start();
  read();
  world.run_for(1s);
  set_cut_off(false);
  start();
  const std::vector<Reading> readings = saved();
  EXPECT_EQ(readings.size(), 2);
  EXPECT_THAT(readings, Each(Field(&Reading::placement, testing::Ne(Placing::kUnplaced))));
}

TEST_P(SpooledSensors, KeepEachReadingsUnitAndEachDeathsGapThroughAStorm) {
  add_probe();
  world.run_for(1s);
  std::vector<std::string> units;
  std::string unit = "K";
  std::vector<PulseRange> deaths;
  for (uint64_t round = 0; round < 12; ++round) {
    // Each of the eight ways to combine the three faults comes.
    const uint64_t faults = round + GetParam();
    set_cut_off((faults & 1U) != 0);
    // The library's own watermarks wait ahead of the readings.
    world.run_for(world.between(300ms, 1s));
    for (uint64_t count = 1 + world.below(3); count > 0; --count) {
      read();
      units.push_back(unit);
      world.run_for(world.between(300ms, 1s));
    }
    if ((faults & 2U) != 0) set_unit(unit = fmt::format("unit{}", round));
    if ((faults & 4U) != 0) {
      deaths.push_back(stay_dead_for(world.between(300ms, 4s)));
      start();
    }
    world.run_for(world.between(0s, 4s));
    set_cut_off(false);
    world.run_for(4s);
  }
  const std::vector<Reading> readings = saved();
  ASSERT_EQ(readings.size(), units.size());
  std::map<std::string, std::optional<uint64_t>> generations;
  std::map<std::optional<uint64_t>, std::string> units_of;
  for (const Reading& reading : readings) {
    const std::string& truth = units.at(static_cast<size_t>(reading.value));
    EXPECT_EQ(reading.unit.value_or(truth), truth) << reading.value;
    EXPECT_EQ(generations.emplace(truth, reading.generation).first->second, reading.generation);
    EXPECT_EQ(units_of.emplace(reading.generation, truth).first->second, truth);
  }
  for (const PulseRange& dead : deaths) expect_unwatched(dead);
}

INSTANTIATE_TEST_SUITE_P(Seeds, SpooledSensors, testing::Range<uint64_t>(1, 5));

}  // namespace
}  // namespace halvard::sim
