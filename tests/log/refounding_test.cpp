// etcd has been emptied, and the log's disks start in any order.

#include <gmock/gmock.h>

#include "log/fixture.hpp"
#include "storage/log/placement.hpp"
#include "storage/log/testimony.hpp"

namespace halvard::log {
namespace {

using Disks = std::vector<sim::Disk::Contents>;

/// A cluster with an empty etcd, whose log nodes have these disks and have not started.
class Refounded : public LogTest {
 public:
  explicit Refounded(const Disks& disks, uint64_t seed) : LogTest(disks.size()) {
    world.random().seed(seed);
    logs.check_disks();
    for (size_t node = 0; node < disks.size(); ++node) logs.replace_disk(node, disks[node]);
  }

  Refounded& start(const std::vector<Address>& nodes) {
    for (const Address& node : nodes) world.restart(node);
    world.run_for(3s);
    return *this;
  }
  Refounded& start() { return start(logs.roster().logs); }

  /// Each of so many writers adds five entries.
  Refounded& add(size_t writers) {
    for (; writers > 0; --writers) write(open_writer(fmt::format("w{}", ++writers_)), 5);
    return *this;
  }

  Disks disks(Duration after = 1s) {
    world.run_for(after);
    Disks all;
    for (size_t node = 0; node < logs.size(); ++node) all.push_back(logs.disk(node).contents);
    return all;
  }

  std::vector<Address> excluded() const {
    std::vector<Address> nodes;
    for (size_t node = 0; node < logs.size(); ++node) {
      if (!logs.objection(node).empty()) nodes.push_back(logs.address(node));
    }
    return nodes;
  }

  using LogTest::logs, LogTest::world, LogTest::start_writer, LogTest::time_until;

 private:
  void TestBody() override {}

