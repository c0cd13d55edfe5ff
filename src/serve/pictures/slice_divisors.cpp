#include "serve/pictures/slice_divisors.hpp"

#include <numeric>

#include "formats/slices.hpp"
#include "model/instrument/histogram.hpp"
#include "pipeline/frames/summed_sources.hpp"
#include "serve/api/refusal.hpp"

namespace halvard::gateway {
namespace {

constexpr uint32_t kMaxDividedRows = 2048;
/// They take about a millisecond.
constexpr size_t kFewDivisors = 1024;

/// Of a monitor, or else of the charge. NaN if its doubt is too great.
double stated_amount(const Divisor& slice, std::optional<SourceIndex> monitor) {
  if (!monitor) return slice.beam_doubt > kMostBeamDoubt ? NAN : slice.charge_uah;
  const auto doubt = slice.monitor_doubts.find(*monitor);
  const bool withheld = doubt != slice.monitor_doubts.end() && doubt->second > kMostBeamDoubt;
  return withheld ? NAN : slice.monitors.at(*monitor);
}

Json describe_columns(const Instrument& instrument, const std::vector<Divisor>& slices) {
  const auto column = [&](auto amount_of) {
    Json amounts = Json::array();
    for (const Divisor& slice : slices) amounts.push_back(std::invoke(amount_of, slice));
    return amounts;
  };
  const auto stated = [&](std::optional<SourceIndex> monitor) {
    return column([monitor](const Divisor& slice) { return stated_amount(slice, monitor); });
  };
  Json monitors = Json::object();
  for (const auto& [source, counts] : slices.front().monitors)
    monitors[instrument.sources[source].name] = stated(source);
  return {{"seconds", column(&Divisor::seconds)},
          {"charge_uah", stated({})},
          {"beam_doubt", column(&Divisor::beam_doubt)},
          {"monitor_doubt", column(&Divisor::monitor_doubt)},
          {"monitors", std::move(monitors)}};
}

/// Of a monitor, or else of the charge. With `only`, the other banks have NaN.
std::vector<double> amounts_of(SliceDivisors& all, std::optional<SourceIndex> monitor,
                               std::optional<uint32_t> only = {}) {
  std::vector<double> amounts(all.banks() * all.slices().size(), NAN);
  for (uint32_t bank = 0; bank < all.banks(); ++bank) {
    if (only.value_or(bank) != bank) continue;
    for (size_t at = bank * all.slices().size(); const Divisor& slice : all.of(bank)) {
      // The monitor may be one that the instrument did not have during these pulses.
      const bool lacks =
          monitor && (!slice.monitors.contains(*monitor) || slice.blind.contains(*monitor));
      amounts[at++] = lacks ? NAN : stated_amount(slice, monitor);
    }
  }
  return amounts;
}

Json describe_cells(const Instrument& instrument, const HistogramSpec& spec, SliceDivisors& all,
                    const Tile& tile) {
  const auto rows_for = [&](std::optional<SourceIndex> monitor) {
    const std::vector<double> amounts = amounts_of(all, monitor, tile.bank);
    Json rows = Json::array();
    std::vector<double> before;
    for (uint32_t row = 0; row < tile.rows; ++row) {
      std::vector<double> along = divisors_along(instrument, spec, amounts, tile, row);
      rows.push_back(along == before ? Json() : Json(along));
      before = std::move(along);
    }
    return rows;
  };
  Json cells{{"charge", rows_for({})}};
  for (const auto& [source, counts] : all.of(tile.bank.value_or(0)).front().monitors)
    cells["monitor:" + instrument.sources[source].name] = rows_for(source);
  return cells;
}

}  // namespace

std::vector<Exposure> slices_in(const Instrument& instrument, const Summed& summed) {
  return slices_of(
      instrument, summed.spec, summed.extent.exposure,
      [&](uint32_t first, std::span<uint64_t> bins) { summed.bins.add_to(first, bins); });
}

bool has_many_divisors(const Instrument& instrument, const HistogramSpec& spec) {
  const size_t banks = spec.groups_per_bank > 0 ? instrument.banks.size() : 1;
  return has_pulse_axis(spec) &&
         slice_count(spec) * (banks + instrument.counted_sources()) > kFewDivisors;
}

SliceDivisors::SliceDivisors(const Instrument& instrument, const Summed& summed)
    : instrument_(instrument),
      slices_(has_pulse_axis(summed.spec) ? slices_in(instrument, summed)
                                          : std::vector{summed.extent.exposure}) {
  if (summed.spec.axis && summed.spec.groups_per_bank == 0) {
    sources_ = {sources_of(instrument, summed.spec)};
    return;
  }
  sources_.resize(instrument.banks.size());
  for (SourceIndex source = 0; source < instrument.sources.size(); ++source) {
    for (const uint32_t bank : instrument.sources[source].banks) sources_[bank] = {source};
  }
}

const std::vector<Divisor>& SliceDivisors::of(size_t bank) {
  std::vector<Divisor>& divisors = known_[sources_[bank]];
  if (!divisors.empty()) return divisors;
  divisors.reserve(slices_.size());
  for (const Exposure& slice : slices_) {
    Divisor& its = divisors.emplace_back(divisor_of(instrument_, sources_[bank], slice));
    if (!its.unequal) continue;
    its.seconds = its.charge_uah = NAN;
    for (auto& [source, counts] : its.monitors) counts = NAN;
  }
  return divisors;
}

void leave_out_lagging(const Instrument& instrument, Summed& summed) {
  if (summed.spec.motors.empty()) return;
  const std::vector<Exposure> slices = slices_in(instrument, summed);
  Exposure& exposure = summed.extent.exposure;
  keep_only_sliced(instrument, slices, exposure);
  exposure.doubtful_pulses = 0;
  exposure.tallies.resize(instrument.sources.size());
  for (SourceIndex source = 0; source < instrument.sources.size(); ++source) {
    if (instrument.sources[source].kind != SourceKind::kMonitor) continue;
    Tallies& tallies = exposure.tallies[source];
    tallies.not_live += tallies.counted();
    for (const Exposure& slice : slices) tallies.not_live -= slice.tallies_of(source).counted();
  }
}

Json describe_divisors(const Instrument& instrument, const Summed& summed, const Tile& tile) {
  Json described = describe_divisors(instrument, summed.spec, summed.extent.exposure);
  if (!has_pulse_axis(summed.spec)) return described;
  SliceDivisors all(instrument, summed);
  for (uint32_t bank = 0; bank < all.banks(); ++bank) {
    const bool shown = tile.bank.value_or(bank) == bank;
    described["slices"].push_back(shown ? describe_columns(instrument, all.of(bank)) : Json());
  }
  if (tile.rows <= kMaxDividedRows)
    described["cells"] = describe_cells(instrument, summed.spec, all, tile);
  for (const Exposure& slice : all.slices()) described["slice_pulses"].push_back(slice.pulses);
  return described;
}

std::vector<double> divisors_for(const Normalisation& normalisation, const Instrument& instrument,
                                 const Summed& summed) {
  const std::optional<SourceIndex> monitor = normalisation.by_monitor;
  if (!has_pulse_axis(summed.spec) || !(normalisation.by_charge || monitor))
    return divisors_for(normalisation, instrument, summed.spec, summed.extent.exposure);
  SliceDivisors all(instrument, summed);
  std::vector<double> amounts = amounts_of(all, monitor);
  if (std::ranges::any_of(amounts, [](double amount) { return amount > 0; })) return amounts;
  throw Refusal(Status::kConflict,
                "no slice of '{}' has {} that all its banks were live for and that made its "
                "events, to normalise by",
                summed.spec.name, monitor ? "monitor counts" : "a proton charge");
}

std::vector<double> doubts_for(const Normalisation& normalisation, const Instrument& instrument,
                               const Summed& summed, std::vector<double> divisors) {
  const HistogramSpec& spec = summed.spec;
  size_t index = 0;
  const auto apply = [&, monitor = normalisation.by_monitor](const std::vector<Divisor>& some) {
    for (const Divisor& one : some) {
      if (!monitor) {
        divisors.at(index++) *= one.beam_doubt;
      } else {
        divisors.at(index++) *=
            one.monitor_doubts.contains(*monitor) ? one.monitor_doubts.at(*monitor) : 0;
      }
    }
  };
  if (divisors.empty()) return divisors;
  if (has_pulse_axis(spec)) {
    SliceDivisors all(instrument, summed);
    for (size_t bank = 0; bank < all.banks(); ++bank) apply(all.of(bank));
  } else {
    const Divisors whole = divisors_of(instrument, spec, summed.extent.exposure);
    apply(spec.axis && spec.groups_per_bank == 0 ? std::vector{whole.summed} : whole.banks);
  }
  return divisors;
}

size_t slices_per_bank(const HistogramSpec& spec) {
  return has_pulse_axis(spec) ? slice_count(spec) : 1;
}

std::vector<uint32_t> first_bins(const Tile& tile, uint32_t row) {
  std::vector<uint32_t> bins;
  const uint32_t end = tile.y + std::min((row + 1) * tile.step_y, tile.height);
  for (uint32_t line = tile.y + row * tile.step_y; line < end; ++line) {
    for (uint32_t whole = 0; whole < tile.groups * tile.layers; ++whole) {
      bins.push_back(tile.origin + whole / tile.layers * tile.group_bins +
                     (whole % tile.layers * tile.grid.height + line) * tile.grid.width);
    }
  }
  return bins;
}

SlicesByBank slices_joined(const Instrument& instrument, const HistogramSpec& spec,
                           const Tile& tile, uint32_t row) {
  if (!spec.axis) return {{tile.bank.value(), {0}}};
  const Instrument& counted_with = instrument.under(spec.makeup);
  const std::vector<Axis> axes = spec.axes();
  const size_t banks = spec.groups_per_bank > 0 ? counted_with.banks.size() : 1;
  const size_t bank_bins = shape_of(instrument, spec).size() / banks;
  SlicesByBank joined;
  for (const uint32_t bin : first_bins(tile, row))
    joined[bin / bank_bins].insert(slice_of_bin(axes, bin));
  if (joined.size() == 1) return joined;
  // A bank that the histogram leaves out has rows too, which add nothing to a cell.
  const std::vector<uint32_t> counted = banks_of(counted_with, spec);
  const auto adds_nothing = [&](const auto& one) {
    return !std::ranges::binary_search(counted, one.first);
  };
  if (!std::ranges::all_of(joined, adds_nothing)) std::erase_if(joined, adds_nothing);
  return joined;
}

std::vector<double> divisors_along(const Instrument& instrument, const HistogramSpec& spec,
                                   std::span<const double> divisors, const Tile& tile, uint32_t row,
                                   Amounts amounts) {
  if (divisors.size() == 1 && !has_pulse_axis(spec)) return {divisors.front()};
  const size_t slices = slices_per_bank(spec);
  const SlicesByBank joined = slices_joined(instrument, spec, tile, row);
  const auto divisor = [&](uint32_t x, uint32_t width) {
    std::optional<double> common;
    for (const auto& [bank, its] : joined) {
      double sum = 0;
      for (const uint32_t first : its) {
        const auto run = divisors.subspan(bank * slices + first + x, width);
        sum = std::accumulate(run.begin(), run.end(), sum);
      }
      if (amounts == Amounts::kDivisors && !same_amount(common.value_or(sum), sum)) return 0.0;
      common = std::fmax(common.value_or(sum), sum);
    }
    return common.value_or(0);
  };
  if (!spec.axis || !is_of_pulse(*spec.axis)) return {divisor(0, 1)};
  std::vector<double> along(tile.columns);
  for (uint32_t column = 0; column < tile.columns; ++column) {
    const uint32_t x = column * tile.step_x;
    along[column] = divisor(tile.x + x, std::min(tile.step_x, tile.width - x));
  }
  return along;
}

}  // namespace halvard::gateway
