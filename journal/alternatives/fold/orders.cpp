// Compares orders of events within a batch, on the generator's traffic: bytes, the source's time,
// and what a worker makes of it. Link with libhalvard_core.a, and run from the repository's root.

#include <algorithm>
#include <chrono>
#include <cstdio>
#include <numeric>

#include "events/blocks.hpp"
#include "events/sorting.hpp"
#include "fold/folder.hpp"
#include "generator/emitter.hpp"
#include "instrument/load.hpp"

using namespace halvard;

template <class Work>
double best_seconds(Work work) {
  double best = 1e9;
  for (int pass = 0; pass < 5; ++pass) {
    const auto start = std::chrono::steady_clock::now();
    work();
    best = std::min(best, to_seconds(std::chrono::steady_clock::now() - start));
  }
  return best;
}

void order_by_time(generator::Events& drawn) {
  std::vector<uint32_t> order(drawn.tofs_ns.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::sort(order, {}, [&](uint32_t at) { return drawn.tofs_ns[at]; });
  const generator::Events old = drawn;
  for (size_t at = 0; at < order.size(); ++at) {
    drawn.tofs_ns[at] = old.tofs_ns[order[at]];
    if (!old.pixels.empty()) drawn.pixels[at] = old.pixels[order[at]];
  }
}

void compare(const char* name, const char* file, generator::Traffic traffic) {
  const Instrument instrument = load_instruments(file).front();
  const generator::Scene scene(instrument, traffic, 60);
  for (const std::string_view way : {"as drawn", "time", "pixel, dealt", "pixel", "time, then pixel"}) {
    double events = 0, bytes = 0, packing = 0, folding = 0, delta_bytes = 0;
    for (SourceIndex source = 0; source < instrument.sources.size(); ++source) {
      const size_t shares = instrument.sources[source].shares;
      if (shares == 0) continue;
      const generator::Emitter emitter(scene, source);
      std::vector<std::vector<PulseBlocks>> tasks(shares);
      for (uint64_t pulse = 0, phase = 0; pulse < 6; ++pulse) {
        generator::Events drawn;
        emitter.draw(pulse, drawn);
        if (way.starts_with("time")) order_by_time(drawn);
        const bool sorts = way.find("pixel") != way.npos;
        Bytes packed;
        packing += best_seconds([&] {
          packed = (sorts ? events::sort_and_pack : events::pack)(drawn.pixels, drawn.tofs_ns);
        });
        events += drawn.tofs_ns.size();
        bytes += packed.size();
        const auto ends = events::index_blocks(packed.span())->ends;
        std::vector<std::vector<Bytes>> parts(shares);
        for (size_t block = 0; block < ends.size(); ++block) {
          const uint32_t start = block == 0 ? 0 : ends[block - 1];
          const size_t share = way.ends_with("pixel")
                                   ? (block * shares + phase % shares) / ends.size() % shares
                                   : (block + phase) % shares;
          parts[share].push_back(packed.slice(start, ends[block] - start));
        }
        phase += ends.size();
        for (size_t share = 0; share < shares; ++share)
          tasks[share].push_back({Bytes::join(parts[share])});
      }
      Folder folder(instrument, source, instrument.settings);
      for (const auto& task : tasks) for (int warm = 0; warm < 2; ++warm) (void)folder.fold(task);
      folding += best_seconds([&] { for (const auto& task : tasks) (void)folder.fold(task); });
      for (const auto& task : tasks) {
        const Counts delta = *folder.fold(task);
        for (const auto& histogram : delta.histograms) delta_bytes += histogram.bins.size();
      }
    }
    std::printf("%-12s %-17s %5.2f B  pack %5.2f ns  fold %6.2f ns  deltas %7.1f kB a window\n", name,
                way.data(), bytes / events, 1e9 * packing / events, 1e9 * folding / events,
                delta_bytes / 1e3);
  }
}

int main(int count, char**) {
  const char* powder = "examples/powder.toml";
  compare("reference", powder, {.rate = 40e6});
  compare("5 M pixels", "examples/awkward/megapixel.toml", {.rate = 40e6});
  if (count > 1) return 0;
  compare("120 M/s", powder, {.rate = 120e6});
  compare("4 M/s", powder, {.rate = 4e6});
  compare("300 a pulse", powder, {.rate = 18e3});
  generator::Traffic hot{.rate = 40e6}, prompt = hot, bank = hot;
  hot.hot_pixel = 0.1;
  prompt.prompt = 0.5;
  bank.hot_bank = 0.8;
  compare("hot pixel", powder, hot);
  compare("prompt", powder, prompt);
  compare("hot bank", powder, bank);
  compare("unequal", "examples/awkward/unequal.toml", {.rate = 40e6});
  compare("small", "examples/small.toml", {.rate = 40e6});
}
