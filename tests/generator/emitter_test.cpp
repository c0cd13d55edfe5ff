#include "adapters/generator/emitter.hpp"

#include <gtest/gtest.h>
#include <hwy/targets.h>

#include <map>
#include <numeric>

#include "adapters/generator/packets.hpp"
#include "model/instrument/band.hpp"
#include "model/instrument/geometry.hpp"
#include "model/instrument/load.hpp"
#include "model/instrument/pixels.hpp"

namespace halvard::generator {
namespace {

Instrument example(const std::string& name) {
  return load_instruments("examples/" + name + ".toml").front();
}

/// The events of some pulses, from every source of one kind.
Events play(const Scene& scene, uint64_t first, uint64_t pulses,
            SourceKind kind = SourceKind::kDetector) {
  Events all;
  Events events;
  for (SourceIndex source = 0; source < scene.instrument().sources.size(); ++source) {
    if (scene.instrument().sources[source].kind != kind) continue;
    const Emitter emitter(scene, source);
    for (uint64_t index = first; index < first + pulses; ++index) {
      emitter.draw(index, events);
      all.pixels.insert(all.pixels.end(), events.pixels.begin(), events.pixels.end());
      all.tofs_ns.insert(all.tofs_ns.end(), events.tofs_ns.begin(), events.tofs_ns.end());
    }
  }
  return all;
}

double share(size_t part, const Events& events) {
  return static_cast<double>(part) / static_cast<double>(events.tofs_ns.size());
}

std::vector<size_t> by_bank(const Events& events) {
  std::vector<size_t> counts(8);
  for (const uint32_t pixel : events.pixels) ++counts.at(pixel / 65536);
  return counts;
}

TEST(Generator, PlaysWrappedEventsOfTheChoppersBandThatUnwrapToSiliconsPeaks) {
  const Instrument instrument = parse_instrument(R"([[instrument]]
    name = "far"
    pulse_hz = 60
    moderator_distance = 60
    wavelength_start = 2.4
    wavelength_end = 4.5
    pulse_stride = 2
    pulse_phase = 1
    bank = [{ name = "a", width = 8, height = 8, first_id = 0, distance = 2, two_theta = [80, 90] }])");
  const Scene scene(instrument, {.rate = 1e5}, 60);
  const Emitter emitter(scene, 1);
  const BankGeometry geometry(instrument, 0);
  const Pulse first{1001};
  Events events;
  double all = 0;
  double in_peaks = 0;
  for (uint64_t index = 0; index < 60; ++index) {
    emitter.draw(index, events, first);
    const UnwrapRule unwrap(instrument.band.value_or(Band()), 60, first + index);
    for (size_t at = 0; at < events.pixels.size(); ++at, ++all) {
      const PixelGeometry pixel = geometry.at(events.pixels[at]);
      const auto [lag, flight_ns] = unwrap(events.tofs_ns[at], pixel.flight_path_m);
      ASSERT_TRUE(events.tofs_ns[at] >= 0 && events.tofs_ns[at] <= 16'666'666);
      ASSERT_LE(lag, index);
      const double d = flight_ns / 1000 / pixel.difc;
      if (std::abs(d / 3.1355 - 1) < 0.015 || std::abs(d / 1.9201 - 1) < 0.015) ++in_peaks;
    }
  }
  EXPECT_NEAR(all, 0.95e5, 0.05e5);
  EXPECT_GT(in_peaks / all, 0.3);
}

TEST(Generator, DeliversItsMeanRateThroughTripsAndBursts) {
  const Instrument instrument = example("small");
  const Scene scene(instrument, {.rate = 18'000, .burst = 5}, 1800);
  const size_t events = play(scene, 0, 1800).tofs_ns.size() +
                        play(scene, 0, 1800, SourceKind::kMonitor).tofs_ns.size();
  EXPECT_NEAR(events, 18'000 * 30, 2500);

  size_t empty = 0;
  size_t vetoed = 0;
  for (uint64_t index = 0; index < 1800; ++index) {
    empty += scene.pulse(index).charge_uah == 0 ? 1 : 0;
    vetoed += scene.pulse(index).veto_bits != 0 ? 1 : 0;
    EXPECT_EQ(scene.pulse(index).charge_uah == 0, scene.detector_events(index) == 0);
  }
  EXPECT_GT(empty, 30);
  EXPECT_GT(vetoed, 5);
}

TEST(Generator, ASeedAndAPulseFixTheEvents) {
  const Instrument instrument = example("small");
  const Scene scene(instrument, {.seed = 7}, 60);
  EXPECT_EQ(play(scene, 5, 2).tofs_ns, play(Scene(instrument, {.seed = 7}, 60), 5, 2).tofs_ns);
  EXPECT_NE(play(scene, 5, 2).tofs_ns, play(Scene(instrument, {.seed = 8}, 60), 5, 2).tofs_ns);
}

TEST(Generator, DrawsTheSameEventsInAnyPacketsOnEveryCpu) {
  const Instrument instrument = parse_instrument(R"([[instrument]]
    name = "two"
    pulse_hz = 60
    bank = [{ name = "a", width = 3, height = 5, first_id = 0, source = "both" },
            { name = "b", width = 200, height = 100, first_id = 100, source = "both" }])");
  const Scene scene(instrument, {.prompt = 0.1}, 60);
  const Emitter emitter(scene, 1);
  Events whole;
  emitter.draw(3, whole);
  ASSERT_GT(whole.pixels.size(), 10'000);
  for (const int64_t target : hwy::SupportedAndGeneratedTargets()) {
    hwy::SetSupportedTargetsForTest(target);
    const Emitter::Drawing drawing(emitter, 3);
    Events packet;
    for (const PlannedPacket& one : plan_packets(0, drawing.size(), {1, 900}, PulseRandom({1}))) {
      drawing.take(one.first, one.events, packet);
      EXPECT_TRUE(std::ranges::equal(packet.pixels,
                                     std::span(whole.pixels).subspan(one.first, one.events)));
      EXPECT_TRUE(std::ranges::equal(packet.tofs_ns,
                                     std::span(whole.tofs_ns).subspan(one.first, one.events)));
    }
  }
  hwy::SetSupportedTargetsForTest(0);
}

TEST(Generator, ShapesItsTrafficAsAsked) {
  const Instrument instrument = example("powder");
  const Scene scene(instrument, {.hot_bank = 0.8, .hot_pixel = 0.1, .prompt = 0.5}, 12);
  const Events events = play(scene, 0, 12);
  std::map<uint32_t, size_t> by_pixel;
  for (const uint32_t pixel : events.pixels) ++by_pixel[pixel];
  const auto hottest =
      *std::ranges::max_element(by_pixel, {}, [](auto& each) { return each.second; });
  EXPECT_NEAR(share(std::ranges::max(by_bank(events)), events), 0.8, 0.01);
  EXPECT_NEAR(share(hottest.second, events), 0.1, 0.01);
  const auto prompt = std::ranges::count_if(events.tofs_ns, [](int t) { return t < 50'000; });
  EXPECT_NEAR(share(prompt, events), 0.5, 0.01);
}

TEST(Generator, MovesTheHotBankAmongUnequalOnes) {
  const Instrument instrument = example("powder");
  const Scene scene(instrument, {.hot_bank = 0.8, .hot_bank_seconds = 3, .skew = 1}, 400);
  for (const auto& [first, hot] : {std::pair{174, 2}, {180, 5}}) {
    const Events events = play(scene, first, 6);
    const std::vector<size_t> counts = by_bank(events);
    EXPECT_NEAR(share(counts[hot], events), 0.8, 0.01);
    EXPECT_NEAR(share(counts[0], events) / share(counts[3], events), 4, 0.5);
  }
}

TEST(Generator, LightsOneStripWithCountsThatSpreadAsByChance) {
  const Instrument instrument = example("powder");
  const Events events = play(Scene(instrument, {.rate = 4e6, .hot_strip = 0.9}, 12), 0, 12);
  std::map<uint32_t, double> strip;
  for (const uint32_t pixel : events.pixels) {
    if (pixel / 256 >= 2 * 256 + 85 && pixel / 256 < 2 * 256 + 89) ++strip[pixel];
  }
  ASSERT_EQ(strip.size(), 1024U);
  const double mean = 0.9 * static_cast<double>(events.pixels.size()) / 1024;
  double squares = 0;
  for (const auto& [pixel, count] : strip) squares += (count - mean) * (count - mean);
  EXPECT_NEAR(squares / 1024 / mean, 1, 0.2);
}

TEST(Generator, CutsAPulseIntoPacketsThatComeThroughoutItsPeriod) {
  const std::vector<PlannedPacket> packets = plan_packets(700, 90'000, {}, PulseRandom({1}));
  size_t next = 700;
  for (const PlannedPacket& packet : packets) {
    EXPECT_EQ(packet.first, std::exchange(next, next + packet.events));
    EXPECT_TRUE(packet.events <= 12'000 && (packet.events >= 1000 || next == 90'000));
    EXPECT_NEAR(packet.due, static_cast<double>(next) / 90'000 + 0.125, 0.126);
  }
  EXPECT_EQ(next, 90'000U);
  EXPECT_EQ(plan_packets(0, 0, {}, PulseRandom({1})).size(), 1U);
}

TEST(Generator, HitsOnlyRealPixelsWithinTheLongestFlightTime) {
  for (const auto& [name, longest_ns] :
       {std::pair{"small", 16'666'667}, {"awkward/long_flight", 83'000'000}}) {
    const Instrument instrument = example(name);
    // A minute in, when the lattice is at its widest.
    const Events events = play(Scene(instrument, {}, 4000), 3600, 6);
    const PixelMap map(instrument);
    EXPECT_TRUE(
        std::ranges::all_of(events.pixels, [&](uint32_t id) { return map.find(id).has_value(); }));
    EXPECT_GE(std::ranges::min(events.tofs_ns), 0);
    EXPECT_LT(std::ranges::max(events.tofs_ns), longest_ns);
    EXPECT_GT(std::ranges::max(events.tofs_ns), 0.9 * longest_ns);
  }
}

TEST(Generator, BraggPeaksMoveWithTheTemperature) {
  const Instrument instrument = example("powder");
  const Scene scene(instrument, {.rate = 4e6}, 4000);
  const auto peak_near = [&](double expected, uint64_t index) {
    const Events events = play(scene, index, 3);
    std::map<int64_t, size_t> by_milliangstrom;
    for (size_t event = 0; event < events.pixels.size(); ++event) {
      const uint32_t id = events.pixels[event];
      const double difc = BankGeometry(instrument, id / 65536).at(id % 65536).difc;
      const double d = events.tofs_ns[event] / 1000.0 / difc;
      if (std::abs(d - expected) < 0.1) ++by_milliangstrom[std::lround(d * 1000)];
    }
    return std::ranges::max_element(by_milliangstrom, {}, [](auto& each) { return each.second; })
        ->first;
  };
  // Silicon's 220 line, at 280 K and at 400 K.
  EXPECT_NEAR(peak_near(1.92, 0), 1920, 4);
  EXPECT_NEAR(peak_near(1.92, 3600), 1943, 4);
  const SourceIndex sample = *instrument.find_source("sample");
  EXPECT_NEAR(scene.readings(sample, 0).at(0).value, 280, 0.1);
  EXPECT_NEAR(scene.readings(sample, 3599).at(0).value, 400, 0.1);
}

}  // namespace
}  // namespace halvard::generator
