// When a source's pulses are closed, and which of them are live. The instrument has 10 pulses a
// second, and a disorder of three.

#include "kafka/rig.hpp"
#include "kafka/simulation.hpp"

namespace halvard::kafka {
namespace {

class Producing : public testing::Test {
 public:
  void SetUp() override {
    config.topics["events"].monitors = false;
    config.producers = {{{"events", "left"}, {{"left"}}}, {{"events", "right"}, {{"right"}}}};
    for (const Place& place : test_places()) kafka.push_back({place.partition});
  }

  void write(const Bytes& message, size_t partition = kEventsA) {
    kafka[partition].messages.emplace_back(at(now), message);
  }
  void send(const std::string& producer, int pulse, size_t partition = kEventsA,
            size_t events = 1) {
    const std::vector pixels(events, producer.starts_with("left") ? 1 : 201);
    write(ev44(producer, {{at(pulse), pixels, std::vector(events, pulse)}}, ++ids[producer]),
          partition);
  }
  /// Lets the pulses up to `end` happen, with a step after each.
  void play(
      int end, const std::function<void(int)>& each = [](int) {}) {
    if (!bridge) bridge.emplace(test_instrument(), config, kafka);
    while (now < end) {
      each(now++);
      bridge->step(at(now));
      most_held = std::max(most_held, bridge->held_bytes());
    }
  }
  void play(int end, const std::vector<std::string>& producers) {
    play(end, [&](int pulse) {
      for (const std::string& producer : producers) send(producer, pulse);
    });
  }
  const SavedSource& saved(const std::string& source) const { return bridge->source(source); }
  /// As the pulses are counted here, from 0.
  int closed(const std::string& source) const {
    return static_cast<int>(saved(source).standing.closed.value) - 1;
  }
  std::vector<std::pair<int, int>> gaps(const std::string& source) const {
    std::vector<std::pair<int, int>> found;
    for (const PulseRange& range : saved(source).lost)
      found.emplace_back(range.begin.value - 1, range.end.value - 2);
    return found;
  }

