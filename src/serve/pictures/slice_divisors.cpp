#include "serve/pictures/slice_divisors.hpp"

#include <numeric>

#include "formats/slices.hpp"
#include "model/instrument/histogram.hpp"
#include "pipeline/frames/summed_sources.hpp"
#include "serve/api/refusal.hpp"

namespace halvard::gateway {
namespace {

constexpr uint32_t kMaxDividedRows = 2048;

/// By slice, for each bank if the histogram has groups, and otherwise for their sum.
std::vector<std::vector<Divisor>> slice_divisors(const Instrument& instrument,
                                                 const HistogramSpec& spec,
                                                 const std::vector<Exposure>& slices) {
  const std::vector<SourceIndex> sources = sources_of(instrument, spec);
  const bool by_bank = spec.groups_per_bank > 0;
  std::vector<std::vector<Divisor>> all(by_bank ? instrument.banks.size() : 1);
  for (const Exposure& slice : slices) {
    Divisors its = divisors_of(instrument, sources, slice);
    // Unlike 0, this also spoils a sum of slices.
    if (its.unequal) {
      its.summed.seconds = its.summed.charge_uah = NAN;
      for (auto& [source, counts] : its.summed.monitors) counts = NAN;
    }
    for (Divisor* divisor : all_of(its)) divisor->withhold(NAN);
    for (size_t bank = 0; bank < all.size(); ++bank)
      all[bank].push_back(std::move(by_bank ? its.banks[bank] : its.summed));
  }
  return all;
}

Json describe_columns(const Instrument& instrument, const std::vector<Divisor>& slices) {
  Json columns{{"seconds", Json::array()},
               {"charge_uah", Json::array()},
               {"beam_doubt", Json::array()},
               {"monitor_doubt", Json::array()},
               {"monitors", Json::object()}};
  for (const Divisor& slice : slices) {
    columns["seconds"].push_back(slice.seconds);
    columns["charge_uah"].push_back(slice.charge_uah);
    columns["beam_doubt"].push_back(slice.beam_doubt);
    columns["monitor_doubt"].push_back(slice.monitor_doubt());
    for (const auto& [source, counts] : slice.monitors)
      columns["monitors"][instrument.sources[source].name].push_back(counts);
  }
  return columns;
}

/// Of a monitor, or else of the charge.
std::vector<double> amounts_of(const std::vector<std::vector<Divisor>>& all,
                               std::optional<SourceIndex> monitor) {
  std::vector<double> amounts;
  for (const std::vector<Divisor>& its : all) {
    for (const Divisor& slice : its) {
      // The monitor may be one that the instrument did not have during these pulses.
      const bool lacks =
          monitor && (!slice.monitors.contains(*monitor) || slice.blind.contains(*monitor));
      if (lacks) {
        amounts.push_back(NAN);
      } else {
        amounts.push_back(monitor ? slice.monitors.at(*monitor) : slice.charge_uah);
      }
    }
  }
  return amounts;
}

Json describe_cells(const Instrument& instrument, const HistogramSpec& spec,
                    const std::vector<std::vector<Divisor>>& all, const Tile& tile) {
  const auto rows_for = [&](std::optional<SourceIndex> monitor) {
    const std::vector<double> amounts = amounts_of(all, monitor);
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
  for (const auto& [source, counts] : all.front().front().monitors)
    cells["monitor:" + instrument.sources[source].name] = rows_for(source);
  return cells;
}

}  // namespace

std::vector<Exposure> slices_in(const Instrument& instrument, const Summed& summed) {
  return slices_of(
      instrument, summed.spec, summed.extent.exposure,
      [&](uint32_t first, std::span<uint64_t> bins) { summed.bins.add_to(first, bins); });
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
  const std::vector<Exposure> slices = slices_in(instrument, summed);
  const auto all = slice_divisors(instrument, summed.spec, slices);
  for (const std::vector<Divisor>& its : all)
    described["slices"].push_back(describe_columns(instrument, its));
  if (tile.rows <= kMaxDividedRows)
    described["cells"] = describe_cells(instrument, summed.spec, all, tile);
  for (const Exposure& slice : slices) described["slice_pulses"].push_back(slice.pulses);
  return described;
}

std::vector<double> divisors_for(const Normalisation& normalisation, const Instrument& instrument,
                                 const Summed& summed) {
  const std::optional<SourceIndex> monitor = normalisation.by_monitor;
  if (!has_pulse_axis(summed.spec) || !(normalisation.by_charge || monitor))
    return divisors_for(normalisation, instrument, summed.spec, summed.extent.exposure);
  std::vector<double> amounts =
      amounts_of(slice_divisors(instrument, summed.spec, slices_in(instrument, summed)), monitor);
  if (std::ranges::any_of(amounts, [](double amount) { return amount > 0; })) return amounts;
  throw Refusal(Status::kConflict,
                "no slice of '{}' has {} that all its banks were live for and that made its "
                "events, to normalise by",
                summed.spec.name, monitor ? "monitor counts" : "a proton charge");
}

std::vector<double> doubts_for(const Normalisation& normalisation, const Instrument& instrument,
                               const Summed& summed, std::vector<double> divisors) {
  const HistogramSpec& spec = summed.spec;
  std::vector<Divisor> all;
  if (has_pulse_axis(spec)) {
    for (const auto& its : slice_divisors(instrument, spec, slices_in(instrument, summed)))
      all.insert(all.end(), its.begin(), its.end());
  } else {
    const Divisors whole = divisors_of(instrument, spec, summed.extent.exposure);
    all = spec.axis && spec.groups_per_bank == 0 ? std::vector{whole.summed} : whole.banks;
  }
  for (size_t index = 0; index < divisors.size(); ++index)
    divisors[index] *= normalisation.by_monitor
                           ? all[index].monitor_doubts[*normalisation.by_monitor]
                           : all[index].beam_doubt;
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
