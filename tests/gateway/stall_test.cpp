#include "serve/live/stall.hpp"

#include <gmock/gmock.h>

namespace halvard::gateway {
namespace {

using testing::HasSubstr;
using testing::StartsWith;

class StallTest : public testing::Test {
 protected:
  StallTest() {
    add("log", 3);
    add("ingest", 2);
    add("root", 2);
    at("root-0").report.state = "leader";
  }

  void add(const std::string& role, uint32_t count, uint32_t first = 0) {
    for (uint32_t index = first; index < first + count; ++index) {
      survey_.processes.push_back({.process = {.role = role, .index = index}, .answered = true});
    }
  }

  cluster::Finding& at(const std::string& name) {
    return *std::ranges::find(survey_.processes, name,
                              [](const auto& finding) { return finding.process.name(); });
  }

  void pause(const std::string& name) {
    at(name).answered = false;
    at(name).report = {.state = "paused", .problems = {"A signal has paused it."}};
  }

  std::string cause(const Symptoms& symptoms = {}) {
    const std::optional<std::string> text = explain_stall(survey_, symptoms);
    if (!text) return "idle";
    EXPECT_THAT(*text, HasSubstr(". What was saved is safe, "));
    EXPECT_THAT(*text, HasSubstr(", unless every copy of some events is lost"));
    return *text;
  }

  cluster::Survey survey_;
};

TEST_F(StallTest, AFaultThatStopsNothingLeavesAnIdleInstrumentIdle) {
  for (const char* name : {"log-0", "ingest-0", "root-1"}) pause(name);
  EXPECT_EQ(cause(), "idle");
  EXPECT_EQ(cause({.pulses_overdue = true}), "idle") << "the timing source has since signed off";
}

TEST_F(StallTest, AWarningAboutEventsLeavesAnIdleInstrumentIdle) {
  Report& report = at("root-0").report;
  report.problems = {"1 events of a came too late for their frames"};
  report.metrics["frame_problems"] = 0;
  EXPECT_EQ(cause(), "idle");
  report.problems.insert(report.problems.begin(), "frames cannot be committed");
  report.metrics["frame_problems"] = 1;
  EXPECT_THAT(cause(), StartsWith("No frames are made (frames cannot be committed)"));
}

TEST_F(StallTest, TwoLogNodesAreBlamedAndNotWhatTheyHoldUp) {
  pause("log-0");
  pause("log-2");
  at("root-0").report.problems = {"the timing source is silent"};
  at("ingest-0").report.problems = {"timing: Stream timing cannot save."};
  EXPECT_THAT(cause({.pulses_overdue = true}), StartsWith("The log nodes log-0 and log-2 are"));
}

TEST_F(StallTest, LogNodesOfOtherStreamsAreNotBlamedForSilentTiming) {
  add("log", 6, 3);
  pause("log-4");
  pause("log-8");
  at("root-0").report.problems = {"the timing source is silent"};
  EXPECT_THAT(cause({.pulses_overdue = true}), StartsWith("No pulses arrive from the timing"));
}

TEST_F(StallTest, NoCountsArePromisedForEventsThatLostEveryCopy) {
  EXPECT_THAT(cause({.missing = {"worker-000"}}), HasSubstr("unless every copy"));
  at("root-0").report.problems = {"a stream cannot be read"};
  EXPECT_THAT(cause(), HasSubstr("unless every copy"));
}

TEST_F(StallTest, EachStepOfThePathIsNamedBeforeThoseAfterIt) {
  at("root-0").report.problems = {"no more windows may be incomplete"};
  EXPECT_THAT(cause({.missing = {"a", "b", "c", "d", "e", "f"}}),
              StartsWith("Counts from a, b, c, d and 2 more are missing"));
  at("ingest-1").report.problems = {"bank1: The log nodes' disks are full."};
  EXPECT_THAT(cause({.missing = {"bank1"}}), HasSubstr("(bank1: The log nodes' disks are full)"));
  pause("root-0");
  pause("root-1");
  EXPECT_THAT(cause(), StartsWith("No root answers (root-0 and root-1)"));
  pause("ingest-0");
  pause("ingest-1");
  EXPECT_THAT(cause(), StartsWith("No ingest answers"));
}

}  // namespace
}  // namespace halvard::gateway
