#include "pieces/simulation.hpp"

#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include "base/planted.hpp"
#include "formats/commands.hpp"
#include "pieces/site.hpp"
#include "pipeline/ingest/orders/command_client.hpp"
#include "storage/pieces/links.hpp"

namespace halvard::pieces {
namespace {

class PieceSimulation : public testing::Test {
 protected:
  PieceSimulation() { spdlog::set_level(spdlog::level::off); }
  ~PieceSimulation() override { planted_bug = Bug::kNone; }
};

std::map<std::string, uint64_t> weather_storms(SimulationOptions options) {
  std::map<std::string, uint64_t> seen;
  for (uint64_t seed = 0; seed < 16; ++seed) {
    const SimulationOutcome outcome = simulate(seed, options);
    EXPECT_EQ(outcome.violations, std::vector<std::string>{})
        << "run `pieces_seeds_main " << (options.at_keepers ? "--keepers " : "")
        << (options.copies == kCopies ? "--three " : "") << seed << "`";
    for (const auto& [kind, count] : outcome.seen) seen[kind] += count;
  }
  return seen;
}

void expect_every_fault_weathered(uint32_t copies) {
  std::map<std::string, uint64_t> seen = weather_storms({.copies = copies});
  for (const char* kind : {"source dies",
                           "replaced source wakes",
                           "source reaches no log node",
                           "disks are slow",
                           "reader restarts",
                           "ingest restarts",
                           "host loses power",
                           "host is cut off one way",
                           "host is paused",
                           "host is slow",
                           "disks are empty",
                           "disks are old",
                           "pieces are damaged",
                           "repair",
                           "refusal",
                           "batch as pieces",
                           "batch inline",
                           "hedge",
                           "piece rerouted",
                           "file taken over",
                           "read from an archive"}) {
    EXPECT_GT(seen[kind], 0U) << "never happened: " << kind;
  }
}

TEST_F(PieceSimulation, EveryAcknowledgedEventKeepsItsCopiesAndIsCountedOnce) {
  expect_every_fault_weathered(kQuorum);
}

TEST_F(PieceSimulation, SoItDoesWithThreeCopies) {
  expect_every_fault_weathered(kCopies);
}

TEST_F(PieceSimulation, SoItDoesWhenBothKeepersOrARackFail) {
  std::map<std::string, uint64_t> seen = weather_storms({.at_keepers = true});
  for (const char* kind : {"both keepers are paused", "both keepers lose power",
                           "a keeper is paused while the other's disks are lost",
                           "a rack loses power", "repair", "piece rerouted"}) {
    EXPECT_GT(seen[kind], 0U) << "never happened: " << kind;
  }
}

TEST_F(PieceSimulation, CatchesEachBugThatCostsACopy) {
  for (const Bug bug : {Bug::kListedWithOneReceipt, Bug::kReceiptBeforeSync, Bug::kUnlistedDropped,
                        Bug::kReleasedUnarchived}) {
    planted_bug = bug;
    bool caught = false;
    for (uint64_t seed = 0; seed < 40 && !caught; ++seed) {
      const std::vector<std::string> violations = simulate(seed).violations;
      caught = !violations.empty() && violations.front().starts_with("acknowledged events are on");
    }
    EXPECT_TRUE(caught) << "bug " << static_cast<int>(bug);
  }
}

/// Whether batches are still saved while the source cannot reach one host, before it gives the link
/// up.
bool goes_around_a_silent_host() {
  Site site(1, 6, 100);
  site.world().run_for(1s);
  const size_t before = site.acknowledged();
  site.world().cut(site.source(), site.layout().stripes[0].keepers[0]);
  return site.world().run_until([&] { return site.acknowledged() > before + 10; },
                                Links::kSilenceLimit / 2);
}

TEST_F(PieceSimulation, ALatePieceIsSentElsewhere) {
  EXPECT_TRUE(goes_around_a_silent_host());
  planted_bug = Bug::kNoHedge;
  EXPECT_FALSE(goes_around_a_silent_host());
}

/// How the same 300 batches of 1 to 16 small blocks travel, if the source begins with a silence.
std::map<std::string, uint64_t> seen_after(Duration silence, double bytes_per_second = 0) {
  Site site(1, 6, 300, 32);
  site.world().set_bandwidth(site.source(), bytes_per_second);
  site.world().set_paused(site.source(), true);
  site.world().run_for(silence);
  site.world().set_paused(site.source(), false);
  EXPECT_TRUE(site.world().run_until([&] { return site.is_counted(); }, 30s));
  EXPECT_EQ(site.violations(), std::vector<std::string>{});
  return site.seen();
}

TEST_F(PieceSimulation, OfABacklogOnlyTheLargerBatchesGoAsPieces) {
  auto live = seen_after(0s);
  auto backlog = seen_after(15s);
  EXPECT_GT(backlog["batch inline"], live["batch inline"] + 30);
  EXPECT_GT(backlog["batch as pieces"], 100U);
}

TEST_F(PieceSimulation, ABacklogThatIsShortOfBandwidthTravelsAsLiveBatchesDo) {
  auto live = seen_after(0s);
  auto backlog = seen_after(15s, 60e3);
  EXPECT_LE(backlog["batch inline"], live["batch inline"] + 5);
}

std::vector<Address> ingests() {
  return {"sim/ingest-0", "sim/ingest-1"};
}

bool is_unconfirmed(Site& site) {
  Report report = site.logs().report(0);
  EXPECT_TRUE(report.metrics["pieces_unconfirmed_streams"] == 0 || !report.problems.empty());
  return report.metrics["pieces_unconfirmed_streams"] > 0;
}

void lose_log_disk(Site& site) {
  site.logs().replace_disk(0);
  site.world().restart(site.logs().address(0));
}

/// The source has receipts from the lost disk, and can show them to nobody yet.
bool waits_for_the_present_life() {
  Site site(1, 6, 400);
  sim::World& world = site.world();
  world.run_for(1s);
  const Address replaced = site.source();
  for (const Address& ingest : ingests()) world.cut(replaced, ingest);
  world.set_paused(replaced, true);
  site.replace_source();
  world.run_for(1s);
  for (const Address& ingest : ingests()) world.cut(site.source(), ingest);
  world.run_for(300ms);
  world.set_paused(site.source(), true);
  lose_log_disk(site);
  for (const Address& ingest : ingests()) world.cut(ingest, replaced);
  world.set_paused(replaced, false);
  world.run_for(8s);
  const bool waited = is_unconfirmed(site);
  world.heal();
  EXPECT_TRUE(world.run_until([&] { return !is_unconfirmed(site); }, 8s));
  return waited;
}

TEST_F(PieceSimulation, AReplacedSourceCannotEndARepair) {
  EXPECT_TRUE(waits_for_the_present_life());
  planted_bug = Bug::kReplacedSourceTrusted;
  EXPECT_FALSE(waits_for_the_present_life());
}

/// The archivers last saw the source's life end. A new life has had pieces listed since.
bool waits_for_a_lagging_archiver() {
  Site site(1, 6, 1000);
  sim::World& world = site.world();
  world.run_for(1s);
  world.kill(site.source());
  const auto commands = make_command_client(world.add_client("operator"), ingests());
  const Pending closing =
      commands->send({.kind = Command::Kind::kCloseSource, .name = "bank"},
                     [](const CommandReply& reply) { EXPECT_EQ(reply.error, ""); });
  world.run_for(5s);
  const log::Roster& roster = site.logs().roster();
  for (const Address& archiver : roster.archivers) {
    for (size_t node = 1; node < roster.logs.size(); ++node) world.cut(roster.logs[node], archiver);
  }
  world.kill(roster.logs[0]);
  const size_t before = site.acknowledged();
  site.replace_source();
  world.run_for(3s);
  EXPECT_GT(site.acknowledged(), before);
  // Its own copy of the stream would bring the archivers up to date.
  site.logs().disk(0).space = store::Space::kFull;
  lose_log_disk(site);
  world.run_for(2s);
  const bool waited = is_unconfirmed(site);
  site.logs().disk(0).space = store::Space::kPlenty;
  world.heal();
  EXPECT_TRUE(world.run_until([&] { return !is_unconfirmed(site); }, 15s));
  return waited;
}

TEST_F(PieceSimulation, ALaggingArchiverCannotEndARepair) {
  EXPECT_TRUE(waits_for_a_lagging_archiver());
  planted_bug = Bug::kLaggingArchiverTrusted;
  EXPECT_FALSE(waits_for_a_lagging_archiver());
}

TEST_F(PieceSimulation, ARepairEndsThoughTheSourceNeverReachesTheHost) {
  Site site(1, 6, 700);
  site.world().run_for(1s);
  site.world().cut(site.source(), site.logs().address(0));
  lose_log_disk(site);
  site.world().run_for(5s);
  EXPECT_TRUE(is_unconfirmed(site));
  site.world().run_for(26s);
  EXPECT_LT(site.acknowledged(), 700U);
  EXPECT_FALSE(is_unconfirmed(site));
}

}  // namespace
}  // namespace halvard::pieces
