#include "pipeline/root/counts_check.hpp"

#include "compute/fold/bins.hpp"
#include "model/instrument/histogram.hpp"
#include "model/instrument/slicing.hpp"

namespace halvard::root {
namespace {

bool is_well_formed(const HistogramCounts& histogram) {
  std::vector<bins::Page> pages;
  return bins::list_pages(histogram, pages);
}

const HistogramSpec* spec_of(const std::vector<HistogramSpec>& specs, HistogramId id) {
  const auto found = std::ranges::find(specs, id, &HistogramSpec::id);
  return found == specs.end() ? nullptr : &*found;
}

}  // namespace

bool fits(const HistogramCounts& histogram, const Instrument& instrument,
          const HistogramSpec& spec) {
  const uint32_t size = sensor_axis(spec) == nullptr
                            ? stored_size(instrument, spec)
                            : stored_size(instrument, as_folded(instrument, spec));
  return histogram.id == spec.id && histogram.size == size && is_well_formed(histogram);
}

bool has_published_tallies(const Commit& commit, const CommitBody& body) {
  Tallies published;
  Tallies folded;
  for (const Coverage& cover : commit.covers) published += cover.tallies;
  for (const Counts& counts : body.counts) folded += counts.tallies;
  return folded == published;
}

void CountsCheck::expect(const Settings& settings) {
  coming_.try_emplace(settings.version, settings.histograms);
  coming_.erase(coming_.begin(), coming_.upper_bound(frame_state_.settings.version));
}

const HistogramSpec* CountsCheck::find(HistogramId id, const Frame* published) const {
  if (const HistogramSpec* spec = spec_of(frame_state_.settings.histograms, id)) return spec;
  for (const auto& [version, specs] : coming_) {
    if (const HistogramSpec* spec = spec_of(specs, id)) return spec;
  }
  const auto run = published == nullptr ? frame_state_.runs.end()
                                        : frame_state_.runs.find(published->window.run);
  if (run == frame_state_.runs.end()) return nullptr;
  for (const HistogramSpan& span : run->second.histograms) {
    if (span.spec.id == id) return &span.spec;
  }
  return nullptr;
}

bool CountsCheck::accepts(Pulse begin, const Counts& counts) const {
  const Frame* published = frame_state_.open.outline(begin);
  // Between runs no earlier binning is remembered, and nothing is added to any totals.
  const bool between_runs = published != nullptr && published->window.run == kNoRun;
  return std::ranges::all_of(counts.histograms, [&](const HistogramCounts& histogram) {
    if (histogram.binned + histogram.outside != counts.tallies.counted()) return false;
    const HistogramSpec* spec = find(histogram.id, published);
    return spec != nullptr ? fits(histogram, instrument_, *spec)
                           : between_runs && is_well_formed(histogram);
  });
}

}  // namespace halvard::root
