#include "compute/fold/folder.hpp"

#include <algorithm>

#include "compute/fold/binner.hpp"
#include "compute/fold/collector.hpp"
#include "compute/fold/grid_binner.hpp"
#include "compute/fold/slicer.hpp"
#include "compute/fold/unwrapper.hpp"
#include "model/instrument/histogram.hpp"
#include "model/instrument/slicing.hpp"

namespace halvard {
namespace {

constexpr size_t kUsualEventBytes = 3;

/// One histogram. It has no collector if none of the source's events can reach it. Otherwise
/// it has one of the binners, unless it is an image.
struct Target {
  HistogramId id = 0;
  uint32_t size = 0;
  std::optional<Binner> binner;
  std::optional<Collector> collector;
  std::unique_ptr<GridBinner> grid;
  /// Null unless it has a ledger.
  std::unique_ptr<Slicer> slicer;
};

}  // namespace

struct Folder::State {
  State(LastingTables& tables, SourceIndex source, const Settings& settings, bool sensors_known)
      : instrument(tables.described(source, settings.revision)),
        locator(instrument, instrument.sources[source], tables.pixels_of(source, instrument.makeup),
                settings.mask),
        layout{instrument, instrument.sources[source], locator.slots()} {
    const PixelMap& pixels = tables.pixels_of(source, instrument.makeup);
    for (const uint32_t bank : layout.source.banks) {
      layout.banks.push_back(
          {bank, pixels.first_bin_of(bank) - locator.origin(), {instrument, bank}});
    }
    std::ranges::sort(layout.banks, {}, &SlottedBank::first_slot);
    if (const Band* band = band_of(instrument, layout.source))
      unwrapper = std::make_unique<Unwrapper>(layout, *band);
    for (const HistogramSpec& ordered : settings.histograms) {
      const HistogramSpec spec = sensors_known ? ordered : as_folded(instrument, ordered);
      Target& target = targets.emplace_back(target_for(spec, pixels, tables));
      if (slice_count(spec) == 0 || source >= instrument.counted_sources()) continue;
      target.slicer = std::make_unique<Slicer>(layout, spec, sensors_known, tables);
      if (target.slicer->needs_columns()) columns().serve({Quantity::kPeriod});
    }
    std::ranges::sort(targets, {}, &Target::id);
  }

  GridInput& columns() {
    if (!grid_input) grid_input = std::make_unique<GridInput>(layout);
    return *grid_input;
  }

  /// Those of the histogram's region, or of the banks that it names.
  std::vector<PixelRange> slots_of(const HistogramSpec& spec, const PixelMap& pixels) const {
    std::vector<PixelRange> slots;
    for (const SlottedBank& slotted : layout.banks) {
      const Bank& bank = instrument.banks[slotted.number];
      if (std::ranges::count(spec.banks, bank.name) > 0)
        slots.push_back({slotted.first_slot, slotted.first_slot + bank.pixels() - 1});
    }
    for (const PixelRange& range : normalise(spec.region)) {
      for (const auto& [ids, first] : pixels.within(range)) {
        const uint32_t slot = first.image_bin - locator.origin();
        slots.push_back({slot, slot + (ids.last - ids.first)});
      }
    }
    return slots;
  }

  Target target_for(const HistogramSpec& spec, const PixelMap& pixels, LastingTables& tables) {
    Target target{spec.id, stored_size(instrument, spec)};
    const std::vector<PixelRange> region = slots_of(spec, pixels);
    const bool covers_all = spec.region.empty() && spec.banks.empty();
    const bool covered = spec.monitor.empty()
                             ? !layout.banks.empty() && region.empty() == covers_all
                             : spec.monitor == layout.source.name;
    if (covered && Binner::suits(layout, spec)) {
      Binner& binner = target.binner.emplace(layout, spec, region, tables);
      if (binner.converts_times() && instrument.emission_delay_us != 0 && !since_emission)
        since_emission = std::make_unique<SinceEmission>(instrument.emission_delay_ns());
      const uint32_t end = binner.end() * shape_of(instrument, spec).rows_per_group;
      target.collector.emplace(binner.first(), end);
    } else if (covered && (spec.axis || !spec.cuts.empty())) {
      target.grid =
          std::make_unique<GridBinner>(layout, spec, region, locator.origin(), columns(), tables);
      target.collector.emplace(target.grid->first(), target.grid->end());
    } else if (covered) {
      target.collector.emplace(locator.origin(), locator.origin() + locator.slots());
    }
    return target;
  }

