// A survey finds a stream's end wherever the stream has moved.

#include "log/fixture.hpp"
#include "storage/log/placement.hpp"

namespace halvard::log {
namespace {

class SurveyTest : public LogTest {
 protected:
  SurveyTest() : LogTest(5) {}

  /// What a survey finds of two entries, if etcd and a node are lost so long after the start.
  std::optional<Offset> end_without_etcd_and_one_node(Duration after) {
    TestWriter& writer = open_writer("a");
    world.run_for(after);
    world.set_etcd_up(false);
    world.kill(preferred_nodes(logs.roster(), kStream).back());
    write(writer, 2);
    const std::unique_ptr<Client> client = make_client(world.add_client("gateway"), logs.roster());
    std::optional<Offset> found;
    const auto survey = client->survey(kStream, [&found](Offset bound) { found = bound; });
    world.run_for(10s);
    return found;
  }
};

TEST_F(SurveyTest, FindsAStreamThatHasLeftAllItsFirstNodes) {
  TestWriter& writer = open_writer("a");
  const std::vector<Address> nodes = preferred_nodes(logs.roster(), kStream);
  for (size_t node = 0; node < 3; ++node) {
    world.kill(nodes[node]);
    world.run_for(3s);
    write(writer, 2);
  }
  const std::unique_ptr<Client> client = make_client(world.add_client("gateway"), logs.roster());
  const auto time_to_find = [&] {
    std::optional<Offset> found;
    const auto survey = client->survey(kStream, [&found](Offset bound) { found = bound; });
    return time_until([&found] { return found == Offset{6}; });
  };
  EXPECT_LT(time_to_find(), 1s);
  EXPECT_LT(time_to_find(), 20ms) << "it forgot where the stream is";
}

TEST_F(SurveyTest, AStreamThatWasNeverOpenedNeedsEtcdOrAllItsNodes) {
  world.run_for(3s);
  world.kill(preferred_nodes(logs.roster(), kStream).front());
  world.set_etcd_up(false);
  const std::unique_ptr<Client> client = make_client(world.add_client("gateway"), logs.roster());
  std::optional<Offset> found;
  const auto survey = client->survey(kStream, [&found](Offset bound) { found = bound; });
  world.run_for(10s);
  EXPECT_EQ(found, std::nullopt);
  world.set_etcd_up(true);
  world.run_for(10s);
  EXPECT_EQ(found, Offset{});
}

TEST_F(SurveyTest, FindsTheEndWithoutEtcdAndOneNode) {
  EXPECT_EQ(end_without_etcd_and_one_node(3s), Offset{2});
}

TEST_F(SurveyTest, FindsTheEndWithoutEtcdAndOneNodeJustAfterAStart) {
  EXPECT_EQ(end_without_etcd_and_one_node(0s), Offset{2});
}

/// Two of the stream's first nodes, which hear only each other and the gateway, believe that they
/// are still its quorum.
class AbandonedQuorumTest : public SurveyTest {
 protected:
  AbandonedQuorumTest() {
    TestWriter& writer = open_writer("a");
    write(writer, 2);
    for (const Address& left : {nodes[0], nodes[1]}) {
      for (const Address& other : {nodes[2], nodes[3], nodes[4], Address("a"), Address("etcd")}) {
        world.cut(left, other);
        world.cut(other, left);
      }
    }
    world.run_for(3s);
    write(writer, 4);
    world.cut(nodes[2], "gateway");
  }

  std::optional<Offset> survey() {
    std::optional<Offset> lowest;
    const auto running = client->survey(kStream, [&lowest](Offset bound) { lowest = bound; });
    world.run_for(2s);
    return lowest;
  }

  const std::vector<Address> nodes = preferred_nodes(logs.roster(), kStream);
  const std::unique_ptr<Client> client = make_client(world.add_client("gateway"), logs.roster());
};

TEST_F(AbandonedQuorumTest, EtcdSaysWhereTheStreamWent) {
  world.set_etcd_stale(true);
  EXPECT_EQ(survey(), Offset{6});
}

TEST_F(AbandonedQuorumTest, WithoutEtcdEveryNodeMustAnswerUnlessTheyHaveReadTheChain) {
  world.set_etcd_up(false);
  EXPECT_EQ(survey(), Offset{6});
  world.kill(nodes[0]);
  world.restart(nodes[0]);
  EXPECT_EQ(survey(), std::nullopt);
  world.mend(nodes[2], "gateway");
  EXPECT_EQ(survey(), Offset{6});
}

/// The stream moves from the first three nodes to the last two, and only those two know.
class HiddenMoveTest : public SurveyTest {
 protected:
  HiddenMoveTest() {
    TestWriter& writer = open_writer("a");
    write(writer, 2);
    world.run_for(3s);
    for (const Address& left : {nodes[0], nodes[1], nodes[2]}) {
      for (const Address& other : {nodes[3], nodes[4], Address("a"), Address("etcd")}) {
        world.cut(left, other);
        world.cut(other, left);
      }
    }
    world.run_for(3s);
    write(writer, 4);
    world.kill("a");
    world.cut("gateway", "etcd");
  }

  std::optional<Offset> survey() {
    const std::unique_ptr<Client> client = make_client(gateway, logs.roster());
    std::optional<Offset> lowest;
    const auto running = client->survey(kStream, [&lowest](Offset bound) { lowest = bound; });
    world.run_for(2s);
    return lowest;
  }

  /// The fourth node forgets the move, and the fifth is lost.
  void lose_both_witnesses() {
    world.kill(nodes[4]);
    logs.replace_disk(number_of(nodes[3]).value_or(0));
    world.restart(nodes[3]);
    world.run_for(3s);
  }

  const std::vector<Address> nodes = preferred_nodes(logs.roster(), kStream);
  Env& gateway = world.add_client("gateway");
};

TEST_F(HiddenMoveTest, OneWitnessKeepsTheOldEndFromPassing) {
  world.kill(nodes[4]);
  EXPECT_EQ(survey(), std::nullopt);
}

TEST_F(HiddenMoveTest, BothWitnessesGiveTheEnd) {
  world.kill(nodes[0]);
  EXPECT_EQ(survey(), Offset{6});
}

TEST_F(HiddenMoveTest, AWitnessThatRestartedWithoutEtcdDoesNotCount) {
  world.set_etcd_up(false);
  lose_both_witnesses();
  EXPECT_EQ(survey(), std::nullopt);
}

/// The seed chooses which old chains etcd gives.
class StaleEtcdTest : public HiddenMoveTest, public testing::WithParamInterface<int> {};

INSTANTIATE_TEST_SUITE_P(Seeds, StaleEtcdTest, testing::Range(0, 40));

TEST_P(StaleEtcdTest, MisleadsNoWitnessThatRestarted) {
  world.random().seed(GetParam());
  world.set_etcd_stale(true);
  lose_both_witnesses();
  EXPECT_EQ(survey(), std::nullopt);
}

}  // namespace
}  // namespace halvard::log
