// An outage lengthens a source's waits as far as they go. It must still find an ingest that works
// soon after there is one, and yet let a slow takeover finish.

#include <gtest/gtest.h>

#include "ingest/rig.hpp"

namespace halvard::sim {
namespace {

/// Promise 4 gives 5 s, and the backlog needs some of them.
constexpr double kMostSeconds = 4;

using Fault = std::function<void(IngestRig&, const Address& ingest)>;

void cut_from_the_log(IngestRig& rig, const Address& ingest) {
  for (const Address& log : rig.logs.roster().logs) rig.world.cut(ingest, log);
}

const std::map<std::string, Fault>& lasting_faults() {
  static const std::map<std::string, Fault> kFaults{
      {"none", [](IngestRig&, const Address&) {}},
      {"paused", [](IngestRig& rig, const Address& ingest) { rig.world.set_paused(ingest, true); }},
      {"dark", [](IngestRig& rig, const Address& ingest) { rig.world.kill(ingest, true); }},
      {"cut_from_the_log", cut_from_the_log},
      {"cut_from_etcd",
       [](IngestRig& rig, const Address& ingest) { rig.world.cut(ingest, "etcd"); }}};
  return kFaults;
}

double seconds_until_saved(IngestRig& rig, const Life& life) {
  const Instant since = rig.world.now();
  EXPECT_TRUE(rig.world.run_until([&] { return !life.outcomes.empty(); }, 300s));
  for (const Outcome& outcome : life.outcomes) EXPECT_EQ(outcome.fate, Outcome::kSaved);
  return to_seconds(rig.world.now() - since);
}

/// The longest that `wait` gives, over outages that end at every stage of the source's rounds.
double longest(const std::function<double(IngestRig&, Duration outage)>& wait) {
  double seconds = 0;
  for (uint64_t seed = 0; seed < 24; ++seed) {
    IngestRig rig(seed);
    seconds = std::max(seconds, wait(rig, 30s + seed * 1100ms));
  }
  return seconds;
}

class AfterAnOutageOfTheLog : public testing::TestWithParam<std::string> {};

TEST_P(AfterAnOutageOfTheLog, ASourceSoonLeavesAnIngestThatIsStillUnwell) {
  const auto wait = [&](IngestRig& rig, Duration outage) {
    rig.connect("timing");
    Life& left = rig.connect("left");
    for (const Address& log : rig.logs.roster().logs) rig.world.set_paused(log, true);
    left.core->send(tagged_batch(1, 1));
    rig.world.run_for(outage);
    EXPECT_TRUE(left.outcomes.empty());
    rig.world.heal();
    lasting_faults().at(GetParam())(rig, rig.ingests[0]);
    return seconds_until_saved(rig, left);
  };
  EXPECT_LT(longest(wait), kMostSeconds);
}

INSTANTIATE_TEST_SUITE_P(Fault, AfterAnOutageOfTheLog,
                         testing::Values("none", "paused", "dark", "cut_from_the_log",
                                         "cut_from_etcd"),
                         [](const auto& fault) { return fault.param; });

TEST(AnIngestWithoutEtcd, IsSoonLeftThoughItSavesForOthers) {
  const auto wait = [](IngestRig& rig, Duration outage) {
    Life& timing = rig.connect("timing", {.ingests = {rig.ingests[0]}});
    Life& left = rig.connect("left");
    EXPECT_EQ(rig.serving("left"), rig.ingests[1]);
    uint64_t pulse = 0;
    const std::function<void()> play = [&] {
      timing.core->send({.closed = {++pulse}});
      rig.world.after(50ms, play);
    };
    play();
    rig.world.cut(rig.ingests[0], "etcd");
    rig.world.kill(rig.ingests[1]);
    left.core->send(tagged_batch(1, 1));
    rig.world.run_for(outage);
    EXPECT_TRUE(left.outcomes.empty());
    rig.world.restart(rig.ingests[1]);
    return seconds_until_saved(rig, left);
  };
  EXPECT_LT(longest(wait), kMostSeconds);
}

TEST(ATakeoverOverASlowNetwork, IsGivenAsLongAsItsStepsNeed) {
  IngestRig rig(1);
  rig.connect("timing");
  Life& left = rig.connect("left");
  const Address home = rig.serving("left");
  rig.world.set_latency(400ms, 400ms);
  rig.world.kill(home);
  left.core->send(tagged_batch(1, 1));
  const double seconds = seconds_until_saved(rig, left);
  EXPECT_GT(seconds, kMostSeconds);
  EXPECT_LT(seconds, 30);
}

}  // namespace
}  // namespace halvard::sim
