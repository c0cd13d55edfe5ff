// What slow and failed nodes cost the readers and writers of small entries.

#include <gmock/gmock.h>

#include "log/fixture.hpp"
#include "runtime/durations.hpp"
#include "storage/log/messages.hpp"
#include "storage/log/placement.hpp"

namespace halvard::log {
namespace {

using testing::AllOf;
using testing::Gt;
using testing::Lt;
using testing::UnorderedElementsAre;

class LatenessTest : public LogTest {
 protected:
  LatenessTest() : LogTest(8) {
    world.set_latency(1ms, 1ms);
    world.run_for(1s);
  }

  /// From an append until the reader has it.
  Duration delay_of_next(size_t body_bytes = 0) {
    writer_.append(std::to_string(writer_.next.value), body_bytes);
    return time_until([&] { return reader_.deliveries.size() == writer_.next.value; });
  }

  Duration longest_of(int entries, size_t body_bytes = 0) {
    Duration longest{};
    for (; entries > 0; --entries, world.run_for(50ms)) {
      longest = std::max(longest, delay_of_next(body_bytes));
    }
    return longest;
  }

  std::vector<Address> nodes_ = preferred_nodes(logs.roster(), kStream);
  TestWriter& writer_ = open_writer("a");
  TestReader& reader_ = start_reader("r", {.stream = kStream, .slice = {.whole = true}});
};

TEST_F(LatenessTest, AReaderNeedsNoWordFromTheWriter) {
  world.cut("*", "a");
  EXPECT_LT(longest_of(3), 8ms);
  EXPECT_EQ(writer_.committed, Offset{});
  world.kill("a", true);
  EXPECT_EQ(open_writer("b").opened_at, Offset{3});
}

TEST_F(LatenessTest, NoOneNodeDelaysASmallEntryAtAll) {
  longest_of(20);
  for (size_t node = 0; node < kCopies; ++node) {
    world.set_slow(nodes_[node], 200ms);
    EXPECT_LT(longest_of(20), 8ms);
    world.heal();
    world.run_for(1s);
    world.set_paused(nodes_[node], true);
    EXPECT_LT(longest_of(20), 8ms);
    world.heal();
    world.run_for(1s);
  }
}

TEST_F(LatenessTest, NoOneNodeCostsANewReaderAWholeWait) {
  longest_of(20);
  const std::unique_ptr<Client> client = make_client(world.add_client("node"), logs.roster());
  const auto time_to_start = [&] {
    bool has_begun = false;
    const auto reader = client->read({.stream = kStream, .from = Pulse{150}},
                                     [&](const Delivery& /*entry*/) { has_begun = true; });
    return time_until([&] { return has_begun; });
  };
  time_to_start();
  for (size_t node = 0; node < kCopies; ++node) {
    world.set_paused(nodes_[node], true);
    EXPECT_LT(time_to_start(), kLeastWait / 2) << node;
    world.heal();
    world.run_for(1s);
  }
}

TEST_F(LatenessTest, OnlyTheServingNodeDelaysLargeEntriesAndOnlyOnce) {
  std::vector<Duration> first_delays;
  for (size_t node = 0; node < kCopies; ++node) {
    longest_of(100, 100'000);
    world.set_paused(nodes_[node], true);
    first_delays.push_back(delay_of_next(100'000));
    EXPECT_LT(longest_of(20, 100'000), 8ms);
    world.heal();
  }
  EXPECT_THAT(first_delays, UnorderedElementsAre(Lt(8ms), Lt(8ms), AllOf(Gt(20ms), Lt(40ms))));
}

TEST_F(LatenessTest, AWindowCostsOneMessageFromEachNode) {
  longest_of(5);
  size_t messages = 0;
  for (const Address& node : nodes_) {
    world.tamper(node, [&messages](const Message& message) {
      messages += message.type == Batch::kType || message.type == Notice::kType ? 1 : 0;
    });
  }
  longest_of(20);
  EXPECT_EQ(messages, 20 * kCopies);
  for (const Address& node : nodes_) world.tamper(node, [](const Message& /*message*/) {});
}

TEST_F(LatenessTest, TwoNodesThatFailTogetherCostOneShortWait) {
  for (size_t first = 0; first < kCopies; ++first) {
    EXPECT_LT(longest_of(200), 40ms);
    world.set_paused(nodes_[first], true);
    world.kill(nodes_[(first + 1) % kCopies], true);
    EXPECT_THAT(delay_of_next(), AllOf(Gt(20ms), Lt(100ms)));
    EXPECT_LT(longest_of(40), 8ms);
    world.heal();
  }
  EXPECT_EQ(reader_.heads(), names(0, writer_.next.value));
}

TEST_F(LatenessTest, ATakeoverDoesNotWaitForANodeThatFailedJustBefore) {
  world.set_paused(nodes_[1], true);
  longest_of(5);
  world.kill(nodes_[0], true);
  world.kill("a", true);
  TestWriter& heir = start_writer("b");
  EXPECT_LT(time_until([&] { return heir.opened_at.has_value(); }), 25ms);
  EXPECT_LT(write(heir, 1), 100ms);
}

TEST_F(LatenessTest, AWriterThatIsItselfSlowKeepsItsNodes) {
  const auto segments = [&] {
    return logs.report(*number_of(nodes_[0])).parts.at(0).metrics.at("log_segments");
  };
  for (int spell = 0; spell < 10; ++spell) {
    world.set_paused(nodes_[2], true);
    world.cut("*", "a");
    longest_of(4);
    world.heal();
    longest_of(10);
  }
  EXPECT_EQ(segments(), 1);
}

TEST_F(LatenessTest, AQuorumStaysListedWhileAReaderMayTakeItsWord) {
  Env& observer = world.add_client("observer");
  const auto quorums = [&] {
    std::optional<View> view;
    const Pending call = observer.meta().get(
        chain_key(kStream), [&](const auto& value) { view = load_view(value.value().value); });
    time_until([&] { return !call.waiting(); });
    return view.value_or(View{}).chain.quorums;
  };
  const Quorum first = quorums().at(0);
  for (const Address& node : {nodes_[0], nodes_[1]}) world.cut(node, "a");
  for (const Address& spare : std::span(nodes_).subspan(kCopies)) {
    world.tamper(spare, [](Message& message) {
      if (message.type == Stored::kType) message.body = encode(Stored{});
    });
  }
  delay_of_next();
  world.run_for(1s);
  ASSERT_EQ(writer_.committed, Offset{});
  EXPECT_THAT(quorums(), AllOf(testing::SizeIs(Gt(1)), testing::Contains(first)));
  world.heal();
  world.run_for(5s);
  EXPECT_THAT(quorums(), testing::ElementsAre(first));
}

TEST_F(LatenessTest, ATakeoverTakesFourRoundTripsWhicheverNodeIsAway) {
  for (size_t node = 0; node < kCopies; ++node) {
    const std::unique_ptr<Client> client =
        make_client(world.add_client(fmt::format("heir-{}", node)), logs.roster());
    client->prepare_to_write(kStream);
    write(open_writer(fmt::format("old-{}", node)), 3);
    world.run_for(1s);
    world.set_paused(nodes_[node], true);
    bool open = false;
    const auto heir = client->write(kStream, {.on_open = [&](auto...) { open = true; }});
    // Three of them are to etcd, and take 3 ms each.
    EXPECT_LT(time_until([&] { return open; }), 12ms);
    world.heal();
  }
}

}  // namespace
}  // namespace halvard::log
