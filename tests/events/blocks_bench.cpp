// One bank's pulses of the reference job, as they come (0) and in time order (1). The second
// argument is the detector's clock: none (0), SNS's (1) or ESS's (2).
// Run from the repository's root.

#include <benchmark/benchmark.h>

#include <algorithm>
#include <cmath>

#include "compute/events/blocks.hpp"
#include "compute/events/sorting.hpp"
#include "fold/traffic.hpp"
#include "model/instrument/load.hpp"

namespace halvard::events {
namespace {

constexpr int64_t kEvents = 83'333;

fold_testing::PulseEvents pulse_for(const benchmark::State& state) {
  const Instrument powder = load_instruments("examples/powder.toml").front();
  fold_testing::PulseEvents pulse = fold_testing::Traffic(powder, 7).pulse(kEvents);
  const double period_ns = std::array{1.0, 100.0, 1e9 / 88'052'500}.at(state.range(1));
  for (int32_t& tof : pulse.tofs_ns)
    tof = static_cast<int32_t>(std::floor(tof / period_ns) * period_ns + 0.37);
  if (state.range(0) == 1) std::ranges::sort(pulse.tofs_ns);
  return pulse;
}

template <auto kPack>
void packing(benchmark::State& state) {
  const fold_testing::PulseEvents pulse = pulse_for(state);
  Bytes blocks;
  for ([[maybe_unused]] auto _ : state) blocks = kPack(pulse.pixels, pulse.tofs_ns);
  state.SetItemsProcessed(state.iterations() * kEvents);
  state.counters["bytes_per_event"] = static_cast<double>(blocks.size()) / kEvents;
}
BENCHMARK(packing<pack>)->ArgsProduct({{0, 1}, {0, 1, 2}});
BENCHMARK(packing<sort_and_pack>)->ArgsProduct({{0}, {0, 1, 2}});

void unpacking(benchmark::State& state) {
  const Bytes blocks = fold_testing::packed({pulse_for(state)}).front().blocks;
  Block block;
  for ([[maybe_unused]] auto _ : state) {
    for (auto rest = blocks.span(); unpack_next(rest, block);) benchmark::DoNotOptimize(block);
  }
  state.SetItemsProcessed(state.iterations() * kEvents);
}
BENCHMARK(unpacking)->ArgsProduct({{0, 1}, {0, 1, 2}});

void indexing(benchmark::State& state) {
  const Bytes blocks = fold_testing::packed({pulse_for(state)}).front().blocks;
  for ([[maybe_unused]] auto _ : state) benchmark::DoNotOptimize(index_blocks(blocks.span()));
  state.SetItemsProcessed(state.iterations() * kEvents);
}
BENCHMARK(indexing)->Args({0, 0});

}  // namespace
}  // namespace halvard::events

BENCHMARK_MAIN();
