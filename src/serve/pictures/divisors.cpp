#include "serve/pictures/divisors.hpp"

#include <fmt/ranges.h>

#include <algorithm>
#include <ranges>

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
    if (!instrument.sources[source].is_monitor()) continue;
    const double own = beam_of(exposure.of(source), exposure);
    const auto counts = static_cast<double>(exposure.tallies_of(source).counted());
    divisor.monitors[source] = own > 0 ? counts * (beam / own) : 0;
    if (own == 0 && beam > 0) divisor.blind.insert(source);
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
          {"beam_doubt", divisor.beam_doubt},
          {"monitor_doubt", divisor.monitor_doubt()},
          {"monitors", std::move(monitors)}};
}

/// By its charge or by a monitor like it.
bool has_any_rate(const Live& live) {
  return std::min(live.beam_doubt(), live.doubt_by(live)) <= kMostBeamDoubt;
}

std::string cause_of_doubt(const Exposure& exposure, SourceIndex source) {
  if (exposure.tallies_of(source).stamps_ahead())
    return "many of its times are negative, so it is not known which pulses' charge made its "
           "events";
  if (exposure.of(source).lost_beam > 0) return "a part of its events is written off";
  Live with_fixed_lags = exposure.of(source);
  with_fixed_lags.leeway.reset();
  const char* cause = "the beam differed between the start and the end of these pulses";
  if (exposure.unrest.moved) {
    cause = "the band or a detector's distance changed, or was not known, around these pulses";
  } else if (with_fixed_lags.misses.pulses > 0 && with_fixed_lags.beam_doubt() <= kMostBeamDoubt) {
    cause = "its times show that a readout missed a pulse and kept its last stamp";
  } else if (with_fixed_lags.misses.unjudged > 0 &&
             with_fixed_lags.beam_doubt() <= kMostBeamDoubt) {
    cause = "so many of its few events outlast their pulse that a readout may have missed one";
  } else if (with_fixed_lags.beam_doubt() <= kMostBeamDoubt) {
    cause =
        "a readout may have held its stamp through skipped, vetoed or empty pulses at an end of "
        "these pulses";
  }
  return fmt::format(
      "{}, and neutrons fly for more than one; take more pulses, or reduce the run with a filter",
      cause);
}

}  // namespace

void Divisor::doubt(const Exposure& exposure, SourceIndex source) {
  const Live live = exposure.of(source);
  beam_doubt = std::max(beam_doubt, live.beam_doubt());
  for (const SourceIndex monitor : monitors | std::views::keys)
    monitor_doubts[monitor] =
        std::max(monitor_doubts[monitor], live.doubt_by(exposure.of(monitor)));
}

double Divisor::monitor_doubt() const {
  return monitor_doubts.empty() ? 0 : std::ranges::max(monitor_doubts | std::views::values);
}

void Divisor::withhold(double none) {
  if (beam_doubt > kMostBeamDoubt) charge_uah = none;
  for (const auto& [monitor, doubt] : monitor_doubts) {
    if (doubt > kMostBeamDoubt) monitors[monitor] = none;
  }
}

std::vector<Divisor*> all_of(Divisors& divisors) {
  std::vector<Divisor*> all{&divisors.summed};
  for (Divisor& bank : divisors.banks) all.push_back(&bank);
  return all;
}

Divisor divisor_of(const Instrument& instrument, const std::vector<SourceIndex>& summed,
                   const Exposure& exposure) {
  const auto seconds = [&](const Live& live) { return live.seconds(instrument.pulse_hz); };
  const auto beam = [&](const Live& live) { return beam_of(live, exposure); };
  const std::optional<double> common = common_amount(summed, exposure, beam);
  Divisor divisor =
      divisor_of(instrument, exposure, common_amount(summed, exposure, seconds).value_or(0),
                 common.value_or(0));
  divisor.unequal = !common;
  for (const SourceIndex source : summed) divisor.doubt(exposure, source);
  return divisor;
}

Divisors divisors_of(const Instrument& instrument, const std::vector<SourceIndex>& summed,
                     const Exposure& exposure) {
  Divisors divisors{std::vector<Divisor>(instrument.banks.size()),
                    divisor_of(instrument, summed, exposure)};
  for (SourceIndex source = 0; source < instrument.sources.size(); ++source) {
    if (instrument.sources[source].banks.empty()) continue;
    const Divisor own = divisor_of(instrument, {source}, exposure);
    for (const uint32_t bank : instrument.sources[source].banks) divisors.banks[bank] = own;
  }
  return divisors;
}

Divisors divisors_of(const Instrument& instrument, const HistogramSpec& spec,
                     const Exposure& exposure) {
  const std::vector<SourceIndex> summed = sources_of(instrument, spec);
  Divisors divisors = divisors_of(instrument, summed, exposure);
  if (divisors.summed.unequal && spec.axis && spec.groups_per_bank == 0) {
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
  for (Divisor* divisor : all_of(divisors)) divisor->withhold(0);
  const auto has_rate = [&](SourceIndex source) { return has_any_rate(exposure.of(source)); };
  if (!summed.empty() && std::ranges::none_of(summed, has_rate)) {
    divisors.refusal = fmt::format("'{}' cannot be normalised, because {}", spec.name,
                                   cause_of_doubt(exposure, summed.front()));
  }
  if (has_pulse_axis(spec)) {
    for (Divisor* divisor : all_of(divisors)) *divisor = divisor_of(instrument, exposure, 0, 0);
    divisors.refusal = fmt::format(
        "'{}' cannot be normalised as a whole, because each of its slices has its own charge",
        spec.name);
  }
  return divisors;
}

Json describe_divisors(const Instrument& instrument, const HistogramSpec& spec,
                       const Exposure& exposure) {
  bool all_live = true;
  Divisor any = divisor_of(instrument, exposure, 0, 0);
  for (SourceIndex source = 0; source < instrument.sources.size(); ++source) {
    if (instrument.sources[source].absent || !instrument.sources[source].has_events()) continue;
    all_live = all_live && exposure.of(source).pulses == exposure.pulses;
    any.doubt(exposure, source);
  }
  if (all_live && std::max(any.beam_doubt, any.monitor_doubt()) <= kMostBeamDoubt &&
      !has_pulse_axis(spec))
    return {};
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
  if (normalisation.by_charge && divisors.summed.beam_doubt > kMostBeamDoubt) {
    for (const SourceIndex source : sources_of(instrument, spec)) {
      if (!has_any_rate(exposure.of(source))) {
        throw Refusal(Status::kConflict, "{} has no rate, because {}",
                      instrument.sources[source].name, cause_of_doubt(exposure, source));
      }
    }
    throw Refusal(Status::kConflict,
                  "the pulses in use had too uneven a part of these pulses' charge to normalise by "
                  "it; take more pulses, or a monitor");
  }
  if (normalisation.by_monitor &&
      divisors.summed.monitor_doubts[*normalisation.by_monitor] > kMostBeamDoubt) {
    throw Refusal(Status::kConflict,
                  "the monitor may have seen too different a beam in these pulses to normalise by "
                  "it; take more pulses, or the charge");
  }
  throw Refusal(Status::kConflict, "these pulses have no {} to normalise by",
                normalisation.by_charge ? "proton charge" : "monitor counts");
}

}  // namespace halvard::gateway
