#include <bit>
#include <cmath>

#include "compute/events/blocks.hpp"
#include "compute/events/header.hpp"
#include "compute/events/sorting.hpp"
#include "fold/traffic.hpp"
#include "model/instrument/histogram.hpp"
#include "model/instrument/load.hpp"
#include "model/instrument/pixels.hpp"
#include "model/instrument/validate.hpp"

namespace halvard::fold_testing {
namespace {

/// Its sources have, in order: one range of ids; two banks apart in the image, with gaps after each
/// row; and ids too far apart for a table. One pixel of the panel is in the beam, with a DIFC of 0.
Instrument awkward() {
  return parse_instrument(R"(
    [[instrument]]
    name = "awkward"
    pulse_hz = 10
    moderator_distance = 12
    monitor = [{ name = "monitor", flight_path = 11 }, { name = "other" }]
    bank = [
      { name = "plain", width = 70, height = 71, first_id = 1, distance = 2, two_theta = [20, 170] },
      { name = "left", source = "pair", width = 33, height = 40, first_id = 10000, row_stride = 50, distance = 1, difc = [900, 5000] },
      { name = "wide", width = 9, height = 20, first_id = 3344967287, row_stride = 50000000, first_pixel = [0, 0, 2], column_step = [0.1, 0, 0], row_step = [0, 0.1, 0] },
      { name = "right", source = "pair", width = 64, height = 64, first_id = 5000, distance = 1, two_theta = [-30, -90], pixel_height = 0.01 },
    ])");
}

/// Sorts each pulse, and sums the folds of its first third, its middle and its end.
std::optional<Counts> fold_in_shares(Folder& folder, const std::vector<PulseEvents>& pulses) {
  constexpr size_t kShares = 3;
  std::array<std::vector<PulseBlocks>, kShares> shares;
  for (const PulseEvents& pulse : pulses) {
    const Bytes blocks = events::sort_and_pack(pulse.pixels, pulse.tofs_ns);
    const auto ends = events::index_blocks(blocks.span()).value_or(events::BlockIndex()).ends;
    for (size_t block = 0, start = 0; block < ends.size(); start = ends[block++]) {
      shares.at(block * kShares / ends.size())
          .push_back({blocks.slice(start, ends[block] - start), pulse.vetoed});
    }
  }
  std::vector<Counts> deltas;
  deltas.reserve(kShares);
  for (const auto& share : shares) deltas.push_back(folder.fold(share).value_or(Counts()));
  return merge(deltas);
}

void expect_naive_result(const Instrument& instrument, SourceIndex source, const Settings& settings,
                         const std::vector<PulseEvents>& pulses) {
  ASSERT_EQ(check_settings(instrument, settings), std::nullopt);
  const PlainCounts expected = naive_fold(instrument, source, settings, pulses);
  Folder folder(instrument, source, settings);
  on_every_target([&] {
    EXPECT_TRUE(same(folder.fold(packed(pulses)), expected));
    EXPECT_TRUE(same(fold_in_shares(folder, pulses), expected));
  });
}

Axis random_axis(std::mt19937_64& random, Quantity quantity) {
  const std::array tops{1e5, 30.0, 20.0, 25.0};
  const double top = tops.at(static_cast<size_t>(quantity));
  const std::array lows{0.0, 0.001, 0.1, 0.4, 0.49, -0.2};
  const std::array bins{1U, 7U, 1000U, 8192U, 100'000U};
  Axis axis{quantity, top * lows.at(random() % lows.size()), top / 2,
            bins.at(random() % bins.size())};
  axis.logarithmic = axis.low > 0 && random() % 2 == 0;
  return axis;
}

Settings random_settings(std::mt19937_64& random) {
  Settings settings{1, {{9, "image"}}};
  for (uint32_t index = 0; index < 6; ++index) {
    HistogramSpec spec{index + 1, fmt::format("h{}", index)};
    spec.axis = random_axis(random, static_cast<Quantity>(index % 4));
    if (index >= 4) {
      spec.monitor = "monitor";
    } else if (random() % 3 == 0) {
      spec.region = {{4000, 5100}, {30, 30}, {10020, 10400}, {4000, 4001}, {4'000'000'000, ~0U}};
    } else {
      spec.groups_per_bank = random() % 8;
    }
    settings.histograms.push_back(spec);
  }
  for (size_t count = random() % 3 * 7; count > 0; --count) {
    const auto first = static_cast<uint32_t>(5000 + random() % 4000 - random() % 2 * 4990);
    settings.mask.push_back({first, static_cast<uint32_t>(first + random() % 60)});
  }
  if (random() % 2 == 0) settings.mask.push_back({~0U - 2, ~0U});
  return settings;
}

/// The time of flight that puts a pixel's event on one of an axis's edges, give or take 2 ns.
int32_t near_an_edge(std::mt19937_64& random, const Axis& axis, const std::vector<double>& edges,
                     const PixelGeometry& pixel) {
  const double edge = edges[random() % edges.size()];
  const double at_one_ns = value_of(axis.quantity, 1, pixel.flight_path_m, pixel.difc);
  const double tof_ns = axis.quantity == Quantity::kQ ? at_one_ns / edge : edge / at_one_ns;
  return std::abs(tof_ns) < 2e9 ? static_cast<int32_t>(std::lround(tof_ns) + random() % 5 - 2) : 0;
}

std::vector<PulseEvents> random_pulses(std::mt19937_64& random, const Instrument& instrument,
                                       const Settings& settings, size_t events) {
  const PixelMap pixels(instrument);
  std::vector<BankGeometry> banks;
  for (uint32_t bank = 0; bank < instrument.banks.size(); ++bank)
    banks.emplace_back(instrument, bank);
  std::vector<PulseEvents> pulses;
  for (const HistogramSpec& spec : settings.histograms) {
    PulseEvents& pulse = pulses.emplace_back(PulseEvents{.vetoed = random() % 8 == 0});
    const Axis axis = spec.axis.value_or(Axis{Quantity::kTimeOfFlight, -2e6, 2e6, 1000});
    const std::vector<double> edges = bin_edges(axis);
    for (size_t count = random() % events; count > 0; --count) {
      const uint32_t id = pixels.id_of(static_cast<uint32_t>(random() % pixel_count(instrument)));
      const PixelPlace place = pixels.find(id).value_or(PixelPlace());
      const PixelGeometry pixel =
          spec.monitor.empty() ? banks[place.bank].at(place.position) : PixelGeometry{{}, 11};
      const bool anywhere = random() % 4 == 0;
      pulse.pixels.push_back(anywhere ? id + static_cast<uint32_t>(random() % 3 - 1) : id);
      pulse.tofs_ns.push_back(anywhere ? static_cast<int32_t>(random()) >> random() % 32
                                       : near_an_edge(random, axis, edges, pixel));
    }
  }
  return pulses;
}

TEST(Folder, AgreesWithTheRuleForEventsOnBinEdges) {
  const Instrument instrument = awkward();
  for (uint64_t seed = 0; seed < 40; ++seed) {
    std::mt19937_64 random(seed);
    const Settings settings = random_settings(random);
    const auto pulses = random_pulses(random, instrument, settings, seed % 4 == 0 ? 8000 : 600);
    for (SourceIndex source = 1; source < instrument.sources.size(); ++source) {
      SCOPED_TRACE(fmt::format("seed {}, source {}", seed, source));
      expect_naive_result(instrument, source, settings, pulses);
    }
  }
}

TEST(Folder, AgreesWithTheRuleOnTheReferenceJobAtEveryDensity) {
  const Instrument powder = load_instruments("examples/powder.toml").front();
  Traffic traffic(powder, 2, 0.1);
  for (const size_t events : {0, 12, 3000, 20'000, 300'000}) {
    expect_naive_result(powder, 3, powder.settings, traffic.window(events));
  }
}

TEST(Folder, AgreesWithTheRuleOnAMillionPixels) {
  const Instrument instrument = load_instruments("examples/awkward/megapixel.toml").front();
  expect_naive_result(instrument, 5, instrument.settings,
                      Traffic(instrument, 4, 0.1).window(20'000));
}

TEST(Folder, CountsFarMoreEventsThanTheBytesSuggest) {
  const Instrument powder = load_instruments("examples/powder.toml").front();
  const PulseEvents pulse{std::vector<uint32_t>(70'000, 5),
                          std::vector<int32_t>(70'000, 1'000'000)};
  expect_naive_result(powder, 1, powder.settings, {pulse});
}

TEST(Folder, CountsAnyStairAsItUnpacks) {
  const Instrument powder = load_instruments("examples/powder.toml").front();
  std::mt19937_64 random(1);
  std::vector<uint8_t> blocks;
  for (size_t count = 0; count < 2000; ++count) {
    const auto time_bits = static_cast<uint8_t>(random() % 3 * (random() % 9));
    const events::Stair stair{static_cast<uint8_t>(random() % 36), time_bits,
                              static_cast<uint16_t>(random() % ((1U << time_bits) + 1))};
    const events::Header header{.layout = events::Layout::kStair,
                                .last_event = static_cast<uint8_t>(255 - random() % 2 * random()),
                                .pixel_base = static_cast<uint32_t>(random() % 66'000) - 100,
                                .extra = std::bit_cast<uint32_t>(stair)};
    std::ranges::copy(std::bit_cast<std::array<uint8_t, sizeof header>>(header),
                      std::back_inserter(blocks));
    for (size_t at = 0; at < stair.words * sizeof(uint32_t); ++at)
      blocks.push_back(static_cast<uint8_t>(random() | (count % 2 == 0 ? 0 : random())));
  }
  PulseEvents pulse;
  ASSERT_TRUE(events::unpack(blocks, pulse.pixels, pulse.tofs_ns));
  const PlainCounts expected = naive_fold(powder, 1, powder.settings, {pulse});
  const PulseBlocks given{Bytes(std::move(blocks))};
  Folder folder(powder, 1, powder.settings);
  on_every_target([&] { EXPECT_TRUE(same(folder.fold({&given, 1}), expected)); });
}

TEST(Folder, PutsAnEventOnAnEdgeInTheBinAboveIt) {
  const Instrument instrument = awkward();
  const Settings settings{1, {{1, "tof", Axis{Quantity::kTimeOfFlight, 0, 1000, 10'000}}}};
  const PulseEvents pulse{{1, 1, 1, 1, 1, 1}, {-1, 0, 299, 300, 999'999, 1'000'000}};
  const PlainCounts expected{{6}, {{1, {10'000, 4, 2, {{0, 1}, {2, 1}, {3, 1}, {9999, 1}}}}}};
  EXPECT_TRUE(same(Folder(instrument, 1, settings).fold(packed({pulse})), expected));
}

TEST(Folder, AMalformedBlockLeavesNoTraceInTheNextFold) {
  const Instrument powder = load_instruments("examples/powder.toml").front();
  const std::vector<PulseEvents> pulses = Traffic(powder, 0).window(20'000);
  Folder folder(powder, 1, powder.settings);
  for (const bool vetoed : {false, true}) {
    std::vector<PulseBlocks> cut = packed(pulses);
    cut.back() = {cut.back().blocks.slice(0, cut.back().blocks.size() - 1), vetoed};
    EXPECT_FALSE(folder.fold(cut));
    EXPECT_TRUE(same(folder.fold(packed(pulses)), naive_fold(powder, 1, powder.settings, pulses)));
  }
}

}  // namespace
}  // namespace halvard::fold_testing
