#include "gateway/divisors.hpp"

#include <algorithm>

#include "gateway/refusal.hpp"
#include "instrument/validate.hpp"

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

/// The amount that makes the sum of the sources' counts the sum of their rates.
template <class Amount>
double common_amount(const std::vector<SourceIndex>& sources, const Exposure& exposure,
                     Amount amount_of) {
  double most = 0;
  for (const SourceIndex source : sources) most = std::max(most, amount_of(exposure.of(source)));
  double counts = 0;
  double scaled = 0;
  for (const SourceIndex source : sources) {
    const double amount = amount_of(exposure.of(source));
    if (amount <= 0) continue;
    const auto own = static_cast<double>(exposure.tallies_of(source).counted());
    counts += own;
    scaled += own * (most / amount);
  }
  return scaled > 0 ? most * (counts / scaled) : most;
}

Json describe(const Instrument& instrument, const Divisor& divisor) {
  Json monitors = Json::object();
  for (const auto& [source, counts] : divisor.monitors) {
    monitors[instrument.sources[source].name] = counts;
  }
  return {{"seconds", divisor.seconds},
          {"charge_uah", divisor.charge_uah},
          {"monitors", std::move(monitors)}};
}

}  // namespace

Divisors divisors_of(const Instrument& instrument, const HistogramSpec& spec,
                     const Exposure& exposure) {
  const auto seconds = [&](const Live& live) { return live.seconds(instrument.pulse_hz); };
  const auto beam = [&](const Live& live) { return beam_of(live, exposure); };
  const std::vector<uint32_t> covered = banks_of(instrument, spec);
  Divisors divisors{std::vector<Divisor>(instrument.banks.size())};
  std::vector<SourceIndex> summed;
  for (SourceIndex source = 0; source < instrument.sources.size(); ++source) {
    const SourceSpec& from = instrument.sources[source];
    const Live live = exposure.of(source);
    bool adds = from.name == spec.monitor;
    for (const uint32_t bank : from.banks) {
      divisors.banks[bank] = divisor_of(instrument, exposure, seconds(live), beam(live));
      adds = adds || std::ranges::binary_search(covered, bank);
    }
    if (adds) summed.push_back(source);
  }
  divisors.summed = divisor_of(instrument, exposure, common_amount(summed, exposure, seconds),
                               common_amount(summed, exposure, beam));
  return divisors;
}

Json describe_divisors(const Instrument& instrument, const HistogramSpec& spec,
                       const Exposure& exposure) {
  bool all_live = true;
  for (SourceIndex source = 0; source < instrument.sources.size(); ++source) {
    all_live = all_live && (!instrument.sources[source].has_events() ||
                            exposure.of(source).pulses == exposure.pulses);
  }
  if (all_live) return {};
  const Divisors divisors = divisors_of(instrument, spec, exposure);
  Json banks = Json::object();
  for (size_t bank = 0; bank < instrument.banks.size(); ++bank) {
    banks[instrument.banks[bank].name] = describe(instrument, divisors.banks[bank]);
  }
  return {{"banks", std::move(banks)}, {"summed", describe(instrument, divisors.summed)}};
}

std::vector<double> divisors_for(const Normalisation& normalisation, const Instrument& instrument,
                                 const HistogramSpec& spec, const Exposure& exposure) {
  std::vector<double> amounts;
  if (!normalisation.by_charge && !normalisation.by_monitor) return amounts;
  Divisors divisors = divisors_of(instrument, spec, exposure);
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
