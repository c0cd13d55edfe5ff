#include "serve/pictures/picture.hpp"

#include <gmock/gmock.h>

#include <cmath>
#include <random>

#include "gateway/toy.hpp"
#include "model/instrument/pixels.hpp"
#include "serve/pictures/csv.hpp"

namespace halvard::gateway {
namespace {

Bytes paint(const Summed& summed, bool coarse) {
  Cells cells{plan_tiles(toy(), {}, summed.spec)};
  reduce(summed, cells);
  return encode_picture(toy(), summed, cells, coarse, 1);
}

TEST(Picture, ReducesAsAPlainLoopDoes) {
  std::mt19937 random(1);
  const auto below = [&random](uint32_t bound) { return static_cast<uint32_t>(random() % bound); };
  std::vector<uint64_t> bins(kToyPixels);
  for (uint64_t& bin : bins) bin = below(1000);
  const Summed summed = image_of(bins);
  for (int round = 0; round < 500; ++round) {
    const View view{.x = below(3 + round % 2 * 90),
                    .y = below(70),
                    .width = 1 + below(120),
                    .height = 1 + below(120),
                    .columns = 1 + below(70),
                    .rows = 1 + below(70)};
    Cells cells{plan_tiles(toy(), view, summed.spec)};
    reduce(summed, cells);
    ASSERT_EQ(cells.tiles.size(), view.x < 3 ? 2 : 1);
    std::vector<uint64_t> expected(cells.values.size());
    for (const Tile& tile : cells.tiles) {
      ASSERT_LE(tile.columns, view.columns);
      ASSERT_LE(tile.rows, view.rows);
      const Bank& bank = toy().banks.at(tile.bank.value_or(9));
      for (uint32_t pixel = 0; pixel < bank.width * bank.height; ++pixel) {
        const uint32_t x = pixel % bank.width - view.x;
        const uint32_t y = pixel / bank.width - view.y;
        if (x >= view.width || y >= view.height) continue;
        expected.at(tile.offset + size_t{y / tile.step_y} * tile.columns + x / tile.step_x) +=
            bins[(tile.bank == 0 ? 0 : 9000) + pixel];
      }
    }
    ASSERT_EQ(cells.values, expected) << view.key();
  }
}

TEST(Picture, UsesTheNarrowestTypeThatIsExact) {
  const std::map<uint64_t, size_t> widths{{0, 1},     {255, 1},         {256, 2},       {65535, 2},
                                          {65536, 4}, {0xffff'ffff, 4}, {1ULL << 32, 8}};
  for (const auto& [count, bytes] : widths) {
    const Bytes picture = paint(image_of({0, count}), false);
    const auto [header, cells] = split_picture(picture);
    EXPECT_EQ(header["dtype"], fmt::format("u{}", 8 * bytes));
    ASSERT_EQ(cells.size(), bytes * kToyPixels);
    uint64_t second = 0;
    std::memcpy(&second, cells.data() + bytes, bytes);
    EXPECT_EQ(second, count);
  }
}

TEST(Picture, CoarseCellsAreWithinAStepOfTheTruth) {
  std::vector<uint64_t> bins{0};
  for (int step = 0; step < 9000; ++step) bins.push_back(std::llround(7 * std::pow(1.0015, step)));
  const Bytes picture = paint(image_of(bins), true);
  const auto [header, cells] = split_picture(picture);
  ASSERT_EQ(header["dtype"], "log8");
  ASSERT_EQ(header["low"], 7);
  ASSERT_EQ(header["high"], bins.back());
  EXPECT_EQ(cells[0], 0);
  const double ratio = static_cast<double>(bins.back()) / 7;
  for (size_t bin = 1; bin < bins.size(); ++bin) {
    const double shown = 7 * std::pow(ratio, (static_cast<uint8_t>(cells[bin]) - 1) / 254.0);
    ASSERT_NEAR(shown / static_cast<double>(bins[bin]), 1, std::pow(ratio, 1 / 254.0) - 1) << bin;
  }
}

/// The classic test: a ray to the right crosses the outline an odd number of times.
bool holds(const Shape& shape, double x, double y) {
  bool inside = false;
  for (size_t to = 0, from = shape.corners.size() - 1; to < shape.corners.size(); from = to++) {
    const auto& [ax, ay] = shape.corners[from];
    const auto& [bx, by] = shape.corners[to];
    if ((ay > y) != (by > y) && x < ax + (y - ay) / (by - ay) * (bx - ax)) inside = !inside;
  }
  return inside;
}

TEST(Shape, HoldsThePixelsWhoseCentresItHolds) {
  std::mt19937 random(2);
  std::uniform_real_distribution<double> place(-20, 120);
  for (uint32_t round = 0; round < 100; ++round) {
    Shape shape{.bank = round % 2};
    while (shape.corners.size() < 3 + round % 7)
      shape.corners.push_back({place(random), place(random)});
    const Bank& bank = toy().banks[shape.bank];
    const std::vector<uint32_t> ids = pixel_ids(bank);
    std::vector<PixelRange> expected;
    for (uint32_t row = 0; row < bank.height; ++row) {
      for (uint32_t column = 0; column < bank.width; ++column) {
        const uint32_t id = ids[row * bank.width + column];
        if (holds(shape, column + 0.5, row + 0.5)) expected.push_back({id, id});
      }
    }
    ASSERT_EQ(pixels_in(toy(), shape), normalise(expected)) << round;
  }
}

TEST(Csv, TextStaysText) {
  EXPECT_EQ(csv_text("bank-1"), "bank-1");
  EXPECT_EQ(csv_text(""), "");
  EXPECT_EQ(csv_text("=1+1"), "'=1+1");
  EXPECT_EQ(csv_text(" @SUM(A1)"), "' @SUM(A1)");
  EXPECT_EQ(csv_text("-2,\"x\"\n"), "\"'-2,\"\"x\"\"\n\"");
}

TEST(Picture, OfManyBinsIsTheSameThoughItIsMadeInParts) {
  constexpr uint32_t kWidth = 2051;
  constexpr uint32_t kHeight = 2049;
  std::vector<uint64_t> counts(size_t{kWidth} * kHeight);
  for (size_t bin = 0; bin < counts.size(); bin += 7) counts[bin] = 1 + bin % 5;
  const Summed summed = image_of(counts, kWidth * kHeight);
  for (const bool by_column : {false, true}) {
    for (const auto& [step_x, step_y] :
         {std::pair{16U, 17U}, {3U, kHeight}, {kWidth, 5U}, {kWidth, kHeight}}) {
      Tile tile{.grid = {kWidth, kHeight},
                .width = kWidth,
                .height = kHeight,
                .step_x = step_x,
                .step_y = step_y,
                .columns = (kWidth + step_x - 1) / step_x,
                .rows = (kHeight + step_y - 1) / step_y};
      tile.grid.order.by_column = by_column;
      std::vector<uint64_t> expected(size_t{tile.columns} * tile.rows);
      for (size_t bin = 0; bin < counts.size(); bin += 7) {
        const size_t x = by_column ? bin / kHeight : bin % kWidth;
        const size_t y = by_column ? bin % kHeight : bin / kWidth;
        expected[y / step_y * tile.columns + x / step_x] += counts[bin];
      }
      Cells cells{{tile}};
      reduce(summed, cells);
      EXPECT_TRUE(cells.values == expected) << by_column << " " << step_x << " " << step_y;
    }
  }
}

}  // namespace
}  // namespace halvard::gateway
