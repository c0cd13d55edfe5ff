#include "model/instrument/bin_range.hpp"

#include <gtest/gtest.h>

namespace halvard {
namespace {

TEST(BinRange, OfGroupsOrPeriodsGoesByTheirNumbers) {
  EXPECT_EQ(bins_centred_in({Quantity::kGroup, 1, 5, 4}, 2, 3), std::pair(1U, 3U));
  EXPECT_EQ(bins_centred_in({Quantity::kGroup, 0.5, 4.5, 4}, 2, 3), std::pair(1U, 3U));
  EXPECT_EQ(bins_centred_in({Quantity::kPeriod, 0, 4, 4}, 1, 1), std::pair(1U, 2U));
  EXPECT_EQ(bins_centred_in({Quantity::kTimeOfFlight, 1, 5, 4}, 2, 3), std::pair(1U, 2U));
}

TEST(BinRange, HasTheBinWhoseCentreIsWrittenAsBothEnds) {
  for (uint32_t bin = 0; bin < 10; ++bin) {
    const double centre = (2 * bin + 1) / 20.0;
    EXPECT_EQ(bins_centred_in({Quantity::kWavelength, 0, 1, 10}, centre, centre),
              std::pair(bin, bin + 1));
  }
}

}  // namespace
}  // namespace halvard
