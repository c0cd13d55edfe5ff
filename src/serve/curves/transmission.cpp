#include "serve/curves/transmission.hpp"

#include <numeric>

namespace halvard::gateway {
namespace {

/// That a stretch should have in each monitor that is divided by. journal/dividing-by-few-counts.md
/// has the bias of fewer.
constexpr double kLeastExpectedCounts = 20;
/// Of the longest wavelength over the shortest. The first blurs a transmission no more than an
/// instrument's resolution does, and the second may hide all of its shape.
constexpr double kNarrowStretch = 1.03;
constexpr double kWideStretch = 1.15;

}  // namespace

double Stretch::counts_of(const Counted& monitor) const {
  const auto own = std::span(monitor.counts).subspan(begin, end - begin);
  return static_cast<double>(std::reduce(own.begin(), own.end()));
}

double Stretch::coarseness(const Counted& incident, std::span<const double> edges) const {
  Stretch lit = *this;
  while (lit.begin < lit.end && incident.counts[lit.begin] == 0) ++lit.begin;
  while (lit.begin < lit.end && incident.counts[lit.end - 1] == 0) --lit.end;
  if (lit.end - lit.begin < 2) return 0;
  const double width = edges[lit.begin] > 0 ? edges[lit.end] / edges[lit.begin] : kWideStretch;
  return std::clamp((width - kNarrowStretch) / (kWideStretch - kNarrowStretch), 0.0, 1.0);
}

// The other monitors' spectra tell what to expect. Ending a stretch by the counts that it is then
// divided by would bias it.
std::vector<Stretch> stretches_of(const Measurement& one, const MonitorPair& empty_beam) {
  const std::array guides{&one.flux.value(), &empty_beam.before};
  const Stretch all{0, guides[0]->counts.size()};
  double fewest = all.counts_of(empty_beam.after);
  if (one.transmission) fewest = std::min(fewest, all.counts_of(one.transmission->before));
  const std::array totals{all.counts_of(*guides[0]), all.counts_of(*guides[1])};
  std::vector<Stretch> stretches;
  std::array<double, 2> seen{};
  size_t begin = 0;
  for (size_t bin = 0; bin < all.end; ++bin) {
    bool is_enough = false;
    for (size_t guide = 0; guide < guides.size(); ++guide) {
      seen[guide] += static_cast<double>(guides[guide]->counts[bin]);
      is_enough = is_enough || seen[guide] / totals[guide] * fewest >= kLeastExpectedCounts;
    }
    if (!is_enough) continue;
    stretches.push_back({std::exchange(begin, bin + 1), bin + 1});
    seen = {};
  }
  if (stretches.empty()) return {all};
  stretches.back().end = all.end;
  return stretches;
}

}  // namespace halvard::gateway
