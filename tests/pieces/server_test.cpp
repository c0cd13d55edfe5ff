#include <gtest/gtest.h>

#include "base/planted.hpp"
#include "compute/events/blocks.hpp"
#include "log/log_nodes.hpp"
#include "storage/pieces/fetcher.hpp"
#include "storage/pieces/receipts.hpp"

namespace halvard::pieces {
namespace {

constexpr const char* kStream = "sim/bank";

Put piece_of(uint32_t pixel, Mark mark = {7, 1}, uint32_t stripe = 0) {
  const Bytes blocks = events::pack(std::vector{pixel}, std::vector{5});
  return {{{kStream, mark, stripe, checksum(blocks.span())}, 1, 1}, {}, blocks};
}

/// Three log nodes and a stream of one stripe, whose archiver never answers.
class PieceServer : public testing::Test {
 protected:
  ~PieceServer() override { planted_bug = Bug::kNone; }

  /// The signature on the piece's receipt.
  uint64_t put(const Put& piece, size_t node = 0) {
    uint64_t signature = 0;
    const std::unique_ptr<Link> link = env.dial(logs.address(node));
    link->on_message = [&](const Message& message) {
      std::ignore =
          dispatch(message, [&](const Receipt& receipt) { signature = receipt.signature; });
    };
    link->send(Watch{kStream, Mark::end_of(piece.label.name.mark.life), 1});
    link->send(piece);
    world.run_for(100ms);
    return signature;
  }

  /// The piece's blocks, "gone", or "waiting".
  std::string fetch(const Put& piece, std::vector<uint16_t> keepers, size_t known_nodes = 3) {
    log::Roster roster{.logs = logs.roster().logs};
    roster.logs.resize(known_nodes);
    Fetcher fetcher(env, roster);
    std::string found = "waiting";
    const Fetcher::Ticket ticket =
        fetcher.fetch({.fetch = {.name = piece.label.name, .ranges = {{0, 1}}},
                       .keepers = std::move(keepers),
                       .on_parts =
                           [&](std::vector<Bytes> parts) {
                             found = parts[0] == piece.blocks ? "its blocks" : "other blocks";
                           },
                       .on_gone = [&](bool /*deleted*/) { found = "gone"; }});
    world.run_for(2s);
    return found;
  }

  bool is_listed(const Label& label, std::vector<Copy> copies) {
    const Manifest manifest{0, {{label.name.hash, label.blocks, label.events, std::move(copies)}}};
    return list(manifest, label.name.stream, label.name.mark, logs.roster()).has_value();
  }

  sim::World world{1};
  Env& archiver = world.add_client("archiver-0");
  sim::LogNodes logs{world, 3, {"archiver-0"}, [](log::Roster& roster) {
                       roster.secret = "secret";
                       roster.layouts[kStream] = {1, {{Share{}, roster.logs}}, roster.logs};
                       roster.keepers["sim/bank/stripe-00"] = roster.archivers;
                     }};
  Env& env = world.add_client("peer");
};

TEST_F(PieceServer, ANumberKeepsItsFirstEventsEvenAfterARestart) {
  const uint64_t signature = put(piece_of(1));
  EXPECT_NE(signature, 0U);
  EXPECT_EQ(put(piece_of(2)), 0U);
  world.kill(logs.address(0));
  world.restart(logs.address(0));
  EXPECT_EQ(put(piece_of(2)), 0U);
  EXPECT_EQ(put(piece_of(1)), signature);
  EXPECT_EQ(fetch(piece_of(1), {0}), "its blocks");
}

TEST_F(PieceServer, OtherEventsUnderTheSameNumberAreNeverServed) {
  ASSERT_NE(put(piece_of(2)), 0U);
  EXPECT_EQ(fetch(piece_of(1), {0}), "gone");
  planted_bug = Bug::kPieceByNumber;
  EXPECT_EQ(fetch(piece_of(1), {0}), "other blocks");
}

TEST_F(PieceServer, APieceIsNotGoneWhileAKeeperIsUnknownToTheReader) {
  ASSERT_NE(put(piece_of(1), 2), 0U);
  EXPECT_EQ(fetch(piece_of(1), {0, 2}, 2), "waiting");
  EXPECT_EQ(fetch(piece_of(1), {0, 2}), "its blocks");
}

TEST_F(PieceServer, RefusesWhatCouldNeverBeReleasedOrIsNotWhatItsLabelSays) {
  EXPECT_EQ(put(piece_of(1, {7, 1}, 1)), 0U) << "a stripe that no archiver keeps";
  EXPECT_EQ(put(piece_of(1, {0, 1})), 0U) << "a life that has no pieces";
  EXPECT_EQ(put(piece_of(1, Mark::end_of(7))), 0U);
  Put inflated = piece_of(1);
  inflated.label.events = 2;
  EXPECT_EQ(put(inflated), 0U);
  Put changed = piece_of(1);
  changed.blocks = piece_of(2).blocks;
  EXPECT_EQ(put(changed), 0U);
  EXPECT_TRUE(logs.disk(0).contents.entries.empty());
}

TEST_F(PieceServer, PiecesThatAreNeverListedTakeAQuarterOfTheLogAtMost) {
  logs.disk(0).size_bytes = uint64_t{2400} * 4096;
  size_t taken = 0;
  for (uint64_t far = 1; far <= 700; ++far) taken += put(piece_of(1, {7, far << 40})) != 0 ? 1 : 0;
  EXPECT_EQ(taken, 600U);
}

TEST_F(PieceServer, OnlyTwoHostsOwnReceiptsForThatVeryPieceListIt) {
  const Put piece = piece_of(1);
  const Copy first{"log-0", put(piece, 0)};
  const Copy second{"log-1", put(piece, 1)};
  EXPECT_TRUE(is_listed(piece.label, {first, second, {"log-2"}}));
  EXPECT_FALSE(is_listed(piece.label, {first, {"log-1"}, {"log-2"}}));
  EXPECT_FALSE(is_listed(piece.label, {first, first}));
  EXPECT_FALSE(is_listed(piece.label, {first, {"log-2", second.signature}}));
  EXPECT_FALSE(is_listed(piece.label, {first, {"log-1", sign("guess", "log-1", piece.label)}}));
  Label inflated = piece.label;
  ++inflated.events;
  for (const Label& other :
       {inflated, piece_of(2).label, piece_of(1, {7, 2}).label, piece_of(1, {8, 1}).label}) {
    EXPECT_FALSE(is_listed(other, {first, second}));
  }
}

}  // namespace
}  // namespace halvard::pieces
