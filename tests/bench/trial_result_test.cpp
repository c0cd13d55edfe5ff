#include "ops/bench/trial_result.hpp"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <nlohmann/json.hpp>

#include <cmath>

#include "base/error.hpp"

namespace halvard::bench {
namespace {

using testing::Contains;
using testing::HasSubstr;

constexpr int64_t kMs = 1'000'000;
constexpr uint64_t kFirstPulse = 1000;

/// Twenty windows of ten 10 ms pulses, each complete at the viewer 7 ms after it closes.
class BenchVerdict : public testing::Test {
 protected:
  BenchVerdict() {
    for (int64_t pulse = 0; pulse < 200; ++pulse) {
      records_.ledger.push_back({.pulse = kFirstPulse + pulse,
                                 .time_ns = pulse * 10 * kMs,
                                 .acked_ns = ((pulse * 10) + 13) * kMs,
                                 .events = 5});
    }
    records_.viewers.emplace_back();
    for (uint64_t window = 0; window < 20; ++window) {
      const auto close_ns = static_cast<int64_t>(window + 1) * 100 * kMs;
      frame(window) = {
          .seq = seq_of(window),
          .run = 1,
          .first_pulse = kFirstPulse + (window * 10),
          .last_pulse = kFirstPulse + (window * 10) + 9,
          .complete = true,
          .events = 50,
          .run_events = (window + 1) * 50,
          .stamps = {{"ingested_ns", close_ns + kMs}, {"read_ns", close_ns + 5 * kMs}}};
      arrivals().emplace_back(seq_of(window), close_ns + (7 * kMs));
    }
    records_.run = {.id = 1, .events = 1000, .audit = "equal", .finished_ns = 2040 * kMs};
  }

  static uint64_t seq_of(uint64_t window) { return 10 * (window + 1); }
  SeenFrame& frame(uint64_t window) { return records_.frames[seq_of(window)]; }
  std::vector<std::pair<uint64_t, int64_t>>& arrivals() { return records_.viewers[0].arrivals; }
  TrialResult verdict(Duration warm_up = 0s) { return judge(records_, instrument_, warm_up); }

