#include "fold/binner.hpp"

#include <algorithm>
#include <cmath>
#include <functional>
#include <limits>
#include <numeric>

#include "fold/prefetch.hpp"
#include "instrument/histogram.hpp"

namespace halvard {
namespace {

/// How many scales are worked out at first, and with each fold after that. A table for a million
/// pixels would otherwise hold up its first window for tens of milliseconds.
constexpr size_t kFirstScales = 65'536;
constexpr size_t kScalesPerFold = 16'384;

}  // namespace

Binner::Binner(const SourceLayout& layout, HistogramSpec spec, std::span<const PixelRange> region)
    : layout_(&layout), spec_(std::move(spec)), axis_(spec_.axis.value_or(Axis())) {
  model_.divides = axis_.quantity == Quantity::kQ;
  model_.logarithmic = axis_.logarithmic;
  model_.bins = axis_.bins;
  if (axis_.logarithmic) {
    edges_ = bin_edges(axis_);
    model_.bins_per_e = static_cast<float>(axis_.bins / std::log(axis_.high / axis_.low));
  } else {
    model_.shift = static_cast<float>(axis_.low * axis_.bins / (axis_.high - axis_.low));
  }
  model_.scales.assign(layout.slots, std::numeric_limits<float>::quiet_NaN());
  if (layout.banks.empty()) model_.scales[0] = scale_of({{}, layout.source.flight_path_m});
  for (const SlottedBank& bank : layout.banks) {
    const PixelRange whole{bank.first_slot,
                           bank.first_slot + layout.instrument.banks[bank.number].pixels() - 1};
    for (const PixelRange& slots : spec_.region.empty() ? std::span(&whole, 1) : region) {
      const uint32_t last = std::min(slots.last, whole.last);
      for (uint32_t slot = std::max(slots.first, whole.first); slot <= last; ++slot) {
        model_.scales[slot] = AxisModel::kNotYet;
      }
    }
  }
  add_scales(kFirstScales);
  if (spec_.groups_per_bank > 0) model_groups();
}

void Binner::add_scales(size_t count) {
  const auto end = static_cast<uint32_t>(std::min<size_t>(scaled_ + count, layout_->slots));
  for (const SlottedBank& bank : layout_->banks) {
    const uint32_t last =
        std::min(end, bank.first_slot + layout_->instrument.banks[bank.number].pixels());
    for (uint32_t slot = std::max(scaled_, bank.first_slot); slot < last; ++slot) {
      if (model_.scales[slot] != AxisModel::kNotYet) continue;
      model_.scales[slot] = scale_of(bank.geometry.at(slot - bank.first_slot));
    }
  }
  scaled_ = end;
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
  if (scaled_ < layout_->slots) add_scales(kScalesPerFold + events);
  const auto table = std::as_bytes(std::span(model_.scales));
  fetched_ = events * kLineBytes >= table.size();
  if (fetched_) prefetch(table);
}

void Binner::ask_for(const Hits& hits) const {
  if (fetched_) return;
  for (const uint32_t slot : std::span(hits.slots).first(hits.events))
    __builtin_prefetch(&model_.scales[slot]);
}

std::optional<uint32_t> Binner::exact_bin(uint32_t slot, int32_t tof_ns) const {
  PixelGeometry pixel{{}, layout_->source.flight_path_m};
  if (!layout_->banks.empty() && axis_.quantity != Quantity::kTimeOfFlight) {
    const SlottedBank& bank =
        *std::prev(std::ranges::upper_bound(layout_->banks, slot, {}, &SlottedBank::first_slot));
    pixel = bank.geometry.at(slot - bank.first_slot);
  }
  const double value = value_of(axis_.quantity, tof_ns, pixel.flight_path_m, pixel.difc);
  if (!(value >= axis_.low && value < axis_.high)) return std::nullopt;
  const double guess = axis_.logarithmic
                           ? std::log(value / axis_.low) * model_.bins_per_e
                           : (value - axis_.low) * axis_.bins / (axis_.high - axis_.low);
  const auto edge = [&](uint32_t bin) {
    return axis_.logarithmic ? edges_[bin] : linear_edge(axis_, bin);
  };
  uint32_t bin = std::min(static_cast<uint32_t>(guess), axis_.bins - 1);
  while (value < edge(bin)) --bin;
  while (bin + 1 < axis_.bins && value >= edge(bin + 1)) ++bin;
  const uint32_t group =
      model_.groups.empty() ? model_.group_by_formula(slot) : model_.groups[slot];
  return model_.origin + group * axis_.bins + bin;
}

std::span<const uint32_t> Binner::bin(const Hits& hits, Estimates& estimates) const {
  estimate(model_, hits, estimates);
  for (const uint32_t at : std::span(estimates.doubts).first(estimates.doubtful)) {
    if (const auto bin = exact_bin(hits.slots[at], hits.tofs_ns[at])) {
      estimates.results[estimates.binned++] = *bin;
    }
  }
  return std::span(estimates.results).first(estimates.binned);
}

}  // namespace halvard
