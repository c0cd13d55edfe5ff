// Run from the repository's root. `items_per_second` is events.

#include <benchmark/benchmark.h>

#include <chrono>
#include <deque>

#include "base/check.hpp"
#include "compute/events/sorting.hpp"
#include "compute/fold/totals.hpp"
#include "fold/traffic.hpp"
#include "model/instrument/load.hpp"

namespace halvard::fold_testing {
namespace {

constexpr const char* kPowder = "examples/powder.toml";
constexpr const char* kMegapixel = "examples/awkward/megapixel.toml";
constexpr const char* kUnequal = "examples/awkward/unequal.toml";

Counts checked(std::optional<Counts> counts) {
  HALVARD_CHECK(counts.has_value());
  return std::move(*counts);
}

double bytes_of(const Counts& counts) {
  size_t bytes = 0;
  for (const HistogramCounts& histogram : counts.histograms) bytes += histogram.bins.size();
  return static_cast<double>(bytes);
}

/// One worker with warm caches, taking turns with 2 M events or more so that none is learnt.
void fold(benchmark::State& state, const char* example, uint32_t bank, double hottest) {
  const Instrument instrument = load_instruments(example).front();
  Traffic traffic(instrument, bank, hottest);
  const auto events = static_cast<size_t>(state.range(0));
  std::vector<std::vector<PulseBlocks>> windows(std::clamp<size_t>(2'000'000 / events, 1, 2000));
  for (auto& window : windows) window = packed(traffic.window(events));
  Folder folder(instrument, bank + 1, instrument.settings);
  Counts delta;
  size_t turn = 0;
  for ([[maybe_unused]] auto _ : state)
    delta = checked(folder.fold(windows[turn++ % windows.size()]));
  state.SetItemsProcessed(static_cast<int64_t>(turn * delta.tallies.saved));
  state.counters["delta_bytes"] = bytes_of(delta);
}
BENCHMARK_CAPTURE(fold, powder, kPowder, 3, 0)
    ->Arg(12)
    ->Arg(1000)
    ->Arg(4000)
    ->Arg(20'000)
    ->Arg(500'000);
BENCHMARK_CAPTURE(fold, hot_pixel, kPowder, 3, 0.1)->Arg(20'000);
BENCHMARK_CAPTURE(fold, megapixel, kMegapixel, 3, 0)->Arg(20'000)->Arg(500'000);
BENCHMARK_CAPTURE(fold, gaps_log_and_q, kUnequal, 5, 0)->Arg(20'000);

/// One worker's 20,000 events of a window, from a bank that is 60 m from the moderator.
void reduce(benchmark::State& state, const char* keys, const char* binning) {
  const Instrument instrument = parse_instrument(fmt::format(R"([[instrument]]
    name = "far"
    pulse_hz = 60
    moderator_distance = 60
    bank = [{{ name = "a", width = 256, height = 256, first_id = 0, distance = 2, two_theta = [40, 140], pixel_height = 0.004 }}]
    histogram = [{{ name = "h", {} }}]
    {})",
                                                             binning, keys));
  std::mt19937_64 random(1);
  std::vector<std::vector<PulseBlocks>> windows(100);
  for (auto& window : windows) {
    for (Pulse pulse; pulse.value < 6; ++pulse) {
      PulseEvents events;
      for (int event = 0; event < 3333; ++event) {
        events.pixels.push_back(random() % 2621);
        events.tofs_ns.push_back(static_cast<int32_t>(random() % 16'666'666));
      }
      window.push_back({.blocks = events::sort_and_pack(events.pixels, events.tofs_ns),
                        .pulse = pulse,
                        .recent = {~uint64_t{0}}});
    }
  }
  Folder folder(instrument, 1, instrument.settings);
  Counts delta;
  size_t turn = 0;
  for ([[maybe_unused]] auto _ : state)
    delta = checked(folder.fold(windows[turn++ % windows.size()]));
  state.SetItemsProcessed(static_cast<int64_t>(turn * delta.tallies.saved));
  state.counters["binned"] = static_cast<double>(delta.histograms[0].binned);
}
BENCHMARK_CAPTURE(reduce, plain_d, "", "axis = 'd_spacing', range = [0, 6], bins = 8192");
BENCHMARK_CAPTURE(reduce, unwrapped_d, "wavelength_start = 2.4",
                  "axis = 'd_spacing', range = [0, 6], bins = 8192");
BENCHMARK_CAPTURE(reduce, sensor_and_d, "wavelength_start = 2.4\nsensor = [{ name = 't' }]",
                  "axes = [{ sensor = 't', range = [0, 9], bins = 200 }, { quantity = "
                  "'d_spacing', range = [0, 6], bins = 1000 }]");
BENCHMARK_CAPTURE(reduce, angle_and_d, "wavelength_start = 2.4",
                  "axes = [{ quantity = 'two_theta', range = [40, 141], bins = 101 }, { quantity = "
                  "'d_spacing', range = [0, 6], bins = 1000 }]");
BENCHMARK_CAPTURE(reduce, qy_and_qx, "wavelength_start = 2.4",
                  "axes = [{ quantity = 'qy', range = [-5, 5], bins = 200 }, { quantity = 'qx', "
                  "range = [-5, 5], bins = 200 }]");
BENCHMARK_CAPTURE(reduce, q_and_energy, "wavelength_start = 1.76\nincident_energy = 25",
                  "axes = [{ quantity = 'q', range = [0, 8], bins = 80 }, { quantity = "
                  "'energy_transfer', range = [0, 25], bins = 250 }]");
BENCHMARK_CAPTURE(
    reduce, hkl, "wavelength_start = 2.4\nub = [0.2, 0, 0, 0, 0.2, 0, 0, 0, 0.2]",
    "axes = [{ quantity = 'h', range = [-5, 5], bins = 100 }, { quantity = 'k', range = [-5, 5], "
    "bins = 100 }, { quantity = 'l', range = [-5, 5], bins = 100 }]");

struct Worker {
  Worker(const Instrument& instrument, SourceIndex source, std::vector<PulseBlocks> window)
      : folder(instrument, source, instrument.settings), pulses(std::move(window)) {}

  Folder folder;
  std::vector<PulseBlocks> pulses;
  Totals totals;
};

/// Adds the time that `work` takes to a counter, in milliseconds for each window.
template <class Work>
auto timed(benchmark::State& state, const std::string& stage, Work work) {
  const auto start = std::chrono::steady_clock::now();
  auto result = work();
  benchmark::Counter& counter = state.counters[stage + "_ms"];
  counter.value += 1e3 * to_seconds(std::chrono::steady_clock::now() - start);
  counter.flags = benchmark::Counter::kAvgIterations;
  return result;
}

std::vector<Counts> merge_fives(benchmark::State& state, const std::string& stage,
                                std::span<const Counts> parts) {
  std::vector<Counts> sums;
  double bytes = 0;
  for (size_t first = 0; first < parts.size(); first += 5) {
    sums.push_back(timed(state, stage, [&] { return checked(merge(parts.subspan(first, 5))); }));
    bytes += bytes_of(sums.back());
  }
  state.counters[stage + "_MB"] = bytes / 1e6;
  return sums;
}

/// A whole window's work on one core. Each of the 200 workers has its own tables and totals, so
/// each finds them evicted by the others.
void window(benchmark::State& state, const char* example) {
  const Instrument instrument = load_instruments(example).front();
  std::deque<Worker> workers;
  for (uint32_t bank = 0; bank < instrument.banks.size(); ++bank) {
    Traffic traffic(instrument, bank);
    for (uint32_t share = 0; share < instrument.sources[bank + 1].shares; ++share) {
      workers.emplace_back(instrument, bank + 1, packed(traffic.window(state.range(0) / 200)));
    }
  }
  std::array<Totals, 4> followers;
  std::vector<Counts> deltas(workers.size());
  for ([[maybe_unused]] auto _ : state) {
    double bytes = 0;
    for (size_t index = 0; index < workers.size(); ++index) {
      Worker& worker = workers[index];
      deltas[index] =
          timed(state, "1_fold", [&] { return checked(worker.folder.fold(worker.pulses)); });
      HALVARD_CHECK(timed(state, "2_totals", [&] { return worker.totals.add(deltas[index]); }));
      bytes += bytes_of(deltas[index]);
    }
    state.counters["1_fold_MB"] = bytes / 1e6;
    for (const Counts& sum :
         merge_fives(state, "4_mergers", merge_fives(state, "3_nodes", deltas))) {
      for (Totals& totals : followers) {
        HALVARD_CHECK(timed(state, "5_followers", [&] { return totals.add(sum); }));
      }
    }
  }
  state.SetItemsProcessed(state.iterations() * state.range(0));
}
BENCHMARK_CAPTURE(window, powder, kPowder)
    ->Arg(2400)
    ->Arg(4'000'000)
    ->Arg(12'000'000)
    ->Iterations(100)
    ->Unit(benchmark::kMillisecond);
BENCHMARK_CAPTURE(window, megapixel, kMegapixel)
    ->Arg(4'000'000)
    ->Iterations(100)
    ->Unit(benchmark::kMillisecond);

/// A worker's totals after a minute: the copy, the next add, and the encoding.
void snapshot(benchmark::State& state) {
  const Instrument powder = load_instruments(kPowder).front();
  Traffic traffic(powder, 0);
  Folder folder(powder, 1, powder.settings);
  const Counts delta = checked(folder.fold(packed(traffic.window(20'000))));
  Totals totals;
  HALVARD_CHECK(totals.add(checked(folder.fold(packed(traffic.window(12'000'000))))));
  for ([[maybe_unused]] auto _ : state) {
    const Totals copy = timed(state, "copy", [&] { return totals; });
    HALVARD_CHECK(timed(state, "next_add", [&] { return totals.add(delta); }));
    state.counters["bytes"] = bytes_of(timed(state, "encode", [&] { return copy.to_counts(); }));
  }
}
BENCHMARK(snapshot)->Iterations(100);

void construct(benchmark::State& state, const char* example) {
  const Instrument instrument = load_instruments(example).front();
  for ([[maybe_unused]] auto _ : state) const Folder folder(instrument, 1, instrument.settings);
}
BENCHMARK_CAPTURE(construct, powder, kPowder);
BENCHMARK_CAPTURE(construct, megapixel, kMegapixel);

}  // namespace
}  // namespace halvard::fold_testing

BENCHMARK_MAIN();
