#include "fold/naive.hpp"

#include <algorithm>

#include "base/check.hpp"
#include "compute/events/blocks.hpp"
#include "compute/fold/bins.hpp"
#include "model/instrument/geometry.hpp"
#include "model/instrument/histogram.hpp"
#include "model/instrument/pixels.hpp"

namespace halvard::fold_testing {
namespace {

bool holds(const std::vector<PixelRange>& ranges, uint32_t id) {
  return std::ranges::any_of(ranges,
                             [&](PixelRange one) { return one.first <= id && id <= one.last; });
}

struct Hit {
  uint32_t id = 0;
  PixelPlace place;
  PixelGeometry geometry;
  int32_t tof_ns = 0;
};

PlainHistogram naive_histogram(const Instrument& instrument, const HistogramSpec& spec,
                               const std::string& monitor, const std::vector<Hit>& hits) {
  PlainHistogram histogram{shape_of(instrument, spec).size()};
  const std::vector<double> edges = spec.axis ? bin_edges(*spec.axis) : std::vector<double>();
  for (const Hit& hit : hits) {
    if (spec.monitor != monitor || (!spec.region.empty() && !holds(spec.region, hit.id))) continue;
    uint32_t bin = hit.place.image_bin;
    if (spec.axis) {
      const double value =
          value_of(spec.axis->quantity, hit.tof_ns, hit.geometry.flight_path_m, hit.geometry.difc);
      if (!(value >= edges.front() && value < edges.back())) continue;
      bin = group_of(instrument, spec, hit.place.bank, hit.place.position) * spec.axis->bins +
            static_cast<uint32_t>(std::ranges::upper_bound(edges, value) - edges.begin() - 1);
    }
    ++histogram.bins[bin];
    ++histogram.binned;
  }
  histogram.outside = hits.size() - histogram.binned;
  return histogram;
}

}  // namespace

PlainCounts& PlainCounts::operator+=(const PlainCounts& more) {
  tallies += more.tallies;
  for (const auto& [id, part] : more.histograms) {
    PlainHistogram& sum = histograms[id];
    sum.size = part.size;
    sum.binned += part.binned;
    sum.outside += part.outside;
    for (const auto& [bin, count] : part.bins) sum.bins[bin] += count;
  }
  return *this;
}

PlainCounts naive_fold(const Instrument& instrument, SourceIndex source, const Settings& settings,
                       const std::vector<PulseEvents>& pulses) {
  const SourceSpec& origin = instrument.sources[source];
  const bool is_monitor = origin.kind == SourceKind::kMonitor;
  const PixelMap pixels(instrument);
  std::map<uint32_t, BankGeometry> banks;
  for (const uint32_t bank : origin.banks) banks.try_emplace(bank, instrument, bank);
  PlainCounts counts;
  std::vector<Hit> hits;
  for (const PulseEvents& pulse : pulses) {
    for (size_t at = 0; at < pulse.tofs_ns.size(); ++at) {
      ++counts.tallies.saved;
      const uint32_t id = pulse.pixels.empty() ? 0 : pulse.pixels[at];
      const std::optional<PixelPlace> place = pixels.find(id);
      if (pulse.vetoed) {
        ++counts.tallies.vetoed;
      } else if (is_monitor) {
        hits.push_back({0, {}, {{}, origin.flight_path_m}, pulse.tofs_ns[at]});
      } else if (!place || !banks.contains(place->bank)) {
        ++counts.tallies.unknown;
      } else if (holds(settings.mask, id)) {
        ++counts.tallies.masked;
      } else {
        hits.push_back({id, *place, banks.at(place->bank).at(place->position), pulse.tofs_ns[at]});
      }
    }
  }
  for (const HistogramSpec& spec : settings.histograms) {
    counts.histograms[spec.id] =
        naive_histogram(instrument, spec, is_monitor ? origin.name : "", hits);
  }
  return counts;
}

std::vector<PulseBlocks> packed(const std::vector<PulseEvents>& pulses) {
  std::vector<PulseBlocks> blocks;
  blocks.reserve(pulses.size());
  for (const PulseEvents& pulse : pulses) {
    blocks.push_back({events::pack(pulse.pixels, pulse.tofs_ns), pulse.vetoed});
  }
  return blocks;
}

PlainCounts plain(const Counts& counts) {
  PlainCounts result{counts.tallies};
  for (const HistogramCounts& histogram : counts.histograms) {
    PlainHistogram part{histogram.size, histogram.binned, histogram.outside};
    HALVARD_CHECK(bins::read(histogram, [&](uint32_t bin, uint64_t count) {
      part.bins.emplace_hint(part.bins.end(), bin, count);
    }));
    HALVARD_CHECK(result.histograms.emplace(histogram.id, std::move(part)).second);
  }
  return result;
}

Counts encoded(const PlainCounts& counts) {
  Counts result{counts.tallies};
  for (const auto& [id, histogram] : counts.histograms) {
    bins::Writer writer;
    for (const auto& [bin, count] : histogram.bins) writer.add(bin, count);
    result.histograms.push_back(
        {id, histogram.size, histogram.binned, histogram.outside, writer.finish()});
  }
  return result;
}

::testing::AssertionResult same(const std::optional<Counts>& counts, const PlainCounts& expected) {
  if (!counts) return ::testing::AssertionFailure() << "refused as malformed";
  PlainCounts actual = plain(*counts);
  if (actual == expected) return ::testing::AssertionSuccess();
  if (actual.tallies != expected.tallies) return ::testing::AssertionFailure() << "tallies differ";
  for (const auto& [id, histogram] : expected.histograms) {
    for (const auto& [bin, count] : histogram.bins) {
      const uint64_t found = actual.histograms[id].bins[bin];
      if (found == count) continue;
      return ::testing::AssertionFailure()
             << "histogram " << id << ", bin " << bin << " has " << found << ", not " << count;
    }
  }
  return ::testing::AssertionFailure() << "there are extra counts, or the sums differ";
}

}  // namespace halvard::fold_testing
