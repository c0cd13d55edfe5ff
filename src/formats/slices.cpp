#include "formats/slices.hpp"

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <numeric>
#include <utility>

namespace halvard {
namespace {

// A charge is kept to 2^-50 uAh, in two parts that overflow in no run.
constexpr double kCoarseUnits = 0x1p20;
constexpr double kFineUnits = 0x1p30;
constexpr double kMostLedgerCharge = 1e12;
constexpr auto kStepBias =
    static_cast<uint64_t>(kMostFlyingUah * kBeamUnitsPerUah * Band::kMaxStride);

void write_steps(std::span<const int64_t> steps, uint32_t first_sheet,
                 std::vector<uint64_t>& entry) {
  if (!steps.empty()) entry.resize(size_t{first_sheet} * kLedgerFields);
  for (const int64_t step : steps) {
    if (entry.size() % kLedgerFields == 0) entry.push_back(1);
    entry.push_back(static_cast<uint64_t>(step) + kStepBias);
  }
  while (entry.size() % kLedgerFields != 0) entry.push_back(kStepBias);
}

void read_steps(std::span<const uint64_t> entry, uint32_t sheets_before,
                std::vector<int64_t>& steps) {
  if (entry.front() == 0) return;
  steps.resize(size_t{sheets_before} * kStepsPerSheet);
  for (const uint64_t biased : entry.subspan(1))
    steps.push_back(static_cast<int64_t>(biased - entry.front() * kStepBias));
}

Live live_in(std::span<const uint64_t> entry) {
  const double coarse = static_cast<double>(entry[kLedgerCoarseCharge]) +
                        static_cast<double>(entry[kLedgerFineCharge]) / kFineUnits;
  return {.pulses = entry[kLedgerPulses],
          .good_pulses = entry[kLedgerGoodPulses],
          .charge_uah = coarse / kCoarseUnits,
          .skipped = entry[kLedgerSkipped],
          .held = entry[kLedgerHeld]};
}

void set_whole(const Live& whole, Exposure& exposure) {
  exposure.pulses = whole.pulses;
  exposure.good_pulses = whole.good_pulses;
  exposure.charge_uah = whole.charge_uah;
  exposure.skipped = whole.skipped;
  exposure.held = whole.held;
}

/// By `UnrestField`.
using UnrestEntry = std::array<uint64_t, size_t{kStepsSheet} * kLedgerFields>;

/// Works out the leeway of one source in each slice of a sum.
class SliceJudge {
 public:
  SliceJudge(const HistogramSpec& spec, const Exposure& sum, SourceIndex source)
      : sum_(sum),
        source_(source),
        unrest_(sum.unrest),
        overruns_(sum.tallies_of(source).overruns),
        ends_(sum.ends_of(source)),
        misses_(sum.of(source).misses),
        stamps_ahead_(sum.tallies_of(source).stamps_ahead()),
        outlasts_moves_(unrest_.moved && (sum.skipped > 0 || !overruns_.at_ends.empty())) {
    for (const Axis& axis : spec.axes()) {
      by_period_ = by_period_ || axis.quantity == Quantity::kPeriod;
      by_time_ = by_time_ || axis.quantity == Quantity::kRunTime;
      by_sensor_ = by_sensor_ || axis.quantity == Quantity::kSensor;
    }
    if (awaits_sensors(spec)) ends_ += any_ends(unrest_.older_unplaced + unrest_.unplaced.size());
    if (by_time_) ends_ += any_ends(unrest_.last_run - unrest_.first_run);
  }

