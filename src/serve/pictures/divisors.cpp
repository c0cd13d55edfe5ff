#include "serve/pictures/divisors.hpp"

#include <fmt/ranges.h>

#include <algorithm>

#include "model/instrument/histogram.hpp"
#include "model/instrument/slicing.hpp"
#include "pipeline/frames/summed_sources.hpp"
#include "serve/api/refusal.hpp"

namespace halvard::gateway {
namespace {

/// How much beam a source had: its charge, or its good pulses where timing states no charge.
double beam_of(const Live& live, const Exposure& exposure) {
  return exposure.charge_uah > 0 ? live.charge_uah : static_cast<double>(live.good_pulses);
}

Divisor divisor_of(const Instrument& instrument, const Exposure& exposure, double seconds,
                   double beam) {
  Divisor divisor{seconds, exposure.charge_uah > 0 ? beam : 0};
  for (SourceIndex source = 0; source < instrument.sources.size(); ++source) {
    if (instrument.sources[source].kind != SourceKind::kMonitor) continue;
    const double own = beam_of(exposure.of(source), exposure);
    const auto counts = static_cast<double>(exposure.tallies_of(source).counted());
    divisor.monitors[source] = own > 0 ? counts * (beam / own) : 0;
  }
  return divisor;
}

Json describe_divisor(const Instrument& instrument, const Divisor& divisor) {
  Json monitors = Json::object();
  for (const auto& [source, counts] : divisor.monitors) {
    monitors[instrument.sources[source].name] = counts;
  }
  return {{"seconds", divisor.seconds},
          {"charge_uah", divisor.charge_uah},
          {"monitors", std::move(monitors)}};
}

}  // namespace

Divisors divisors_of(const Instrument& instrument, const std::vector<SourceIndex>& summed,
                     const Exposure& exposure) {
  const auto seconds = [&](const Live& live) { return live.seconds(instrument.pulse_hz); };
  const auto beam = [&](const Live& live) { return beam_of(live, exposure); };
  Divisors divisors{std::vector<Divisor>(instrument.banks.size())};
  for (SourceIndex source = 0; source < instrument.sources.size(); ++source) {
    const Live live = exposure.of(source);
    for (const uint32_t bank : instrument.sources[source].banks) {
      divisors.banks[bank] = divisor_of(instrument, exposure, seconds(live), beam(live));
    }
  }

  const std::optional<double> common = common_amount(summed, exposure, beam);
  divisors.summed =
      divisor_of(instrument, exposure, common_amount(summed, exposure, seconds).value_or(0),
                 common.value_or(0));
  divisors.unequal = !common;
  return divisors;
}

Divisors divisors_of(const Instrument& instrument, const HistogramSpec& spec,
                     const Exposure& exposure) {
  const std::vector<SourceIndex> summed = sources_of(instrument, spec);
  Divisors divisors = divisors_of(instrument, summed, exposure);
  if (divisors.unequal && spec.axis && spec.groups_per_bank == 0) {
    std::vector<std::string> lives;
    for (const SourceIndex source : summed) {
      lives.push_back(fmt::format("{} for {}", instrument.sources[source].name,
                                  exposure.of(source).good_pulses));
    }
    divisors.refusal = fmt::format(
        "'{}' cannot be normalised, because it adds banks that were live for different good pulses "
        "({}); use a histogram with groups for each bank",
        spec.name, fmt::join(lives, ", "));
  }
  if (has_pulse_axis(spec)) {
    divisors.summed = divisor_of(instrument, exposure, 0, 0);
    std::ranges::fill(divisors.banks, divisors.summed);
    divisors.refusal = fmt::format(
        "'{}' cannot be normalised as a whole, because each of its slices has its own charge",
        spec.name);
  }
  return divisors;
}

Json describe_divisors(const Instrument& instrument, const HistogramSpec& spec,
                       const Exposure& exposure) {
  bool all_live = true;
  for (SourceIndex source = 0; source < instrument.sources.size(); ++source) {
    all_live = all_live && (!instrument.sources[source].has_events() ||
                            exposure.of(source).pulses == exposure.pulses);
  }
  if (all_live && !has_pulse_axis(spec)) return {};
  const Divisors divisors = divisors_of(instrument, spec, exposure);
  Json banks = Json::object();
  for (size_t bank = 0; bank < instrument.banks.size(); ++bank) {
    banks[instrument.banks[bank].name] = describe_divisor(instrument, divisors.banks[bank]);
  }
  return {{"banks", std::move(banks)},
          {"summed", describe_divisor(instrument, divisors.summed)},
          {"refusal", divisors.refusal.empty() ? Json() : Json(divisors.refusal)}};
}

std::vector<double> divisors_for(const Normalisation& normalisation, const Instrument& instrument,
                                 const HistogramSpec& spec, const Exposure& exposure) {
  std::vector<double> amounts;
  if (!normalisation.by_charge && !normalisation.by_monitor) return amounts;
  Divisors divisors = divisors_of(instrument, spec, exposure);
  if (!divisors.refusal.empty()) throw Refusal(Status::kConflict, "{}", divisors.refusal);
  if (spec.axis && spec.groups_per_bank == 0) divisors.banks = {divisors.summed};
  for (Divisor& divisor : divisors.banks) {
    amounts.push_back(normalisation.by_charge ? divisor.charge_uah
                                              : divisor.monitors[*normalisation.by_monitor]);
  }
  if (std::ranges::any_of(amounts, [](double amount) { return amount > 0; })) return amounts;
  throw Refusal(Status::kConflict, "these pulses have no {} to normalise by",
                normalisation.by_charge ? "proton charge" : "monitor counts");
}

}  // namespace halvard::gateway
