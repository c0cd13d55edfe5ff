#include "formats/slices.hpp"

#include <cmath>

namespace halvard {
namespace {

// A charge is kept to 2^-50 uAh, in two parts that overflow in no run.
constexpr double kCoarseUnits = 0x1p20;
constexpr double kFineUnits = 0x1p30;
constexpr double kMostLedgerCharge = 1e12;

Live live_in(std::span<const uint64_t> entry) {
  const double coarse = static_cast<double>(entry[kLedgerCoarseCharge]) +
                        static_cast<double>(entry[kLedgerFineCharge]) / kFineUnits;
  return {.pulses = entry[kLedgerPulses],
          .good_pulses = entry[kLedgerGoodPulses],
          .charge_uah = coarse / kCoarseUnits,
          .skipped = entry[kLedgerSkipped],
          .held = entry[kLedgerHeld]};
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

std::vector<Exposure> slices_of(const Instrument& instrument, std::span<const uint64_t> ledger) {
  std::vector<Exposure> slices(ledger.size() / kLedgerFields / instrument.sources.size());
  for (Exposure& slice : slices) {
    while (slice.live.size() < instrument.sources.size()) {
      slice.live.push_back(live_in(ledger));
      slice.tallies.push_back({.saved = ledger[kLedgerCounts]});
      ledger = ledger.subspan(kLedgerFields);
    }
    const Live most = std::ranges::max(slice.live, {}, &Live::pulses);
    slice.pulses = most.pulses;
    slice.good_pulses = most.good_pulses;
    slice.charge_uah = most.charge_uah;
    slice.skipped = most.skipped;
    slice.held = most.held;
  }
  return slices;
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

std::vector<Pulse> sensed_pulses(const Window& window) {
  std::vector<Pulse> pulses;
  for (const PulseInfo& info : window.pulses) pulses.push_back(info.pulse);
  if (pulses.empty()) pulses.push_back(window.begin);
  return pulses;
}

std::optional<std::vector<double>> sensor_values(const Frame& frame, const std::string& name) {
  if (std::ranges::count(frame.in_force, name, &Reading::name) == 0 &&
      std::ranges::count(frame.readings, name, &Reading::name) == 0) {
    return std::nullopt;
  }
  std::vector<double> values;
  for (const Pulse pulse : sensed_pulses(frame.window))
    values.push_back(sensor_value(frame, name, pulse));
  return values;
}

}  // namespace halvard
