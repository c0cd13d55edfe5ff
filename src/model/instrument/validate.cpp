#include "model/instrument/validate.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <cmath>
#include <set>

#include "model/instrument/histogram.hpp"
#include "model/instrument/makeup.hpp"
#include "model/instrument/needs.hpp"
#include "model/instrument/pixels.hpp"
#include "model/instrument/slicing.hpp"
#include "model/instrument/spelling.hpp"

namespace halvard {
namespace {

using Cause = std::optional<std::string>;

/// No edge is further from 0, and a logarithmic axis starts no nearer than its inverse.
constexpr double kMaxEdge = 1e12;
/// Narrower bins, relative to their edges, could come out empty or out of order by rounding.
constexpr double kMinRelativeWidth = 1e-8;

constexpr double kMaxVectorPart = 1e6;

Cause check_vector(const Axis& axis) {
  if (axis.vector.empty()) return std::nullopt;
  if (!may_have_vector(axis.quantity)) {
    return fmt::format("a 'vector' goes with h, k, l, q_lab_x, q_lab_y or q_lab_z, and not with {}",
                       quantity_name(axis.quantity));
  }
  const auto is_modest = [](double part) { return std::abs(part) <= kMaxVectorPart; };
  const auto has_length = [](double part) { return std::abs(part) >= 1 / kMaxVectorPart; };
  if (axis.vector.size() == 3 && std::ranges::all_of(axis.vector, is_modest) &&
      std::ranges::any_of(axis.vector, has_length))
    return std::nullopt;
  return "a 'vector' is three numbers of up to a million, and not all 0";
}

/// What holds for both an axis and a cut.
Cause check_quantity(const Axis& axis) {
  if (axis.quantity > Quantity::kRow) return "its quantity is unknown";
  if ((axis.quantity == Quantity::kSensor) == axis.sensor.empty())
    return "an axis has either a 'quantity', or the name of a 'sensor'";
  if (axis.gravity && !may_have_gravity(axis.quantity))
    return fmt::format("'gravity' does not apply to {}", quantity_name(axis.quantity));
  return check_vector(axis);
}

Cause check_cuts(const HistogramSpec& spec) {
  if (spec.cuts.size() > kMaxCuts) return fmt::format("'where' has at most {} ranges", kMaxCuts);
  for (const Axis& cut : spec.cuts) {
    if (is_of_pulse(cut)) {
      return fmt::format("'where' takes no {}, which is of the pulse; give it an axis with one bin",
                         quantity_name(cut.quantity));
    }
    if (const Cause cause = check_quantity(cut)) return "in 'where', " + *cause;
    if (!(cut.low < cut.high) || cut.bins != 1 || cut.logarithmic)
      return fmt::format("in 'where', the range must rise: {}", cut_in_words(cut));
  }
  return std::nullopt;
}

Cause check_axis(const Axis& axis) {
  if (Cause cause = check_quantity(axis)) return cause;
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

Cause check_monitor(const Instrument& instrument, const HistogramSpec& spec) {
  const auto suits = [](const Axis& axis) {
    return (needs_of(axis) & ~(kNeedPath | kNeedPeriodDistance)) == 0 &&
           !is_of_picture(axis.quantity);
  };
  const std::string& name = spec.monitor;
  std::vector<std::string_view> monitors;
  for (const SourceSpec& source : instrument.sources) {
    if (!source.is_monitor()) continue;
    monitors.push_back(source.name);
    if (source.name != name) continue;
    if (std::ranges::all_of(spec.axes_and_cuts(), suits)) return {};
    return "a monitor's axis is 'tof' or 'wavelength', 'energy', or of the pulse";
  }
  return fmt::format("there is no monitor {:?}; {}", name.substr(0, kMaxNameLength),
                     suggest(name, monitors));
}

Cause check_bank_names(const Instrument& instrument, const std::vector<std::string>& chosen) {
  if (chosen.size() > kMaxBanks) return fmt::format("it names over {} banks", kMaxBanks);
  std::vector<std::string_view> names;
  for (const Bank& bank : instrument.banks) names.emplace_back(bank.name);
  for (const std::string& name : chosen) {
    if (std::ranges::count(names, name) == 0)
      return fmt::format("there is no bank {:?}; {}", name.substr(0, kMaxNameLength),
                         suggest(name.substr(0, kMaxNameLength), names));
    if (std::ranges::count(chosen, name) > 1) return fmt::format("it names bank '{}' twice", name);
  }
  return std::nullopt;
}

Cause check_sensor(const Instrument& instrument, const Axis& axis) {
  if (const Sensor* sensor = instrument.find_sensor(axis.sensor)) {
    if (sensor->unit == axis.unit) return std::nullopt;
    return fmt::format("its axis is in {:?}, and sensor '{}' in {:?}", axis.unit, axis.sensor,
                       sensor->unit);
  }
  std::vector<std::string_view> names;
  for (const SourceSpec& source : instrument.sources) {
    for (const Sensor& sensor : source.sensors) names.emplace_back(sensor.name);
  }
  return fmt::format("it needs a sensor {:?}; {}", axis.sensor.substr(0, kMaxNameLength),
                     suggest(axis.sensor, names));
}

/// Whether the description has what the axis needs, for all that the histogram covers.
Cause check_geometry(const Instrument& instrument, const HistogramSpec& spec, const Axis& axis) {
  if (axis.quantity == Quantity::kSensor) return check_sensor(instrument, axis);
  const uint32_t needs = needs_of(axis);
  const std::string_view quantity = quantity_name(axis.quantity);
  if (const std::optional<SourceIndex> monitor = instrument.find_source(spec.monitor)) {
    const uint32_t unmet = needs & lacks_of(instrument, instrument.sources[*monitor]);
    if (unmet == kNeedPath)
      return fmt::format("{} needs the 'flight_path' of monitor '{}'", quantity, spec.monitor);
    return unmet == 0 ? Cause() : fmt::format("{} needs {}", quantity, keys_for(unmet, ""));
  }
  const auto has_all = [&](const Bank& bank) { return (needs & lacks_of(instrument, bank)) == 0; };
  if (std::ranges::all_of(instrument.banks, has_all)) return std::nullopt;
  for (const uint32_t index : banks_of(instrument, spec)) {
    const Bank& bank = instrument.banks[index];
    if (const uint32_t unmet = needs & lacks_of(instrument, bank))
      return fmt::format("{} needs {}", quantity, keys_for(unmet, bank.name));
  }
  return std::nullopt;
}

Cause check_size(const Instrument& instrument, const HistogramSpec& spec) {
  for (const Bank& bank : instrument.banks) {
    if (spec.groups_per_bank <= bank.pixels()) continue;
    return fmt::format("bank '{}' has {} pixels, too few for {} groups", bank.name, bank.pixels(),
                       spec.groups_per_bank);
  }
  // Three axes and groups can pass 64 bits.
  double size = std::max(1.0, static_cast<double>(spec.groups_per_bank * instrument.banks.size()));
  double slices = 1;
  for (const Axis& axis : spec.axes()) {
    // See `as_folded`.
    size *= std::max(axis.bins, axis.quantity == Quantity::kSensor ? instrument.window_pulses : 1);
    slices *= is_of_pulse(axis) ? axis.bins : 1;
  }
  if (slices > kMaxSlices)
    return fmt::format("its axes of the pulse make {:.0f} slices, and the limit is {}", slices,
                       kMaxSlices);
  const uint64_t entries =
      uint64_t{std::max(slice_count(spec), slice_count(as_folded(instrument, spec)))} *
      instrument.counted_sources();
  const uint32_t most_entries = (kMaxStoredBins - kMaxHistogramBins) / kLedgerFields;
  if (entries > most_entries) {
    return fmt::format("its slices times the instrument's sources make {}, and the limit is {}",
                       entries, most_entries);
  }
  if (size <= kMaxHistogramBins) return std::nullopt;
  return fmt::format("it would have {:.0f} bins, and the limit is {}", size, kMaxHistogramBins);
}

Cause check_axes(const HistogramSpec& spec) {
  const std::vector<Axis> axes = spec.axes();
  if (axes.size() > kMaxAxes)
    return fmt::format("it has {} axes, and the limit is {}", axes.size(), kMaxAxes);
  for (const Axis& axis : axes) {
    if (Cause cause = check_axis(axis))
      return axes.size() == 1 ? cause : fmt::format("axis {}: {}", &axis - axes.data() + 1, *cause);
    if (std::ranges::count(axes, axis.quantity, &Axis::quantity) > 1)
      return fmt::format("two of its axes are {}", quantity_name(axis.quantity));
  }
  if (spec.groups_per_bank > 0 && has_axis(spec, Quantity::kGroup))
    return "it can have only one of a 'group' axis and 'groups_per_bank'";
  return std::nullopt;
}

Cause check_binning(const Instrument& instrument, const HistogramSpec& spec) {
  const bool by_bank = spec.groups_per_bank > 0 || !spec.banks.empty();
  const int selections =
      (by_bank ? 1 : 0) + (spec.region.empty() ? 0 : 1) + (spec.monitor.empty() ? 0 : 1);
  const char* const kinds = spec.banks.empty() ? "groups" : "banks";
  if (selections > 1)
    return fmt::format("it can have only one of {}, a region and a monitor", kinds);
  if (Cause cause = check_cuts(spec)) return cause;
  if (!spec.axis) {
    if (selections == 0 && !spec.outer_axes) return std::nullopt;
    return fmt::format("with {}, a region or a monitor it needs an axis", kinds);
  }
  if (Cause cause = check_axes(spec)) return cause;
  if (Cause cause = spec.monitor.empty() ? check_bank_names(instrument, spec.banks)
                                         : check_monitor(instrument, spec))
    return cause;
  if (Cause cause = check_ranges(instrument, spec.region)) return "its region: " + *cause;
  return check_size(instrument, spec);
}

Cause about(const HistogramSpec& spec, const Cause& cause) {
  return cause ? fmt::format("histogram '{}': {}", spec.name, *cause) : Cause();
}

}  // namespace

std::vector<uint32_t> banks_of(const Instrument& instrument, const HistogramSpec& spec) {
  std::vector<bool> covered(instrument.banks.size(), spec.region.empty() && spec.monitor.empty());
  for (size_t bank = 0; !spec.banks.empty() && bank < covered.size(); ++bank)
    covered[bank] = std::ranges::count(spec.banks, instrument.banks[bank].name) > 0;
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
  // A retired bank stays masked, for when it returns.
  const Makeups* makeups = instrument.makeups.get();
  for (const auto& [first, last] : ranges) {
    if (first > last) return fmt::format("the range {} to {} runs backward", first, last);
    if (!instrument.banks_by_id.touching({first, last}).empty()) continue;
    if (makeups != nullptr && !makeups->banks_by_id.touching({first, last}).empty()) continue;
    return first == last ? fmt::format("no pixel has the id {}", first)
                         : fmt::format("no pixel has an id from {} to {}", first, last);
  }
  return std::nullopt;
}

Cause check_level_for(const HistogramSpec& spec, Level level) {
  const auto is_new = [](const Axis& axis) {
    return is_of_picture(axis.quantity) || !axis.vector.empty();
  };
  if (level >= kLevel4 || (spec.cuts.empty() && std::ranges::none_of(spec.axes(), is_new)))
    return std::nullopt;
  return about(spec, fmt::format("'where', 'vector', 'column' and 'row' need format level {}; run "
                                 "`halvard level --raise`",
                                 kLevel4));
}

Cause check_histogram_form(const Instrument& instrument, const HistogramSpec& spec) {
  if (Cause cause = check_name(spec.name)) return "histogram: " + *cause;
  return about(spec, check_binning(instrument, spec));
}

Cause check_histogram_geometry(const Instrument& instrument, const HistogramSpec& spec) {
  for (const Axis& axis : spec.axes_and_cuts()) {
    if (const Cause cause = check_geometry(instrument, spec, axis)) return about(spec, cause);
  }
  return std::nullopt;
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
