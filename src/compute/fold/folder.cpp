#include "compute/fold/folder.hpp"

#include <algorithm>

#include "compute/fold/binner.hpp"
#include "compute/fold/collector.hpp"
#include "model/instrument/histogram.hpp"

namespace halvard {
namespace {

constexpr size_t kUsualEventBytes = 3;

/// One histogram. It has no collector if none of the source's events can reach it, and no binner
/// if it is an image.
struct Target {
  HistogramId id = 0;
  uint32_t size = 0;
  std::optional<Binner> binner;
  std::optional<Collector> collector;
};

}  // namespace

struct Folder::State {
  State(LastingTables& tables, SourceIndex source, const Settings& settings)
      : instrument(tables.described(source, settings.revision)),
        locator(instrument, instrument.sources[source], tables.pixels_of(source), settings.mask),
        layout{instrument, instrument.sources[source], locator.slots()} {
    const PixelMap& pixels = tables.pixels_of(source);
    for (const uint32_t bank : layout.source.banks) {
      layout.banks.push_back(
          {bank, pixels.first_bin_of(bank) - locator.origin(), {instrument, bank}});
    }
    std::ranges::sort(layout.banks, {}, &SlottedBank::first_slot);
    for (const HistogramSpec& spec : settings.histograms)
      targets.push_back(target_for(spec, pixels, tables));
    std::ranges::sort(targets, {}, &Target::id);
  }

  std::vector<PixelRange> slots_of(const std::vector<PixelRange>& region,
                                   const PixelMap& pixels) const {
    std::vector<PixelRange> slots;
    for (const PixelRange& range : normalise(region)) {
      for (const auto& [ids, first] : pixels.within(range)) {
        const uint32_t slot = first.image_bin - locator.origin();
        slots.push_back({slot, slot + (ids.last - ids.first)});
      }
    }
    return slots;
  }

  Target target_for(const HistogramSpec& spec, const PixelMap& pixels,
                    LastingTables& tables) const {
    Target target{spec.id, shape_of(layout.instrument, spec).size()};
    const std::vector<PixelRange> region = slots_of(spec.region, pixels);
    const bool covered = spec.monitor.empty()
                             ? !layout.banks.empty() && region.empty() == spec.region.empty()
                             : spec.monitor == layout.source.name;
    if (covered && spec.axis) {
      Binner& binner = target.binner.emplace(layout, spec, region, tables);
      binner.count_from(target.collector.emplace(binner.first(), binner.end()).origin());
    } else if (covered) {
      target.collector.emplace(locator.origin(), locator.origin() + locator.slots());
    }
    return target;
  }

  void begin(std::span<const PulseBlocks> pulses) {
    size_t events = 0;
    for (const PulseBlocks& pulse : pulses) {
      if (pulse.is_binned()) events += pulse.blocks.size() / kUsualEventBytes;
    }
    for (Target& target : targets) {
      if (target.collector) target.collector->begin(events);
      if (target.binner) target.binner->expect(events);
    }
  }

  void fold_block(Tallies& tallies) {
    const Hits hits = locator.locate(block, tallies);
    if (hits.slots.empty()) return;
    for (Target& target : targets) {
      if (target.binner) {
        target.collector->add(target.binner->bin(hits, estimates), target.binner->reach_of(hits));
      } else if (target.collector) {
        target.collector->add(hits.slots, hits.reach, hits.stair);
      }
    }
  }

  events::Block block;
  Estimates estimates;
  Instrument instrument;
  Locator locator;
  SourceLayout layout;
  std::vector<Target> targets;
};

Folder::Folder(const Instrument& instrument, SourceIndex source, const Settings& settings) {
  LastingTables tables(instrument);
  state_ = std::make_unique<State>(tables, source, settings);
}

Folder::Folder(LastingTables& tables, SourceIndex source, const Settings& settings)
    : state_(std::make_unique<State>(tables, source, settings)) {}

Folder::~Folder() = default;

std::optional<Counts> Folder::fold(std::span<const PulseBlocks> pulses) {
  Counts counts;
  Tallies& tallies = counts.tallies;
  state_->begin(pulses);
  for (const PulseBlocks& pulse : pulses) {
    for (std::span<const uint8_t> rest = pulse.blocks.span(); !rest.empty();) {
      if (!events::unpack_next(rest, state_->block)) return std::nullopt;
      tallies.saved += state_->block.events;
      if (pulse.vetoed) {
        tallies.vetoed += state_->block.events;
      } else if (pulse.undeclared) {
        tallies.undeclared += state_->block.events;
      } else if (pulse.not_live) {
        tallies.not_live += state_->block.events;
      } else {
        state_->fold_block(tallies);
      }
    }
  }
  const uint64_t hits = tallies.counted();
  counts.histograms.reserve(state_->targets.size());
  for (Target& target : state_->targets) {
    const uint64_t binned = target.collector ? target.collector->events() : 0;
    counts.histograms.push_back({target.id, target.size, binned, hits - binned,
                                 target.collector ? target.collector->finish() : Bytes()});
  }
  return counts;
}

}  // namespace halvard