  size_t writers_ = 0;
};

/// The disk's chain then has only its last segment.
void archive_all(sim::Disk::Contents& disk) {
  View view = saved_views(disk.notes).at(kStream);
  view.chain.set_archived(view.committed);
  disk.notes[chain_key(kStream)] = store_view(view);
}

TEST(Refounding, NodesThatTheStreamHasLeftCutNothingOffByStartingFirst) {
  Refounded before(Disks(6), 1);
  before.start().add(1);
  before.world.run_for(1s);
  std::vector<Address> stale = preferred_nodes(before.logs.roster(), kStream);
  stale.resize(3);
  for (const Address& node : stale) before.world.kill(node);
  TestWriter& old = *before.world.find<TestWriter>("w1");
  old.append("moved");
  before.time_until([&] { return old.committed == Offset{6}; });

  Refounded after(before.add(1).disks(), 2);
  TestWriter& writer = after.start(stale).start_writer("a");
  after.world.run_for(60s);
  EXPECT_FALSE(writer.opened_at);
  after.start().time_until([&] { return writer.opened_at.has_value(); });
  EXPECT_EQ(writer.opened_at, Offset{11});
  EXPECT_THAT(after.excluded(), testing::IsEmpty());
}

TEST(Refounding, AStaleNodeThatStartsFirstShutsNoOtherOut) {
  Refounded before(Disks(3), 1);
  before.start().add(1).world.run_for(1s);
  before.world.kill("log-0");

  Refounded after(before.add(1).disks(), 2);
  TestWriter& writer = after.start({"log-0"}).start().start_writer("a");
  after.world.run_for(3s);
  EXPECT_EQ(writer.opened_at, Offset{10});
  EXPECT_THAT(after.excluded(), testing::IsEmpty());
}

TEST(Refounding, ANodeThatLosesPowerWhileItIsAskedIsSoonAskedAgain) {
  for (Duration phase = 100us; phase < 300ms; phase += phase / 32) {
    Refounded first(Disks(3), 1);
    for (const Address& node : first.logs.roster().logs) first.world.restart(node);
    first.world.run_for(phase);
    first.world.kill("log-2", true);
    first.world.run_for(50ms);
    first.start({"log-2"}).world.run_for(1s);
    for (size_t node = 0; node < first.logs.size(); ++node)
      EXPECT_EQ(first.logs.report(node).name, first.logs.address(node)) << phase / 1us;
  }
}

TEST(Refounding, APowerCutRightAfterATakeoverLosesNoEntry) {
  // Notes are also saved twice a second.
  for (Duration phase{}; phase < 500ms; phase += 70ms) {
    Refounded before(Disks(3), 1);
    before.start().add(1).world.run_for(1s + phase);

    Refounded after(before.add(1).disks({}), 2);
    TestWriter& writer = after.start_writer("a");
    after.start();
    EXPECT_EQ(writer.opened_at, Offset{10}) << phase / 1ms;
  }
}

TEST(Refounding, EmptyDisksThatStartFirstBeginNoStreamAfresh) {
  Disks disks = Refounded(Disks(3), 1).start().add(1).disks();
  disks[0] = disks[1] = {};

  Refounded after(disks, 2);
  TestWriter& writer = after.start({"log-0", "log-1"}).start_writer("a");
  after.world.run_for(60s);
  EXPECT_FALSE(writer.opened_at);
  after.start().time_until([&] { return writer.opened_at.has_value(); });
  EXPECT_EQ(writer.opened_at, Offset{5});
  EXPECT_THAT(after.excluded(), testing::IsEmpty());
}

TEST(Refounding, ANewLogOfManyNodesWaitsForAllAndMakesFewLinks) {
  constexpr size_t kNodes = 480;
  Refounded cluster(Disks(kNodes), 1);
  std::vector<Address> all_but_one = cluster.logs.roster().logs;
  all_but_one.pop_back();
  TestWriter& writer = cluster.start(all_but_one).start_writer("a");
  cluster.world.run_for(5s);
  for (size_t node = 0; node + 1 < kNodes; ++node) EXPECT_EQ(cluster.logs.report(node).name, "");
  cluster.start().world.run_for(5s);
  EXPECT_TRUE(writer.opened_at);

  Refounded at_once(Disks(kNodes), 2);
  at_once.start().world.run_for(5s);
  for (size_t node = 0; node < kNodes; ++node) EXPECT_NE(at_once.logs.report(node).name, "");
  EXPECT_LE(at_once.world.counts().dials, 10 * kNodes);
}

TEST(Refounding, ManyEmptyDisksBeginNoStreamAfreshThatALateOneHolds) {
  const Disks whole = Refounded(Disks(12), 1).start().add(1).disks();
  Refounded after(Disks(12), 2);
  const size_t holder = std::ranges::max(first_nodes(after.logs.roster(), kStream));
  after.logs.replace_disk(holder, whole[holder]);
  std::vector<Address> empty = after.logs.roster().logs;
  std::erase(empty, after.logs.address(holder));
  TestWriter& writer = after.start(empty).start_writer("a");
  after.world.run_for(20s);
  EXPECT_FALSE(writer.opened_at);
  after.start().time_until([&] { return writer.opened_at.has_value(); });
  EXPECT_EQ(writer.opened_at, Offset{5});
}

TEST(Refounding, AnEmptyDiskWaitsForNobodyOnceEtcdHasAChain) {
  Refounded cluster(Disks(4), 1);
  cluster.start().add(1).world.kill("log-3");
  cluster.logs.replace_disk(0);
  EXPECT_EQ(cluster.start({"log-0"}).logs.report(0).name, "log-0");
}

TEST(Refounding, AnOldDiskAndAMemberThatMissedATakeoverOutvoteNobody) {
  const auto view_of = [](uint64_t epoch, Quorum quorum) {
    View view{.committed = Offset{10 * epoch + 5}};
    view.chain.stream = kStream;
    view.chain.version = epoch;
    view.chain.claimed = Epoch{epoch};
    view.chain.owner = epoch;
    view.chain.segments = {{Epoch{epoch}, Offset{10 * epoch}, {"log-0", "log-1", "log-2"}, epoch}};
    view.chain.quorums = {std::move(quorum)};
    return Testimony{{{kStream, view}}};
  };
  const Verdict verdict =
      weigh({{"log-0", view_of(1, {{"log-0", 1}, {"log-1", 3}, {"log-2", 5}})},
             {"log-1", view_of(4, {{"log-0", 7}, {"log-1", 9}, {"log-2", 11}})},
             {"log-2", view_of(2, {{"log-0", 7}, {"log-1", 9}, {"log-2", 11}})}});
  EXPECT_EQ(verdict.views.at(kStream).chain.claimed, Epoch{4});
}

/// log-0 and log-1 save the last entries, and log-1's disk then goes back to an old copy. log-2 is
/// in their quorum, and loses power before it has saved any chain with its new boot.
Disks disks_with_one_witness(bool boot_was_synced) {
  const Disks old = Refounded(Disks(3), 1).start().add(1).disks();
  const Disks stale = Refounded(old, 2).start().add(1).disks();
  Disks disks = Refounded(stale, 3).start().add(3).disks();
  archive_all(disks[0]);
  disks[1] = old[1];
  const auto notes = std::exchange(disks[2], stale[2]).notes;
  for (const auto& [key, note] : notes) {
    if (boot_was_synced && !key.starts_with(kChainPrefix)) disks[2].notes[key] = note;
  }
  return disks;
}

TEST(Refounding, AnOldDiskAndAMemberThatHasJustRestartedOutvoteNobody) {
  Refounded after(disks_with_one_witness(true), 4);
  TestWriter& writer = after.start().start_writer("a");
  after.world.run_for(3s);
  EXPECT_EQ(writer.opened_at, Offset{25});
  EXPECT_THAT(after.excluded(), testing::IsEmpty());
}

TEST(Refounding, DisksThatKnowNothingOfTheNewestChainWaitForAnOperator) {
  Refounded after(disks_with_one_witness(false), 4);
  TestWriter& writer = after.start().start_writer("a");
  after.world.run_for(20s);
  EXPECT_FALSE(writer.opened_at);
  EXPECT_THAT(after.excluded(), testing::IsEmpty());
  after.logs.replace_disk(1);
  after.logs.replace_disk(2);
  after.start().time_until([&] { return writer.opened_at.has_value(); });
  EXPECT_EQ(writer.opened_at, Offset{25});
}

/// Takeovers began and sealed nothing, and only this disk heard of them.
void add_claims(sim::Disk::Contents& disk, uint64_t count, uint64_t owner) {
  View view = saved_views(disk.notes).at(kStream);
  view.chain.claimed = view.chain.claimed + count;
  view.chain.version += count;
  view.chain.owner = owner;
  disk.notes[chain_key(kStream)] = store_view(view);
}

class ForgottenClaims : public testing::TestWithParam<uint64_t> {
 protected:
  Disks disks = Refounded(Disks(3), 1).start().add(1).disks();
};

INSTANTIATE_TEST_SUITE_P(Count, ForgottenClaims, testing::Values(2, 9));

TEST_P(ForgottenClaims, KeepNoDiskOut) {
  sim::Disk::Contents away = std::exchange(disks[0], {});
  add_claims(away, GetParam(), 7);
  Refounded after(disks, 2);
  after.start().add(1);
  after.logs.replace_disk(0, away);
  after.start().add(1);
  EXPECT_THAT(after.excluded(), testing::IsEmpty());
  EXPECT_EQ(after.world.find<TestWriter>("w2")->opened_at, Offset{10});
}

TEST_P(ForgottenClaims, MakeNoOldChainPassForTheNewest) {
  sim::Disk::Contents away = std::exchange(disks[0], {});
  add_claims(away, GetParam(), 7);
  disks = Refounded(disks, 2).start().add(1).disks();
  disks[0] = away;
  Refounded after(disks, 3);
  TestWriter& writer = after.start().start_writer("a");
  after.world.run_for(3s);
  EXPECT_EQ(writer.opened_at, Offset{10});
  EXPECT_THAT(after.excluded(), testing::IsEmpty());
}

TEST_P(ForgottenClaims, OfOneEpochAreNoRivalsAndThatEpochIsNotUsedAgain) {
  add_claims(disks[0], GetParam(), 7);
  add_claims(disks[1], GetParam(), 9);
  const Epoch claimed = saved_views(disks[0].notes).at(kStream).chain.claimed;
  Refounded after(disks, 2);
  TestWriter& writer = after.start_writer("a");
  after.start().world.run_for(3s);
  EXPECT_EQ(writer.opened_at, Offset{5});
  EXPECT_THAT(after.excluded(), testing::IsEmpty());
  EXPECT_GT(saved_views(after.disks()[2].notes).at(kStream).chain.open_epoch(), claimed);
}

class UndoneDisk : public testing::TestWithParam<bool> {
 protected:
  const Disks backup = Refounded(Disks(3), 1).start().add(1).disks();
  Disks disks = Refounded(backup, 2).start().add(1).disks();

  void SetUp() override {
    disks[0] = Refounded(backup, 3).start().add(5).disks()[0];
    if (GetParam()) archive_all(disks[0]);
  }
};

INSTANTIATE_TEST_SUITE_P(ArchivedOrNot, UndoneDisk, testing::Bool());

TEST_P(UndoneDisk, IsOutvoted) {
  Refounded after(disks, 4);
  TestWriter& writer = after.start({"log-0"}).start().start_writer("a");
  after.world.run_for(3s);
  EXPECT_EQ(writer.opened_at, Offset{10});
  EXPECT_THAT(after.excluded(), testing::ElementsAre("log-0"));
}

TEST_P(UndoneDisk, AgainstOneOtherWaitsForAnOperator) {
  disks[2] = {};
  Refounded after(disks, 4);
  TestWriter& writer = after.start().start_writer("a");
  after.world.run_for(20s);
  EXPECT_FALSE(writer.opened_at);
  after.logs.replace_disk(0);
  after.start().time_until([&] { return writer.opened_at.has_value(); });
  EXPECT_EQ(writer.opened_at, Offset{10});
}

}  // namespace
}  // namespace halvard::log
