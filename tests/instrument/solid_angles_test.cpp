#include "model/instrument/solid_angles.hpp"

#include <fmt/core.h>
#include <gtest/gtest.h>

#include <functional>
#include <random>

#include "instrument/tube_packs.hpp"
#include "model/instrument/revision.hpp"

namespace halvard::instrument_testing {
namespace {

std::vector<double> solid_angles_in(const std::vector<Position>& places, uint32_t width,
                                    IdOrder order = {}, double area = 0) {
  Bank bank{"tubes", width, static_cast<uint32_t>(places.size() / width)};
  bank.id_order = order;
  bank.pixel_area_m2 = area;
  bank.placement.positions = {"table", make_table(places).values};
  const Instrument instrument{.moderator_distance_m = 10, .banks = {bank}};
  const BankGeometry geometry(instrument, 0);
  const SolidAngles angles(instrument.banks[0], geometry);
  std::vector<double> all(places.size(), NAN);
  for (uint32_t at = 0; at < all.size() && angles.has_area(); ++at) all[at] = angles.of(at);
  return all;
}

/// The greatest part by which one is off. It is infinite if one is not known.
double worst_of(const TubePacks& packs, uint32_t width, IdOrder order = {}, double area = 0) {
  const std::vector<double> found = solid_angles_in(packs.places(), width, order, area);
  const std::vector<double> right = packs.solid_angles();
  double worst = 0;
  for (size_t at = 0; at < right.size(); ++at)
    worst = std::max(worst, std::isnan(found[at]) ? HUGE_VAL : std::abs(found[at] / right[at] - 1));
  return worst;
}

constexpr IdOrder kUpright{.by_column = true};

TEST(SolidAngles, OfStaggeredTubesAreThoseOfTheirPitch) {
  EXPECT_LT(worst_of({.tubes = 192, .stagger = 0.008}, 192, kUpright), 1e-4);
  EXPECT_LT(worst_of({.tubes = 192, .stagger = 0.008, .front_first = true}, 192, kUpright), 1e-4);
  EXPECT_LT(worst_of({.tubes = 192, .stagger = 0.008, .across = true}, 192), 1e-4);
}

TEST(SolidAngles, LeaveOutTheGapsBetweenPacks) {
  for (const double gap : {0.0005, 0.003, 0.05})
    EXPECT_LT(worst_of({.gap = gap}, 48, kUpright), 1e-4) << gap;
}

TEST(SolidAngles, OfLeaningTubesWithRoundedPlacesNeedNoIdOrder) {
  const TubePacks packs{
      .tubes = 8, .pixels_in_tube = 256, .pitch = 0.0277, .lean_degrees = 1, .rounding = 1e-4};
  for (const uint32_t width : {8, 64, 256, 512, 2048})
    EXPECT_LT(worst_of(packs, width), 0.005) << width;
}

TEST(SolidAngles, OfAnyPacksOfTubesAreRightHoweverTheyAreNumbered) {
  for (uint64_t seed = 0; seed < 300; ++seed) {
    std::mt19937_64 random(seed);
    const auto between = [&](double low, double high) {
      return low + (high - low) * static_cast<double>(random() % 1000) / 1000;
    };
    const auto often = [&] { return random() % 2 == 0; };
    TubePacks packs{.tubes = static_cast<uint32_t>(8 * (1 + random() % 6)),
                    .pixels_in_tube = static_cast<uint32_t>(8 << (random() % 4)),
                    .pitch = between(0.005, 0.03),
                    .pixel_height = between(0.004, 0.02),
                    .distance = between(1.3, 5),
                    .gap = often() ? between(0.002, 0.03) : 0,
                    .lean_degrees = often() ? between(-3, 3) : 0,
                    .rounding = often() ? 1e-4 : 0,
                    .is_curved = often(),
                    .alternating = often(),
                    .across = random() % 4 == 0};
    if (often()) packs.stagger = between(0.5, 2) * packs.pitch;
    packs.front_first = packs.stagger > 0 && often();
    const IdOrder order = !packs.across && often() ? kUpright : IdOrder();
    EXPECT_LT(worst_of(packs, packs.tubes, order), packs.rounding > 0 ? 0.025 : 0.01)
        << "seed " << seed;
  }
}

/// Sixteen upright tubes of 64 pixels in a plane. Returns the greatest part by which one is off.
double worst_in_plane(const std::function<double(int)>& x_of,
                      const std::function<double(int, int)>& y_of,
                      const std::function<double(int)>& area_of) {
  std::vector<Position> places;
  for (int id = 0; id < 1024; ++id) places.push_back({x_of(id / 64), y_of(id / 64, id % 64), 2});
  const std::vector<double> found = solid_angles_in(places, 16, kUpright);
  double worst = 0;
  for (int id = 0; id < 1024; ++id) {
    const double right =
        area_of(id / 64) * 2 / std::pow(std::hypot(places[id][0], places[id][1], 2), 3);
    worst = std::max(worst, std::isnan(found[id]) ? HUGE_VAL : std::abs(found[id] / right - 1));
  }
  return worst;
}

TEST(SolidAngles, OfTubesThatAreCalibratedOneByOneHaveTheirOwnHeights) {
  const auto height = [](int tube) { return 0.004 * (1 + 0.03 * std::sin(tube * tube)); };
  EXPECT_LT(worst_in_plane([](int tube) { return 0.008 * tube; },
                           [&](int tube, int row) {
                             return height(tube) * row + 0.006 * std::cos(7 * tube * tube);
                           },
                           [&](int tube) { return 0.008 * height(tube); }),
            1e-6);
}

TEST(SolidAngles, LeaveOutTheGapsBetweenPairsOfTubes) {
  for (const double gap : {0.002, 0.03}) {
    const auto x_of = [&](int tube) { return 0.0127 * tube + gap * std::floor(tube / 2.0); };
    EXPECT_LT(worst_in_plane(
                  x_of, [](int /*tube*/, int row) { return 0.008 * row; },
                  [](int /*tube*/) { return 0.0127 * 0.008; }),
              1e-6)
        << gap;
  }
}

TEST(SolidAngles, LeaveOutTheGapsBetweenStaggeredPacksOfFour) {
  for (const double gap : {0.002, 0.01, 0.03}) {
    const TubePacks packs{
        .tubes = 32, .pitch = 0.008, .gap = gap, .stagger = 0.008, .tubes_in_pack = 4};
    EXPECT_LT(worst_of(packs, 32, kUpright), 1e-4) << gap;
  }
}

TEST(SolidAngles, LeaveOutTheGapsBetweenPairsOnACylinder) {
  TubePacks pairs{.pitch = 0.025, .distance = 0.5, .gap = 0.03, .is_curved = true};
  pairs.tubes_in_pack = 2;
  EXPECT_LT(worst_of(pairs, 48, kUpright), 0.025);
  pairs = {.pitch = 0.0127, .pixel_height = 0.008, .distance = 1, .gap = 0.003, .rounding = 1e-3};
  std::tie(pairs.is_curved, pairs.tubes_in_pack) = std::pair(true, 2);
  EXPECT_LT(worst_of(pairs, 48, kUpright), 0.025);
}

TEST(SolidAngles, OfJustTwoPairsLeaveOutTheirGap) {
  EXPECT_LT(worst_of({.tubes = 4, .gap = 0.03, .tubes_in_pack = 2}, 4, kUpright), 1e-4);
}

TEST(SolidAngles, NeedAStatedSizeWhereAGapMayBeAWideTube) {
  const TubePacks staggered_pairs{.gap = 0.01, .stagger = 0.008, .tubes_in_pack = 2};
  const TubePacks lone_tube{.tubes = 9, .gap = 0.03};
  for (const TubePacks& packs : {staggered_pairs, lone_tube}) {
    EXPECT_EQ(worst_of(packs, packs.tubes, kUpright), HUGE_VAL);
    EXPECT_LT(worst_of(packs, packs.tubes, kUpright, packs.pitch * packs.pixel_height), 1e-4);
  }
  const TubePacks one{.tubes = 1};
  EXPECT_LT(worst_of(one, 1, kUpright, one.pitch * one.pixel_height), 1e-4);
}

TEST(SolidAngles, OfPacksOfAnySizeAreRightOrUnknownAndRightOnceStated) {
  int unknown = 0;
  for (uint64_t seed = 0; seed < 400; ++seed) {
    std::mt19937_64 random(seed);
    const auto between = [&](double low, double high) {
      return low + (high - low) * static_cast<double>(random() % 1000) / 1000;
    };
    const auto often = [&] { return random() % 2 == 0; };
    const auto in_pack = static_cast<uint32_t>(2 + random() % 6);
    TubePacks packs{.tubes = in_pack * static_cast<uint32_t>(3 + random() % 6),
                    .pitch = between(0.005, 0.03),
                    .pixel_height = between(0.004, 0.02),
                    .distance = between(1.3, 5),
                    .gap = between(0.003, 0.04),
                    .lean_degrees = often() ? between(-3, 3) : 0,
                    .rounding = often() ? 1e-4 : 0,
                    .is_curved = often(),
                    .alternating = often(),
                    .across = random() % 4 == 0,
                    .tubes_in_pack = in_pack};
    if (often()) packs.stagger = between(0.5, 2) * packs.pitch;
    packs.front_first = packs.stagger > 0 && in_pack % 2 == 0 && often();
    const IdOrder order = !packs.across && often() ? kUpright : IdOrder();
    const double worst = worst_of(packs, packs.tubes, order);
    SCOPED_TRACE(fmt::format("seed {}", seed));
    unknown += worst == HUGE_VAL ? 1 : 0;
    EXPECT_TRUE(worst < 0.05 || (worst == HUGE_VAL && packs.stagger > 0)) << worst;
    const IdOrder right = packs.across ? IdOrder() : kUpright;
    EXPECT_LT(worst_of(packs, packs.tubes, right, packs.pitch * packs.pixel_height), 0.05);
  }
  EXPECT_LT(unknown, 60);
}

TEST(SolidAngles, TakeNoRoundingToMillimetresForGaps) {
  EXPECT_LT(worst_of({.rounding = 1e-3}, 48, kUpright), 0.04);
}

TEST(SolidAngles, FollowPixelsThatGrowAlongTheirLines) {
  std::vector<Position> places;
  for (int ring = 0; ring < 30; ++ring) {
    for (int sector = 0; sector < 30; ++sector) {
      const double angle = sector * std::numbers::pi / 15;
      const double radius = 0.1 + 0.01 * ring;
      places.push_back({radius * std::cos(angle), radius * std::sin(angle), 2});
    }
  }
  const std::vector<double> found = solid_angles_in(places, 30);
  for (size_t at = 0; at < places.size(); ++at) {
    const double radius = std::hypot(places[at][0], places[at][1]);
    const double right =
        radius * std::numbers::pi / 15 * 0.01 * 2 / std::pow(std::hypot(radius, 2), 3);
    ASSERT_NEAR(found[at] / right, 1, 0.01) << at;
  }
}

TEST(SolidAngles, AreNotGuessedFromPlacesInNoOrder) {
  std::vector<Position> places = TubePacks().places();
  std::ranges::shuffle(places, std::mt19937_64(1));
  const auto is_unknown = [](double angle) { return std::isnan(angle); };
  EXPECT_GT(std::ranges::count_if(solid_angles_in(places, 48), is_unknown), places.size() / 2);
  const TubePacks one_tube{.tubes = 1, .pixels_in_tube = 256, .lean_degrees = 1, .rounding = 1e-4};
  EXPECT_TRUE(std::ranges::all_of(solid_angles_in(one_tube.places(), 16), is_unknown));
}

}  // namespace
}  // namespace halvard::instrument_testing
