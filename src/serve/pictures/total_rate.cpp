#include "serve/pictures/total_rate.hpp"

#include <cmath>
#include <numeric>

#include "model/instrument/histogram.hpp"
#include "model/instrument/slicing.hpp"
#include "pipeline/frames/summed_sources.hpp"
#include "serve/pictures/slice_divisors.hpp"

namespace halvard::gateway {
namespace {

/// The counts of one bank, or of banks that the histogram adds, and what made them.
struct RatePart {
  double counts = 0;
  /// NaN where the banks that it adds differ.
  double seconds = 0;
  double charge_uah = 0;
  std::map<SourceIndex, double> monitors;
  double doubted_uah = 0;
  bool too_doubtful = false;

  void add(const Divisor& slice, bool unequal) {
    seconds += unequal ? NAN : slice.seconds;
    charge_uah += unequal ? NAN : slice.charge_uah;
    for (const auto& [monitor, own] : slice.monitors)
      monitors[monitor] += unequal || slice.blind.contains(monitor) ? NAN : own;
    doubted_uah += slice.charge_uah * slice.beam_doubt;
    too_doubtful = too_doubtful || slice.beam_doubt > kMostBeamDoubt;
  }
};

/// By bank, as in `SlicesByBank`.
std::map<size_t, double> counts_by_bank(const Instrument& instrument, const Summed& summed,
                                        const Cells& cells, const Tile& tile) {
  const HistogramSpec& spec = summed.spec;
  if (tile.bank || spec.groups_per_bank == 0)
    return {{tile.bank.value_or(0), static_cast<double>(cells.values[tile.offset])}};
  const size_t bank_bins = shape_of(instrument, spec).size() / instrument.banks.size();
  std::map<size_t, double> counts;
  std::vector<uint64_t> line;
  for (const uint32_t first : first_bins(tile, 0)) {
    line.assign(tile.width, 0);
    summed.bins.add_to(first + tile.x, line);
    counts[first / bank_bins] += static_cast<double>(std::reduce(line.begin(), line.end()));
  }
  return counts;
}

std::vector<RatePart> rate_parts(const Instrument& instrument, const Summed& summed,
                                 const Cells& cells) {
  const HistogramSpec& spec = summed.spec;
  const std::vector<SourceIndex> sources = sources_of(instrument, spec);
  const std::vector<uint32_t> counted = banks_of(instrument, spec);
  std::vector<Divisors> slices;
  for (const Exposure& slice :
       has_pulse_axis(spec) ? slices_in(instrument, summed) : std::vector{summed.extent.exposure})
    slices.push_back(divisors_of(instrument, sources, slice));
  const bool by_bank = !spec.axis || spec.groups_per_bank > 0;
  const bool along_slices = spec.axis && is_of_pulse(*spec.axis);
  std::vector<RatePart> parts;
  for (const Tile& tile : cells.tiles) {
    std::map<size_t, double> counts = counts_by_bank(instrument, summed, cells, tile);
    for (const auto& [bank, firsts] : slices_joined(instrument, spec, tile, 0)) {
      if (by_bank && !std::ranges::binary_search(counted, bank)) continue;
      RatePart& part = parts.emplace_back(RatePart{.counts = counts[bank]});
      for (const uint32_t first : firsts) {
        for (const Divisors& slice : std::span(slices).subspan(first + (along_slices ? tile.x : 0),
                                                               along_slices ? tile.width : 1))
          part.add(by_bank ? slice.banks[bank] : slice.summed, !by_bank && slice.unequal);
      }
    }
  }
  return parts;
}

/// Null if the parts have a rate.
const char* why_no_rate(const std::vector<RatePart>& parts, const Cells& cells) {
  if (!cells.partly_masked) return "the masks of these pulses cannot be read";
  if (!cells.partly_masked->empty())
    return "some of its pixels were masked or regrouped during these pulses";
  if (parts.empty()) return "the histogram counts none of these banks";
  for (const RatePart& part : parts) {
    if (std::isnan(part.charge_uah)) return "it adds banks that were live for different pulses";
    if (part.too_doubtful) return "the charge that made its events is too doubtful";
    if (part.charge_uah <= 0) return "a source that it counts had no proton charge";
  }
  return nullptr;
}

/// NaN, which JSON has as null, unless every part has the same.
template <class Amount>
double common_to(const std::vector<RatePart>& parts, Amount amount_of) {
  const double first = parts.empty() ? NAN : std::invoke(amount_of, parts.front());
  const auto is_alike = std::bind_front(same_amount, first);
  return std::ranges::all_of(parts, is_alike, amount_of) ? first : NAN;
}

}  // namespace

Json describe_rate(const Instrument& instrument, const Summed& summed, const Cells& cells) {
  if (cells.values.size() != cells.tiles.size()) return {};
  const std::vector<RatePart> parts = rate_parts(instrument, summed, cells);
  const char* const refusal = why_no_rate(parts, cells);
  double rate = 0;
  double variance = 0;
  double doubt = 0;
  for (const RatePart& part : parts) {
    rate += part.counts / part.charge_uah;
    variance += part.counts / (part.charge_uah * part.charge_uah);
    doubt = std::fmax(doubt, part.doubted_uah / part.charge_uah);
  }
  Json monitors = Json::object();
  for (SourceIndex source = 0; source < instrument.sources.size(); ++source) {
    if (!instrument.sources[source].is_monitor()) continue;
    monitors[instrument.sources[source].name] =
        common_to(parts, [source](const RatePart& part) { return part.monitors.at(source); });
  }
  Json banks = Json::array();
  for (const uint32_t bank : banks_of(instrument, summed.spec)) {
    const auto has_it = [bank](const Tile& tile) { return tile.bank.value_or(bank) == bank; };
    if (std::ranges::any_of(cells.tiles, has_it)) banks.push_back(instrument.banks[bank].name);
  }
  return {{"banks", std::move(banks)},
          {"per_uah", refusal != nullptr ? NAN : rate},
          {"error", refusal != nullptr ? NAN : std::sqrt(variance)},
          {"beam_doubt", doubt},
          {"refusal", refusal != nullptr ? Json(refusal) : Json()},
          {"seconds", common_to(parts, &RatePart::seconds)},
          {"charge_uah", common_to(parts, &RatePart::charge_uah)},
          {"monitors", std::move(monitors)}};
}

}  // namespace halvard::gateway
