// The order and the number of an exporter's jobs, on a simulated log.

#include <gmock/gmock.h>

#include "gateway/toy.hpp"
#include "log/log_nodes.hpp"
#include "pipeline/exports/queue.hpp"

namespace halvard::exports {
namespace {

constexpr Duration kJobTime = 1800ms;

class ExportQueueTest : public testing::Test {
 protected:
  void end_run(RunId run, uint64_t events) {
    RunSummary summary{.plan = {.id = run}, .totals_at = Offset{run}};
    summary.exposure.tallies = {Tallies{.saved = events}};
    summary.histograms = histograms;
    ended[run] = env.now();
    queue.take(run, {.summary = summary});
  }

  void scan(RunId first, RunId last, uint64_t events) {
    for (RunId run = first; run <= last; ++run) {
      end_run(run, events);
      world.run_for(300ms);
    }
    world.run_for(60s);
  }

  /// It ends as if another exporter had noted the file.
  std::shared_ptr<void> start(RunId run) {
    begun.push_back(run);
    longest_wait = std::max(longest_wait, env.now() - ended[run]);
    most_at_once = std::max(most_at_once, ++at_once);
    jobs.push_back(env.after(kJobTime, [this, run] {
      --at_once;
      queue.take(run, {});
    }));
    return std::make_shared<int>();
  }

  sim::World world{1};
  sim::LogNodes logs{world, 3};
  Env& env = world.add_client("exporter");
  std::unique_ptr<log::Client> log = log::make_client(env, logs.roster());
  catalogue::Editor editor{env, *log, gateway::toy()};
  Queue queue{env, gateway::toy(), editor,
              [this](const Job& job, const auto& /*done*/) { return start(job.run); },
              [](const NewestFile& /*file*/) { return false; }};
  std::vector<HistogramSpan> histograms;
  std::vector<Pending> jobs;
  std::map<RunId, Instant> ended;
  std::vector<RunId> begun;
  Duration longest_wait{};
  size_t at_once = 0;
  size_t most_at_once = 0;
};

TEST_F(ExportQueueTest, NoSmallPointOfAQuickScanWaitsForAnother) {
  scan(1, 40, 10'000'000);
  EXPECT_EQ(begun.size(), 40);
  EXPECT_LT(longest_wait, 10ms);
}

TEST_F(ExportQueueTest, PointsThatComeTooFastKeepTheirOrder) {
  scan(1, 40, 1'000'000'000);
  EXPECT_EQ(begun.size(), 40);
  EXPECT_TRUE(std::ranges::is_sorted(begun));
  EXPECT_EQ(most_at_once, Queue::kMaxJobs);
}

TEST_F(ExportQueueTest, NewRunsPassEarlierOnesWhichGoNewestFirst) {
  for (RunId run = 7; run >= 1; --run) end_run(run, 1);
  world.run_for(100ms);
  scan(8, 9, 1'000'000'000);
  EXPECT_THAT(begun, testing::ElementsAre(7, 6, 5, 4, 8, 9, 3, 2, 1));
}

TEST_F(ExportQueueTest, RunsWithFewEventsAndVeryManyBinsGoOneAtATime) {
  histograms.assign(32, {.spec = {.axis = Axis{Quantity::kTimeOfFlight, 0, 1, 1 << 20}}});
  scan(1, 8, 1000);
  EXPECT_EQ(begun.size(), 8);
  EXPECT_EQ(most_at_once, 1);
}

TEST_F(ExportQueueTest, EvenTheSmallestJobsAreLimited) {
  for (RunId run = 1; run <= 40; ++run) end_run(run, 0);
  world.run_for(60s);
  EXPECT_EQ(most_at_once, Queue::kMaxLightJobs);
}

}  // namespace
}  // namespace halvard::exports
