#include "compute/fold/binner.hpp"

#include <algorithm>
#include <cmath>
#include <cstring>
#include <functional>
#include <limits>
#include <numeric>
#include <utility>

#include "compute/fold/prefetch.hpp"
#include "model/instrument/histogram.hpp"

namespace halvard {
namespace {

/// Scales are worked out this many at a time, as their pixels are first hit.
constexpr uint32_t kChunkSlots = 1024;
/// A fold works out this many, and a few for each event. A table for a million pixels would
/// otherwise hold up its first window for tens of milliseconds.
constexpr size_t kScalesPerFold = 16'384;
constexpr size_t kScalesPerEvent = 4;
/// A fold of fewer events than this makes no table for a block that has more slots than this for
/// each event. The plain rule is quicker.
constexpr size_t kFewEvents = 1024;
constexpr size_t kSparseSlots = 64;
/// More of the table than this would not stay in the cache until it is used.
constexpr size_t kMaxFetchedBytes = 256 << 10;

}  // namespace

Hits SinceEmission::of(Hits hits) {
  // Whole blocks, which the compiler does several times at once.
  const auto shift = [this](const auto* __restrict times_ns) {
    for (size_t at = 0; at < events::kBlockEvents; ++at) {
      flights_ns_[at] = times_ns[at] - delay_ns_;
      rounded_ns_[at] = static_cast<float>(flights_ns_[at]);
    }
  };
  hits.flights_ns != nullptr ? shift(hits.flights_ns) : shift(hits.tofs_ns);
  hits.tofs_ns = nullptr;
  hits.flights_ns = flights_ns_.data();
  hits.rounded_ns = rounded_ns_.data();
  return hits;
}

bool Binner::suits(const SourceLayout& layout, const HistogramSpec& spec) {
  const std::vector<Axis> axes = spec.axes();
  if (axes.empty() || axes.back().gravity || !spec.cuts.empty()) return false;
  for (const Axis& outer : std::span(axes).first(axes.size() - 1)) {
    if (spec.groups_per_bank > 0 || !goes_by_stamp(layout, outer)) return false;
  }
  const Quantity quantity = axes.back().quantity;
  if (quantity <= Quantity::kWavelength) return true;
  return (quantity == Quantity::kDSpacing ||
          (quantity == Quantity::kQ && !layout.instrument.energy)) &&
         std::ranges::none_of(layout.banks, &BankGeometry::has_three_terms, &SlottedBank::geometry);
}

Binner::Binner(const SourceLayout& layout, HistogramSpec spec, std::span<const PixelRange> region,
               LastingTables& tables)
    : layout_(&layout),
      spec_(std::move(spec)),
      axis_(spec_.axis.value_or(Axis())),
      region_(normalise({region.begin(), region.end()})),
      scaled_(layout.slots / kChunkSlots + 1) {
  model_.divides = axis_.quantity == Quantity::kQ;
  model_.logarithmic = axis_.logarithmic;
  model_.bins = axis_.bins;
  if (axis_.logarithmic) {
    edges_ = tables.edges_of(axis_);
    model_.bins_per_e = static_cast<float>(axis_.bins / std::log(axis_.high / axis_.low));
  } else {
    model_.shift = static_cast<float>(axis_.low * axis_.bins / (axis_.high - axis_.low));
  }
  model_.scales = std::make_unique_for_overwrite<float[]>(layout.slots);
  if (spec_.groups_per_bank > 0) model_groups();
}

void Binner::add_scales(uint32_t first, uint32_t end) {
  if (layout_->banks.empty()) model_.scales[0] = scale_of({{}, layout_->source.flight_path_m});
  for (const SlottedBank& bank : layout_->banks) {
    const uint32_t last =
        std::min(end, bank.first_slot + layout_->instrument.banks[bank.number].pixels());
    for (uint32_t slot = std::max(first, bank.first_slot); slot < last; ++slot) {
      model_.scales[slot] = is_covered(region_, slot)
                                ? scale_of(bank.geometry.at(slot - bank.first_slot))
                                : std::numeric_limits<float>::quiet_NaN();
    }
  }
}

bool Binner::has_scales(const Hits& hits) {
  const PixelRange slots = hits.reach;
  const bool sparse = few_events_ && slots.last - slots.first > kSparseSlots * hits.slots.size();
  const uint8_t* const end = &scaled_[slots.last / kChunkSlots] + 1;
  for (uint8_t* chunk = &scaled_[slots.first / kChunkSlots];; allowance_ -= kChunkSlots) {
    chunk = static_cast<uint8_t*>(std::memchr(chunk, 0, end - chunk));
    if (chunk == nullptr || sparse || allowance_ < kChunkSlots) return chunk == nullptr;
    const auto first = static_cast<uint32_t>(chunk - scaled_.data()) * kChunkSlots;
    add_scales(first, first + kChunkSlots);
    *chunk = 1;
  }
}

float Binner::scale_of(const PixelGeometry& pixel) const {
  const double at_one_ns = value_of(axis_.quantity, 1, pixel.flight_path_m, pixel.difc);
  return static_cast<float>(axis_.logarithmic ? at_one_ns / axis_.low
                                              : at_one_ns * axis_.bins / (axis_.high - axis_.low));
}

void Binner::model_groups() {
  const Instrument& instrument = layout_->instrument;
  const SlottedBank& first_bank = layout_->banks.front();
  first_group_ = first_bank.number * spec_.groups_per_bank;
  end_group_ = (layout_->banks.back().number + 1) * spec_.groups_per_bank;
  const double pixels = instrument.banks[first_bank.number].pixels();
  const double slope = spec_.groups_per_bank / pixels;
  const double margin =
      0.5 * std::gcd(spec_.groups_per_bank, static_cast<uint32_t>(pixels)) / pixels;
  model_.group_slope = static_cast<float>(slope);
  model_.group_start = static_cast<float>(margin - slope * first_bank.first_slot);

  if (std::ranges::all_of(layout_->banks, std::bind_front(&Binner::formula_holds, this))) return;
  model_.groups.resize(layout_->slots);
  for (const SlottedBank& bank : layout_->banks) {
    for (uint32_t position = 0; position < instrument.banks[bank.number].pixels(); ++position) {
      model_.groups[bank.first_slot + position] =
          group_of(instrument, spec_, bank.number, position) - first_group_;
    }
  }
}

// Neither the formula nor the rule ever falls, so they agree if they do at each group's two ends.
bool Binner::formula_holds(const SlottedBank& bank) const {
  const uint64_t pixels = layout_->instrument.banks[bank.number].pixels();
  const uint64_t groups = spec_.groups_per_bank;
  const auto agrees = [&](uint64_t at) {
    const auto position = static_cast<uint32_t>(at);
    return model_.group_by_formula(bank.first_slot + position) ==
           group_of(layout_->instrument, spec_, bank.number, position) - first_group_;
  };
  for (uint64_t group = 1, begin = 0; group <= groups; ++group) {
    const uint64_t end = (group * pixels + groups - 1) / groups;
    if (begin < end && !(agrees(begin) && agrees(end - 1))) return false;
    begin = end;
  }
  return true;
}

void Binner::expect(size_t events) {
  allowance_ = kScalesPerFold + kScalesPerEvent * events;
  few_events_ = events < kFewEvents;
  // A share's events fall where they did the last time.
  const auto [first, last] = std::exchange(used_, kNoSlots);
  if (first <= last &&
      (last - first) * sizeof(float) <= std::min(events * kLineBytes / 2, kMaxFetchedBytes))
    prefetch(std::as_bytes(std::span(&model_.scales[first], last - first + 1)));
}

std::optional<uint32_t> Binner::exact_bin(uint32_t slot, double flight_ns) const {
  const PixelGeometry pixel =
      axis_.quantity == Quantity::kTimeOfFlight ? PixelGeometry() : layout_->pixel_at(slot);
  const double value = value_of(axis_.quantity, flight_ns, pixel.flight_path_m, pixel.difc);
  if (!(value >= axis_.low && value < axis_.high)) return std::nullopt;
  const double guess = axis_.logarithmic
                           ? std::log(value / axis_.low) * model_.bins_per_e
                           : (value - axis_.low) * axis_.bins / (axis_.high - axis_.low);
  const auto edge = [&](uint32_t bin) {
    return axis_.logarithmic ? (*edges_)[bin] : linear_edge(axis_, bin);
  };
  uint32_t bin = std::min(static_cast<uint32_t>(guess), axis_.bins - 1);
  while (value < edge(bin)) --bin;
  while (bin + 1 < axis_.bins && value >= edge(bin + 1)) ++bin;
  return model_.origin + model_.group_at(slot) * axis_.bins + bin;
}

PixelRange Binner::reach_of(const Hits& hits) const {
  return {model_.origin + model_.group_at(hits.reach.first) * axis_.bins,
          model_.origin + (model_.group_at(hits.reach.last) + 1) * axis_.bins - 1};
}

std::span<const uint32_t> Binner::bin(const Hits& hits, Estimates& estimates) {
  const auto settle = [&](size_t at) {
    if (const auto bin = exact_bin(hits.slots[at], hits.flight_ns(at))) {
      estimates.results[estimates.binned++] = *bin;
    }
  };
  if (has_scales(hits)) {
    used_ = {std::min(used_.first, hits.reach.first), std::max(used_.last, hits.reach.last)};
    estimate(model_, hits, estimates);
    std::ranges::for_each(std::span(estimates.doubts).first(estimates.doubtful), settle);
  } else {
    estimates.binned = 0;
    for (size_t at = 0; at < hits.slots.size(); ++at) {
      if (is_covered(region_, hits.slots[at])) settle(at);
    }
  }
  return std::span(estimates.results).first(estimates.binned);
}

}  // namespace halvard
