// Repair, lost nodes, operators' orders, the archive, and an etcd that has lost its memory.

#include <gmock/gmock.h>

#include <algorithm>

#include "log/actors.hpp"
#include "log/fixture.hpp"
#include "storage/log/chain_editor.hpp"
#include "storage/log/placement.hpp"
#include "storage/log/recovery_orders.hpp"

namespace halvard::log {
namespace {

using testing::HasSubstr;

class UpkeepTest : public LogTest {
 protected:
  using LogTest::LogTest;

  MetaValue stored_chain() {
    std::optional<MetaValue> found;
    const Pending get =
        client.meta().get(chain_key(kStream), [&](auto value) { found = std::move(value); });
    time_until([&] { return found.has_value(); });
    return found.value();
  }

  Chain chain() { return load_view(stored_chain().value).value().chain; }

  bool give_up(const Address& node) {
    std::optional<bool> recorded;
    ChainEditor editor(client, kStream);
    editor.edit([&](Chain& chain) { return give_up_node(chain, {.node = node, .reason = "fire"}); },
                [&](bool changed) { recorded = changed; });
    time_until([&] { return recorded.has_value(); });
    return recorded.value();
  }

  Env& client = world.add_client("operator");
};

TEST_F(UpkeepTest, AnEmptyDiskIsFilledAgainEvenWithNoWriter) {
  write(open_writer("a"), 20, 1'000'000);
  write(open_writer("b"), 20);
  world.run_for(10ms);
  world.kill("b");
  const Epoch dead_writers = chain().open_epoch();
  logs.replace_disk(1);
  world.restart("log-1");
  const Duration filling = time_until([&] { return entries_on(1) == 40; });
  EXPECT_EQ(logs.report(1).metrics.at("log_repaired_entries_total"), 40);
  EXPECT_THAT(logs.report(1).problems, testing::Each(HasSubstr("yet to rejoin")));
  EXPECT_LT(filling, 2s);
  // It is in no quorum until it has outwaited the dead writer, and says so meanwhile.
  const Duration rejoining = time_until([&] { return logs.report(1).problems.empty(); });
  EXPECT_GT(chain().open_epoch(), dead_writers);
  EXPECT_LT(filling + rejoining, 3s);
}

TEST_F(UpkeepTest, DamageThatNoReaderMeetsIsFoundAndRepaired) {
  write(open_writer("a"), 20);
  world.run_for(10ms);
  ASSERT_TRUE(logs.disk(0).damage(15));
  ASSERT_EQ(entries_on(0), 19);
  time_until([&] { return entries_on(0) == 20; });
  EXPECT_EQ(logs.disk(0).damaged_reads, 1);
}

TEST_F(UpkeepTest, RecoveryDoesNotTrustAnEmptyDisk) {
  TestWriter& old = open_writer("a");
  world.cut("*", "log-2");
  write(old, 1);
  world.kill("a");
  world.set_paused("log-0", true);
  logs.replace_disk(1);
  world.kill("log-2");
  world.mend("*", "log-2");
  world.restart("log-1");
  world.restart("log-2");

  TestWriter& heir = start_writer("b");
  world.run_for(10s);
  EXPECT_FALSE(heir.opened_at);
  EXPECT_THAT(heir.writer->trouble(), HasSubstr("log-0 does not answer"));
  world.set_paused("log-0", false);
  time_until([&] { return heir.opened_at.has_value(); });
  EXPECT_EQ(heir.opened_at, Offset{1});
}

TEST_F(UpkeepTest, AnOperatorCanGiveUpANodeThatARecoveryWaitsFor) {
  write(open_writer("a"), 5);
  world.run_for(10ms);
  EXPECT_FALSE(give_up("log-0")) << "no recovery is under way";
  for (const char* process : {"a", "log-0", "log-1", "log-2"}) world.kill(process, true);
  world.restart("log-1");
  world.restart("log-2");
  TestWriter& heir = start_writer("b");
  world.run_for(10s);
  ASSERT_FALSE(heir.opened_at);
  EXPECT_THAT(heir.writer->trouble(), HasSubstr("halvard log give-up"));

  EXPECT_FALSE(give_up("log-7"));
  EXPECT_TRUE(give_up("log-0"));
  time_until([&] { return heir.opened_at.has_value(); }, 4s);
  EXPECT_EQ(heir.opened_at, Offset{5});
  EXPECT_EQ(chain().orders.at(0).reason, "fire");
}

/// Two members are lost a second apart, the second with the writer. Only the second is replaced.
class TwoLossesTest : public UpkeepTest {
 protected:
  TwoLossesTest() : UpkeepTest(4) {}

