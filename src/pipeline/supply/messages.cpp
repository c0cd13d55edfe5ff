#include "pipeline/supply/messages.hpp"

namespace halvard::supply {

CutWindow cut_window(WindowInput input, Shelf* shelf) {
  const Window& window = input.window;
  CutWindow cut{.begin = window.begin,
                .end = window.end,
                .run = window.run,
                .run_begin = window.run_begin,
                .settings_version = window.settings_version,
                .settings_at = window.settings_at,
                .barrier = input.barrier,
                .ingested_ns = input.ingested_ns,
                .gaps = std::move(input.gaps),
                .part = input.part,
                .more = input.more,
                .width = input.width};
  cut.shares.reserve(input.blocks.size());
  for (size_t share = 0; share < input.blocks.size(); ++share) {
    uint64_t bytes = 0;
    for (const PulseBlocks& pulse : input.blocks[share]) bytes += pulse.blocks.size();
    for (const auto& [number, place] : input.named[share]) bytes += place.size;
    cut.shares.push_back(
        {wrap_events(shelf, std::move(input.blocks[share]), std::move(input.named[share])), bytes});
  }
  return cut;
}

}  // namespace halvard::supply
