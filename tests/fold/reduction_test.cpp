// The fold against the recount's counter, for bands and for every kind of axis.

#include <random>

#include "compute/events/sorting.hpp"
#include "compute/fold/bins.hpp"
#include "fold/naive.hpp"
#include "model/instrument/band.hpp"
#include "model/instrument/histogram.hpp"
#include "model/instrument/load.hpp"
#include "model/instrument/slicing.hpp"
#include "model/instrument/validate.hpp"
#include "serve/recount/counter.hpp"

namespace halvard::fold_testing {
namespace {

constexpr uint32_t kBankPixels = 1200;

Instrument far_instrument() {
  return parse_instrument(R"(
    [[instrument]]
    name = "far"
    pulse_hz = 60
    moderator_distance = 40
    ub = [0.2, 0.01, 0, -0.03, 0.18, 0.05, 0.02, 0, 0.3]
    goniometer = [20, -200, 75]
    sensor = [{ name = "t" }]
    monitor = [{ name = "near", flight_path = 31 }, { name = "whole", flight_path = 9, times_from = "own_pulse" }]
    bank = [
      { name = "a", source = "pair", width = 40, height = 30, first_id = 0, distance = 3, two_theta = [5, 170], pixel_height = 0.05 },
      { name = "b", width = 30, height = 40, first_id = 1200, first_pixel = [0, 0, 8], column_step = [0.1, 0, 0], row_step = [0, -0.1, 0] },
      { name = "c", source = "pair", width = 40, height = 30, first_id = 2400, distance = 1, two_theta = [-30, -180] },
    ])");
}

Parts random_parts(std::mt19937_64& random) {
  const std::array bands{"", "wavelength_start = 0", "wavelength_start = 1.7",
                         "wavelength_start = 2\nwavelength_end = 3.5",
                         "wavelength_start = 1\npulse_stride = 3\npulse_phase = 2"};
  const std::array energies{"", "", "incident_energy = 16", "final_energy = 9"};
  std::vector<double> groups;
  std::vector<double> terms;
  for (uint32_t pixel = 0; pixel < kBankPixels; ++pixel) {
    groups.push_back(pixel % 7);
    terms.insert(terms.end(), {9000.0 + pixel, 40.0 * (pixel % 3) - 40, pixel % 5 - 2.0});
  }
  Parts parts{{"band",
               {fmt::format("{}\nperiod_distance = {}", bands.at(random() % bands.size()),
                            random() % 4 * 14)}},
              {"energy", {energies.at(random() % energies.size())}}};
  for (const std::string bank : {"a", "b", "c"})
    parts["grouping/" + bank] = {"group_file = 't'", make_table(groups)};
  if (random() % 3 == 0) parts["calibration/c"] = {"difc_file = 't'", make_table(terms)};
  return parts;
}

Axis any_axis(std::mt19937_64& random, Quantity quantity, uint32_t bins) {
  const std::map<Quantity, double> tops{
      {Quantity::kTimeOfFlight, 50'000}, {Quantity::kTwoTheta, 180}, {Quantity::kEnergy, 40}};
  const double high = tops.contains(quantity) ? tops.at(quantity) : 5;
  const bool logarithmic = random() % 4 == 0;
  return {quantity,
          logarithmic ? high / 100 : -high,
          high,
          bins,
          logarithmic,
          may_have_gravity(quantity) && random() % 3 == 0,
          quantity == Quantity::kSensor ? "t" : ""};
}

Settings any_settings(std::mt19937_64& random, const Instrument& first) {
  Settings settings{1, {{1, "image"}}, {{100, 130}}, 0, {1, random_parts(random)}};
  const Instrument instrument = revised(first, settings.revision.parts);
  while (settings.histograms.size() < 14) {
    const auto id = static_cast<uint32_t>(settings.histograms.size() + 1);
    HistogramSpec spec{id, fmt::format("h{}", id)};
    std::vector<Axis> axes;
    for (size_t left = 1 + random() % 3; left > 0; --left)
      axes.push_back(any_axis(random, static_cast<Quantity>(random() % 20), 1 + random() % 30));
    spec.set_axes(id < 6 ? std::vector{any_axis(random, static_cast<Quantity>(id % 4), 10'000)}
                         : axes);
    if (random() % 4 == 0) spec.monitor = random() % 2 == 0 ? "near" : "whole";
    if (random() % 4 == 0) spec.region = {{50, 700}, {2300, 2500}};
    if (random() % 4 == 0) spec.banks = {"c", "b"};
    if (random() % 3 == 0) spec.groups_per_bank = 3;
    if (!check_histogram(instrument, spec)) settings.histograms.push_back(spec);
  }
  return settings;
}

/// The first that it adds is a detector image.
void add_cut_histograms(std::mt19937_64 random, const Instrument& first, Settings& settings) {
  const Instrument instrument = revised(first, settings.revision.parts);
  const auto any = [&](uint32_t bins) {
    Axis axis = any_axis(random, static_cast<Quantity>(random() % quantity_names().size()), bins);
    for (int part = 0; part < 3 && may_have_vector(axis.quantity); ++part)
      axis.vector.push_back(static_cast<double>(random() % 7) - 3);
    return axis;
  };
  for (const size_t plain = settings.histograms.size(); settings.histograms.size() < plain + 6;) {
    const auto id = static_cast<uint32_t>(settings.histograms.size() + 1);
    HistogramSpec spec{id, fmt::format("h{}", id)};
    if (id > plain + 1) spec.set_axes({any(1 + random() % 30), any(1 + random() % 30)});
    for (size_t left = 1 + random() % 2; left > 0; --left) {
      Axis& cut = spec.cuts.emplace_back(any(1));
      cut.logarithmic = false;
      if (random() % 3 == 0) cut.high = HUGE_VAL;
    }
    if (random() % 3 == 0) spec.monitor = "near";
    if (random() % 4 == 0) spec.banks = {"c", "b"};
    if (random() % 3 == 0) spec.groups_per_bank = 3;
    if (!check_histogram(instrument, spec)) settings.histograms.push_back(spec);
  }
}

std::vector<PulseBlocks> any_pulses(std::mt19937_64& random) {
  std::vector<PulseBlocks> pulses;
  RecentPulses recent;
  for (Pulse pulse = in_era(1, Pulse{random() % 100}); pulses.size() < 10; ++pulse) {
    random() % 7 == 0 ? recent.skip(1) : recent.add(random() % 7 == 0, random() % 3);
    PulseEvents events;
    for (size_t left = 1 + random() % 1500; left > 0; --left) {
      events.pixels.push_back(random() % (3 * kBankPixels + 20));
      events.tofs_ns.push_back(
          static_cast<int32_t>(random() % 400 == 0 ? random() : random() % 16'667 * 1000));
    }
    pulses.push_back({events::sort_and_pack(events.pixels, events.tofs_ns),
                      recent.is_vetoed(0),
                      !recent.is_declared(0),
                      random() % 9 == 0,
                      pulse,
                      recent,
                      random() % 400,
                      {},
                      static_cast<double>(random() % 12) / 2});
  }
  return pulses;
}

PlainCounts recounted(const recount::Counter& counter, SourceIndex source,
                      const std::vector<PulseBlocks>& pulses) {
  recount::Sums sums = counter.zero();
  for (const PulseBlocks& one : pulses) {
    recount::PulseFacts facts{one.pulse,       1,
                              one.vetoed,      one.undeclared,
                              one.is_binned(), one.not_live,
                              one.recent,      one.into_run.value_or(0)};
    for (const HistogramSpan& span : counter.rules().histograms)
      facts.sorted[span.spec.id] = one.sensor.value_or(NAN);
    counter.count(source, facts, one.blocks, sums);
  }
  PlainCounts counts{sums.tallies[source]};
  for (HistogramId id = 0; const recount::Histogram& histogram : sums.histograms) {
    PlainHistogram& plain = counts.histograms[++id] = {static_cast<uint32_t>(histogram.bins.size()),
                                                       0, histogram.outside};
    for (uint32_t bin = 0; bin < plain.size; ++bin) {
      if (histogram.bins[bin] > 0) plain.binned += plain.bins[bin] = histogram.bins[bin];
    }
  }
  return counts;
}

std::optional<Counts> without_ledgers(std::optional<Counts> counts, const PlainCounts& expected) {
  if (!counts) return counts;
  for (HistogramCounts& histogram : counts->histograms) {
    const uint32_t size = expected.histograms.at(histogram.id).size;
    bins::Writer writer;
    EXPECT_TRUE(bins::read(histogram, [&](uint32_t bin, uint64_t count) {
      if (bin < size) writer.add(bin, count);
    }));
    histogram.size = size;
    histogram.bins = writer.finish();
  }
  return counts;
}

TEST(Folder, AgreesWithTheRecountOnAnyAxesUnderAnyBandAndEmissionDelay) {
  const Instrument instrument = far_instrument();
  std::set<Quantity> binned;
  Tallies all;
  for (uint64_t seed = 0; seed < 64; ++seed) {
    std::mt19937_64 random(seed);
    Settings settings = any_settings(random, instrument);
    add_cut_histograms(random, instrument, settings);
    if (seed >= 40) {
      const std::array delays_us{100.0, -2345.6789, 21'000.0005};
      settings.revision.parts["emission"] = {
          fmt::format("emission_delay_us = {}", delays_us.at(seed % delays_us.size()))};
    }
    recount::Rules rules;
    rules.add(settings);
    for (const HistogramSpec& spec : settings.histograms)
      rules.histograms.push_back({.spec = spec, .end = Pulse::max()});
    const recount::Counter counter(instrument, rules);
    const std::vector<PulseBlocks> pulses = any_pulses(random);
    for (SourceIndex source = 1; source < instrument.sources.size(); ++source) {
      SCOPED_TRACE(fmt::format("seed {}, source {}", seed, source));
      const PlainCounts expected = recounted(counter, source, pulses);
      LastingTables tables(instrument);
      Folder folder(tables, source, settings, /*sensors_known=*/true);
      on_every_target(
          [&] { EXPECT_TRUE(same(without_ledgers(folder.fold(pulses), expected), expected)); });
      all += expected.tallies;
      for (const HistogramSpec& spec : settings.histograms) {
        if (spec.axis && expected.histograms.at(spec.id).bins.size() > 1)
          binned.insert(spec.axis->quantity);
      }
    }
  }
  EXPECT_EQ(binned.size(), quantity_names().size());
  EXPECT_GT(std::min({all.vetoed, all.undeclared, all.not_live, all.out_of_band, all.masked}), 0);
}

}  // namespace
}  // namespace halvard::fold_testing