  TestWriter& heir_after_losses(bool etcd_is_slow) {
    TestWriter& writer = open_writer("a");
    write(writer, 5);
    const Quorum quorum = chain().quorums.at(0);
    gone = quorum[0].address;
    if (etcd_is_slow) world.cut("a", "etcd");
    world.kill(gone);
    write(writer, 5);
    world.run_for(1s);
    world.kill("a");
    const auto replaced =
        static_cast<size_t>(std::ranges::find(known, quorum[1].address) - known.begin());
    logs.replace_disk(replaced);
    world.restart(quorum[1].address);
    std::erase(known, gone);
    TestWriter& heir = start_writer("b");
    world.run_for(40s);
    return heir;
  }

  std::vector<Address> known = logs.roster().logs;
  Address gone;
};

TEST_F(TwoLossesTest, NeedNoOrderIfTheWriterCouldLeaveTheFirst) {
  EXPECT_EQ(heir_after_losses(false).opened_at, Offset{10});
  EXPECT_THAT(unknown_members(chain(), known), testing::IsEmpty());
}

TEST_F(TwoLossesTest, InOneQuorumWaitOnlyForTheNodeThatNoHostKnows) {
  TestWriter& heir = heir_after_losses(true);
  ASSERT_FALSE(heir.opened_at);
  EXPECT_THAT(unknown_members(chain(), logs.roster().logs), testing::IsEmpty());
  ASSERT_THAT(unknown_members(chain(), known), testing::ElementsAre(gone));
  EXPECT_TRUE(give_up(gone));
  time_until([&] { return heir.opened_at.has_value(); }, 4s);
  EXPECT_EQ(heir.opened_at, Offset{10});
}

TEST_F(UpkeepTest, AChainThatEtcdHasForgottenComesBackFromTheLogNodes) {
  write(open_writer("a"), 5);
  const Bytes old = stored_chain().value;
  write(open_writer("b"), 5);
  for (const Address& node : logs.roster().logs) world.cut(node, "etcd");
  const Pending rollback = client.meta().swap(chain_key(kStream), stored_chain().revision, old,
                                              [](const SwapResult& /*result*/) {});
  world.run_for(5s);
  ASSERT_EQ(chain().claimed, Epoch{1});

  EXPECT_EQ(open_writer("c").opened_at, Offset{10});
  EXPECT_EQ(chain().claimed, Epoch{3});
}

TEST_F(UpkeepTest, LogNodesGiveEtcdItsChainBackWithoutDisturbingTheWriter) {
  write(open_writer("a"), 5);
  const Bytes old = stored_chain().value;
  TestWriter& writer = open_writer("b");
  const Bytes present = stored_chain().value;
  const Pending rollback = client.meta().swap(chain_key(kStream), stored_chain().revision, old,
                                              [](const SwapResult& /*result*/) {});
  time_until([&] { return !rollback.waiting(); });
  ASSERT_EQ(chain().claimed, Epoch{1});
  world.run_for(3s);
  EXPECT_EQ(stored_chain().value.text(), present.text());

  const int64_t revision = stored_chain().revision;
  world.set_etcd_stale(true);
  world.run_for(20s);
  world.set_etcd_stale(false);
  EXPECT_EQ(stored_chain().revision, revision);
  write(writer, 5);
}

TEST_F(UpkeepTest, CommittedEntriesAppearThoughNoWriterEverReturns) {
  write(open_writer("a"), 5);
  for (const char* process : {"a", "log-0", "log-1", "log-2"}) world.kill(process, true);
  for (const Address& node : logs.roster().logs) world.restart(node);
  TestReader& reader = start_reader("r");
  world.run_for(1s);
  ASSERT_LT(reader.deliveries.size(), 5) << "the commit point should have been lost";
  time_until([&] { return reader.deliveries.size() == 5; }, 2s);
  world.run_for(20s);
  EXPECT_EQ(chain().claimed, Epoch{2});
}

class HalfATakeover : public UpkeepTest, public testing::WithParamInterface<bool> {};

INSTANTIATE_TEST_SUITE_P(OldWriterAliveOrDead, HalfATakeover, testing::Bool());

TEST_P(HalfATakeover, IsFinished) {
  write(open_writer("a"), 3);
  world.run_for(1s);
  if (GetParam()) world.kill("a");
  ChainEditor editor(client, kStream);
  editor.edit(
      [](Chain& chain) {
        ++chain.claimed;
        ++chain.owner;
        return true;
      },
      [](bool /*changed*/) {});
  time_until([&] { return !editor.busy(); });
  ASSERT_TRUE(chain().recovering());
  world.run_for(5s);
  EXPECT_FALSE(chain().recovering());
  TestReader& reader = start_reader("r");
  time_until([&] { return reader.deliveries.size() == 3; }, 1s);
}

TEST_F(UpkeepTest, AWriterThatIsIdleOrWaitsForASecondNodeIsLeftAlone) {
  TestWriter& writer = open_writer("a");
  write(writer, 1);
  world.run_for(10s);
  logs.disk(0).space = logs.disk(1).space = store::Space::kFull;
  writer.append("1");
  world.run_for(10s);
  logs.disk(0).space = store::Space::kPlenty;
  time_until([&] { return writer.committed == Offset{2}; });
  EXPECT_FALSE(writer.fenced);
}

class ArchivedLogTest : public UpkeepTest {
 protected:
  ArchivedLogTest() : UpkeepTest(3, {"archiver-0"}) {
    world.add("archiver-0", [this](Env& env) {
      return std::make_shared<ArchivingActor>(env, logs.roster(), kStream, archive);
    });
    for (int writer = 0; writer < 5; ++writer) write(open_writer(fmt::format("w{}", writer)), 10);
    world.run_for(3s);
  }
  void TearDown() override { world.kill("archiver-0"); }

