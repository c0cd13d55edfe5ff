#include <gtest/gtest.h>

#include "model/instrument/histogram.hpp"
#include "model/instrument/load.hpp"
#include "model/instrument/pixels.hpp"

namespace halvard {
namespace {

TEST(Examples, PowderIsTheReferenceJob) {
  const Instrument powder = load_instruments("examples/powder.toml").front();
  EXPECT_EQ(pixel_count(powder), 524'288);
  EXPECT_EQ(shape_of(powder, powder.settings.histograms[1]).groups, 64);
  EXPECT_EQ(shape_of(powder, powder.settings.histograms[1]).bins, 8192);
  EXPECT_EQ(powder.window_period(), 100ms);
  EXPECT_EQ(powder.close_delay, 0ms);
  std::vector<uint32_t> shares;
  for (const SourceSpec& source : powder.sources) shares.push_back(source.shares);
  EXPECT_EQ(shares, (std::vector<uint32_t>{0, 25, 25, 25, 25, 25, 25, 25, 25, 1, 0}));
}

TEST(Examples, TheFacilityHasTwelveFullSizeInstruments) {
  const std::vector<Instrument> instruments = load_instruments("examples/facility.toml");
  EXPECT_EQ(instruments.size(), 12);
  for (const Instrument& instrument : instruments) {
    uint32_t shares = 0;
    for (const SourceSpec& source : instrument.sources) {
      if (source.kind == SourceKind::kDetector) shares += source.shares;
    }
    EXPECT_EQ(shares, 200) << instrument.name;
    EXPECT_EQ(instrument.processes.nodes, 40) << instrument.name;
    EXPECT_EQ(instrument.pulse_hz, 60) << instrument.name;
  }
}

TEST(Examples, TheOthersAreWhatTheirNamesSay) {
  EXPECT_EQ(load_instruments("examples/small.toml").front().processes.workers, 4);
  EXPECT_GT(pixel_count(load_instruments("examples/awkward/megapixel.toml").front()), 5'000'000);
  EXPECT_EQ(load_instruments("examples/awkward/unequal.toml").front().banks.size(), 17);
  EXPECT_GT(load_instruments("examples/awkward/long_flight.toml").front().close_delay, 60ms);
  EXPECT_EQ(load_instruments("examples/awkward/rates.toml").at(1).pulse_hz, 14);
}

}  // namespace
}  // namespace halvard