  Leeway leeway(const Live& live, const UnrestEntry& entry) const {
    if (stamps_ahead_) return {INFINITY, 0};
    const bool moved = entry[kLedgerMoved] > 0 || entry[kLedgerStrayed] > 0 ||
                       entry[kLedgerIds] * entry[kLedgerSquaredGeometries] !=
                           entry[kLedgerGeometries] * entry[kLedgerGeometries];
    const uint64_t at_ends = overruns_.allow_hold() ? entry[kLedgerOverrunsAtEnds] : 0;
    const bool held =
        at_ends > 0 &&
        (overruns_.show_hold() || Overruns::stand_out(at_ends, entry[kLedgerOverrunsElsewhere]));
    double misjudged = entry[kLedgerStrayed] > 0 ? unrest_.misjudged
                                                 : static_cast<double>(entry[kLedgerMisjudged]);
    Ends ends = by_time_ || by_sensor_
                    ? any_ends(ends_.stretches + (by_sensor_ ? entry[kLedgerEntries] : 0))
                    : ends_;
    // Each end lets through one hold at most, and each held pulse shows in an event.
    const auto held_beam = [&](uint64_t events) {
      return static_cast<double>(std::min(ends.stretches * overruns_.at_ends.size(), events)) *
             unrest_.arriving;
    };
    const uint64_t in_others =
        overruns_.show_hold()
            ? std::reduce(overruns_.at_ends.begin(), overruns_.at_ends.end()) - at_ends
            : 0;
    ends.skipped =
        std::min(static_cast<double>(entry[kLedgerSkippedBeam]),
                 ends_.skipped + (by_period_ && at_ends > 0 ? INFINITY : held_beam(in_others)));
    // A stamp that outlasts its window has neutrons that met a move in the next one.
    const double overtaken =
        outlasts_moves_ ? static_cast<double>(ends.stretches) * unrest_.arriving : 0;
    // A ledger does not say which of a slice's ends a missed pulse lies at.
    const double missed =
        static_cast<double>(std::min(ends.stretches, misses_.pulses) * misses_.longest) *
        unrest_.arriving;
    const uint64_t overran = entry[kLedgerOverrunsAtEnds] + entry[kLedgerOverrunsElsewhere];
    const double gained =
        missed > 0 && overran > 0 ? std::max(missed, held_beam(entry[kLedgerOverrunsAtEnds])) : 0;
    const double misplaced =
        std::min(misses_.misplaced, missed + static_cast<double>(overran) * unrest_.arriving) +
        sum_.beam_of_events(source_,
                            std::min(misses_.unjudged_misplaced, overran + misses_.unjudged));
    misjudged += sum_.beam_of_events(source_, ends.stretches * misses_.unjudged);
    ends.skipped += overtaken + missed;
    const double premature = sum_.premature_beam(
        source_, std::min(entry[kLedgerSlowAtEnds], overruns_.premature()), live, ends.stretches);
    const Upsets upsets{moved, overtaken + std::max(gained, held ? held_beam(at_ends) : 0),
                        misjudged, premature, misplaced};
    if (!by_period_) return leeway_of(live.surplus, ends, upsets);
    // All of a wavelength's events may be in no bin.
    if (entry[kLedgerWithoutPeriod] > entry[kLedgerEvents] / kEventsForEachStraggler)
      return {INFINITY, 0};
    // No stamp decides a period, so only the beam at the ends is in question, either way. But a
    // held event has no period if it passed the flipper after its stamp, and a wrong band gives
    // events the wrong side of a flip.
    double either =
        misjudged + (moved || held ? ends.flying_in + ends.flying_out : overtaken + gained);
    if (moved) either += 2 * static_cast<double>(unrest_.flips.loose()) * unrest_.flying;
    return {either + ends.skipped + misplaced, either + premature};
  }

 private:
  /// Of stretches that may begin and end anywhere.
  Ends any_ends(uint64_t stretches) const {
    const double flying = static_cast<double>(stretches) * unrest_.flying;
    return {stretches, flying, flying};
  }

