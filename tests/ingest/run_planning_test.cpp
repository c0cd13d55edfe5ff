// Random orders about runs meet random pulses, with the state reloaded as after a takeover.

#include <gtest/gtest.h>

#include <random>

#include "model/instrument/load.hpp"
#include "pipeline/ingest/orders/planning.hpp"
#include "pipeline/ingest/timeline/timeline.hpp"

namespace halvard::ingest {
namespace {

using enum Command::Kind;

struct PlannedRuns {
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

class RunPlanning : public testing::Test, protected PlannedRuns {};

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

TEST_F(RunPlanning, AQueuedRunIsCancelledOnceItsTurnCannotHaveCome) {
  order({.kind = kStartRun, .preset = {.charge_uah = 100}});
  order({.kind = kStartRun, .preset = {.seconds = 1}, .queues = true});
  order({.kind = kStartRun, .queues = true});
  state.present = Pulse{5};
  order({.kind = kPauseRun, .run = 2});
  state.present = Pulse{10};
  for (const RunId run : {3, 2}) ASSERT_EQ(order({.kind = kStopRun, .run = run}).error, "");
  EXPECT_TRUE(plans[3].cancelled);
  for (; closed < state.present; play()) ASSERT_FALSE(plans[2].end) << "the root would finish it";
  EXPECT_TRUE(plans[2].cancelled);
  EXPECT_EQ(ordered_in(state, closed).last_run, 1);
}

/// It is for the present pulse, and for one of so many runs or for whichever is going on.
Command random_order(RunId runs, std::mt19937_64& random) {
  const uint64_t choice = random() % 16;
  if (choice < 6) return {.kind = choice < 3 ? kPauseRun : kResumeRun};
  if (choice < 11) return {.kind = kStopRun, .stops_all = choice == 6};
  return {.kind = kStopRun, .run = static_cast<RunId>(1 + (random() % runs))};
}

TEST(OrdersInAStall, GiveEachPulseToTheRunThatPromptTimingWould) {
  constexpr RunId kRuns = 6;
  for (uint64_t seed = 0; seed < 2000; ++seed) {
    std::mt19937_64 random(seed);
    PlannedRuns prompt;
    for (RunId run = 0; run < kRuns; ++run) {
      const auto size = static_cast<double>(random() % 7);
      const Preset preset =
          random() % 2 == 0 ? Preset{.seconds = size / 60} : Preset{.charge_uah = size};
      prompt.order({.kind = kStartRun, .preset = preset, .queues = true});
    }
    PlannedRuns late = prompt;
    while (prompt.closed < Pulse{30}) {
      const size_t runs = prompt.state.runs.size();
      prompt.play();
      if (random() % 4 == 0) late.play();
      // At the very end of a preset, an order may be for either run.
      if (prompt.state.runs.size() != runs || random() % 3 != 0) continue;
      const Command command = random_order(kRuns, random);
      if (!prompt.order(command).error.empty()) continue;
      late.state.present = prompt.closed;
      ASSERT_EQ(late.order(command).error, "") << "seed " << seed;
    }
    while (late.closed < prompt.closed) late.play();
    ASSERT_EQ(late.pulses, prompt.pulses) << "seed " << seed;
    for (const auto& [id, run] : prompt.plans)
      ASSERT_EQ(late.plans[id].cancelled, run.cancelled) << "seed " << seed << ", run " << id;
  }
}

}  // namespace
}  // namespace halvard::ingest
