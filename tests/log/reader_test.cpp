#include <gmock/gmock.h>

#include <algorithm>
#include <array>
#include <list>

#include "base/error.hpp"
#include "log/fixture.hpp"
#include "storage/log/messages.hpp"
#include "storage/log/placement.hpp"

namespace halvard::log {
namespace {

class ReaderTest : public LogTest {
 protected:
  /// Writes one entry, and returns how long after its commit the last reader had it.
  Duration delay_of_next(TestWriter& writer, const std::vector<TestReader*>& readers) {
    write(writer, 1);
    return time_until([&] {
      return std::ranges::all_of(readers, [&](const TestReader* reader) {
        return reader->deliveries.size() == writer.next.value;
      });
    });
  }

  std::vector<TestReader*> start_readers(size_t count) {
    std::vector<TestReader*> readers;
    for (size_t reader = 0; reader < count; ++reader) {
      readers.push_back(&start_reader(fmt::format("reader-{}", reader)));
    }
    world.run_for(20ms);
    return readers;
  }

  double sent_by(size_t node) { return logs.report(node).metrics.at("log_sent_bytes_total"); }
};

TEST_F(ReaderTest, WaitsForAStreamThatDoesNotExistYet) {
  TestReader& by_offset = start_reader("r1");
  TestReader& by_pulse = start_reader("r2", {.stream = kStream, .from = Pulse{3}});
  world.run_for(5s);
  write(open_writer("a"), 3);
  world.run_for(5ms);
  EXPECT_EQ(by_offset.heads(), names(0, 3));
  EXPECT_EQ(by_pulse.heads(), names(0, 3));
}

TEST_F(ReaderTest, NeverSeesAnUncommittedEntry) {
  TestWriter& old = open_writer("a");
  const std::vector<TestReader*> readers = start_readers(6);
  world.cut("a", "log-1");
  world.cut("a", "log-2");
  old.append("lost");
  world.run_for(200ms);
  world.kill("a", true);
  world.set_paused("log-0", true);
  TestWriter& heir = open_writer("b");
  world.set_paused("log-0", false);
  write(heir, 2);
  world.run_for(2s);
  for (const TestReader* reader : readers) EXPECT_EQ(reader->heads(), names(0, 2));
}

TEST_F(ReaderTest, GetsTheBlocksOfItsShares) {
  TestWriter& writer = open_writer("a");
  writer.writer->append({.wakes = true,
                         .body = Bytes::copy_of(std::string_view("aabcccdee")),
                         .block_ends = {2, 3, 6, 7, 9},
                         .phase = 7});
  TestReader& reader = start_reader(
      "r", {.stream = kStream, .slice = {.share_count = 3, .shares = {Share{1}, Share{0}}}});
  time_until([&] { return reader.deliveries.size() == 1; });
  EXPECT_EQ(reader.deliveries.at(0).parts.at(0).text(), "ccc");
  EXPECT_EQ(reader.deliveries.at(0).parts.at(1).text(), "aab");
}

TEST_F(ReaderTest, IsSentABacklogOnlyAsItTakesIt) {
  write(open_writer("a"), 1000, 4000);
  TestReader& reader =
      start_reader("r", {.stream = kStream, .from = Pulse{3}, .slice = {.whole = true}});
  reader.reader->set_paused(true);
  world.run_for(1s);
  const double sent = sent_by(0) + sent_by(1) + sent_by(2);
  EXPECT_GT(sent, 0);
  EXPECT_LT(sent, 100e3);
  reader.reader->set_paused(false);
  EXPECT_LT(time_until([&] { return reader.deliveries.size() == 1000; }), 100ms);
  EXPECT_EQ(reader.heads(), names(0, 1000));
}

TEST_F(ReaderTest, SeeksByPulseAcrossWriters) {
  write(open_writer("a"), 10);
  write(open_writer("b"), 10);
  world.run_for(10ms);
  TestReader& middle = start_reader("r1", {.stream = kStream, .from = Pulse{125}});
  TestReader& boundary = start_reader("r2", {.stream = kStream, .from = Pulse{100}});
  TestReader& beyond = start_reader("r3", {.stream = kStream, .from = Pulse{9000}});
  world.run_for(10ms);
  EXPECT_EQ(middle.heads(), names(12, 20));
  EXPECT_EQ(boundary.heads(), names(10, 20));
  EXPECT_EQ(beyond.heads(), names(19, 20));
}

TEST_F(ReaderTest, ALazyReaderWaitsForAnEntryThatWakesOrATenthOfASecond) {
  TestWriter& writer = open_writer("a");
  TestReader& reader = start_reader("r", {.stream = kStream, .lazy = true});
  world.run_for(20ms);
  writer.append("0", 0, false);
  world.run_for(50ms);
  EXPECT_TRUE(reader.deliveries.empty());
  writer.append("1");
  EXPECT_LT(time_until([&] { return reader.deliveries.size() == 2; }), 10ms);
  writer.append("2", 0, false);
  EXPECT_LT(time_until([&] { return reader.deliveries.size() == 3; }), 110ms);
}

TEST_F(ReaderTest, AnEagerReaderSoonGetsTheLastOfABriskRunOfEntriesThatDoNotWake) {
  TestWriter& writer = open_writer("a");
  TestReader& reader = *start_readers(1).front();
  for (size_t entry = 0; entry < 5; ++entry) {
    world.run_for(16ms);
    writer.append(std::to_string(entry), 0, false);
  }
  EXPECT_LT(time_until([&] { return reader.deliveries.size() == 4; }), 5ms);
  EXPECT_LT(time_until([&] { return reader.deliveries.size() == 5; }), 35ms);
}

TEST_F(ReaderTest, LosesLittleTimeToAnyOneFaultyNode) {
  TestWriter& writer = open_writer("a");
  const std::vector<TestReader*> readers = start_readers(9);
  const std::vector<std::function<void(const Address&)>> faults = {
      [&](const Address& node) { world.set_paused(node, true); },
      [&](const Address& node) { world.kill(node); },
      [&](const Address& node) { world.kill(node, true); },
      [&](const Address& node) { world.cut("a", node); },
      [&](const Address& node) { world.cut(node, "*"); }};
  for (const auto& fault : faults) {
    for (const Address& node : logs.roster().logs) {
      fault(node);
      for (int entry = 0; entry < 200; ++entry) {
        if (entry == 40) world.heal();
        ASSERT_LT(delay_of_next(writer, readers), 40ms);
        world.run_for(40ms);
      }
    }
  }
}

TEST_F(ReaderTest, ReadersSpreadOverTheReplicasAndReturnAfterAFault) {
  TestWriter& writer = open_writer("a");
  const std::vector<TestReader*> readers = start_readers(30);
  world.set_paused("log-0", true);
  delay_of_next(writer, readers);
  world.heal();
  world.run_for(4s);
  delay_of_next(writer, readers);
  world.run_for(20ms);
  const std::array before = {sent_by(0), sent_by(1), sent_by(2)};
  delay_of_next(writer, readers);
  const double total = sent_by(0) + sent_by(1) + sent_by(2) - before[0] - before[1] - before[2];
  for (size_t node = 0; node < 3; ++node) EXPECT_GT(sent_by(node) - before.at(node), total / 8);
}

TEST_F(ReaderTest, ABackgroundReaderGetsSeveralPulsesEntriesTogether) {
  TestWriter& writer = open_writer("a");
  const TestReader& reader = start_reader("r", {.stream = kStream, .background = true});
  world.run_for(1s);
  size_t batches = 0;
  for (const Address node : {"log-0", "log-1", "log-2"})
    world.tamper(node, [&](const Message& message) { batches += message.type == Batch::kType; });
  for (size_t pulse = 0; pulse < 60; ++pulse) {
    writer.append(names(pulse, pulse + 1).front(), 0, false);
    world.run_for(16ms);
    EXPECT_GE(reader.deliveries.size() + 5, pulse);
  }
  world.run_for(100ms);
  EXPECT_EQ(reader.heads(), names(0, 60));
  EXPECT_LE(batches, 22);
}

TEST_F(ReaderTest, APacedReaderReturnsToItsOwnNodeThoughEntriesKeepComing) {
  TestWriter& writer = open_writer("a");
  const TestReader& reader = start_reader(
      "r", {.stream = kStream, .slice = {.whole = true}, .background = true, .paced = true});
  const auto play = [&](Duration span) {
    const std::array before{sent_by(0), sent_by(1), sent_by(2)};
    for (const Instant end = world.now() + span; world.now() < end; world.run_for(100ms)) {
      write(writer, 1, 1000);
    }
    return std::array{sent_by(0) > before[0], sent_by(1) > before[1], sent_by(2) > before[2]};
  };
  play(5s);
  const std::array serving = play(2s);
  ASSERT_EQ(std::ranges::count(serving, true), 1);
  const Address own = fmt::format("log-{}", std::ranges::find(serving, true) - serving.begin());
  world.set_paused(own, true);
  EXPECT_NE(play(2s), serving);
  world.set_paused(own, false);
  play(10s);
  EXPECT_EQ(play(2s), serving);
  world.run_for(1s);
  EXPECT_EQ(reader.heads(), names(0, writer.next.value));
}

TEST_F(ReaderTest, APausedReaderBuffersLittleAndSlowsNoWriter) {
  TestWriter& writer = open_writer("a");
  TestReader& reader = start_reader("r", {.stream = kStream, .slice = {.whole = true}});
  reader.reader->set_paused(true);
  EXPECT_LT(write(writer, 200, 400'000), 10ms);
  EXPECT_TRUE(reader.deliveries.empty());
  EXPECT_LT(sent_by(0) + sent_by(1) + sent_by(2), 8e6);
  reader.reader->set_paused(false);
  time_until([&] { return reader.deliveries.size() == 200; }, 1s);
  EXPECT_EQ(reader.heads(), names(0, 200));
}

TEST_F(ReaderTest, OnASlowNetworkEachEntryIsSentAboutOnce) {
  world.set_latency(20ms, 80ms);
  TestWriter& writer = open_writer("a");
  TestReader& reader = start_reader("r", {.stream = kStream, .slice = {.whole = true}});
  write(writer, 200, 10'000);
  time_until([&] { return reader.deliveries.size() == 200; });
  EXPECT_LT(sent_by(0) + sent_by(1) + sent_by(2), 1.3 * 200 * 10'000);
}

TEST_F(ReaderTest, ReadersThatHaveGoneLeaveLittleQueuedOnANarrowLink) {
  write(open_writer("a"), 100, 100'000);
  const std::unique_ptr<Client> client = make_client(world.add_client("r"), logs.roster());
  world.set_bandwidth("r", 2e6);
  for (int dropped = 0; dropped < 10; ++dropped) {
    const auto reader =
        client->read({.stream = kStream, .slice = {.whole = true}}, [](const Delivery&) {});
    world.run_for(50ms);
  }
  bool delivered = false;
  const auto reader =
      client->read({.stream = kStream, .from = Offset{99}, .slice = {.whole = true}},
                   [&](const Delivery&) { delivered = true; });
  time_until([&] { return delivered; }, 4s);
  // What the wire has carried, what the kernel and the link may hold, and one batch.
  EXPECT_LT(sent_by(0) + sent_by(1) + sent_by(2), 1e6 + 3 * (1.3e6 + 1.1e6));
}

TEST_F(ReaderTest, AsksOtherArchiversOnlyForWhatTheStreamsOwnLacks) {
  const Roster roster{.logs = {"trimmed-0", "trimmed-1", "trimmed-2"},
                      .archivers = {"old", "own"},
                      .keepers = {{kStream, {"own"}}}};
  std::multimap<Address, std::unique_ptr<Link>> links;
  Address holder;
  const auto serve = [&](const Address& name, Link& link, const Subscribe& request) {
    link.send(Notice{request.id, Offset{1}, true});
    if (request.turn == 0) return;
    if (name == holder)
      return link.send(Batch{request.id, request.turn, {Delivery{}}, {}, Offset{1}});
    link.send(Missing{request.id, request.turn, request.from,
                      name.starts_with("trimmed") ? Lack::kForGood : Lack::kNotReached});
  };
  for (const Address name : {"trimmed-0", "trimmed-1", "trimmed-2", "old", "own"}) {
    world.add_client(name).listen([&, name](std::unique_ptr<Link> accepted) {
      Link& link = *links.emplace(name, std::move(accepted))->second;
      link.on_message = [&serve, &link, name](const Message& message) {
        std::ignore = dispatch(
            message, [&](Ping /*ping*/) { link.send(Pong{.boot = 1}); },
            [&](const Subscribe& request) { serve(name, link, request); });
      };
    });
  }
  const std::unique_ptr<Client> client = make_client(world.add_client("r"), roster);
  for (const Address name : {"own", "old"}) {
    holder = name;
    bool delivered = false;
    const auto reader =
        client->read({.stream = kStream}, [&](const Delivery&) { delivered = true; });
    EXPECT_LT(time_until([&] { return delivered; }), 100ms);
    EXPECT_EQ(links.contains("old"), name == "old");
  }
}

TEST_F(ReaderTest, WaitsLongerForABatchThatIsAnnouncedAsHuge) {
  // Each node sends its batch a tenth of a second after announcing it.
  const Roster roster{.logs = {"slow-0", "slow-1", "slow-2"}};
  std::list<std::unique_ptr<Link>> links;
  int batches = 0;
  const auto serve = [&](Link& link, const Subscribe& request) {
    link.send(Notice{request.id, Offset{1}, true, request.turn == 0 ? 0U : 30U << 20});
    if (request.turn == 0) return;
    ++batches;
    world.after(100ms, [&link, request] {
      link.send(Batch{request.id, request.turn, {Delivery{}}, {}, Offset{1}});
    });
  };
  for (const Address& node : roster.logs) {
    world.add_client(node).listen([&](std::unique_ptr<Link> accepted) {
      Link& link = *links.emplace_back(std::move(accepted));
      link.on_message = [&serve, &link](const Message& message) {
        std::ignore = dispatch(
            message, [&](Ping /*ping*/) { link.send(Pong{.boot = 1}); },
            [&](const Subscribe& request) { serve(link, request); });
      };
    });
  }
  const std::unique_ptr<Client> client = make_client(world.add_client("r"), roster);
  world.run_for(10ms);
  bool delivered = false;
  const auto reader = client->read({.stream = kStream}, [&](const Delivery&) { delivered = true; });
  time_until([&] { return delivered; });
  EXPECT_EQ(batches, 1);
}

TEST_F(ReaderTest, LearnsThatEntriesTakeLongerOnTheWireThanNotices) {
  // Each node's notices come at once, and its batches 70 ms later.
  const Roster roster{.logs = {"narrow-0", "narrow-1", "narrow-2"}};
  std::list<std::unique_ptr<Link>> links;
  std::map<Link*, Subscribe> subscriptions;
  Offset end;
  int batches = 0;
  const auto serve = [&](Link& link) {
    Subscribe& request = subscriptions[&link];
    if (request.turn == 0) return link.send(Notice{request.id, end, true});
    for (; request.from < end; ++request.from, ++batches) {
      const Batch batch{request.id, request.turn, {Delivery{request.from}}, {}, end};
      world.after(70ms, [&link, batch] { link.send(batch); });
    }
  };
  for (const Address& node : roster.logs) {
    world.add_client(node).listen([&](std::unique_ptr<Link> accepted) {
      Link& link = *links.emplace_back(std::move(accepted));
      link.on_message = [&](const Message& message) {
        std::ignore = dispatch(
            message, [&](Ping /*ping*/) { link.send(Pong{.boot = 1}); },
            [&](const Subscribe& request) {
              subscriptions[&link] = request;
              serve(link);
            });
      };
    });
  }
  const std::unique_ptr<Client> client = make_client(world.add_client("r"), roster);
  int delivered = 0;
  const auto reader = client->read({.stream = kStream}, [&](const Delivery&) { ++delivered; });
  world.run_for(10ms);
  for (int entry = 0; entry < 100; ++entry) {
    ++end;
    for (const auto& link : links) serve(*link);
    world.run_for(200ms);
  }
  EXPECT_EQ(delivered, 100);
  EXPECT_LT(batches, 110);
}

TEST_F(ReaderTest, CatchesUpWhenEveryDiskTakesSecondsToRead) {
  write(open_writer("a"), 200, 100'000);
  world.run_for(10ms);
  for (size_t node = 0; node < 3; ++node) logs.disk(node).slowness = 5s;
  TestReader& reader = start_reader("r");
  time_until([&] { return reader.deliveries.size() == 200; }, 40s);
}

TEST_F(ReaderTest, AnEntryOverTheLimitIsRefusedAndTheStreamGoesOn) {
  TestWriter& writer = open_writer("a");
  TestReader& reader = start_reader("r");
  EXPECT_THAT([&] { writer.append("huge", kMaxEntryBytes); },
              testing::ThrowsMessage<Error>(testing::HasSubstr("over the log's limit")));
  write(writer, 2);
  time_until([&] { return reader.deliveries.size() == 2; });
  EXPECT_EQ(reader.heads(), names(0, 2));
}

TEST_F(ReaderTest, NeedsNoEtcd) {
  write(open_writer("a"), 5);
  world.set_etcd_up(false);
  TestReader& reader = start_reader("r");
  world.run_for(10ms);
  EXPECT_EQ(reader.heads(), names(0, 5));
}

/// Twelve log nodes, of which the stream prefers `nodes_` in that order.
class ManyNodesTest : public LogTest {
 protected:
  ManyNodesTest() : LogTest(12) {}

  size_t nodes_with_readers() {
    size_t count = 0;
    for (size_t node = 0; node < logs.size(); ++node) {
      count += logs.report(node).metrics.at("log_readers") > 0 ? 1 : 0;
    }
    return count;
  }

  void pause(size_t begin, size_t end, bool paused = true) {
    for (; begin < end; ++begin) world.set_paused(nodes_[begin], paused);
  }

  std::vector<Address> nodes_ = preferred_nodes(logs.roster(), kStream);
};

TEST_F(ManyNodesTest, AReaderKeepsToTheNodesOfItsStream) {
  TestWriter& writer = open_writer("a");
  world.run_for(1s);
  TestReader& reader = start_reader("r");
  write(writer, 5);
  world.run_for(10s);
  EXPECT_EQ(reader.heads(), names(0, 5));
  EXPECT_EQ(nodes_with_readers(), 3);
}

TEST_F(ManyNodesTest, AReaderFollowsItsStreamFromNodeToNodeWithoutDelay) {
  TestWriter& writer = open_writer("a");
  TestReader& reader = start_reader("r");
  world.run_for(1s);
  for (size_t lost = 0; lost < 8; ++lost) {
    pause(lost, lost + 1);
    for (int entry = 0; entry < 40; ++entry) {
      write(writer, 1);
      ASSERT_LT(time_until([&] { return reader.deliveries.size() == writer.next.value; }), 40ms);
      world.run_for(100ms);
    }
  }
}

TEST_F(ManyNodesTest, AReaderFindsAPulseWhereItsStreamMovedToThreeOtherNodes) {
  TestWriter& writer = open_writer("a");
  write(writer, 5);
  world.run_for(1s);
  pause(0, 3);
  world.run_for(5s);
  write(writer, 5);
  pause(0, 3, false);
  world.run_for(10s);
  write(writer, 5);
  world.run_for(1s);
  for (size_t node = 0; node < logs.size(); ++node) {
    ASSERT_THAT(entries_on(node), testing::AnyOf(0, 5, 10)) << logs.address(node);
  }

  const TestReader& reader = start_reader("r", {.stream = kStream, .from = Pulse{50}});
  world.run_for(100ms);
  EXPECT_EQ(reader.heads(), names(5, 15));
}

TEST_F(ManyNodesTest, AReaderFindsItsStreamWhenAllThatItKnowsAreLostAndSoIsEtcd) {
  pause(0, 9);
  write(open_writer("a"), 5);
  world.set_etcd_up(false);
  TestReader& reader = start_reader("r");
  time_until([&] { return reader.deliveries.size() == 5; });
  pause(0, 9, false);
  world.run_for(10s);
  EXPECT_EQ(nodes_with_readers(), 6);
}

}  // namespace
}  // namespace halvard::log
