#include "compute/fold/slicer.hpp"

#include <cmath>
#include <ranges>

#include "compute/fold/bins.hpp"
#include "model/instrument/slicing.hpp"

namespace halvard {

Slicer::Slicer(const SourceLayout& layout, const HistogramSpec& spec, bool sensors_known,
               LastingTables& tables)
    : instrument_(layout.instrument),
      is_monitor_(layout.source.kind == SourceKind::kMonitor),
      takes_readings_(sensors_known && awaits_sensors(spec)),
      first_entry_(ledger_begin(instrument_, spec) +
                   static_cast<uint32_t>(&layout.source - instrument_.sources.data()) *
                       kLedgerFields),
      sheet_size_(sheet_size(instrument_, spec)),
      fields_(sheet_count(instrument_, spec) * kLedgerFields) {
  const std::vector<Axis> axes = spec.axes();
  uint32_t slices = 1;
  uint32_t other_bins = 1;
  for (const Axis& axis : axes | std::views::reverse) {
    if (goes_by_stamp(layout, axis)) {
      axes_.push_back({{instrument_, layout.source, axis, slices, tables}, other_bins});
    } else if (is_of_pulse(axis)) {
      passing_.emplace(instrument_, layout.source, axis, slices, tables);
    }
    (is_of_pulse(axis) ? slices : other_bins) *= axis.bins;
  }
}

double Slicer::value_of(Quantity quantity, const PulseBlocks& pulse) const {
  if (quantity == Quantity::kPeriod) return pulse.recent.period(0);
  if (quantity == Quantity::kRunTime)
    return pulse.into_run ? static_cast<double>(*pulse.into_run) / instrument_.pulse_hz : NAN;
  if (takes_readings_) return pulse.sensor.value_or(NAN);
  return static_cast<double>(id_of(pulse.pulse) % instrument_.window_pulses);
}

void Slicer::add(double slice, uint32_t field, uint64_t amount) {
  if (std::isnan(slice) || amount == 0 || field >= fields_) return;
  const auto entries = instrument_.counted_sources() * kLedgerFields;
  const uint32_t entry = first_entry_ + static_cast<uint32_t>(slice) * entries;
  ledger_[field / kLedgerFields * sheet_size_ + entry + field % kLedgerFields] += amount;
}

void Slicer::take(const PulseBlocks& pulse) {
  notes_events_ = pulse.counts_out_of_band;
  slice_ = takes_readings_ && !pulse.sensor ? NAN : 0;
  double offset = 0;
  for (const auto& [kernel, bins_per_slice] : axes_) {
    const double step = kernel.step_of(value_of(kernel.axis.quantity, pulse));
    slice_ += step;
    offset += step * bins_per_slice;
  }
  offset_ = std::isnan(slice_) ? std::nullopt : std::optional(static_cast<uint32_t>(offset));
  const uint32_t period = pulse.recent.period_in_force(0);
  const double own = slice_ + (passing_ ? passing_->step_of(period) : 0);
  const size_t fields =
      std::min(pulse.exposure.size(), passing_ ? SIZE_MAX : size_t{kPassingSheet} * kLedgerFields);
  for (uint32_t field = 0; field < fields; ++field) {
    // Unrest bears on every period, even if the pulse's own is off the axis.
    const bool is_unrest = field >= kLedgerIds && field < kStepsSheet * kLedgerFields;
    add(is_unrest ? slice_ : own, field, pulse.exposure[field]);
  }
}

void Slicer::count(const Hits& hits, GridInput* input, const RecentPulses& recent, bool may_lack) {
  if (!passing_) return add(slice_, kLedgerCounts, is_monitor_ ? hits.slots.size() : 0);
  if (notes_events_) add(slice_, kLedgerEvents, hits.slots.size());
  if (!is_monitor_ && !may_lack) return;
  passing_->find_periods(input->events, hits.lags, recent);
  uint64_t lacking = 0;
  for (size_t at = 0; at < hits.slots.size(); ++at) {
    const double period = input->events.values[at];
    lacking += std::isnan(period) && !std::isnan(hits.flight_ns(at)) ? 1 : 0;
    if (is_monitor_) add(slice_ + passing_->step_of(period), kLedgerCounts, 1);
  }
  if (may_lack) add(slice_, kLedgerWithoutPeriod, lacking);
}

Bytes Slicer::finish(const Bytes& bins) const {
  if (ledger_.empty()) return bins;
  bins::Writer writer;
  for (const auto& [bin, amount] : ledger_) writer.add(bin, amount);
  return Bytes::join(std::vector{bins, writer.finish()});
}

}  // namespace halvard
