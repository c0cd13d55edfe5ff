// Log nodes drop every piece that they can, and no other.

#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include "compute/events/blocks.hpp"
#include "pieces/site.hpp"
#include "runtime/role.hpp"
#include "storage/archive/deletions.hpp"
#include "storage/pieces/messages.hpp"

namespace halvard::pieces {
namespace {

class Releasing : public testing::Test {
 protected:
  Releasing() { spdlog::set_level(spdlog::level::off); }

  size_t first_keeper() {
    const std::vector<Address>& logs = site.logs().roster().logs;
    return std::ranges::find(logs, site.layout().stripes[0].keepers[0]) - logs.begin();
  }

  bool empties() {
    const auto all_gone = [&] { return site.is_counted() && site.journals_are_empty(); };
    return world.run_until(all_gone, 30s);
  }

  Site site{1, 6, 100};
  sim::World& world = site.world();
};

TEST_F(Releasing, ANoteFromALaterBackupDropsNoNewPiece) {
  const size_t host = first_keeper();
  const std::string note = "pieces/released";
  Site future(2, 6, 60);
  future.world().run_for(20s);
  world.run_for(500ms);
  sim::Disk::Contents restored = site.copy_disks(host).log;
  restored.notes[note] = future.copy_disks(host).log.notes.at(note);
  site.logs().replace_disk(host, restored);
  world.heal();
  EXPECT_TRUE(empties());
  EXPECT_GE(site.fewest_copies(), 2U);
}

// A log node drops archived pieces before it notes that, so a backup may have neither.
TEST(ARestoredLog, HasLostNoneOfTheDroppedPiecesThatNewerArchivesHaveDeleted) {
  spdlog::set_level(spdlog::level::off);
  constexpr size_t kHosts = 3;
  Site site(1, kHosts, 600);
  Site undone(1, kHosts, 600);
  const std::vector<Address>& archivers = site.logs().roster().archivers;
  for (Site* const one : {&site, &undone}) {
    one->chunk_limits.entries = 8;
    for (const Address& archiver : archivers) one->world().kill(archiver);
    one->world().heal();
    one->world().run_for(20s);
  }
  std::vector<Site::Disks> restored;
  for (size_t host = 0; host < kHosts; ++host) {
    restored.push_back(site.copy_disks(host));
    ASSERT_EQ(restored.back().log.notes.erase("pieces/released"), 1);
  }

  undone.world().set_paused(undone.source(), true);
  undone.world().run_for(1s);
  undone.world().heal();
  undone.world().run_for(4s);
  archive::Deletions everything;
  everything.add({.end = Pulse::max() - 1, .by = "ada"});
  const std::string instrument = site.stream().substr(0, site.stream().find('/'));
  for (size_t host = 0; host < kHosts; ++host) {
    const Site::Disks disks = undone.copy_disks(host);
    archive::save_deletions(*disks.archive, "archive", instrument, everything);
    undone.replace_disks(host, disks);
  }
  undone.world().kill(undone.source());
  for (size_t host = 0; host < kHosts; ++host) {
    for (const Address& process : undone.processes_on(host)) undone.world().restart(process);
  }
  undone.world().run_for(15s);

  for (size_t host = 0; host < kHosts; ++host) {
    restored[host].archive = undone.copy_disks(host).archive;
    archive::save_deletions(*restored[host].archive, "archive", instrument, {});
    site.replace_disks(host, restored[host]);
  }
  site.world().heal();
  site.world().run_for(60s);
  size_t set_aside = 0;
  for (size_t host = 0; host < kHosts; ++host) {
    for (const store::Path& file : site.copy_disks(host).archive->find(".entries"))
      set_aside += file.string().find("set-aside") == std::string::npos ? 0 : 1;
    EXPECT_EQ(site.world().find<Role>(archivers[host])->report().metrics["archive_lost_entries"],
              0);
  }
  EXPECT_GT(set_aside, 0);
}

TEST_F(Releasing, AfterAFullStopTheNotesStillSayWhatWasReleased) {
  ASSERT_TRUE(empties());
  world.run_for(3s);
  const size_t host = first_keeper();
  for (size_t one = 0; one < site.logs().size(); ++one) {
    for (const Address& process : site.processes_on(one)) world.kill(process);
  }
  for (const Address& node : site.logs().roster().logs) world.restart(node);
  world.run_for(2s);
  const std::string stripe = site.stream() + "/stripe-00";
  Offset released;
  world.tamper(site.logs().address(host), [&](const Message& message) {
    std::ignore = dispatch(
        message, [&](Releases known) { released = std::max(released, known.stripes[stripe].end); });
  });
  // The one archiver that listens tells the log node nothing.
  const Address archiver = site.processes_on(host).back();
  world.tamper(archiver, [](Message& message) {
    if (message.type == Releases::kType) message.body = encode(Releases());
  });
  world.restart(archiver);
  world.run_for(1s);
  EXPECT_GT(released, Offset{50});
}

// Its partner may still go by what the lost disk held.
TEST_F(Releasing, ARestartedArchiverIsNotCleanUntilItHasWhatWasListedByThen) {
  const size_t host = first_keeper();
  const Address archiver = site.processes_on(host).back();
  bool fetching = false;
  world.tamper(archiver, [&](Message& message) {
    if (message.type == Fetch::kType && !fetching) message = {Greet::kType, encode(Greet())};
  });
  world.run_for(500ms);
  site.lose_archive(host);
  const auto is_clean = [&] { return world.find<Role>(archiver)->report().problems.empty(); };
  EXPECT_FALSE(world.run_until(is_clean, 2s));
  fetching = true;
  site.lose_archive(host);
  EXPECT_TRUE(world.run_until(is_clean, 8s));
}

TEST_F(Releasing, PiecesOfALifeThatNeverBeginsAreDropped) {
  const Bytes blocks = events::pack(std::vector{1U}, std::vector{5});
  const Mark mark{uint64_t{1} << 62, 1};
  const auto link = world.add_client("faulty").dial(site.logs().address(0));
  uint64_t signature = 0;
  link->on_message = [&](const Message& message) {
    std::ignore = dispatch(message, [&](const Receipt& receipt) { signature = receipt.signature; });
  };
  link->send(Watch{site.stream(), mark, 1});
  link->send(Put{{{site.stream(), mark, 0, checksum(blocks.span())}, 1, 1}, {}, blocks});
  ASSERT_TRUE(world.run_until([&] { return signature != 0; }, 1s));
  EXPECT_TRUE(empties());
  EXPECT_GE(site.fewest_copies(), 2U);

  // It is not counted against the source any more either.
  signature = 0;
  link->send(Watch{site.stream(), mark, 1});
  world.run_for(100ms);
  EXPECT_EQ(signature, 0U);
}

}  // namespace
}  // namespace halvard::pieces