  void begin(std::span<const PulseBlocks> pulses) {
    size_t events = 0;
    for (const PulseBlocks& pulse : pulses) {
      if (unwrapper || pulse.is_binned()) events += pulse.blocks.size() / kUsualEventBytes;
    }
    for (Target& target : targets) {
      if (target.collector) target.collector->begin(events);
      if (target.binner) target.binner->expect(events);
      if (target.slicer) target.slicer->begin();
    }
  }

  /// Events that do not count still show whether their stamp was kept into a pulse that does.
  void trail_block(const PulseBlocks& pulse, Trail& trail) {
    if (!unwrapper) return;
    Tallies uncounted;
    const Hits hits = locator.locate(block, uncounted);
    if (!hits.slots.empty()) unwrapper->note_overruns(hits, pulse, uncounted);
    trail += uncounted.trail;
  }

  void fold_block(const PulseBlocks& pulse, Tallies& tallies) {
    Hits hits = locator.locate(block, tallies);
    LongTimes long_times;
    if (unwrapper && !hits.slots.empty()) {
      long_times = unwrapper->note_overruns(hits, pulse, tallies);
      for (Target& target : targets) {
        if (target.slicer)
          target.slicer->count_overruns(long_times.overruns, long_times.slow, pulse.at_end);
      }
      hits = unwrapper->unwrap(hits, pulse, tallies);
    }
    if (hits.slots.empty()) return;
    if (grid_input) grid_input->gather(hits);
    const Hits flown = since_emission ? since_emission->of(hits) : hits;
    for (Target& target : targets) {
      const std::optional<uint32_t> offset = target.slicer ? target.slicer->offset() : 0;
      if (!offset) continue;
      if (target.slicer)
        target.slicer->count(hits, grid_input.get(), pulse.recent,
                             target.grid && long_times.all > 0);
      if (target.binner) {
        target.binner->count_from(target.collector->origin() - *offset);
        const Hits& timed = target.binner->converts_times() ? flown : hits;
        target.collector->add(target.binner->bin(timed, estimates), target.binner->reach_of(hits));
      } else if (target.grid) {
        target.grid->bin(hits, grid_input->events, pulse.recent, *offset, *target.collector);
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
  std::unique_ptr<Unwrapper> unwrapper;
  std::unique_ptr<SinceEmission> since_emission;
  std::unique_ptr<GridInput> grid_input;
  std::vector<Target> targets;
};

Folder::Folder(const Instrument& instrument, SourceIndex source, const Settings& settings) {
  LastingTables tables(instrument);
  state_ = std::make_unique<State>(tables, source, settings, false);
}

Folder::Folder(LastingTables& tables, SourceIndex source, const Settings& settings,
               bool sensors_known)
    : state_(std::make_unique<State>(tables, source, settings, sensors_known)) {}

Folder::~Folder() = default;

std::optional<Counts> Folder::fold(std::span<const PulseBlocks> pulses) {
  Counts counts;
  Tallies& tallies = counts.tallies;
  state_->begin(pulses);
  const bool by_stamp = !state_->unwrapper;
  for (const PulseBlocks& pulse : pulses) {
    for (Target& target : state_->targets) {
      if (target.slicer) target.slicer->take(pulse);
    }
    for (std::span<const uint8_t> rest = pulse.blocks.span(); !rest.empty();) {
      if (!events::unpack_next(rest, state_->block)) return std::nullopt;
      tallies.saved += state_->block.events;
      if (by_stamp && pulse.vetoed) {
        tallies.vetoed += state_->block.events;
      } else if (by_stamp && pulse.undeclared) {
        tallies.undeclared += state_->block.events;
      } else if (pulse.not_live) {
        tallies.not_live += state_->block.events;
        state_->trail_block(pulse, tallies.trail);
      } else {
        state_->fold_block(pulse, tallies);
      }
    }
  }
  const uint64_t hits = tallies.counted();
  counts.histograms.reserve(state_->targets.size());
  for (Target& target : state_->targets) {
    const uint64_t binned = target.collector ? target.collector->events() : 0;
    Bytes bins = target.collector ? target.collector->finish() : Bytes();
    if (target.slicer) bins = target.slicer->finish(bins);
    counts.histograms.push_back({target.id, target.size, binned, hits - binned, std::move(bins)});
  }
  return counts;
}

}  // namespace halvard
