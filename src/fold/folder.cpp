#include "fold/folder.hpp"

#include <algorithm>
#include <map>

#include "events/blocks.hpp"
#include "fold/bins.hpp"
#include "instrument/geometry.hpp"
#include "instrument/histogram.hpp"
#include "instrument/pixels.hpp"

namespace halvard {
namespace {

bool holds(const std::vector<PixelRange>& ranges, uint32_t id) {
  return std::ranges::any_of(ranges,
                             [&](PixelRange one) { return one.first <= id && id <= one.last; });
}

}  // namespace

struct Folder::State {
  const Instrument& instrument;
  const SourceSpec& source;
  Settings settings;
  PixelMap pixels;
  std::map<uint32_t, BankGeometry> banks;
  std::vector<std::vector<double>> edges;

  std::optional<uint32_t> bin_of(size_t histogram, uint32_t id, PixelPlace place, int32_t tof_ns) {
    const HistogramSpec& spec = settings.histograms[histogram];
    const bool is_monitor = source.kind == SourceKind::kMonitor;
    if (spec.monitor != (is_monitor ? source.name : "")) return std::nullopt;
    if (!spec.axis) return place.image_bin;
    if (!spec.region.empty() && !holds(spec.region, id)) return std::nullopt;
    const PixelGeometry pixel = is_monitor ? PixelGeometry{{}, source.flight_path_m}
                                           : banks.at(place.bank).at(place.position);
    const double value = value_of(spec.axis->quantity, tof_ns, pixel.flight_path_m, pixel.difc);
    if (!(value >= spec.axis->low && value < spec.axis->high)) return std::nullopt;
    return group_of(instrument, spec, place.bank, place.position) * spec.axis->bins +
           (std::ranges::upper_bound(edges[histogram], value) - edges[histogram].begin() - 1);
  }
};

Folder::Folder(const Instrument& instrument, SourceIndex source, const Settings& settings)
    : state_(new State{instrument, instrument.sources[source], settings, PixelMap(instrument)}) {
  std::ranges::sort(state_->settings.histograms, {}, &HistogramSpec::id);
  for (const uint32_t bank : state_->source.banks)
    state_->banks.try_emplace(bank, instrument, bank);
  for (const HistogramSpec& spec : state_->settings.histograms) {
    state_->edges.push_back(spec.axis ? bin_edges(*spec.axis) : std::vector<double>());
  }
}

Folder::~Folder() = default;

std::optional<Counts> Folder::fold(std::span<const PulseBlocks> pulses) {
  Counts counts;
  std::vector<std::vector<uint32_t>> hits(state_->edges.size());
  for (const PulseBlocks& pulse : pulses) {
    std::vector<uint32_t> ids;
    std::vector<int32_t> tofs_ns;
    if (!events::unpack(pulse.blocks.span(), ids, tofs_ns)) return std::nullopt;
    counts.tallies.saved += ids.size();
    if (pulse.vetoed) counts.tallies.vetoed += ids.size();
    for (size_t at = 0; at < ids.size() && !pulse.vetoed; ++at) {
      const bool is_monitor = state_->source.kind == SourceKind::kMonitor;
      const auto place = is_monitor ? PixelPlace() : state_->pixels.find(ids[at]);
      if (!is_monitor && (!place || !state_->banks.contains(place->bank))) {
        ++counts.tallies.unknown;
      } else if (!is_monitor && holds(state_->settings.mask, ids[at])) {
        ++counts.tallies.masked;
      } else {
        for (size_t index = 0; index < hits.size(); ++index) {
          if (auto bin = state_->bin_of(index, ids[at], *place, tofs_ns[at]))
            hits[index].push_back(*bin);
        }
      }
    }
  }
  const Tallies& tallies = counts.tallies;
  const uint64_t good = tallies.saved - tallies.vetoed - tallies.unknown - tallies.masked;
  for (size_t index = 0; index < hits.size(); ++index) {
    std::ranges::sort(hits[index]);
    bins::Writer writer;
    for (auto run = hits[index].begin(), end = run; run != hits[index].end(); run = end) {
      end = std::find_if(run, hits[index].end(), [&](uint32_t bin) { return bin != *run; });
      writer.add(*run, end - run);
    }
    const HistogramSpec& spec = state_->settings.histograms[index];
    counts.histograms.push_back({spec.id, shape_of(state_->instrument, spec).size(),
                                 hits[index].size(), good - hits[index].size(), writer.finish()});
  }
  return counts;
}

}  // namespace halvard
