#include <gtest/gtest.h>

#include <random>
#include <set>

#include "log/fixture.hpp"
#include "storage/log/messages.hpp"
#include "storage/log/ranges.hpp"

namespace halvard::log {
namespace {

TEST(StoredView, NoFlippedBitOrCutChangesWhatIsLoaded) {
  const View view{.chain = {.stream = "s",
                            .version = 9,
                            .segments = {{Epoch{2}, Offset{5}, {"log-0", "log-1"}}},
                            .quorums = {{{"log-0", 77}}}},
                  .committed = Offset{8}};
  const Bytes stored = store_view(view);
  EXPECT_EQ(load_view(stored).value().committed, Offset{8});
  for (size_t bit = 0; bit < 8 * stored.size(); ++bit) {
    std::vector<uint8_t> bytes(stored.span().begin(), stored.span().end());
    bytes[bit / 8] ^= static_cast<uint8_t>(1U << (bit % 8));
    EXPECT_EQ(store_view(load_view(Bytes(bytes)).value_or(view)), stored) << bit;
    EXPECT_FALSE(load_view(stored.slice(0, bit / 8)));
  }
}

TEST(Ranges, AgreeWithAPlainSet) {
  std::mt19937 random(1);
  Ranges ranges;
  std::set<uint64_t> plain;
  for (int step = 0; step < 300; ++step) {
    const uint64_t added = random() % 100;
    insert(ranges, Offset{added});
    plain.insert(added);
    const Ranges holes = gaps(ranges, {Offset{10}, Offset{90}});
    for (uint64_t offset = 0; offset <= 100; ++offset) {
      uint64_t end = offset;
      while (plain.contains(end)) ++end;
      ASSERT_EQ(run_end(ranges, Offset{offset}), Offset{end});
      ASSERT_EQ(contains(holes, Offset{offset}), offset >= 10 && offset < 90 && end == offset);
    }
  }
}

class BadMessageTest : public LogTest {};

TEST_F(BadMessageTest, ClosesOnlyItsOwnLink) {
  TestWriter& writer = open_writer("a");
  Env& peer = world.add_client("peer");
  const std::vector<Packet> bad = {
      {Append::kType, {Bytes::copy_of(std::string_view("junk"))}},
      {0x01ff, {}},
      Packet::of(Copy{.segment = {kStream, Epoch{1}}, .entry = {.block_ends = {10}}}),
      Packet::of(Subscribe{.stream = kStream, .slice = {.share_count = 0, .shares = {Share{0}}}})};
  for (const Packet& packet : bad) {
    bool closed = false;
    const std::unique_ptr<Link> link = peer.dial("log-0");
    link->on_close = [&](const std::string& /*reason*/) { closed = true; };
    link->send_packet(packet);
    time_until([&] { return closed; }, 1s);
  }
  world.kill("log-1");
  EXPECT_LT(write(writer, 3), 10ms);
}

}  // namespace
}  // namespace halvard::log