  Instrument instrument_{.pulse_hz = 100, .window_pulses = 10};
  Records records_;
};

TEST(BenchSpread, TakesTheNearestRank) {
  std::vector<double> samples;
  for (int value = 200; value > 0; --value) samples.push_back(value);
  const Spread spread = spread_of(samples);
  EXPECT_EQ(spread.p50, 100);
  EXPECT_EQ(spread.p99, 198);
  EXPECT_EQ(spread.max, 200);
}

TEST_F(BenchVerdict, TimesACleanRun) {
  const TrialResult clean = verdict(500ms);
  EXPECT_THAT(clean.problems, testing::IsEmpty());
  EXPECT_EQ(clean.waits.windows, 15);
  EXPECT_EQ(clean.waits.warm_up.count, 5);
  EXPECT_NEAR(clean.waits.events_per_s, 500, 1e-6);
  EXPECT_EQ(clean.waits.complete.max, 7);
  EXPECT_EQ(clean.waits.stages[0].second.p50, 1);
  EXPECT_EQ(clean.waits.stages[1].second.p50, 4);
  EXPECT_EQ(clean.waits.acknowledged.p99, 3);
  EXPECT_EQ(clean.waits.longest_gap_ms, 100);
  EXPECT_EQ(clean.waits.final_totals_ms, 40);
  EXPECT_THAT(clean.text(), HasSubstr("Every count is right"));
}

TEST_F(BenchVerdict, AFrameWhosePictureIsSkippedWaitsForTheNext) {
  for (const auto& [seq, received_ns] : arrivals()) {
    if (seq == seq_of(3)) continue;
    records_.viewers[0].picture_arrivals.emplace_back(seq, received_ns + (2 * kMs));
  }
  const auto json = nlohmann::json::parse(verdict().json());
  EXPECT_EQ(json["picture_wait_ms"]["p50"], 2);
  EXPECT_EQ(json["picture_wait_ms"]["max"], 102);
  EXPECT_EQ(json["close_to_picture_ms"]["p50"], 9);
  EXPECT_EQ(json["close_to_picture_ms"]["max"], 109);
}

TEST_F(BenchVerdict, BlamesEachLateWindowOnItsLongestStep) {
  EXPECT_THAT(verdict().waits.late, testing::IsEmpty());
  frame(2).complete = false;
  for (const uint64_t window : {18, 19}) arrivals()[window].second = 2400 * kMs;
  frame(18).stamps["read_ns"] = 2390 * kMs;
  frame(19).stamps["ingested_ns"] = 2390 * kMs;
  for (const auto& [seq, received_ns] : arrivals()) {
    if (seq != seq_of(17)) records_.viewers[0].picture_arrivals.emplace_back(seq, received_ns);
  }
  const nlohmann::json shares = {
      {"never complete", 0.05}, {"picture", 0.05}, {"log", 0.05}, {"source to ingest", 0.05}};
  EXPECT_EQ(nlohmann::json::parse(verdict().json())["late_shares"], shares);
}

TEST_F(BenchVerdict, StartsTheClockAfterTheLongestFlight) {
  instrument_.close_delay = 2ms;
  EXPECT_EQ(verdict().waits.complete.max, 5);
}

TEST_F(BenchVerdict, WaitsForTheCorrectionAndBlamesTheFault) {
  SeenFrame correction = frame(4);
  correction.seq = seq_of(6) + 1;
  correction.correction = true;
  correction.run_events = frame(6).run_events;
  records_.frames[correction.seq] = correction;
  frame(4).complete = false;
  frame(4).events = 20;
  arrivals().insert(arrivals().begin() + 7, {correction.seq, 750 * kMs});
  records_.faults = {{450 * kMs, "pause", "node", "node-01"}, {1200 * kMs, "kill", "log", "log-0"}};

  const TrialResult faulted = verdict();
  EXPECT_THAT(faulted.problems, testing::IsEmpty());
  EXPECT_EQ(faulted.waits.partial_frames, 1);
  const auto json = nlohmann::json::parse(faulted.json());
  EXPECT_EQ(json["wait_ms"]["max"], 250);
  EXPECT_EQ(json["faulted_roles"]["node"]["wait_ms"], 250);
  EXPECT_EQ(json["faulted_roles"]["log"]["wait_ms"], 7);
}

TEST_F(BenchVerdict, CountsAWindowThatNeverCompletesAsInfinite) {
  frame(4).complete = false;
  const TrialResult stuck = verdict();
  EXPECT_TRUE(std::isinf(stuck.waits.complete.max));
  EXPECT_EQ(nlohmann::json::parse(stuck.json())["wait_ms"]["p99"], "infinite");
  EXPECT_THAT(stuck.problems, Contains("10 pulses are in no complete frame"));
}

TEST_F(BenchVerdict, TimesEveryViewerThatKeepsReading) {
  records_.viewers.push_back({.prompt = false});
  EXPECT_EQ(verdict().waits.complete.max, 7);
  records_.viewers.push_back(records_.viewers[0]);
  records_.viewers.back().arrivals.resize(15);
  EXPECT_TRUE(std::isinf(verdict().waits.complete.max));
  EXPECT_EQ(verdict().waits.longest_gap_ms, 493);
}

TEST_F(BenchVerdict, FindsEachWrongCount) {
  frame(2).events = 51;
  frame(3).readings = {{kFirstPulse + 31, "temperature", 4.0}};
  frame(5).run_events = 1;
  records_.run->events = 999;
  records_.run->audit = "different";
  std::swap(arrivals()[8], arrivals()[9]);
  EXPECT_THAT(verdict().problems,
              testing::UnorderedElementsAre("frame 30 has 51 events, and the ledger 50",
                                            "frame 40 has other readings than the ledger",
                                            "the run's total falls in frame 60",
                                            "the run has 999 events, and the ledger 1000",
                                            "the workers' audit of the run is different",
                                            "a viewer got frames out of order"));
}

TEST_F(BenchVerdict, RefusesALedgerShorterThanTheWarmUp) {
  EXPECT_THROW(verdict(3s), Error);
}

TEST_F(BenchVerdict, AddsHostsUpAndKeepsTheClientsApart) {
  const auto usage = [](int64_t seconds) {
    const auto time = static_cast<double>(seconds);
    return Usage{seconds * 1000 * kMs,
                 {{"cpu_seconds/log", 10 + (time / 2)},
                  {"cpu_seconds/generator", 3 * time},
                  {"largest_private_bytes/log", 1e6 * time},
                  {"bytes/ingest to log", 4e6 * time}}};
  };
  records_.usage.assign(2, {usage(0), usage(1), usage(2), usage(9)});
  const Costs costs = verdict().costs;
  EXPECT_EQ(costs.cluster.cores, 1);
  EXPECT_EQ(costs.roles.at("generator").cores, 6);
  EXPECT_EQ(costs.cluster.largest_private_mb, 2);
  EXPECT_EQ(costs.mb_per_s.at("ingest to log"), 8);
}

}  // namespace
}  // namespace halvard::bench