  sim::Disk archive;
};

TEST_F(ArchivedLogTest, NodesAndChainKeepOnlyTheLastEntry) {
  for (size_t node = 0; node < 3; ++node) EXPECT_EQ(entries_on(node), 1);
  EXPECT_EQ(chain().segments.size(), 1);
}

TEST_F(ArchivedLogTest, ReadersGoToTheArchiveAndComeBack) {
  TestReader& by_offset = start_reader("r1");
  TestReader& by_pulse = start_reader("r2", {.stream = kStream, .from = Pulse{205}});
  world.run_for(20ms);
  EXPECT_EQ(by_offset.heads(), names(0, 50));
  world.set_paused("archiver-0", true);
  write(*world.find<TestWriter>("w4"), 1);
  world.run_for(5ms);
  EXPECT_EQ(by_offset.heads(), names(0, 51));
  EXPECT_EQ(by_pulse.heads(), names(20, 51));
}

TEST_F(ArchivedLogTest, ATakeoverNeedsNoArchiver) {
  world.kill("archiver-0");
  EXPECT_EQ(open_writer("b").last.value().state.text(), "49");
}

class SixNodeTest : public UpkeepTest {
 protected:
  SixNodeTest() : UpkeepTest(6) {}

  size_t nodes_with(size_t entries, std::optional<size_t> except = {}) {
    size_t count = 0;
    for (size_t node = 0; node < logs.size(); ++node) {
      count += node != except && entries_on(node) == entries ? 1 : 0;
    }
    return count;
  }
};

TEST_F(SixNodeTest, ANodeThatIsLostForGoodIsReplacedInOldSegmentsToo) {
  TestWriter& writer = open_writer("a");
  TestReader& reader = start_reader("r");
  write(writer, 10);
  world.run_for(10ms);
  EXPECT_EQ(nodes_with(10), 3);
  size_t lost = 0;
  while (entries_on(lost) == 0) ++lost;
  world.kill(logs.address(lost), true);
  EXPECT_LT(write(writer, 1500), 10ms);
  time_until([&] { return nodes_with(1510, lost) == 3; }, 40s);
  EXPECT_EQ(reader.heads(), names(0, 1510));
}

TEST_F(SixNodeTest, ANodeThatWasCutOffDisplacesNoLiveWriter) {
  TestWriter& writer = open_writer("a");
  for (size_t turn = 0; turn < 12; ++turn) {
    const Address& node = logs.address(turn % logs.size());
    writer.append(std::to_string(writer.next.value));
    world.run_for(600us);
    world.cut(turn < 6 ? "*" : "a", node);
    write(writer, 1000 + 200 * turn);
    world.heal();
    world.run_for(4s);
    ASSERT_FALSE(writer.fenced);
  }
}

/// The weight that each of `count` log nodes is dealt.
std::vector<uint32_t> loads_of(size_t count, const std::vector<uint32_t>& weights) {
  Roster roster;
  while (roster.logs.size() < count)
    roster.logs.push_back(fmt::format("log-{}", roster.logs.size()));
  std::vector<BusyStream> streams;
  for (const uint32_t weight : weights)
    streams.push_back({fmt::format("bank-{}", streams.size()), weight});
  deal_seats(roster, streams);
  std::map<Address, uint32_t> load;
  for (const BusyStream& stream : streams) {
    const std::vector<Address> nodes = preferred_nodes(roster, stream.name);
    EXPECT_TRUE(std::ranges::is_permutation(nodes, roster.logs));
    for (size_t copy = 0; copy < kCopies; ++copy) load[nodes[copy]] += stream.weight;
  }
  std::vector<uint32_t> loads;
  for (const Address& node : roster.logs) loads.push_back(load[node]);
  return loads;
}

TEST(Placement, BusyStreamsAreDealtEvenly) {
  EXPECT_EQ(loads_of(12, std::vector(8, 1U)), std::vector(12, 2U));
  EXPECT_EQ(loads_of(8, std::vector(8, 1U)), std::vector(8, 3U));
}

TEST(Placement, AHeavyStreamGetsItsNodesToItself) {
  EXPECT_EQ(loads_of(6, {25, 25, 100, 25, 25}), std::vector(6, 100U));
}

}  // namespace
}  // namespace halvard::log
