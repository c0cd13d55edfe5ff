#include <gmock/gmock.h>

#include "log/fixture.hpp"
#include "storage/log/messages.hpp"

namespace halvard::log {
namespace {

/// One process writes several streams, as an ingest does.
class RoundTest : public LogTest {
 protected:
  static constexpr size_t kStreams = 8;

  RoundTest() {
    size_t opened = 0;
    for (size_t stream = 0; stream < kStreams; ++stream) {
      writers.push_back(client->write(
          name_of(stream),
          {.on_open = [&opened](Offset /*next*/, const auto& /*last*/) { ++opened; },
           .on_committed = [this, stream](Offset end) { committed[stream] = end.value; }}));
    }
    time_until([&] { return opened == kStreams; });
    pulse(kStreams);
    pulse(kStreams);
    world.tamper("ingest", [this](const Message& message) { ++sent[message.type]; });
    world.tamper("log-0", [this](const Message& message) { ++sent[message.type]; });
  }

  static std::string name_of(size_t stream) { return fmt::format("powder/bank{}", stream); }

  /// The first so many streams append, 0.1 ms apart.
  void append_in_turn(size_t streams, bool wakes) {
    for (size_t stream = 0; stream < streams; ++stream) {
      writers[stream]->append({.wakes = wakes});
      world.run_for(100us);
    }
  }
  void pulse(size_t streams) {
    append_in_turn(streams, false);
    world.run_for(16ms);
  }

  std::unique_ptr<Client> client = make_client(world.add_client("ingest"), logs.roster());
  std::vector<std::unique_ptr<Writer>> writers;
  std::vector<uint64_t> committed = std::vector<uint64_t>(kStreams);
  std::map<MessageType, size_t> sent;
};

TEST_F(RoundTest, APulseOfAllStreamsCostsEachNodeOneMessage) {
  for (int count = 0; count < 10; ++count) pulse(kStreams);
  EXPECT_THAT(committed, testing::Each(12));
  EXPECT_EQ(sent[Append::kType], 3 * 10);
  EXPECT_EQ(sent[Commit::kType], 0);
}

TEST_F(RoundTest, ASilentStreamHoldsAWindowsLastEntriesForAMillisecond) {
  append_in_turn(kStreams - 1, true);
  EXPECT_EQ(sent[Append::kType], 0);
  world.run_for(400us);
  EXPECT_EQ(sent[Append::kType], 3);
}

TEST_F(RoundTest, AStreamThatIsAloneWaitsForNothing) {
  world.run_for(1s);
  append_in_turn(1, false);
  EXPECT_EQ(sent[Append::kType], 3);
}

TEST_F(RoundTest, ABacklogSharesItsMessagesAndAnswers) {
  for (int entry = 0; entry < 1000; ++entry) writers[0]->append({});
  time_until([this] { return committed[0] == 1002; });
  world.run_for(10ms);
  EXPECT_EQ(sent[Append::kType], 3);
  EXPECT_EQ(sent[Stored::kType], 1);
}

TEST_F(RoundTest, AFenceStopsOnlyItsOwnStreamOfAMessage) {
  for (const Address& node : logs.roster().logs) world.cut(node, "ingest");
  EXPECT_EQ(open_writer("heir", name_of(0)).opened_at, Offset{2});
  pulse(kStreams);
  world.heal();
  world.run_for(100ms);
  EXPECT_EQ(committed[0], 2);
  EXPECT_THAT(std::vector(committed.begin() + 1, committed.end()), testing::Each(3));
}

TEST_F(RoundTest, ARunThatIsEmptyOrHasAGapClosesItsLink) {
  Env& peer = world.add_client("peer");
  for (const std::vector<Entry>& entries : {std::vector<Entry>(), {{Offset{1}}, {Offset{3}}}}) {
    bool closed = false;
    const std::unique_ptr<Link> link = peer.dial("log-0");
    link->on_close = [&](const std::string& /*reason*/) { closed = true; };
    link->send(Append{{log::Run{.entries = entries}}});
    time_until([&] { return closed; }, 1s);
  }
}

}  // namespace
}  // namespace halvard::log
