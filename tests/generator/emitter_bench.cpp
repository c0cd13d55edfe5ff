// Events drawn and packed on one core. Run it from the repository's root.

#include <benchmark/benchmark.h>

#include "adapters/generator/emitter.hpp"
#include "formats/batch.hpp"
#include "model/instrument/load.hpp"

namespace halvard::generator {
namespace {

void draw_and_pack(benchmark::State& state, const char* file) {
  const Instrument instrument = load_instruments(file).front();
  const Scene scene(instrument, {.rate = 40e6}, 600);
  const Emitter emitter(scene, 1);
  Events events;
  uint64_t index = 0;
  int64_t drawn = 0;
  while (state.KeepRunning()) {
    emitter.draw(index++, events);
    benchmark::DoNotOptimize(sorted(event_batch({index}, events.pixels, events.tofs_ns)));
    drawn += std::ssize(events.pixels);
  }
  state.SetItemsProcessed(drawn);
}

BENCHMARK_CAPTURE(draw_and_pack, powder, "examples/powder.toml");
BENCHMARK_CAPTURE(draw_and_pack, megapixel, "examples/awkward/megapixel.toml");

}  // namespace
}  // namespace halvard::generator

BENCHMARK_MAIN();
