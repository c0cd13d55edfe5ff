#include "serve/pictures/total_rate.hpp"

#include <cmath>
#include <numeric>

#include "model/instrument/histogram.hpp"
#include "model/instrument/pixels.hpp"
#include "model/instrument/slicing.hpp"
#include "pipeline/frames/summed_sources.hpp"
#include "serve/pictures/partly_masked.hpp"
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

  void add(const Divisor& slice) {
    seconds += slice.seconds;
    charge_uah += slice.charge_uah;
    for (const auto& [monitor, own] : slice.monitors)
      monitors[monitor] += slice.blind.contains(monitor) ? NAN : own;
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
  const std::vector<uint32_t> counted = banks_of(instrument, spec);
  SliceDivisors slices(instrument, summed);
  const bool by_bank = !spec.axis || spec.groups_per_bank > 0;
  const bool along_slices = spec.axis && is_of_pulse(*spec.axis);
  std::vector<RatePart> parts;
  for (const Tile& tile : cells.tiles) {
    std::map<size_t, double> counts = counts_by_bank(instrument, summed, cells, tile);
    for (const auto& [bank, firsts] : slices_joined(instrument, spec, tile, 0)) {
      if (by_bank && !std::ranges::binary_search(counted, bank)) continue;
      RatePart& part = parts.emplace_back(RatePart{.counts = counts[bank]});
      for (const uint32_t first : firsts) {
        for (const Divisor& slice :
             std::span(slices.of(bank))
                 .subspan(first + (along_slices ? tile.x : 0), along_slices ? tile.width : 1))
          part.add(slice);
      }
    }
  }
  return parts;
}

/// Null if the parts have a rate.
const char* why_no_rate(const std::vector<RatePart>& parts, std::optional<bool> partly_masked) {
  if (!partly_masked) return "the masks of these pulses cannot be read";
  if (*partly_masked) return "some of its pixels were masked or regrouped during these pulses";
  if (parts.empty()) return "the histogram counts none of these banks";
  for (const RatePart& part : parts) {
    if (std::isnan(part.charge_uah)) return "it adds banks that were live for different pulses";
    if (part.too_doubtful) return "the charge that made its events is too doubtful";
    if (part.charge_uah <= 0) return "a source that it counts had no proton charge";
  }
  return nullptr;
}

/// `partly_masked` is nothing if that is not known.
Json describe_parts(const std::vector<RatePart>& parts, std::optional<bool> partly_masked) {
  const char* const refusal = why_no_rate(parts, partly_masked);
  double rate = 0;
  double variance = 0;
  double doubt = 0;
  for (const RatePart& part : parts) {
    rate += part.counts / part.charge_uah;
    variance += part.counts / (part.charge_uah * part.charge_uah);
    doubt = std::fmax(doubt, part.doubted_uah / part.charge_uah);
  }
  return {{"per_uah", refusal != nullptr ? NAN : rate},
          {"error", refusal != nullptr ? NAN : std::sqrt(variance)},
          {"beam_doubt", doubt},
          {"refusal", refusal != nullptr ? Json(refusal) : Json()}};
}

/// NaN, which JSON has as null, unless every part has the same.
template <class Amount>
double common_to(const std::vector<RatePart>& parts, Amount amount_of) {
  const double first = parts.empty() ? NAN : std::invoke(amount_of, parts.front());
  const auto is_alike = std::bind_front(same_amount, first);
  return std::ranges::all_of(parts, is_alike, amount_of) ? first : NAN;
}

Json describe_mask(std::optional<uint64_t> hash) {
  return hash ? Json(fmt::format("{:016x}", *hash)) : Json();
}

}  // namespace

Json describe_rates(const Instrument& instrument, const Summed& run, const Masked* masked) {
  const Exposure& exposure = run.extent.exposure;
  std::set<uint32_t> remasked;
  if (masked != nullptr && !masked->partly.empty()) {
    const PixelMap map(instrument);
    for (const PixelRange& range : masked->partly) {
      for (const PixelMap::Stretch& stretch : map.within(range))
        remasked.insert(stretch.first.bank);
    }
  }
  Json sources = Json::object();
  for (SourceIndex source = 0; source < instrument.sources.size(); ++source) {
    const SourceSpec& spec = instrument.sources[source];
    if (spec.kind != SourceKind::kDetector || spec.absent) continue;
    const Live live = exposure.of(source);
    RatePart part{.counts = static_cast<double>(exposure.tallies_of(source).counted())};
    part.add({.charge_uah = live.charge_uah, .beam_doubt = live.beam_doubt()});
    std::optional<bool> partly;
    if (masked != nullptr)
      partly =
          std::ranges::any_of(spec.banks, [&](uint32_t bank) { return remasked.contains(bank); });
    sources[spec.name] = describe_parts({part}, partly);
  }
  Json monitors = Json::object();
  const Divisor whole = divisor_of(instrument, {kTimingSource}, exposure);
  for (const auto& [source, counts] : whole.monitors)
    monitors[instrument.sources[source].name] = whole.blind.contains(source) ? NAN : counts;
  return {{"mask", describe_mask(one_mask_of(run, masked))},
          {"sources", std::move(sources)},
          {"monitors", std::move(monitors)}};
}

Json describe_rate(const Instrument& instrument, const Summed& summed, const Cells& cells) {
  if (cells.values.size() != cells.tiles.size()) return {};
  const std::vector<RatePart> parts = rate_parts(instrument, summed, cells);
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
  Json rate = describe_parts(
      parts, cells.partly_masked ? std::optional(!cells.partly_masked->empty()) : std::nullopt);
  rate.update({{"banks", std::move(banks)},
               {"mask", describe_mask(cells.mask)},
               {"seconds", common_to(parts, &RatePart::seconds)},
               {"charge_uah", common_to(parts, &RatePart::charge_uah)},
               {"monitors", std::move(monitors)}});
  return rate;
}

}  // namespace halvard::gateway
