#include "model/instrument/slicing.hpp"

#include <algorithm>
#include <ranges>

#include "model/instrument/histogram.hpp"
#include "model/instrument/validate.hpp"

namespace halvard {
namespace {

constexpr uint32_t kLedgerAlignment = 4096;
/// Waiting windows take up to about a byte a bin, in memory and in each checkpoint.
constexpr uint64_t kWaitingBins = uint64_t{1} << 25;
constexpr uint64_t kMostWaitingWindows = 6000;

template <class Holds>
const Axis* axis_where(const HistogramSpec& spec, Holds holds) {
  if (spec.axis && holds(*spec.axis)) return &*spec.axis;
  if (!spec.outer_axes) return nullptr;
  const auto found = std::ranges::find_if(*spec.outer_axes, holds);
  return found == spec.outer_axes->end() ? nullptr : &*found;
}

}  // namespace

bool has_pulse_axis(const HistogramSpec& spec) {
  return axis_where(spec, is_of_pulse) != nullptr;
}

const Axis* sensor_axis(const HistogramSpec& spec) {
  return axis_where(spec, [](const Axis& axis) { return axis.quantity == Quantity::kSensor; });
}

uint32_t slice_count(const HistogramSpec& spec) {
  if (!has_pulse_axis(spec)) return spec.motors.empty() ? 0 : 1;
  uint32_t count = 1;
  for (const Axis& axis : spec.axes()) count *= is_of_pulse(axis) ? axis.bins : 1;
  return count;
}

uint32_t slice_of_bin(std::span<const Axis> axes, uint32_t bin) {
  uint32_t slice = 0;
  uint32_t stride = 1;
  for (const Axis& axis : axes | std::views::reverse) {
    if (is_of_pulse(axis)) {
      slice += bin % axis.bins * stride;
      stride *= axis.bins;
    }
    bin /= axis.bins;
  }
  return slice;
}

uint32_t ledger_begin(const Instrument& instrument, const HistogramSpec& spec) {
  return (shape_of(instrument, spec).size() + kLedgerAlignment - 1) / kLedgerAlignment *
         kLedgerAlignment;
}

uint32_t sheet_count(const Instrument& instrument, const HistogramSpec& spec) {
  constexpr uint32_t kPassingSteps = RecentPulses::kLags * (RecentPulses::kLags - 1) / 2;
  static_assert(kPassingSteps % kStepsPerSheet == 0);
  const auto is_period = [](const Axis& axis) { return axis.quantity == Quantity::kPeriod; };
  const uint32_t all =
      kPassingSheet + (axis_where(spec, is_period) ? kPassingSteps / kStepsPerSheet : 0);
  const uint64_t sheet =
      std::max(sheet_size(instrument, spec), sheet_size(instrument, as_folded(instrument, spec)));
  return all * sheet <= kMaxStoredBins - kMaxHistogramBins ? all : 1;
}

uint32_t sheet_size(const Instrument& instrument, const HistogramSpec& spec) {
  return slice_count(spec) * instrument.under(spec.makeup).counted_sources() * kLedgerFields;
}

uint32_t ledger_size(const Instrument& instrument, const HistogramSpec& spec) {
  return sheet_size(instrument, spec) * sheet_count(instrument, spec);
}

bool is_stored_size(const Instrument& instrument, const HistogramSpec& spec, uint32_t size) {
  return size == stored_size(instrument, spec) ||
         (slice_count(spec) > 0 &&
          size == ledger_begin(instrument, spec) + sheet_size(instrument, spec));
}

uint32_t stored_size(const Instrument& instrument, const HistogramSpec& spec) {
  const uint32_t ledger = ledger_size(instrument, spec);
  return ledger == 0 ? shape_of(instrument, spec).size() : ledger_begin(instrument, spec) + ledger;
}

HistogramSpec as_folded(const Instrument& instrument, HistogramSpec spec) {
  if (sensor_axis(spec) == nullptr) return spec;
  std::vector<Axis> axes = spec.axes();
  const uint32_t pulses = instrument.window_pulses;
  *std::ranges::find(axes, Quantity::kSensor, &Axis::quantity) = {
      Quantity::kSensor, 0, static_cast<double>(pulses), pulses};
  spec.set_axes(std::move(axes));
  return spec;
}

uint64_t waiting_pulses(const Instrument& instrument, const HistogramSpec& spec) {
  const uint64_t bins = shape_of(instrument, as_folded(instrument, spec)).size();
  return std::clamp(kWaitingBins / bins, kLeastWaitingWindows, kMostWaitingWindows) *
         instrument.window_pulses;
}

}  // namespace halvard
