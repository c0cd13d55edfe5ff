#include "model/instrument/validate.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <cmath>
#include <set>

#include "model/instrument/geometry.hpp"
#include "model/instrument/histogram.hpp"
#include "model/instrument/pixels.hpp"
#include "model/instrument/spelling.hpp"

namespace halvard {
namespace {

using Cause = std::optional<std::string>;

/// No edge is further from 0, and a logarithmic axis starts no nearer than its inverse.
constexpr double kMaxEdge = 1e12;
/// Narrower bins, relative to their edges, could come out empty or out of order by rounding.
constexpr double kMinRelativeWidth = 1e-8;

Cause check_axis(const Axis& axis) {
  if (axis.quantity > Quantity::kQ) return "its quantity is unknown";
  if (axis.bins == 0 || axis.bins > kMaxAxisBins) {
    return fmt::format("an axis has 1 to {} bins, not {}", kMaxAxisBins, axis.bins);
  }
  if (!(std::abs(axis.low) <= kMaxEdge && std::abs(axis.high) <= kMaxEdge)) {
    return fmt::format("its range must lie between -{0:g} and {0:g}", kMaxEdge);
  }
  if (axis.low >= axis.high) {
    return fmt::format("its range must rise, but goes from {} to {}", axis.low, axis.high);
  }
  if (axis.logarithmic && axis.low < 1 / kMaxEdge) return "logarithmic bins must start above 0";
  const double reach = std::max({std::abs(axis.low), std::abs(axis.high), 1 / kMaxEdge});
  if ((axis.high - axis.low) / axis.bins < reach * kMinRelativeWidth) {
    return fmt::format("its bins are narrower than {:g} of their value", kMinRelativeWidth);
  }
  return std::nullopt;
}

Cause check_monitor(const Instrument& instrument, const std::string& name, Quantity quantity) {
  std::vector<std::string_view> monitors;
  for (const SourceSpec& source : instrument.sources) {
    if (source.kind != SourceKind::kMonitor) continue;
    monitors.push_back(source.name);
    if (source.name != name) continue;
    if (quantity == Quantity::kTimeOfFlight || quantity == Quantity::kWavelength) return {};
    return "a monitor's axis is 'tof' or 'wavelength'";
  }
  return fmt::format("there is no monitor {:?}; {}", name.substr(0, kMaxNameLength),
                     suggest(name, monitors));
}

/// Whether each bank that the histogram covers has the geometry that its quantity needs.
Cause check_geometry(const Instrument& instrument, const HistogramSpec& spec, Quantity quantity) {
  if (quantity == Quantity::kTimeOfFlight) return std::nullopt;
  const std::optional<SourceIndex> monitor = instrument.find_source(spec.monitor);
  if (monitor && instrument.sources[*monitor].flight_path_m == 0) {
    return fmt::format("wavelength needs the 'flight_path' of monitor '{}'", spec.monitor);
  }
  const auto has_geometry = [&](const Bank& bank) {
    return (quantity == Quantity::kWavelength ? has_flight_paths : has_difc)(instrument, bank);
  };
  if (std::ranges::all_of(instrument.banks, has_geometry)) return std::nullopt;
  for (const uint32_t index : banks_of(instrument, spec)) {
    const Bank& bank = instrument.banks[index];
    if (has_geometry(bank)) continue;
    if (quantity == Quantity::kWavelength) {
      return fmt::format("wavelength needs 'moderator_distance' and the distance of bank '{}'",
                         bank.name);
    }
    return fmt::format("{} needs the DIFC of bank '{}', or its place and 'moderator_distance'",
                       quantity_name(quantity), bank.name);
  }
  return std::nullopt;
}

Cause check_groups(const Instrument& instrument, uint32_t groups_per_bank, uint32_t bins) {
  for (const Bank& bank : instrument.banks) {
    if (groups_per_bank <= bank.pixels()) continue;
    return fmt::format("bank '{}' has {} pixels, too few for {} groups", bank.name, bank.pixels(),
                       groups_per_bank);
  }
  const uint64_t size = uint64_t{groups_per_bank} * instrument.banks.size() * bins;
  if (size <= kMaxHistogramBins) return std::nullopt;
  return fmt::format("it would have {} bins, and the limit is {}", size, kMaxHistogramBins);
}

Cause check_binning(const Instrument& instrument, const HistogramSpec& spec) {
  const int selections = (spec.groups_per_bank > 0 ? 1 : 0) + (spec.region.empty() ? 0 : 1) +
                         (spec.monitor.empty() ? 0 : 1);
  if (selections > 1) return "it can have only one of groups, a region and a monitor";
  if (!spec.axis) {
    return selections == 0 ? Cause() : "with groups, a region or a monitor it needs an axis";
  }
  const Axis& axis = *spec.axis;
  if (Cause cause = check_axis(axis)) return cause;
  if (!spec.monitor.empty()) return check_monitor(instrument, spec.monitor, axis.quantity);
  if (Cause cause = check_ranges(instrument, spec.region)) return "its region: " + *cause;
  return check_groups(instrument, spec.groups_per_bank, axis.bins);
}

Cause about(const HistogramSpec& spec, const Cause& cause) {
  return cause ? fmt::format("histogram '{}': {}", spec.name, *cause) : Cause();
}

}  // namespace

std::vector<uint32_t> banks_of(const Instrument& instrument, const HistogramSpec& spec) {
  std::vector<bool> covered(instrument.banks.size(), spec.region.empty() && spec.monitor.empty());
  for (const PixelRange& range : normalise(spec.region)) {
    for (const auto& stretch : instrument.banks_by_id.touching(range)) covered[stretch.bank] = true;
  }
  std::vector<uint32_t> banks;
  for (uint32_t bank = 0; bank < covered.size(); ++bank) {
    if (covered[bank]) banks.push_back(bank);
  }
  return banks;
}

Cause check_ranges(const Instrument& instrument, std::span<const PixelRange> ranges) {
  if (ranges.empty()) return std::nullopt;
  if (ranges.size() > kMaxRanges) {
    return fmt::format("there are {} ranges, and the limit is {}", ranges.size(), kMaxRanges);
  }
  for (const auto& [first, last] : ranges) {
    if (first > last) return fmt::format("the range {} to {} runs backward", first, last);
    if (!instrument.banks_by_id.touching({first, last}).empty()) continue;
    return first == last ? fmt::format("no pixel has the id {}", first)
                         : fmt::format("no pixel has an id from {} to {}", first, last);
  }
  return std::nullopt;
}

Cause check_histogram_form(const Instrument& instrument, const HistogramSpec& spec) {
  if (Cause cause = check_name(spec.name)) return "histogram: " + *cause;
  return about(spec, check_binning(instrument, spec));
}

Cause check_histogram_geometry(const Instrument& instrument, const HistogramSpec& spec) {
  return spec.axis ? about(spec, check_geometry(instrument, spec, spec.axis->quantity)) : Cause();
}

Cause check_histogram(const Instrument& instrument, const HistogramSpec& spec) {
  if (Cause cause = check_histogram_form(instrument, spec)) return cause;
  return check_histogram_geometry(instrument, spec);
}

Cause check_sizes(const Instrument& instrument, const Settings& settings) {
  if (settings.histograms.size() > kMaxHistograms) {
    return fmt::format("an instrument has at most {} histograms", kMaxHistograms);
  }
  const uint64_t bins = bins_in(instrument, settings);
  if (bins <= kMaxTotalBins) return std::nullopt;
  return fmt::format("the histograms would have {} bins in all, and the limit is {}", bins,
                     kMaxTotalBins);
}

Cause check_settings(const Instrument& instrument, const Settings& settings) {
  std::set<std::string_view> names;
  std::set<HistogramId> ids;
  for (const HistogramSpec& spec : settings.histograms) {
    if (Cause cause = check_histogram(instrument, spec)) return cause;
    if (!names.insert(spec.name).second) {
      return fmt::format("two histograms are named '{}'", spec.name);
    }
    if (!ids.insert(spec.id).second) return fmt::format("two histograms have the id {}", spec.id);
  }
  if (Cause cause = check_sizes(instrument, settings)) return cause;
  const Cause cause = check_ranges(instrument, settings.mask);
  return cause ? "mask: " + *cause : Cause();
}

}  // namespace halvard
