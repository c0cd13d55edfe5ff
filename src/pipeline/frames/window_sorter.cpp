#include "pipeline/frames/window_sorter.hpp"

#include <set>

#include "compute/fold/bins.hpp"
#include "model/instrument/histogram.hpp"

namespace halvard {
namespace {

enum class Fate : uint8_t { kPlaced, kWaits, kLeftOut };

Fate fate_of(const HistogramSpec& spec, const Frame& frame, bool has_values, uint64_t patience) {
  Fate fate = Fate::kPlaced;
  const auto need = [&](const std::string& name, bool told) {
    if (!told) fate = std::max(fate, frame.is_last() ? Fate::kLeftOut : Fate::kWaits);
    const auto waited = frame.waited.find(name);
    if (waited != frame.waited.end() && waited->second > patience) fate = Fate::kLeftOut;
  };
  if (const Axis* axis = sensor_axis(spec)) need(axis->sensor, has_values);
  for (const std::string& name : spec.motors) {
    const auto in_step = frame.motors.find(name);
    need(name, in_step != frame.motors.end());
    if (in_step != frame.motors.end() && !in_step->second) fate = Fate::kLeftOut;
  }
  return fate;
}

/// Moves each pulse's counts to the bin of the sensor's value in it.
class PulseMover {
 public:
  PulseMover(const Instrument& instrument, const HistogramSpec& spec, const Axis& axis,
             const Frame& frame)
      : sensor_bins_(axis.bins),
        folded_ledger_(ledger_begin(instrument, as_folded(instrument, spec))),
        ledger_(ledger_begin(instrument, spec)),
        ledger_stride_(instrument.under(spec.makeup).counted_sources() * kLedgerFields),
        folded_sheet_(sheet_size(instrument, as_folded(instrument, spec))),
        sheets_(sheet_count(instrument, spec)),
        targets_(instrument.window_pulses) {
    const Window& window = frame.window;
    const std::vector<Axis> axes = spec.axes();
    for (auto inner = axes.rbegin(); inner->quantity != Quantity::kSensor; ++inner) {
      stride_ *= inner->bins;
      ledger_stride_ *= is_of_pulse(*inner) ? inner->bins : 1;
    }
    const std::vector<double> edges = bin_edges(axis);
    const std::vector<Pulse> sensed = sensed_pulses(window);
    const uint64_t pulses = std::min<uint64_t>(window.end - window.begin, targets_.size());
    for (uint64_t index = 0; index < pulses; ++index) {
      const double value =
          sliced_value(frame, axis.sensor, edges, sensed[std::min(index, sensed.size() - 1)]);
      if (!(value >= axis.low && value < axis.high)) continue;
      const auto bin = std::ranges::upper_bound(edges, value) - edges.begin() - 1;
      Target& target = targets_[id_of(window.begin + index) % targets_.size()].emplace();
      target.bin = static_cast<uint32_t>(bin);
      target.enters =
          index < sensed.size() && enters_bin(frame, axis.sensor, edges, window.begin + index);
    }
  }

  /// Adds a part to `sorted` for each pulse. Returns false if the bins are malformed.
  bool move(const HistogramCounts& folded, uint32_t size, Counts& sorted) {
    if (!bins::read(folded, [this](uint32_t bin, uint64_t count) { add(bin, count); }))
      return false;
    for (std::optional<Target>& target : targets_) {
      if (!target) continue;
      sorted.histograms.push_back(
          {folded.id, size, target->events, -target->events, target->writer.finish()});
    }
    return true;
  }

 private:
  struct Target {
    uint32_t bin;
    bool enters;
    uint64_t events;
    bins::Writer writer;
  };

  void add(uint32_t bin, uint64_t count) {
    const bool in_ledger = bin >= folded_ledger_;
    const uint32_t stride = in_ledger ? ledger_stride_ : stride_;
    const uint32_t place = in_ledger ? bin - folded_ledger_ : bin;
    const auto pulses = static_cast<uint32_t>(targets_.size());
    std::optional<Target>& target = targets_[place / stride % pulses];
    if (!target || (in_ledger && place / folded_sheet_ >= sheets_)) return;
    if (in_ledger && !target->enters &&
        place / folded_sheet_ * kLedgerFields + place % kLedgerFields == kLedgerEntries) {
      return;
    }
    const uint32_t row = place / stride / pulses * sensor_bins_ + target->bin;
    target->writer.add((in_ledger ? ledger_ : 0) + row * stride + place % stride, count);
    if (!in_ledger) target->events += count;
  }

