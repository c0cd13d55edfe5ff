#include "kafka/rig.hpp"

namespace halvard::kafka {
namespace {

std::vector<std::string> orders(const Yield& yield) {
  std::vector<std::string> found;
  for (const auto& [origin, command] : yield.orders) {
    const bool starts = command.kind == Command::Kind::kStartRun;
    found.push_back(
        fmt::format("{} {}", starts ? command.name : "stop", command.at.value_or(Pulse{})));
  }
  return found;
}

TEST(Runs, CutsBackToBackRunsAtTheirTimesNotAtTheirArrival) {
  Rig rig;
  rig.put(kRuns, pl72("first", kStartMs + 100));
  rig.put(kRuns, run_stop("first", kStartMs + 350));
  rig.put(kRuns, pl72("second", kStartMs + 350, kStartMs + 600));
  rig.put(kRuns, run_stop("of another instrument", kStartMs + 400));
  EXPECT_THAT(orders(rig.close(at(-1))), IsEmpty());
  for (int pulse = 0; pulse < 8; ++pulse) rig.event(kEventsB, at(pulse));
  const Yield yield = rig.close(at(9));
  EXPECT_THAT(orders(yield), ElementsAre("first 2", "stop 5", "second 5", "stop 7"));
  EXPECT_THAT(incidents(yield), ElementsAre(Pair("run", 3)));
}

TEST(Runs, WithOneIdEachKeepTheirOwnStopInABacklog) {
  Rig rig;
  for (const int first : {1, 5}) {
    rig.put(kRuns, pl72("run", kStartMs + (100 * first)), at(first));
    rig.put(kRuns, run_stop("run", kStartMs + (100 * (first + 2))), at(first + 2));
  }
  rig.events(0, 9);
  EXPECT_THAT(orders(rig.close(at(9))), ElementsAre("run 2", "stop 4", "run 6", "stop 8"));
}

TEST(Runs, AStartThatIsSentAgainEndsNoLaterRun) {
  Rig rig;
  rig.put(kRuns, pl72("first", kStartMs));
  rig.put(kRuns, pl72("second", kStartMs + 300));
  rig.events(0, 9);
  EXPECT_THAT(orders(rig.close(at(5))), ElementsAre("first 1", "stop 4", "second 4"));
  rig.restart();
  rig.put(kRuns, pl72("first", kStartMs));
  EXPECT_THAT(orders(rig.close(at(9))), IsEmpty());
}

TEST(Runs, AStartThatIsCancelledAndSentAgainRunsUnlessThatIsCancelledToo) {
  for (const int cancels : {1, 2}) {
    Rig rig;
    rig.events(0, 12);
    for (int turn = 0; turn < 2; ++turn) {
      rig.put(kRuns, pl72("a", kStartMs + 500, kStartMs + 900), at(turn));
      rig.put(kRuns, pl72("a", kStartMs + 500, kStartMs + 900), at(turn + 0.1));
      if (turn < cancels) rig.put(kRuns, run_stop("a", 0), at(turn + 0.5));
    }
    EXPECT_THAT(orders(rig.close(at(2))), IsEmpty());
    rig.restart();
    std::vector<std::string> expected{"a 6", "stop 6", "a 6", "stop 10"};
    expected.resize(cancels == 1 ? 4 : 2);
    EXPECT_EQ(orders(rig.close(at(11))), expected);
  }
}

TEST(Runs, StopsARunWhoseProducersAreSilent) {
  Rig rig;
  rig.put(kRuns, pl72("run", kStartMs));
  rig.event(kEventsA, at(0));
  rig.put(kRuns, run_stop("run", 0));
  const Yield yield = rig.close(kNowNs);
  EXPECT_THAT(counts(yield), ElementsAre(1, 0, 0, 0, 0)) << "until Kafka's own timestamp";
  EXPECT_THAT(orders(yield), ElementsAre("run 1", "stop 6"));
}

TEST(Runs, SaysSoWhenARunStartsLaterThanStated) {
  Rig rig;
  rig.event(kEventsA, at(3));
  EXPECT_THAT(counts(rig.close(at(3))), ElementsAre(1));
  rig.put(kRuns, pl72("run", kStartMs));
  const Yield yield = rig.close(at(3));
  EXPECT_THAT(orders(yield), ElementsAre("run 2"));
  EXPECT_THAT(incidents(yield), ElementsAre(Pair("late", 0)));
}

TEST(Runs, AStopThatIsMovedInTimeTakesEffectWhereItWasLastPut) {
  for (const bool live : {true, false}) {
    Rig rig;
    std::vector<std::string> given;
    const auto close = [&](int pulse) {
      std::ranges::move(orders(rig.close(at(pulse))), std::back_inserter(given));
      rig.restart();
    };
    rig.events(0, 90);
    rig.put(kRuns, pl72("a", kStartMs, kStartMs + 2000), at(0));
    if (live) close(4);
    rig.put(kRuns, run_stop("a", kStartMs + 3000), at(5));
    if (live) close(24);
    rig.put(kRuns, run_stop("a", kStartMs + 4000), at(25));
    if (live) close(59);
    rig.put(kRuns, run_stop("a", 0), at(60));
    close(90);
    EXPECT_THAT(given, ElementsAre("a 1", "stop 41")) << live;
  }
}

TEST(Runs, APoolsOtherStartsCutNothingAndItsFarStopHoldsNoMessage) {
  Rig rig;
  rig.events(0, 30);
  rig.put(kRuns, pooled_pl72("LOKI", "first of theirs", kStartMs));
  rig.put(kRuns, pooled_pl72("TEST", "ours", kStartMs + 200));
  rig.put(kRuns, pooled_pl72("DREAM", "theirs", kStartMs + 500));
  rig.put(kRuns, run_stop("theirs", kStartMs + 999'000'000));
  EXPECT_THAT(orders(rig.close(at(10))), ElementsAre("ours.nxs 3"));
  EXPECT_EQ(rig.assembler().checkpoint().places[kRuns].first(), 4);
  rig.restart();
  rig.put(kRuns, run_stop("ours", kStartMs + 2000), at(20));
  EXPECT_THAT(orders(rig.close(at(30))), ElementsAre("stop 21"));
}

TEST(Runs, GoByTheInstrumentsNameInKafkaIfTheFileGivesOne) {
  Config config = test_config(false);
  config.instrument_name = "loki";
  Rig rig(false, config);
  rig.events(0, 9);
  rig.put(kRuns, pooled_pl72("LOKI", "ours", kStartMs));
  rig.put(kRuns, pooled_pl72("test", "theirs", kStartMs + 200));
  const Yield yield = rig.close(at(9));
  EXPECT_THAT(orders(yield), ElementsAre("ours.nxs 1"));
  EXPECT_THAT(incidents(yield), ElementsAre(Pair("other_instrument", 1)));
}

TEST(Runs, AStopThatOvertakesItsStartStillEndsIt) {
  Rig rig;
  rig.events(0, 9);
  rig.put(kRuns, run_stop("a", kStartMs + 300), at(0));
  rig.put(kRuns, pl72("a", kStartMs + 300), at(0));
  EXPECT_THAT(orders(rig.close(at(1))), IsEmpty());
  EXPECT_THAT(orders(rig.close(at(9))), ElementsAre("a 4", "stop 4"));
}

TEST(Runs, AreCutByThePulsesClockIfTheStartGivesThat) {
  for (const int64_t gps_stop_ns : {at(5), int64_t{0}}) {
    Rig rig;
    rig.events(0, 30);
    rig.put(kRuns, isis_start("a", kStartMs + 2100, at(1)), at(21));
    EXPECT_THAT(orders(rig.close(at(2))), ElementsAre("run 2"));
    rig.restart();
    rig.put(kRuns, isis_stop("a", kStartMs + 2500, gps_stop_ns), at(25));
    EXPECT_THAT(orders(rig.close(at(30))), ElementsAre("stop 6"));
  }
}

TEST(Runs, AnAbortIsTakenBackByAPromptRecoveryOrElseMarksItsRun) {
  for (const int closed : {-1, 2, 5}) {
    Rig rig;
    rig.events(0, 9);
    rig.put(kRuns, isis_start("first", kStartMs), at(0));
    rig.put(kRuns, isis_stop("first", kStartMs + 400, 0, true), at(4));
    Yield yield = rig.close(at(closed));
    rig.restart();
    rig.put(kRuns, isis_start("second", kStartMs), at(6));
    rig.put(kRuns, isis_stop("second", kStartMs + 800), at(8));
    std::ranges::copy(rig.close(at(9)).orders, std::back_inserter(yield.orders));
    EXPECT_EQ(yield.orders.back().command.by, "kafka");
    if (closed < 4) {
      EXPECT_THAT(orders(yield), ElementsAre("run 1", "stop 9"));
    } else {
      EXPECT_THAT(orders(yield), ElementsAre("run 1", "stop 5", "run 7", "stop 9"));
      EXPECT_EQ(yield.orders.at(1).command.by, "kafka (abort)");
    }
  }
}

TEST(Runs, AVetoMaskIsOrderedOnceAndSeveralPeriodsAreToldOf) {
  Rig rig;
  rig.events(0, 9);
  rig.put(kRuns, isis_start("a", kStartMs + 500, 0, 2));
  rig.put(kRuns, vc00(at(2), 6));
  const Command command = rig.close(at(3)).orders.at(0).command;
  EXPECT_EQ(std::tuple(command.kind, command.veto_mask, command.at),
            std::tuple(Command::Kind::kSetVetoMask, 6U, std::optional(Pulse{3})));
  rig.restart();
  const Yield yield = rig.close(at(9));
  EXPECT_THAT(orders(yield), ElementsAre("run 6"));
  EXPECT_THAT(yield.omissions.at(0).cause, testing::HasSubstr("2 periods"));
}

}  // namespace
}  // namespace halvard::kafka