  const std::vector<std::string> both{"left", "right"};
  Config config = test_config(false);
  std::vector<SimulatedPartition> kafka;
  std::optional<SimulatedBridge> bridge;
  std::map<std::string, int64_t> ids;
  int now = 0;
  size_t most_held = 0;
};

TEST_F(Producing, DroppedMessagesLeaveAGapInTheirOwnSourceOnly) {
  play(50, both);
  ids["left"] += 10;
  play(60, {"right"});
  play(100, both);
  EXPECT_THAT(gaps("left"), ElementsAre(Pair(49 - 3, 60 + 3)));
  EXPECT_THAT(gaps("right"), IsEmpty());
  EXPECT_EQ(bridge->told("missing"), 1);
  EXPECT_THAT(saved("left").presumed, IsEmpty());
  EXPECT_GT(closed("left"), 90);
}

TEST_F(Producing, ThePulsesBetweenTwoLivesAreNotLive) {
  play(50, both);
  play(60, {"right"});
  ids["left"] = 0;
  play(100, both);
  EXPECT_THAT(gaps("left"), ElementsAre(Pair(49 - 3, 60 + 3)));
  EXPECT_EQ(saved("left").events.size(), closed("timing") - 10) << "none is taken for a repeat";
}

/// At 60 Hz, 36,000 pulses are ten minutes.
TEST_F(Producing, OneThatIsSilentForLongHoldsOnlyItsOwnSourceAndLosesNothing) {
  constexpr int kEnd = 5900;
  play(20, both);
  play(kEnd, {"right"});
  EXPECT_GT(closed("right"), kEnd - 10);
  EXPECT_LT(closed("left"), 20);
  EXPECT_LT(most_held, 20'000);
  EXPECT_EQ(bridge->told("waiting"), 1);
  bridge->crash();
  for (int pulse = 20; pulse < kEnd; ++pulse) send("left", pulse, kEventsB);
  play(kEnd + 40, both);
  EXPECT_GT(closed("left"), kEnd + 30);
  EXPECT_THAT(gaps("left"), IsEmpty());
  EXPECT_EQ(saved("left").events.size(), closed("timing"));
  EXPECT_THAT(saved("left").late, IsEmpty());
  EXPECT_LT(bridge->largest_cursor, 2000);
}

TEST_F(Producing, ItsQuietPulsesAreLiveOnceItSpeaksWithoutAHole) {
  play(20, both);
  play(5000, {"right"});
  play(5020, both);
  EXPECT_GT(closed("left"), 5010);
  EXPECT_THAT(gaps("left"), IsEmpty());
}

TEST_F(Producing, AStallOfAllOfThemMakesNoEventLateAndLosesNoCharge) {
  config.topics["events"].timing = true;
  const auto send_pulse = [&](int pulse) {
    write(pu00(at(pulse), 1));
    for (const std::string& producer : both) send(producer, pulse);
  };
  write(pl72("run", kStartMs, kStartMs + 10'000), kRuns);
  play(20, send_pulse);
  play(3000);
  EXPECT_EQ(bridge->orders.size(), 1) << "the stop waits";
  EXPECT_LT(saved("timing").closed_ns, at(20));
  for (int pulse = 20; pulse < 3000; ++pulse) send_pulse(pulse);
  play(3020, send_pulse);
  EXPECT_EQ(bridge->orders.at(1).at, Pulse{101});
  EXPECT_EQ(saved("timing").pulses.size(), closed("timing"));
  EXPECT_EQ(saved("left").events.size(), closed("timing"));
  EXPECT_THAT(gaps("left"), IsEmpty());
}

TEST_F(Producing, TheTimeoutLeavesAGapUntilItIsBack) {
  config.give_up = 10s;
  play(50, both);
  play(140, {"right"});
  EXPECT_LT(closed("left"), 50);
  play(300, {"right"});
  EXPECT_GT(closed("left"), 290);
  play(350, both);
  ASSERT_EQ(gaps("left").size(), 1);
  EXPECT_LE(gaps("left")[0].first, 49 - 3);
  EXPECT_NEAR(gaps("left")[0].second, 300, 2);
  EXPECT_THAT(gaps("right"), IsEmpty());
  EXPECT_EQ(bridge->told("given_up"), 1);
}

TEST_F(Producing, GivingUpAHoleMarksNoLaterPulses) {
  config.give_up = 10s;
  play(20, both);
  play(400, [&](int pulse) {
    if (pulse == 50) ++ids["left"];
    send("left", pulse, kEventsB);
    send("right", pulse);
  });
  EXPECT_EQ(bridge->told("given_up"), 1);
  EXPECT_THAT(gaps("left"), ElementsAre(Pair(testing::Le(49), testing::Le(160))));
  EXPECT_GT(closed("left"), 390);
}

TEST_F(Producing, DifferentMessagesOfAListedOneWithAConstantIdAreAllSaved) {
  play(50, [&](int pulse) {
    for (const int tof : {pulse, 1000 + pulse}) write(ev44("left", {{at(pulse), {1}, {tof}}}, 0));
    send("right", pulse);
  });
  EXPECT_GT(closed("left"), 40);
  EXPECT_EQ(saved("left").events.size(), closed("timing"));
  for (const auto& [pulse, tofs] : saved("left").events) EXPECT_EQ(tofs.size(), 2);
  EXPECT_THAT(gaps("left"), IsEmpty());
}

TEST_F(Producing, AStopInASilenceIsReachedAtTheTimeoutThoughTheBridgeRestarts) {
  config.give_up = 10s;
  write(pl72("run", kStartMs, kStartMs + 6000), kRuns);
  play(50, both);
  play(100);
  bridge->crash();
  play(149);
  EXPECT_EQ(bridge->orders.size(), 1);
  play(155);
  EXPECT_EQ(bridge->orders.at(1).at, Pulse{61});
  EXPECT_GE(saved("timing").closed_ns, at(150)) << "so an order through Halvard is reached too";
  EXPECT_THAT(gaps("left"), ElementsAre(Pair(testing::Le(49 - 3), 59)));
}

TEST_F(Producing, AnOperatorEndsTheWaitForOneSourceOnly) {
  play(50, both);
  play(100);
  bridge->closed_sources = {"left"};
  play(105);
  EXPECT_EQ(closed("left"), closed("timing"));
  EXPECT_EQ(gaps("left").size(), 1);
  EXPECT_LT(closed("right"), closed("timing"));
}

TEST_F(Producing, SilentTimingIsGivenUpBeforeMemoryOverflows) {
  config.topics["events"].timing = true;
  play(20, [&](int pulse) {
    write(pu00(at(pulse), 1));
    for (const std::string& producer : both) send(producer, pulse);
  });
  bridge->crowded_bytes = 50'000;
  play(1000, both);
  EXPECT_LT(most_held, 105'000);
  EXPECT_GT(closed("timing"), 990);
  EXPECT_THAT(saved("left").omissions, testing::Contains(testing::HasSubstr("is given up")));
  write(pu00(at(500), 0.25));
  play(1010, both);
  EXPECT_THAT(saved("left").omissions, testing::Contains(testing::HasSubstr("0.25 uAh")));
}

TEST_F(Producing, AHiddenPartitionOfAProducerWithoutKeysFitsTheCursorAndLosesNothing) {
  const auto scatter = [&](int pulse) {
    for (const std::string& producer : both) send(producer, pulse, pulse % 2);
  };
  play(20, scatter);
  kafka[kEventsB].hidden_from = std::ssize(kafka[kEventsB].messages);
  play(500, scatter);
  bridge->crash();
  play(900, scatter);
  EXPECT_GT(closed("timing"), 890);
  kafka[kEventsB].hidden_from = kNoOffset;
  play(950, scatter);
  EXPECT_THAT(gaps("left"), IsEmpty());
  EXPECT_EQ(saved("left").events.size(), closed("timing"));
  EXPECT_LT(bridge->largest_cursor, kMaxCursorBytes / 4);
}

TEST_F(Producing, LearntOnesAreWaitedForAndTheirPulsesArePresumed) {
  config.producers.clear();
  play(20, both);
  play(100, {"right"});
  EXPECT_LT(closed("left"), 20);
  play(120, both);
  EXPECT_THAT(gaps("left"), IsEmpty());
  EXPECT_THAT(saved("left").presumed, ElementsAre(PulseRange{{}, saved("left").standing.closed}));
}

TEST_F(Producing, ALearntOneThatIsGoneKeepsItsSourceFromBeingLiveUntilAnotherTakesOver) {
  config.producers.clear();
  config.give_up = 10s;
  play(20, {"left", "left too", "right"});
  play(300, {"left too", "right"});
  play(400, {"left anew", "left too", "right"});
  ASSERT_EQ(gaps("left").size(), 1);
  EXPECT_NEAR(gaps("left")[0].second, 300, 3);
}

TEST_F(Producing, OneThatDoesNotCountIsWaitedForOnEachOfItsPartitions) {
  config.producers.clear();
  const auto send_to = [&](size_t partition, int pulse) {
    write(ev44("efu", {{at(pulse), {1}, {pulse}}}), partition);
  };
  play(20, [&](int pulse) { send_to(kEventsA, pulse), send_to(kEventsB, pulse); });
  play(200, [&](int pulse) { send_to(kEventsA, pulse); });
  EXPECT_GT(closed("timing"), 190);
  for (int pulse = 20; pulse < 200; ++pulse) send_to(kEventsB, pulse);
  play(205);
  EXPECT_GT(closed("left"), 190);
  EXPECT_THAT(saved("left").late, IsEmpty());
  EXPECT_THAT(gaps("left"), IsEmpty());
}

TEST_F(Producing, ItsPu00sMayShareItsCountOrHaveTheirOwn) {
  config.topics["events"].timing = true;
  config.producers.clear();
  int64_t own = 0;
  const auto frame = [&](int pulse) {
    write(pu00(at(pulse), 1, 0, "left", ++ids["left"]));
    write(pu00(at(pulse), 1, 0, "right", ++own));
    if (pulse < 50 || pulse >= 100) send("left", pulse);
    if (pulse == 120) ++ids["right"];
    if (pulse != 120) send("right", pulse);
  };
  play(100, frame);
  EXPECT_GT(closed("left"), 90) << "its pu00s show that it has no events";
  play(150, frame);
  EXPECT_THAT(gaps("left"), IsEmpty());
  EXPECT_THAT(gaps("right"), ElementsAre(Pair(119 - 3, 121 + 3)));
  EXPECT_EQ(saved("right").events.size(), closed("timing") - 1);
}

TEST_F(Producing, ALeapOfAnotherLeavesPulsesForTheBacklogOfOneThatIsWaitedFor) {
  play(30, both);
  play(1000);
  play(1050, {"right"});
  for (int pulse = 30; pulse < 1050; ++pulse) send("left", pulse, kEventsB);
  play(1100, both);
  EXPECT_GT(closed("left"), 1090);
  EXPECT_EQ(saved("left").events.size(), closed("timing"));
  EXPECT_THAT(saved("left").late, IsEmpty());
  EXPECT_THAT(gaps("left"), IsEmpty());
}

TEST_F(Producing, ALeapPastTheTimeoutLeavesAGapOnBothSidesOfIt) {
  config.give_up = 70s;
  play(30, both);
  now = 1000;
  play(1050, {"right"});
  EXPECT_THAT(gaps("left"), ElementsAre(Pair(testing::Lt(29), testing::Gt(60))));
}

TEST_F(Producing, MessagesWithNoPulseFillTheirIdsAcrossCrashes) {
  config.idle = 200ms;
  play(100, [&](int pulse) {
    for (const std::string& producer : both) send(producer, pulse);
    if (pulse % 3 == 0) write(ev44("left", {}, ++ids["left"]), kEventsB);
    if (pulse % 4 == 0) write(ev44("left", {{0, {}, {}}}, ++ids["left"]));
    if (pulse % 7 == 6) bridge->crash();
  });
  EXPECT_GT(closed("left"), 90);
  EXPECT_THAT(gaps("left"), IsEmpty());
  EXPECT_EQ(bridge->told("missing"), 0);
}

TEST_F(Producing, PulsesAreNotDeclaredWhileAProducerOfVetoesIsGivenUp) {
  config.topics["events"].timing = true;
  config.give_up = 5s;
  play(300, [&](int pulse) {
    write(pu00(at(pulse), 1));
    if (pulse < 50 || pulse >= 200) write(pu00(at(pulse), {}, 0, "chopper", pulse + 1));
    for (const std::string& producer : both) send(producer, pulse);
  });
  for (const auto& [pulse, info] : saved("timing").pulses)
    EXPECT_TRUE(pulse < Pulse{50} || pulse > Pulse{200}) << pulse.value;
  EXPECT_TRUE(saved("timing").pulses.contains(Pulse{210}));
}

TEST_F(Producing, OneThatSpeaksOnlyToVetoIsNotWaitedForAndLeavesTimingPresumed) {
  config.topics["events"].timing = true;
  config.producers[{"events", "timing", true}] = {{"timing"}};
  config.producers[{"events", "interlock", true}] = {};
  play(300, [&](int pulse) {
    write(pu00(at(pulse), 1, 0, "timing", pulse + 1));
    if (pulse % 100 / 3 == 10 && ++ids["interlock"] != 5)
      write(pu00(at(pulse), {}, 1, "interlock", ids["interlock"]));
    for (const std::string& producer : both) send(producer, pulse);
  });
  EXPECT_GT(closed("timing"), 290);
  EXPECT_EQ(saved("timing").pulses.at(Pulse{31}).veto_bits, 1);
  for (const auto& [pulse, info] : saved("timing").pulses) EXPECT_TRUE(info.presumed);
  EXPECT_THAT(saved("left").omissions, ElementsAre(testing::HasSubstr("lacks 1 messages")));
}

TEST_F(Producing, NamesakesAreCountedApartOnTheirOwnPartitionsAndNotAtAllOnOne) {
  config.producers.clear();
  config.idle = 200ms;
  for (const size_t partition : {kEventsA, kEventsB}) {
    for (const int offset : {0, 2, 5000}) {
      SCOPED_TRACE(fmt::format("partition {}, offset {}", partition, offset));
      for (SimulatedPartition& one : kafka) one.messages.clear();
      bridge.reset();
      now = 0;
      play(100, [&](int pulse) {
        write(ev44("efu", {{at(pulse), {1}, {pulse}}}, pulse + 1));
        if (pulse != 50)
          write(ev44("efu", {{at(pulse), {201}, {pulse}}}, pulse + 1 + offset), partition);
      });
      EXPECT_EQ(bridge->told("shared_name"), 1);
      EXPECT_GT(closed("left"), 90);
      EXPECT_EQ(saved("left").events.size(), closed("timing"));
      EXPECT_THAT(gaps("left"), IsEmpty());
      EXPECT_EQ(gaps("right").size(), partition == kEventsB ? 1 : 0);
      EXPECT_TRUE(contains(saved("right").presumed, Pulse{80}));
    }
  }
}

TEST_F(Producing, OneThatMovesIsNotWaitedForWhereItWas) {
  config.producers.clear();
  play(400, [&](int pulse) { write(ev44("efu", {{at(pulse), {1}, {pulse}}}), pulse / 100 % 2); });
  EXPECT_GT(closed("left"), 390);
  EXPECT_THAT(gaps("left"), IsEmpty());
}

TEST_F(Producing, AQuietOneLeavesABankLiveThatItSharesWithABusyOne) {
  config.producers[{"events", "left too"}] = {{"left"}};
  play(10'000, [&](int pulse) {
    for (const std::string& producer : both) send(producer, pulse);
    if (pulse < 2 || pulse % 3600 == 0) send("left too", pulse);
  });
  EXPECT_GT(closed("left"), 3590);
  EXPECT_THAT(gaps("left"), IsEmpty());
}

TEST_F(Producing, AQuietBankDoesNotWaitForALearntOneThatHasHadNoEvents) {
  config.producers.clear();
  for (int pulse = 0; pulse < 2; ++pulse) send("other", pulse, kEventsA, 0);
  play(50, std::vector<std::string>{"left"});
  EXPECT_GT(closed("right"), 40);
  EXPECT_THAT(gaps("right"), IsEmpty());
}

TEST_F(Producing, AMonitorThatNothingFeedsIsNotLiveAndHoldsNothingUp) {
  config.topics["events"].monitors = true;
  play(50, both);
  EXPECT_EQ(closed("monitor"), closed("timing"));
  EXPECT_THAT(gaps("monitor"), ElementsAre(Pair(testing::Le(0), closed("timing") - 1)));
}

}  // namespace
}  // namespace halvard::kafka