  uint32_t sensor_bins_;
  uint32_t folded_ledger_;
  uint32_t ledger_;
  /// Of a step along the sensor's axis.
  uint32_t stride_ = 1;
  uint32_t ledger_stride_;
  uint32_t folded_sheet_;
  uint32_t sheets_;
  /// By the bin that the pulse was folded into.
  std::vector<std::optional<Target>> targets_;
};

/// Whether the readings of the histogram's motors tell of flights that the window does not.
bool has_strayed(const HistogramSpec& spec, const Frame& frame) {
  Strays own = frame.strays;
  std::erase_if(own,
                [&](const auto& one) { return std::ranges::count(spec.motors, one.first) == 0; });
  return !own.empty() &&
         Flight(frame.window.flight).allow_for(own, frame.window.begin, /*placed=*/false);
}

/// Says so in each entry of the ledger that has any IDs. Returns false if the bins are malformed.
bool mark_strayed(const Instrument& instrument, const HistogramSpec& spec, Counts& folded) {
  const uint32_t sheet = sheet_size(instrument, spec);
  const uint32_t ids = ledger_begin(instrument, spec) + sheet;
  constexpr uint32_t kFurther = kLedgerStrayed - kLedgerIds;
  std::set<uint32_t> marks;
  const auto mark = [&](uint32_t bin, uint64_t /*count*/) {
    if (bin >= ids && bin < ids + sheet && (bin - ids) % kLedgerFields == 0)
      marks.insert(bin + kFurther / kLedgerFields * sheet + kFurther % kLedgerFields);
  };
  for (const HistogramCounts& part : folded.histograms) {
    if (!bins::read(part, mark)) return false;
  }
  bins::Writer writer;
  for (const uint32_t bin : marks) writer.add(bin, 1);
  folded.histograms.push_back({spec.id, stored_size(instrument, spec), 0, 0, writer.finish()});
  return true;
}

}  // namespace

std::optional<Counts> WindowSorter::take(const Instrument& instrument, const HistogramSpec& spec,
                                         const Frame& frame, std::span<const Counts> counts) {
  const Pulse end = frame.window.end;
  const uint64_t patience = waiting_pulses(instrument, spec);
  waiting_.erase(waiting_.begin(), waiting_.lower_bound(end - std::min(patience, end.value)));

  const uint32_t size = stored_size(instrument, spec);
  Counts sorted{.histograms = {{spec.id, size}}};
  Counts folded;
  if (auto earlier = waiting_.extract(end)) folded = std::move(earlier.mapped());
  for (const Counts& part : counts) {
    for (const HistogramCounts& histogram : part.histograms) {
      if (histogram.id != spec.id) continue;
      sorted.histograms.front().outside += histogram.binned + histogram.outside;
      folded.histograms.push_back(histogram);
    }
  }
  const Axis* axis = sensor_axis(spec);
  const bool has_values = axis != nullptr && tells_of_sensor(frame, axis->sensor);
  const Fate fate = fate_of(spec, frame, has_values, patience);
  if (fate == Fate::kLeftOut || folded.histograms.empty()) return sorted;
  if (fate == Fate::kPlaced && has_strayed(spec, frame) &&
      !mark_strayed(instrument, as_folded(instrument, spec), folded)) {
    return std::nullopt;
  }
  if (fate == Fate::kPlaced && !has_values) {
    for (const HistogramCounts& part : folded.histograms)
      sorted.histograms.emplace_back(part).outside = -part.binned;
    return sorted;
  }
  std::optional<Counts> whole = merge(std::span(&folded, 1));
  if (!whole) return std::nullopt;
  if (fate == Fate::kWaits || !has_values) {
    waiting_[end] = std::move(*whole);
    return sorted;
  }
  PulseMover mover(instrument, spec, *axis, frame);
  return mover.move(whole->histograms.front(), size, sorted) ? std::optional(std::move(sorted))
                                                             : std::nullopt;
}

}  // namespace halvard
