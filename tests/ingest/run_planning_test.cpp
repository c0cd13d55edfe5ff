// Random orders about runs meet random pulses, with the state reloaded as after a takeover.

#include <gtest/gtest.h>

#include <random>

#include "model/instrument/load.hpp"
#include "pipeline/ingest/orders/planning.hpp"
#include "pipeline/ingest/timeline/timeline.hpp"

namespace halvard::ingest {
namespace {

using enum Command::Kind;

class RunPlanning : public testing::Test {
 protected:
  CommandReply order(Command command) {
    Record record;
    CommandReply reply =
        plan(instrument, instrument.settings, closed, std::move(command), state, record);
    write(record);
    return reply;
  }

  void play(bool declares = true) {
    if (declares) state.declared.push_back({.pulse = closed, .charge_uah = 1});
    state.idle = false;
    ++closed;
    write({});
  }

  void write(Record record) {
    state = decode<TimingState>(encode(state)).value();
    Timeline timeline(instrument, state);
    ASSERT_FALSE(timeline.advance(0, closed, {}, record));
    for (const RunPlan& run : record.runs) {
      const std::optional<Pulse>& end = plans[run.id].end;
      ASSERT_FALSE(end && *end <= recorded) << "run " << run.id << " has changed after its end";
      plans[run.id] = run;
    }
    for (const Window& window : record.windows) {
      for (const PulseInfo& info : window.pulses) pulses.emplace_back(window.run, info);
    }
    recorded = record.closed;
  }

  Instrument instrument = parse_instrument(
      "[[instrument]]\nname = 'x'\npulse_hz = 60\n"
      "bank = [{ name = 'b', width = 1, height = 1, first_id = 1 }]");
  TimingState state = first_timing_state(instrument);
  Pulse closed;
  Pulse recorded;
  std::map<RunId, RunPlan> plans;
  std::vector<std::pair<RunId, PulseInfo>> pulses;
};

TEST_F(RunPlanning, NoCancelledRunIsTheNewestHoweverManyTheyAre) {
  play();
  order({.kind = kStartRun});
  play();
  order({.kind = kStopRun});
  for (size_t count = 0; count < 3 * kMaxPlanned; ++count) {
    order({.kind = kStopRun, .run = order({.kind = kStartRun, .at = closed + 1}).run});
    play();
    ASSERT_EQ(ordered_in(state, closed).last_run, 1);
  }
  order({.kind = kStartRun});
  order({.kind = kStopRun});
  EXPECT_EQ(ordered_in(state, closed).last_run, state.last_run) << "it is empty, but has begun";
}

TEST_F(RunPlanning, APauseBeforeAPlannedStartHoldsThatRunFromItsFirstPulse) {
  order({.kind = kStartRun, .at = Pulse{8}, .preset = {.seconds = 0.05}});
  ASSERT_EQ(order({.kind = kPauseRun}).run, 1);
  order({.kind = kResumeRun, .at = Pulse{10}});
  while (closed < Pulse{18}) play();
  ASSERT_EQ(pulses.size(), 18);
  for (const auto& [run, info] : pulses) {
    const uint64_t id = info.pulse.value;
    EXPECT_EQ(run == 1, id >= 8 && id < 13) << id;
    EXPECT_EQ(info.vetoed, id == 8 || id == 9) << id;
  }
}

TEST_F(RunPlanning, AStartAtAStatedPulseEndsTheRunThatIsPlannedBeforeIt) {
  for (uint64_t run = 1; run <= kMaxPlanned; ++run)
    ASSERT_EQ(order({.kind = kStartRun, .at = Pulse{5 * run}}).run, run);
  while (closed < Pulse{162}) play();
  for (const auto& [run, info] : pulses) EXPECT_EQ(run, info.pulse.value / 5);
  EXPECT_EQ(order({.kind = kStartRun, .at = Pulse{200}}).error, "run 32 has not been stopped");
}

TEST_F(RunPlanning, AStartAtAStatedPulseDoesNotCutARunningPresetShort) {
  order({.kind = kStartRun, .preset = {.seconds = 1}});
  play();
  EXPECT_EQ(order({.kind = kStartRun, .at = Pulse{59}}).error, "run 1 has not been stopped");
  EXPECT_EQ(order({.kind = kStartRun, .at = Pulse{60}}).run, 2);
}

TEST_F(RunPlanning, QueuesAndPausesGiveEachPulseToTheRunThatANaiveQueueWould) {
  struct Naive {
    RunId id;
    uint64_t charge_left;
    bool paused = false;
  };
  std::vector<Naive> queue;
  std::map<Pulse, std::pair<RunId, bool>> wanted;
  std::mt19937_64 random(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  for (int step = 0; step < 50'000; ++step) {
    const uint64_t choice = random() % 20;
    if (choice < 2 && queue.size() < kMaxPlanned) {
      const uint64_t charge = 1 + random() % 9;
      const Preset preset{.charge_uah = static_cast<double>(charge)};
      queue.push_back({order({.kind = kStartRun, .preset = preset, .queues = true}).run, charge});
    } else if (choice < 6 && !queue.empty()) {
      const auto run =
          queue.begin() + static_cast<ptrdiff_t>(random() % 2 * (random() % queue.size()));
      run->paused = choice == 3;
      const Command::Kind hold = run->paused ? kPauseRun : kResumeRun;
      ASSERT_EQ(order({.kind = choice == 2 ? kStopRun : hold, .run = run->id}).error, "");
      if (choice == 2) queue.erase(run);
    } else if (choice < 8) {
      play(/*declares=*/false);
    } else {
      if (!queue.empty()) wanted[closed] = {queue.front().id, queue.front().paused};
      if (!queue.empty() && !queue.front().paused && --queue.front().charge_left == 0)
        queue.erase(queue.begin());
      play();
    }
  }
  ASSERT_GT(pulses.size(), 25'000);
  for (const auto& [run, info] : pulses)
    ASSERT_EQ(std::pair(run, info.vetoed), wanted[info.pulse]) << "pulse " << info.pulse.value;
}

}  // namespace
}  // namespace halvard::ingest
