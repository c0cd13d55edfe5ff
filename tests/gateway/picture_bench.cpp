// What each step of a picture costs, for the reference instrument's image at 40 M events/s.

#include <benchmark/benchmark.h>
#include <zstd.h>

#include <random>

#include "gateway/toy.hpp"
#include "serve/pictures/picture.hpp"

namespace halvard::gateway {
namespace {

constexpr uint32_t kPixels = 8 * 256 * 256;

const Instrument& reference() {
  static const Instrument kReference{.banks = std::vector<Bank>(8, {"bank", 256, 256})};
  return kReference;
}

/// About 4 M events a window: 70% of them spread evenly, and the rest on a thousandth of the
/// pixels.
std::vector<uint64_t> counts_in(int64_t windows) {
  std::mt19937 random(1);
  std::poisson_distribution<uint64_t> usual(5.3 * static_cast<double>(windows));
  std::poisson_distribution<uint64_t> hot(2300 * static_cast<double>(windows));
  std::vector<uint64_t> bins(kPixels);
  for (uint64_t& bin : bins) bin = random() % 1000 == 0 ? hot(random) : usual(random);
  return bins;
}

Delta one_window() {
  std::map<uint32_t, uint64_t> bins;
  for (const uint64_t count : counts_in(1)) bins.emplace_hint(bins.end(), bins.size(), count);
  return {.counts = {counts_of(1, kPixels, bins)}};
}

void add(benchmark::State& state) {
  const Delta delta = one_window();
  DenseBins bins(kPixels);
  while (state.KeepRunning()) {
    delta.add_to(1, bins);
    bins.settle();
  }
  state.counters["bytes"] = static_cast<double>(delta.bytes());
}

void add_and_subtract(benchmark::State& state) {
  const Delta delta = one_window();
  DenseBins bins(kPixels);
  while (state.KeepRunning()) {
    delta.add_to(1, bins);
    bins.settle();
    delta.subtract_from(1, bins);
    bins.settle();
  }
}

void reduce_to(benchmark::State& state) {
  const Summed summed = image_of(counts_in(1), kPixels);
  const auto side = static_cast<uint32_t>(state.range(0));
  Cells cells{plan_tiles(reference(), {.columns = side, .rows = side}, summed.spec)};
  while (state.KeepRunning()) reduce(summed, cells);
}

enum Encoding : uint8_t { kExact, kCoarse, kExactZstd };

/// Eight banks of 128 by 128 cells, summed over `range(0)` windows.
void encode_as(benchmark::State& state, Encoding encoding) {
  const Summed summed = image_of(counts_in(state.range(0)), kPixels);
  Cells cells{plan_tiles(reference(), {.columns = 128, .rows = 128}, summed.spec)};
  reduce(summed, cells);
  std::vector<char> packed(ZSTD_compressBound(sizeof(uint64_t) * kPixels));
  size_t bytes = 0;
  while (state.KeepRunning()) {
    const Bytes picture = encode_picture(reference(), summed, cells, encoding == kCoarse, 1);
    bytes = picture.size();
    if (encoding != kExactZstd) continue;
    bytes = ZSTD_compress(packed.data(), packed.size(), picture.data(), bytes, 1);
  }
  state.counters["bytes"] = static_cast<double>(bytes);
}

BENCHMARK(add);
BENCHMARK(add_and_subtract);
BENCHMARK(reduce_to)->Arg(256)->Arg(128)->Arg(86)->Arg(64)->Arg(32);
BENCHMARK_CAPTURE(encode_as, exact, kExact)->Arg(1)->Arg(600);
BENCHMARK_CAPTURE(encode_as, coarse, kCoarse)->Arg(1)->Arg(600);
BENCHMARK_CAPTURE(encode_as, exact_zstd, kExactZstd)->Arg(1)->Arg(600);

}  // namespace
}  // namespace halvard::gateway

BENCHMARK_MAIN();
