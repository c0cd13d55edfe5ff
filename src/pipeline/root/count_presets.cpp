#include "pipeline/root/count_presets.hpp"

#include <numeric>
#include <ranges>

#include "model/instrument/bin_range.hpp"

namespace halvard::root {
namespace {

/// So that 100 counts reach a relative error of 0.1, whichever way its square is rounded.
constexpr double kErrorSlack = 1 - 1e-12;

uint64_t counts_of_sources(const Instrument& instrument, const RunSummary& run) {
  const std::string& monitor = run.plan.preset.monitor;
  uint64_t counts = 0;
  for (SourceIndex source = 0; source < instrument.sources.size(); ++source) {
    const SourceSpec& spec = instrument.sources[source];
    if (monitor.empty() ? spec.kind == SourceKind::kDetector : spec.name == monitor)
      counts += run.exposure.tallies_of(source).counted();
  }
  return counts;
}

uint64_t counts_of_binning(const Instrument& instrument, const HistogramSpec& spec,
                           const std::optional<ValueRange>& range, const Totals& totals) {
  std::vector<uint64_t> bins(shape_of(instrument, spec).size());
  totals.read(spec.id, 0, bins);
  if (!range || !spec.axis) return std::reduce(bins.begin(), bins.end());
  const auto [first, end] = bins_centred_in(*spec.axis, range->low, range->high);
  uint64_t counts = 0;
  for (auto row = bins.begin(); row != bins.end(); row += spec.axis->bins)
    counts += std::reduce(row + first, row + end);
  return counts;
}

uint64_t counts_of_histogram(const Instrument& instrument, const RunSummary& run,
                             const Totals& totals) {
  const Preset& preset = run.plan.preset;
  uint64_t counts = 0;
  for (const HistogramSpan& span : run.histograms | std::views::reverse) {
    if (span.spec.name != preset.histogram) continue;
    counts += counts_of_binning(instrument, span.spec, preset.range, totals);
    // It has the counts of the earlier binnings too.
    if (span.backfilled) break;
  }
  return counts;
}

}  // namespace

bool has_reached_preset(const Instrument& instrument, const RunSummary& run,
                        const RunTotals& totals) {
  const Preset& preset = run.plan.preset;
  const double error = preset.result.empty() ? preset.relative_error : 0;
  if (preset.counts == 0 && error == 0) return false;
  uint64_t counts = 0;
  if (preset.histogram.empty()) {
    counts = counts_of_sources(instrument, run);
  } else if (const Totals* growing = totals.find_unpacked(run.plan.id)) {
    counts = counts_of_histogram(instrument, run, *growing);
  }
  return (preset.counts > 0 && counts >= preset.counts) ||
         static_cast<double>(counts) * error * error >= kErrorSlack;
}

}  // namespace halvard::root
