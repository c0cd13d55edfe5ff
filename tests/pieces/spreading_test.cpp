#include "storage/pieces/spreading.hpp"

#include <gtest/gtest.h>

#include <random>

namespace halvard::pieces {
namespace {

/// Two stripes of its own among 16, and five nodes.
Layout reference_bank() {
  Layout layout{.shares = 25,
                .stripes = {{Share{0}}, {Share{10}}},
                .least_piece_bytes = 32'000,
                .most_piece_bytes = 290'000};
  layout.stripes.resize(16, {Share{25}});
  for (uint32_t node = 0; node < 5; ++node)
    layout.folding.push_back({Share{5 * node}, std::to_string(node)});
  return layout;
}

TEST(Spreading, ABatchTakesAsManyStripesAsItsSizeNeeds) {
  for (const auto& [bytes, count] :
       {std::pair{63'000U, 0U}, {64'000, 2}, {580'000, 2}, {581'000, 5}, {9'000'000, 16}})
    EXPECT_EQ(plan_pieces(reference_bank(), bytes, bytes / 800, 0).size(), count) << bytes;
}

TEST(Spreading, ABatchThatIsTooSmallToCutGoesAsOnePieceOnSeparateMachines) {
  Layout layout = reference_bank();
  layout.copies = kQuorum;
  for (const auto& [bytes, count] : {std::pair{16'383U, 0U}, {16'384, 1}, {63'999, 1}, {64'000, 2}})
    EXPECT_EQ(plan_pieces(layout, bytes, bytes / 800, 0).size(), count) << bytes;
  const PlannedPiece whole = plan_pieces(layout, 32'000, 40, 7).at(0);
  EXPECT_EQ(whole.begin, 0);
  EXPECT_EQ(whole.end, 40);
  layout.folding.clear();
  EXPECT_TRUE(plan_pieces(layout, 32'000, 40, 7).empty());
}

TEST(Spreading, EachPieceOfAHotBankIsFoldedOnOneHost) {
  for (const PlannedPiece& piece : plan_pieces(reference_bank(), 1'600'000, 2000, 0)) {
    EXPECT_EQ(piece.folding_host, std::to_string(piece.begin / 400));
    EXPECT_EQ(piece.folding_host, std::to_string((piece.end - 1) / 400));
  }
}

TEST(Spreading, EveryBlockIsInExactlyOnePiece) {
  std::mt19937 random(1);
  for (int trial = 0; trial < 5000; ++trial) {
    Layout layout = reference_bank();
    layout.folding.resize(random() % 6);
    const auto blocks = static_cast<uint32_t>(1 + random() % (trial % 2 == 0 ? 20 : 20'000));
    uint32_t next = 0;
    for (const PlannedPiece& piece :
         plan_pieces(layout, 64'000 + random() % 3'000'000, blocks, random())) {
      ASSERT_EQ(piece.begin, std::exchange(next, piece.end));
      ASSERT_LE(piece.begin, piece.end);
    }
    ASSERT_EQ(next, blocks);
  }
}

}  // namespace
}  // namespace halvard::pieces