  const Exposure& sum_;
  SourceIndex source_;
  const Unrest& unrest_;
  Overruns overruns_;
  Ends ends_;
  Misses misses_;
  bool stamps_ahead_;
  bool outlasts_moves_;
  bool by_period_ = false;
  bool by_time_ = false;
  bool by_sensor_ = false;
};

/// By slice, the one that differs from it only in having the first period.
std::vector<uint32_t> first_periods(const HistogramSpec& spec) {
  uint32_t periods = 1;
  uint32_t step = 1;
  for (const Axis& axis : spec.axes()) {
    if (is_of_pulse(axis)) step *= axis.bins;
    if (axis.quantity != Quantity::kPeriod) continue;
    periods = axis.bins;
    step = 1;
  }
  std::vector<uint32_t> firsts(slice_count(spec));
  for (uint32_t slice = 0; slice < firsts.size(); ++slice)
    firsts[slice] = slice - slice / step % periods * step;
  return firsts;
}

}  // namespace

std::vector<uint64_t> ledger_entry(const Live& live) {
  const double coarse = std::fmin(std::fmax(live.charge_uah, 0), kMostLedgerCharge) * kCoarseUnits;
  return {live.pulses,
          live.good_pulses,
          live.skipped,
          live.held,
          static_cast<uint64_t>(coarse),
          static_cast<uint64_t>(std::round((coarse - std::floor(coarse)) * kFineUnits))};
}

std::vector<uint64_t> ledger_entry(const Surplus& surplus) {
  std::vector<uint64_t> entry(kLedgerFields);
  write_steps(surplus.steps, kStepsSheet, entry);
  write_steps(surplus.passing, kPassingSheet, entry);
  return entry;
}

std::vector<uint64_t> ledger_entry(const Flight& flight, Pulse stamp) {
  std::vector<uint64_t> entry = ledger_entry(flight.surplus_at(stamp));
  entry.resize(std::max(entry.size(), size_t{kLedgerSkippedBeam} + 1));
  const Passage passage = flight.passage_at(stamp);
  const uint64_t geometry = flight.plan().geometry;
  // Whoever knows the sensor's values drops the entries that are none.
  entry[kLedgerIds] = entry[kLedgerEntries] = 1;
  entry[kLedgerGeometries] = geometry;
  entry[kLedgerSquaredGeometries] = geometry * geometry;
  entry[kLedgerMoved] = passage.moved ? 1 : 0;
  entry[kLedgerMisjudged] = static_cast<uint64_t>(passage.misjudged);
  entry[kLedgerSkippedBeam] = static_cast<uint64_t>(passage.skipped);
  return entry;
}

std::vector<Exposure> slices_of(const Instrument& instrument, const HistogramSpec& spec,
                                const Exposure& sum, const ReadStoredBins& read) {
  std::vector<Exposure> slices(slice_count(spec));
  if (slices.empty()) return slices;
  const uint32_t size = sheet_size(instrument, spec);
  std::vector<uint64_t> fields;
  std::span<const uint64_t> unread;
  const auto open_sheet = [&](uint32_t sheet) {
    fields.assign(size, 0);
    read(ledger_begin(instrument, spec) + sheet * size, fields);
    unread = fields;
    return std::ranges::any_of(fields, std::identity());
  };
  const auto next_entry = [&] {
    return std::exchange(unread, unread.subspan(kLedgerFields)).first(kLedgerFields);
  };
  open_sheet(0);
  const uint32_t sources = instrument.under(spec.makeup).counted_sources();
  for (Exposure& slice : slices) {
    while (slice.live.size() < sources) {
      const std::span<const uint64_t> entry = next_entry();
      const size_t source = slice.live.size();
      slice.live.push_back(live_in(entry));
      // It may have been lost from any slice.
      if (source < sum.live.size() && slice.live[source].pulses > 0)
        slice.live[source].lost_beam = sum.live[source].lost_beam;
      slice.tallies.push_back({.saved = entry[kLedgerCounts]});
    }
    set_whole(std::ranges::max(slice.live, {}, &Live::pulses), slice);
  }
  const uint32_t sheets = sheet_count(instrument, spec);
  if (sheets == 1) {
    if (!sum.unrest.geometry) return slices;
    for (Exposure& slice : slices) {
      for (Live& live : slice.live) live.leeway = Leeway{INFINITY, 0};
    }
    return slices;
  }
  const auto read_sheets = [&](uint32_t first, uint32_t end, auto steps) {
    for (uint32_t sheet = first; sheet < end && open_sheet(sheet); ++sheet) {
      for (Exposure& slice : slices) {
        for (Live& live : slice.live) {
          read_steps(next_entry(), sheet - first, live.surplus.*steps);
          live.surplus.trim();
        }
      }
    }
  };
  read_sheets(kStepsSheet, kPassingSheet, &Surplus::steps);
  read_sheets(kPassingSheet, sheets, &Surplus::passing);
  if (!sum.unrest.geometry) return slices;
  const std::vector<uint32_t> firsts = first_periods(spec);
  std::vector<UnrestEntry> unrest(slices.size() * sources);
  for (uint32_t sheet = 1; sheet < kStepsSheet && open_sheet(sheet); ++sheet) {
    for (size_t index = 0; index < unrest.size(); ++index) {
      UnrestEntry& entry = unrest[size_t{firsts[index / sources]} * sources + index % sources];
      for (uint32_t field = sheet * kLedgerFields; const uint64_t amount : next_entry())
        entry.at(field++) += amount;
    }
  }
  for (SourceIndex source = 0; source < sources; ++source) {
    const SliceJudge judge(spec, sum, source);
    for (size_t slice = 0; slice < slices.size(); ++slice) {
      Live& live = slices[slice].live[source];
      live.leeway = judge.leeway(live, unrest[size_t{firsts[slice]} * sources + source]);
    }
  }
  return slices;
}

void keep_only_sliced(const Instrument& instrument, std::span<const Exposure> slices,
                      Exposure& sum) {
  Live whole;
  for (const Exposure& slice : slices) whole += slice.whole();
  set_whole(whole, sum);
  sum.live.resize(instrument.sources.size());
  for (SourceIndex source = 0; source < instrument.sources.size(); ++source) {
    Live& live = sum.live[source];
    live.surplus = {};
    Leeway leeway;
    if (instrument.sources[source].has_events()) {
      const double lost_beam = live.lost_beam;
      live = {.spells = std::move(live.spells)};
      for (const Exposure& slice : slices) {
        const Live part = slice.of(source);
        live += part;
        leeway.below += part.leeway.value_or(Leeway()).below;
        leeway.above += part.leeway.value_or(Leeway()).above;
      }
      live.lost_beam = lost_beam;
    }
    if (sum.unrest.geometry) live.leeway = leeway;
  }
}

double sensor_value(const Frame& frame, const std::string& name, Pulse pulse) {
  const auto gaps = frame.sensor_gaps.find(name);
  if (gaps != frame.sensor_gaps.end() && contains(gaps->second, pulse)) return NAN;
  double value = NAN;
  for (const std::vector<Reading>* readings : {&frame.in_force, &frame.readings}) {
    for (const Reading& reading : *readings) {
      if (reading.name == name && reading.pulse <= pulse)
        value = reading.valid && !reading.of_other_sensor ? reading.value : NAN;
    }
  }
  return value;
}

ValueRange possible_values(const Frame& frame, const std::string& name, Pulse pulse) {
  const double value = sensor_value(frame, name, pulse);
  if (std::isnan(value)) return kAnyValue;
  const ValueRange own{value, value};
  const auto rivals = frame.rivals.find(name);
  return rivals == frame.rivals.end() ? own
                                      : own.with(rivals->second.values_in({pulse, pulse + 1}));
}

double sliced_value(const Frame& frame, const std::string& name, std::span<const double> edges,
                    Pulse pulse) {
  const auto [low, high] = possible_values(frame, name, pulse);
  return std::ranges::upper_bound(edges, low) == std::ranges::upper_bound(edges, high)
             ? sensor_value(frame, name, pulse)
             : NAN;
}

std::vector<Pulse> sensed_pulses(const Window& window) {
  std::vector<Pulse> pulses;
  for (const PulseInfo& info : window.pulses) pulses.push_back(info.pulse);
  if (pulses.empty()) pulses.push_back(window.begin);
  return pulses;
}

bool tells_of_sensor(const Frame& frame, const std::string& name) {
  return std::ranges::count(frame.in_force, name, &Reading::name) > 0 ||
         std::ranges::count(frame.readings, name, &Reading::name) > 0;
}

bool enters_bin(const Frame& frame, const std::string& name, std::span<const double> edges,
                Pulse pulse) {
  const auto bin_at = [&](Pulse one) {
    return std::ranges::upper_bound(edges, sliced_value(frame, name, edges, one));
  };
  // Skipped IDs go by the value at the first of them.
  const uint64_t skipped = std::countr_zero(frame.window.earlier.declared);
  const auto came_in_skip = [&](const Reading& reading) {
    return reading.name == name && reading.pulse + skipped > pulse;
  };
  // The frame lacks the rivals of the pulse before it. Those that are none in it have just come.
  const auto was_rival = [&](const Reading& reading) {
    return reading.name == name && reading.has_range() && reading.pulse == pulse &&
           std::ranges::upper_bound(edges, values_of(reading).high) != bin_at(pulse);
  };
  return bin_at(pulse) != bin_at(pulse - 1) ||
         (pulse == frame.window.begin && (std::ranges::any_of(frame.in_force, came_in_skip) ||
                                          std::ranges::any_of(frame.readings, was_rival)));
}

void note_stray(const NamedMotor& one, Frame& frame) {
  const Motor& motor = one.motor;
  const Window& window = frame.window;
  if (!motor.unwraps || (window.pulses.empty() && window.earlier.declared == 0)) return;
  std::vector<double> readings{sensor_value(frame, one.name, window.begin)};
  for (const Reading& reading : frame.readings) {
    if (reading.name == one.name)
      readings.push_back(reading.valid && !reading.of_other_sensor ? reading.value : NAN);
  }
  const bool is_known = !frame.sensor_gaps.contains(one.name) &&
                        std::ranges::all_of(readings, std::bind_front(can_follow, motor));
  // What is in flight set out under the reading before.
  if (const double before = sensor_value(frame, one.name, window.begin - 1);
      can_follow(motor, before)) {
    readings.push_back(before);
  }
  const auto [least, most] = is_known ? std::ranges::minmax(readings)
                                      : std::ranges::minmax_result<double>{-INFINITY, INFINITY};
  const bool of_band = motor.drives == Motor::Drives::kBandStart;
  const double unread = (of_band ? window.flight.plan().start : 0) / motor.scale - motor.offset;
  const double described = std::isnan(motor.position) ? unread : motor.position;
  const double off = std::max(most - described, described - least);
  if (off <= motor.tolerance) return;
  Stray stray{.source = one.source, .until = window.end};
  (of_band ? stray.band_start : stray.further_m) =
      of_band ? motor.value_at(most) : off * motor.scale;
  if (of_band && most - least > motor.tolerance) stray.changed_until = window.end;
  add_stray(frame.strays, one.name, stray);
}

}  // namespace halvard
