#include "serve/curves/rates.hpp"

#include <numeric>

#include "model/instrument/revision.hpp"

namespace halvard::gateway {
namespace {

Live monitor_live(const Counted& counted) {
  return counted.extent.exposure.of(counted.monitor.value());
}

/// A monitor's charge, or its good pulses where timing states no charge.
double monitor_beam(const Counted& counted) {
  const Live live = monitor_live(counted);
  return live.charge_uah > 0 ? live.charge_uah : static_cast<double>(live.good_pulses);
}

Uncertain total_of(const Counted& one, Inputs& inputs) {
  return Uncertain::counted(static_cast<double>(std::reduce(one.counts.begin(), one.counts.end())),
                            inputs.of_total(one));
}

Uncertain needed_total_of(const Counted& one, Inputs& inputs) {
  Uncertain sum = total_of(one, inputs);
  if (sum.value == 0) throw Error("'{}' has no counts in {}", one.spec.name, one.extent.name());
  return sum;
}

/// `flux` is that of `after`, a monitor behind the sample. Where that monitor had nothing of the
/// empty beam, as when frames overlap there, the incident spectrum stands in for its own.
void fill_in_untold(const Counted& after, const MonitorPair& empty_beam, Inputs& inputs,
                    std::vector<Uncertain>& flux) {
  const Counted& before = empty_beam.before;
  Uncertain share = total_of(after, inputs);
  share.divide(needed_total_of(before, inputs));
  const size_t first = inputs.of_counts(before);
  for (size_t bin = 0; bin < flux.size(); ++bin) {
    if (empty_beam.after.counts[bin] > 0 || before.counts[bin] == 0) continue;
    flux[bin] = Uncertain::counted(static_cast<double>(before.counts[bin]), first + bin);
    flux[bin].multiply(share);
  }
}

/// Multiplies each bin of the flux by one monitor's rate over the other's. The ratio over all
/// wavelengths stands in where the other has no count, or `also_below`, which the result goes over.
void apply_ratio(const Counted& above, const Counted& below, const Counted& also_below,
                 Inputs& inputs, std::vector<Uncertain>& flux) {
  Uncertain overall = needed_total_of(above, inputs);
  overall.divide(needed_total_of(below, inputs));
  const size_t first_above = inputs.of_counts(above);
  const size_t first_below = inputs.of_counts(below);
  const double doubt = monitor_live(above).doubt_by(monitor_live(below));
  if (doubt > kMostBeamDoubt) {
    throw Error("'{}' and '{}' may have seen too different a beam in {} for a transmission",
                above.spec.name, below.spec.name, above.extent.name());
  }
  Uncertain beams{1};
  if (doubt > 0) beams.terms.push_back({inputs.of_doubts(above), doubt});
  beams.scale(monitor_beam(below) / monitor_beam(above));
  for (size_t bin = 0; bin < flux.size(); ++bin) {
    flux[bin].multiply(beams);
    if (below.counts[bin] == 0 || also_below.counts[bin] == 0) {
      flux[bin].multiply(overall);
      continue;
    }
    flux[bin].multiply(
        Uncertain::counted(static_cast<double>(above.counts[bin]), first_above + bin));
    flux[bin].divide(Uncertain::counted(static_cast<double>(below.counts[bin]), first_below + bin));
  }
}

}  // namespace

std::string events_of(const Counted& counted) {
  const HistogramSpec& spec = counted.spec;
  uint64_t sum = 0;
  for (const Bytes& part : {encode(spec.axes()), encode(spec.region), encode(counted.counts)})
    sum = checksum(part.span(), sum);
  return fmt::format("{} {} {} {}", counted.extent.name(), counted.extent.exposure.good_pulses,
                     spec.monitor, sum);
}

size_t Inputs::take(const std::string& what, const Counted& counted) {
  const auto [found, is_new] = firsts_.try_emplace(
      fmt::format("{} {} {}", what, counted.extent.name(), counted.counts.size()), size_);
  if (is_new) size_ += counted.counts.size();
  return found->second;
}

size_t Inputs::of_counts(const Counted& counted) {
  return take("counts " + events_of(counted), counted);
}

size_t Inputs::of_total(const Counted& counted) {
  return take("total " + events_of(counted), counted);
}

size_t Inputs::of_doubts(const Counted& counted) {
  return take("doubt " + events_of(counted), counted);
}

size_t Inputs::of_divisors(const Counted& counted) {
  return take(fmt::format("monitor {} {}", counted.monitor.value(), counted.monitor_total()),
              counted);
}

Rates::Rates(const Instrument& first, const Ingredients::Term& term,
             const std::optional<MonitorPair>& empty_beam, Inputs& inputs,
             const FindAcceptance& find_acceptance) {
  for (const Measurement& one : term) {
    Run& run = runs_.emplace_back(Run{&one.detectors, inputs.of_counts(one.detectors)});
    if (one.detectors.monitor) run.divisors_input = inputs.of_divisors(one.detectors);
    run.is_in_divisor = one.detectors.monitor &&
                        one.detectors.monitor == first.find_source(one.detectors.spec.monitor);
    if (!one.detectors.doubts.empty() || one.flux)
      run.doubts_input = inputs.of_doubts(one.detectors);
    if (!one.detectors.unjoined.empty())
      run.weighed = weigh_by_ki_over_kf(one.detectors, revised(first, one.detectors.parts).energy);
    if (!one.flux) continue;
    run.acceptance = find_acceptance(one);
    run.flux_counts = one.flux->monitor_total();
    run.flux_doubt = monitor_live(*one.flux).doubt_by(monitor_live(*one.flux));
    size_t input = inputs.of_counts(*one.flux);
    for (const uint64_t counts : one.flux->counts)
      run.flux.push_back(Uncertain::counted(static_cast<double>(counts), input++));
    if (!empty_beam) continue;
    const Counted& empty = empty_beam->after;
    if (one.transmission) {
      apply_ratio(one.transmission->after, one.transmission->before, empty, inputs, run.flux);
    } else {
      fill_in_untold(*one.flux, *empty_beam, inputs, run.flux);
    }
    apply_ratio(empty_beam->before, empty, empty, inputs, run.flux);
  }
}

Uncertain Rates::Run::counts_in(size_t cell) const {
  const auto counts = static_cast<double>(detectors->counts[cell]);
  if (is_in_divisor && counts > 0) {
    // They rise with the whole, and their part of it is binomial.
    const double whole = std::fmax(detectors->divisors[cell], counts);
    return {counts,
            {{divisors_input + cell, counts / std::sqrt(whole)},
             {counts_input + cell, std::sqrt(counts * (1 - counts / whole))}}};
  }
  if (weighed.empty()) return Uncertain::counted(counts, counts_input + cell);
  return {weighed[cell].sum, {{counts_input + cell, std::sqrt(weighed[cell].variance)}}};
}

void Rates::Run::add_exposure(uint32_t row, uint32_t column, Uncertain& exposure) const {
  const size_t cell = size_t{row} * detectors->tile.columns + column;
  const double divisor = detectors->divisors[cell];
  // Counts that have no exposure must not pass for another run's.
  if (!(divisor > 0)) return exposure.add({detectors->counts[cell] > 0 ? NAN : 0});
  double doubt = detectors->doubts.empty() ? 0 : detectors->doubts[cell] / divisor;
  if (!detectors->monitor) {
    if (doubt > 0) exposure.terms.push_back({doubts_input + cell, divisor * doubt});
    return exposure.add({divisor});
  }
  double amount = divisor;
  double relative_variance = 1 / std::min(divisor, detectors->monitor_total());
  if (acceptance) {
    // The cell may have had only some of the pulses that the spectrum is of.
    const double share = divisor / flux_counts;
    if (share != 1) doubt += flux_doubt * (1 + doubt);
    const std::span<const double> solid_angles = acceptance->of(row, column);
    amount = 0;
    for (size_t bin = 0; bin < flux.size(); ++bin) {
      if (solid_angles[bin] == 0) continue;
      exposure.add(flux[bin], share * solid_angles[bin]);
      amount += flux[bin].value * share * solid_angles[bin];
    }
    relative_variance = std::max(0.0, relative_variance - 1 / flux_counts);
  } else {
    exposure.value += divisor;
  }
  exposure.terms.push_back({divisors_input + cell, amount * std::sqrt(relative_variance)});
  if (doubt > 0) exposure.terms.push_back({doubts_input + cell, amount * doubt});
}

Uncertain Rates::at(uint32_t row, uint32_t column) const {
  Uncertain counts;
  Uncertain exposure;
  for (const Run& run : runs_) {
    const Tile& tile = run.detectors->tile;
    const uint32_t own_row = tile.rows > 1 ? row : 0;
    counts.add(run.counts_in(size_t{own_row} * tile.columns + column));
    run.add_exposure(own_row, column, exposure);
  }
  if (!runs_.empty()) counts.divide(exposure);
  return counts;
}

}  // namespace halvard::gateway
