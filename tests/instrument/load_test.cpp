#include "model/instrument/load.hpp"

#include <gmock/gmock.h>

#include "base/error.hpp"
#include "model/instrument/geometry.hpp"
#include "model/instrument/histogram.hpp"
#include "model/instrument/pixels.hpp"
#include "model/instrument/validate.hpp"

namespace halvard {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::Optional;
using ::testing::ThrowsMessage;

constexpr std::string_view kBank = "name = 'a', width = 4, height = 2, first_id = 1";

/// `more` is on line 5.
Instrument described(std::string_view more, std::string_view bank = kBank) {
  return parse_instrument(fmt::format(
      "[[instrument]]\nname = 'test'\npulse_hz = 10\nbank = [{{ {} }}]\n{}", bank, more));
}

std::vector<uint32_t> shares_of(const Instrument& instrument) {
  std::vector<uint32_t> shares;
  for (const SourceSpec& source : instrument.sources) shares.push_back(source.shares);
  return shares;
}

TEST(Load, AWrongKeyOrValueIsNamedWithItsLine) {
  const std::vector<std::pair<std::string, std::string>> cases{
      {"window_pulse = 6", "unknown key 'window_pulse'; did you mean 'window_pulses'?"},
      {"window_pulses = '6'", "'window_pulses' must be a whole number"},
      {"window_pulses = 0", "'window_pulses' must be from 1 to 1000, not 0"},
      {"moderator_distance = nan", "'moderator_distance' must be from"},
      {"processes = { workers = 2, nodes = 3 }", "'nodes' must be from 1 to 2"},
      {"shares = { b = 3 }", "unknown key 'b'; did you mean 'a'?"},
      {"mask = [[5, 2]]", "the range 5 to 2 runs backward"},
      {"mask = [99]", "mask: no pixel has the id 99"},
      {"monitor = [{ name = 'a' }]", "two sources are named 'a'"},
      {"monitor = [{ name = 'frames' }]", "the source name 'frames' is reserved"},
      {"monitor = [{ name = '_runs' }]", "\"_runs\" is not a valid name"},
      {"sensor = [{ name = 't', source = '_summaries' }]", "\"_summaries\" is not a valid name"},
      {"sensor = [{ name = 't', source = 'frames' }]", "the source name 'frames' is reserved"},
      {"sensor = [{ name = '../x' }]", "\"../x\" is not a valid name"},
      {"[instrument.sensor]", "'sensor' must be a list: put its heading in double brackets"},
      {"histogram = [{ name = 'h', bins = 3 }]", "this table needs the key 'axis'"},
      {"histogram = [{ name = 'h', axis = 'dspacing' }]",
       "there is no axis 'dspacing'; did you mean 'd_spacing'?"},
      {"histogram = [{ name = 'h', axis = 'q', range = [1, 2], bins = 3 }]",
       "histogram 'h': q needs the DIFC of bank 'a'"},
      {"histogram = [{ name = 'h' }, { name = 'h' }]", "two histograms are named 'h'"},
  };
  for (const auto& item : cases) {
    EXPECT_THAT([&] { described(item.first); },
                ThrowsMessage<Error>(HasSubstr("line 5: " + item.second)));
  }
}

TEST(Load, AWrongBankIsNamedWithItsLine) {
  const std::vector<std::pair<std::string, std::string>> cases{
      {"width = 2, height = 2", "bank 'a' needs either 'first_id' or 'ids'"},
      {"width = 2, height = 2, ids = [[1, 3]]", "bank 'a' has 2 x 2 = 4 pixels, but 3 ids"},
      {"width = 2, height = 2, ids = [[1, 3], 2]", "pixel id 2 is used twice"},
      {"width = 2, height = 2, first_id = 4294967293", "the ids of bank 'a' run past"},
      {"width = 65536, height = 65536, first_id = 0",
       "with this bank the instrument has 4294967296"},
      {"width = 2, height = 2, first_id = 0, two_theta = [1, 2]", "'two_theta' needs a 'distance'"},
  };
  for (const auto& item : cases) {
    EXPECT_THAT([&] { described("", "name = 'a', " + item.first); },
                ThrowsMessage<Error>(HasSubstr("line 4: " + item.second)));
  }
}

TEST(Load, AWindowClosesLaterByTheFlightTimeBeyondOnePeriod) {
  EXPECT_EQ(described("longest_flight_time_ms = 90").close_delay, 0ms);
  EXPECT_EQ(described("longest_flight_time_ms = 280").close_delay, 180ms);
}

TEST(Load, WorkersAreSpreadInWholeNodesUnlessSharesAreStated) {
  const std::string banks = fmt::format(
      "{} }}, {{ name = 'b', width = 1, height = 1, first_id = 20 }}, "
      "{{ name = 'c', width = 1, height = 1, first_id = 30",
      kBank);
  const std::string many = "processes = { workers = 20, nodes = 4 }\n";
  EXPECT_THAT(shares_of(described(many, banks)), ElementsAre(0, 10, 5, 5));
  EXPECT_THAT(shares_of(described(many + "shares = { b = 14 }", banks)), ElementsAre(0, 3, 14, 3));
  EXPECT_THAT(shares_of(described("processes = { workers = 1 }", banks)), ElementsAre(0, 1, 1, 1));
}

TEST(Pixels, IdsWithGapsMapToBinsAndBack) {
  const Instrument instrument =
      described("", "name = 'a', width = 2, height = 2, ids = [4294967295, [7, 8], 0]");
  const PixelMap pixels(instrument);
  const std::vector<uint32_t> ids = pixel_ids(instrument.banks[0]);
  EXPECT_THAT(ids, ElementsAre(4294967295, 7, 8, 0));
  for (uint32_t bin = 0; bin < ids.size(); ++bin) {
    EXPECT_EQ(pixels.id_of(bin), ids[bin]);
    EXPECT_EQ(pixels.find(ids[bin]).value_or(PixelPlace{0, 0, 9}).image_bin, bin);
  }
  EXPECT_FALSE(pixels.find(6));
  EXPECT_FALSE(pixels.find(9));
}

TEST(Geometry, GivesTheTextbookValues) {
  const Instrument instrument = described(
      "moderator_distance = 16", fmt::format("{}, distance = 4, two_theta = [90, 120]", kBank));
  const PixelGeometry pixel = BankGeometry(instrument, 0).at(0);
  const auto value = [&](Quantity quantity) {
    return value_of(quantity, 10'000'000, pixel.flight_path_m, pixel.difc);
  };
  EXPECT_NEAR(pixel.difc, 7149.653214, 1e-5);
  EXPECT_NEAR(value(Quantity::kWavelength), 1.978017003, 1e-8);
  EXPECT_NEAR(value(Quantity::kDSpacing), 1.398669236, 1e-8);
  EXPECT_NEAR(value(Quantity::kQ), 4.492259603, 1e-8);
  for (int degrees = -180; degrees <= 180; ++degrees) {
    EXPECT_NEAR(position_at(1, degrees)[0], std::sin(degrees * M_PI / 180), 1e-15);
    EXPECT_NEAR(position_at(1, degrees)[2], std::cos(degrees * M_PI / 180), 1e-15);
  }
}

TEST(Histogram, LogarithmicEdgesHaveOneRatio) {
  for (const uint32_t bins : {1U, 2U, 1000U, kMaxAxisBins}) {
    const std::vector<double> edges = bin_edges({Quantity::kQ, 0.002, 70, bins, true});
    for (uint32_t bin = 0; bin <= bins; ++bin) {
      ASSERT_NEAR(edges[bin] / 0.002 / std::pow(35'000, 1.0 * bin / bins), 1, 1e-8);
    }
  }
}

TEST(Validate, ARegionCoversTheBanksThatHaveOneOfItsIds) {
  const Instrument instrument = parse_instrument(R"(
    [[instrument]]
    name = "x"
    pulse_hz = 60
    bank = [{ name = "a", width = 2, height = 2, ids = [9, 2, 1, 4294967295] },
            { name = "b", width = 2, height = 2, ids = [[5, 6], 0, 3] }])");
  const auto banks = [&](PixelRange range) { return banks_of(instrument, {.region = {range}}); };
  EXPECT_THAT(banks({1, 2}), testing::ElementsAre(0));
  EXPECT_THAT(banks({3, 8}), testing::ElementsAre(1));
  EXPECT_THAT(banks({6, 9}), testing::ElementsAre(0, 1));
  EXPECT_THAT(banks({10, ~0U}), testing::ElementsAre(0));
  EXPECT_THAT(check_ranges(instrument, std::vector<PixelRange>{{0, 0}, {7, 8}}),
              Optional(HasSubstr("from 7 to 8")));
}

TEST(Validate, ALiveHistogramPastALimitIsRefused) {
  const Instrument instrument = described("monitor = [{ name = 'upstream' }]",
                                          "name = 'a', width = 9, height = 9, first_id = 1");
  const auto cause = [&](const Axis& axis, uint32_t groups = 0, const std::string& monitor = "") {
    return check_histogram(instrument, {0, "h", axis, groups, {}, monitor});
  };
  const Quantity tof = Quantity::kTimeOfFlight;
  EXPECT_EQ(cause({tof, -5, 5, kMaxAxisBins}, 16), std::nullopt);
  EXPECT_THAT(cause({tof, -5, 5, kMaxAxisBins}, 17), Optional(HasSubstr("the limit is")));
  EXPECT_THAT(cause({tof, 0, 5, 5}, ~0U), Optional(HasSubstr("too few for")));
  EXPECT_THAT(cause({tof, 0, 5, 0}), Optional(HasSubstr("1 to 1048576 bins")));
  EXPECT_THAT(cause({tof, 0, NAN, 5}), Optional(HasSubstr("must lie between")));
  EXPECT_THAT(cause({tof, 5, 5, 5}), Optional(HasSubstr("must rise")));
  EXPECT_THAT(cause({tof, 0, 5, 5, true}), Optional(HasSubstr("must start above 0")));
  EXPECT_THAT(cause({tof, 1e9, 1e9 + 1, 5}), Optional(HasSubstr("narrower")));
  EXPECT_THAT(cause({Quantity{99}, 0, 5, 5}), Optional(HasSubstr("unknown")));
  EXPECT_THAT(cause({tof, 0, 5, 5}, 0, "upstraem"), Optional(HasSubstr("did you mean 'upstream'")));
  EXPECT_THAT(cause({Quantity::kWavelength, 0, 5, 5}, 0, "upstream"),
              Optional(HasSubstr("flight_path")));
}

}  // namespace
}  // namespace halvard
