#include "serve/curves/rates.hpp"

#include "model/instrument/histogram.hpp"
#include "model/instrument/revision.hpp"

namespace halvard::gateway {
namespace {

/// Over more counts than this, a plain quotient is off by under 0.1%, and under a thirtieth of its
/// error. It is then left as other programs give it.
constexpr double kFewCounts = 1000;
/// Of a cell's exposure. The bound that is compared with this is seldom reached.
constexpr double kMostUnresolved = 0.03;

Live monitor_live(const Counted& counted) {
  return counted.extent.exposure.of(counted.monitor.value());
}

/// A monitor's charge, or its good pulses where timing states no charge.
double monitor_beam(const Counted& counted) {
  const Live live = monitor_live(counted);
  return live.charge_uah > 0 ? live.charge_uah : static_cast<double>(live.good_pulses);
}

Uncertain needed_total_of(const Counted& one, Inputs& inputs) {
  const double sum = Stretch{0, one.counts.size()}.counts_of(one);
  if (sum == 0) throw Error("'{}' has no counts in {}", one.spec.name, one.extent.name());
  return Uncertain::counted(sum, inputs.of_total(one));
}

/// A monitor's counts, as inputs.
struct Spectrum {
  Spectrum(const Counted& its_counts, Inputs& inputs)
      : counted(its_counts), first(inputs.of_counts(counted)) {}

  Uncertain within(Stretch bins) const {
    Uncertain sum;
    for (size_t bin = bins.begin; bin < bins.end; ++bin) {
      if (counted.counts[bin] > 0)
        sum.add(Uncertain::counted(static_cast<double>(counted.counts[bin]), first + bin));
    }
    return sum;
  }

  const Counted& counted;
  size_t first;
};

/// What makes a ratio of two monitors' counts one of their rates.
Uncertain ratio_of_beams(const Counted& above, const Counted& below, Inputs& inputs) {
  const double doubt = monitor_live(above).doubt_by(monitor_live(below));
  if (doubt > kMostBeamDoubt) {
    throw Error("'{}' and '{}' may have seen too different a beam in {} for a transmission",
                above.spec.name, below.spec.name, above.extent.name());
  }
  Uncertain beams{1};
  if (doubt > 0) beams.terms.push_back({inputs.of_doubts(above), doubt});
  beams.scale(monitor_beam(below) / monitor_beam(above));
  return beams;
}

/// The run's `flux` is of the monitor behind the sample. Within a stretch, the empty beam's
/// incident spectrum says how that divides among the bins. Where the empty beam's other monitor has
/// nothing, as when frames overlap there, the mean over all wavelengths stands in.
std::vector<Flux> by_own_transmission(const Measurement& one, const MonitorPair& empty_beam,
                                      Inputs& inputs) {
  const Spectrum after(one.flux.value(), inputs);
  const Spectrum empty_before(empty_beam.before, inputs);
  const Spectrum empty_after(empty_beam.after, inputs);
  const Uncertain before_total = needed_total_of(empty_beam.before, inputs);
  const Uncertain empty_total = needed_total_of(empty_beam.after, inputs);
  const Uncertain own_total =
      Uncertain::counted(Stretch{0, after.counted.counts.size()}.counts_of(after.counted),
                         inputs.of_total(after.counted));
  const Uncertain beams = ratio_of_beams(empty_beam.before, empty_beam.after, inputs);
  std::vector<Flux> all;
  for (const Stretch bins : stretches_of(one, empty_beam)) {
    Flux& flux = all.emplace_back(Flux{bins, &empty_beam.before, empty_before.first});
    if (const Uncertain below = empty_after.within(bins); below.value > 0) {
      flux.factor = inputs.factor(after.within(bins), below);
    } else if (bins.counts_of(empty_beam.before) > 0) {
      flux.factor = inputs.factor(own_total, empty_total);
    } else {
      flux = {bins, &after.counted, after.first, inputs.factor(before_total, empty_total)};
    }
    flux.factor.multiply(beams);
  }
  return all;
}

/// The run's `flux` is of the incident monitor. The means over all wavelengths stand in where a
/// monitor that is divided by has nothing.
std::vector<Flux> by_other_runs_transmission(const Measurement& one, const MonitorPair& empty_beam,
                                             Inputs& inputs) {
  const MonitorPair& measured = one.transmission.value();
  const std::array<Spectrum, 4> spectra{{{measured.after, inputs},
                                         {measured.before, inputs},
                                         {empty_beam.before, inputs},
                                         {empty_beam.after, inputs}}};
  std::array<Uncertain, 4> totals;
  std::ranges::transform(spectra, totals.begin(), [&](const Spectrum& spectrum) {
    return needed_total_of(spectrum.counted, inputs);
  });
  Uncertain beams = ratio_of_beams(measured.after, measured.before, inputs);
  beams.multiply(ratio_of_beams(empty_beam.before, empty_beam.after, inputs));
  const Spectrum own(one.flux.value(), inputs);
  std::vector<Flux> all;
  for (const Stretch bins : stretches_of(one, empty_beam)) {
    std::array<Uncertain, 4> counts;
    std::ranges::transform(spectra, counts.begin(),
                           [&](const Spectrum& spectrum) { return spectrum.within(bins); });
    auto& [after, before, empty_before, empty_after] = counts;
    if (empty_after.value == 0) {
      counts = totals;
    } else if (before.value == 0) {
      std::tie(after, before) = std::tie(totals[0], totals[1]);
    }
    Flux& flux = all.emplace_back(Flux{bins, &own.counted, own.first, beams});
    flux.factor.multiply(inputs.factor(after, empty_after));
    flux.factor.multiply(inputs.factor(empty_before, before));
  }
  return all;
}

std::vector<Flux> flux_of(const Measurement& one, const std::optional<MonitorPair>& empty_beam,
                          Inputs& inputs) {
  const Counted& own = one.flux.value();
  if (!empty_beam) return {{{0, own.counts.size()}, &own, inputs.of_counts(own)}};
  std::vector<Flux> all = one.transmission ? by_other_runs_transmission(one, *empty_beam, inputs)
                                           : by_own_transmission(one, *empty_beam, inputs);
  const std::vector<double> edges = bin_edges(own.spec.axis.value());
  for (Flux& flux : all) flux.coarseness = flux.bins.coarseness(empty_beam->before, edges);
  return all;
}

/// What a cell's exposure would be off by, at most, if the transmission fell from one and a half
/// times its mean to half of it within the stretch. It is 0 if the cell has all bins alike.
double unevenness(const Flux& flux, std::span<const double> solid_angles, double taken) {
  const double mean = taken / flux.bins.counts_of(*flux.spectrum);
  double sum = 0;
  for (size_t bin = flux.bins.begin; bin < flux.bins.end; ++bin)
    sum += std::abs(solid_angles[bin] - mean) * static_cast<double>(flux.spectrum->counts[bin]);
  return sum / 2;
}

}  // namespace

std::string events_of(const Counted& counted) {
  const HistogramSpec& spec = counted.spec;
  uint64_t sum = 0;
  for (const Bytes& part :
       {encode(spec.axes_and_cuts()), encode(spec.region), encode(counted.counts)})
    sum = checksum(part.span(), sum);
  return fmt::format("{} {} {} {}", counted.extent.name(), counted.extent.exposure.good_pulses,
                     spec.monitor, sum);
}

size_t Inputs::take(const std::string& what, const Counted& counted) {
  const auto [found, is_new] = firsts_.try_emplace(
      fmt::format("{} {} {}", what, counted.extent.name(), counted.counts.size()), scratch_.size());
  if (is_new) {
    scratch_.resize(scratch_.size() + counted.counts.size());
    is_doubt_.resize(scratch_.size(), what.starts_with("doubt"));
  }
  return found->second;
}

double Inputs::covariance(const Uncertain& one, const Uncertain& other, bool with_doubts) const {
  for (const auto& [input, shift] : one.terms) scratch_[input] += shift;
  double sum = 0;
  if (&one == &other) {
    // Squares of sums, so that what cancels gives exactly 0.
    for (const auto& [input, shift] : one.terms) {
      const double whole = std::exchange(scratch_[input], 0);
      if (with_doubts || !is_doubt_[input]) sum += whole * whole;
    }
    return sum;
  }
  for (const auto& [input, shift] : other.terms) {
    if (with_doubts || !is_doubt_[input]) sum += shift * scratch_[input];
  }
  for (const auto& [input, shift] : one.terms) scratch_[input] = 0;
  return sum;
}

double Inputs::doubt_of(const Uncertain& value) const {
  double sum = 0;
  for (const auto& [input, shift] : value.terms) sum += is_doubt_[input] ? std::abs(shift) : 0;
  return sum;
}

double Inputs::error_of(const Uncertain& value) const {
  return std::sqrt(covariance(value, value, /*with_doubts=*/true));
}

// Beale's estimator of a ratio. It leaves a part of a whole, and a number over itself, as they are.
Uncertain Inputs::divide(Uncertain above, const Uncertain& below, double least_shrunk) const {
  const double squared = below.value * below.value;
  const double variance = covariance(below, below);
  // No whole number of counts is on this limit, so rounding decides nothing.
  const bool is_few = variance * (kFewCounts + 0.5) > squared;
  const double shared = is_few ? covariance(above, below) : 0;
  above.divide(below);
  if (!is_few) return above;
  const double least = squared / (squared + variance);
  const double value = above.value * least + shared / (squared + variance);
  const double shrunk = above.value != 0 ? std::clamp(value / above.value, least, 1.0) : least;
  above.scale(shrunk * std::max(shrunk, least_shrunk));
  above.value = value;
  return above;
}

// The first-order error is too large by the square of what the value was. That ends at about 4
// counts, or a divisor that is all noise would give no error.
Uncertain Inputs::quotient(Uncertain above, const Uncertain& below) const {
  return divide(std::move(above), below, 0.8);
}

Uncertain Inputs::factor(Uncertain above, const Uncertain& below) const {
  return divide(std::move(above), below, 1);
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

size_t Inputs::of_exposures(const Counted& counted) {
  return take("exposure " + events_of(counted), counted);
}

size_t Inputs::of_choices(const Counted& counted) {
  return take("doubt of choice " + events_of(counted), counted);
}

size_t Inputs::of_divisors(const Counted& counted) {
  return take(fmt::format("monitor {} {}", counted.monitor.value(), counted.monitor_total()),
              counted);
}

Rates::Rates(const Instrument& first, const Ingredients::Term& term,
             const std::optional<MonitorPair>& empty_beam, Inputs& inputs,
             const FindAcceptance& find_acceptance)
    : inputs_(inputs) {
  for (const Measurement& one : term) {
    Run& run = runs_.emplace_back(Run{&one.detectors, inputs.of_counts(one.detectors)});
    run.is_in_divisor = one.detectors.monitor &&
                        one.detectors.monitor == first.find_source(one.detectors.spec.monitor);
    if (one.stack) {
      run.stack = one.stack.get();
      run.divisors_input = inputs.of_exposures(one.detectors);
      run.doubts_input = inputs.of_doubts(one.detectors);
      continue;
    }
    if (one.detectors.monitor) run.divisors_input = inputs.of_divisors(one.detectors);
    if (!one.detectors.doubts.empty() || one.flux)
      run.doubts_input = inputs.of_doubts(one.detectors);
    if (!one.detectors.unjoined.empty())
      run.weighed = weigh_by_ki_over_kf(one.detectors, revised(first, one.detectors.parts).energy);
    if (!one.flux) continue;
    run.acceptance = find_acceptance(one);
    run.flux_counts = one.flux->monitor_total();
    run.flux_doubt = monitor_live(*one.flux).doubt_by(monitor_live(*one.flux));
    run.flux = flux_of(one, empty_beam, inputs);
    std::vector<uint64_t> spectrum;
    for (const Flux& flux : run.flux) {
      std::ranges::copy(
          std::span(flux.spectrum->counts).first(flux.bins.end).subspan(flux.bins.begin),
          std::back_inserter(spectrum));
    }
    run.slopes = run.acceptance->slopes_of(spectrum);
  }
  // A part of a whole has no bias.
  if (std::ranges::none_of(runs_, &Run::is_in_divisor)) choices_ = choose_by_monitor(term);
  if (!choices_.empty()) choices_input_ = inputs.of_choices(term.front().detectors);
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

bool Rates::Unresolved::tell(SharpEdges& edges, double counts, double exposure) const {
  const double part = sum / exposure;
  if (!(part > kMostUnresolved && part * part * counts > 1)) return false;
  if (edges.spectrum == nullptr) edges.spectrum = spectrum;
  if (edges.spectrum->spec.axis == spectrum->spec.axis)
    edges.bins = {std::min(edges.bins.begin, bin), std::max(edges.bins.end, bin + 1)};
  ++edges.cells;
  return true;
}

void Rates::Unresolved::add(double part, const Counted& its_spectrum, size_t its_bin) {
  sum += part;
  if (part > most) *this = {sum, part, &its_spectrum, its_bin};
}

void Rates::Run::add_exposure(uint32_t row, uint32_t column, Uncertain& exposure, Unresolved& sharp,
                              Unresolved& hidden, Blur& blur) const {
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
  double of_slopes = 0;
  if (acceptance) {
    // The cell may have had only some of the pulses that the spectrum is of.
    const double share = divisor / flux_counts;
    if (share != 1) doubt += flux_doubt * (1 + doubt);
    const std::span<const double> solid_angles = acceptance->of(row, column);
    const std::span<const float> leanings = acceptance->leaning_of(row, column);
    amount = 0;
    for (const Flux& one : flux) {
      const auto& [bins, spectrum, first_input, factor, coarseness] = one;
      double sum = 0;
      for (size_t bin = bins.begin; bin < bins.end; ++bin) {
        if (solid_angles[bin] == 0 || spectrum->counts[bin] == 0) continue;
        const auto counts = static_cast<double>(spectrum->counts[bin]);
        const double neutrons =
            share * (solid_angles[bin] * counts + leanings[bin] * slopes[bin].rise);
        const double leaning = share * factor.value * std::abs(leanings[bin]);
        of_slopes += leaning * slopes[bin].doubt;
        // A cell that has one end of a bin is 4 times its leaning away from having all evenly.
        sharp.add(4 * leaning * slopes[bin].roughness, *spectrum, bin);
        hidden.add(4 * leaning * slopes[bin].hidden, *spectrum, bin);
        sum += neutrons;
        exposure.terms.push_back({first_input + bin, neutrons * factor.value / std::sqrt(counts)});
      }
      if (sum > 0) exposure.add(factor, sum);
      if (sum > 0 && coarseness > 0)
        blur.uneven += coarseness * share * unevenness(one, solid_angles, sum / share);
      blur.flux += sum;
      amount += sum * factor.value;
    }
    relative_variance = std::max(0.0, relative_variance - 1 / flux_counts);
  } else {
    exposure.value += divisor;
  }
  exposure.terms.push_back({divisors_input + cell, amount * std::sqrt(relative_variance)});
  if (const double off = amount * doubt + of_slopes; off > 0)
    exposure.terms.push_back({doubts_input + cell, off});
}

void Rates::Run::add_stacked(size_t cell, Fraction& parts) const {
  const StackedCell& own = stack->cells[cell];
  const double spread = std::sqrt(own.exposure_variance);
  // The counts vary with the exposure by so much, and otherwise by themselves.
  const double shared = spread > 0 ? own.covariance / spread : 0;
  const double alone = std::sqrt(std::max(own.counts_variance - shared * shared, 0.0));
  parts.counts.add({own.counts, {{counts_input + cell, alone}, {divisors_input + cell, shared}}});
  parts.exposure.add(
      {own.exposure, {{divisors_input + cell, spread}, {doubts_input + cell, own.doubt}}});
  if (!stack->spectrum) return;
  parts.sharp.add(own.sharp.sum, *stack->spectrum, own.sharp.bin);
  parts.hidden.add(own.hidden.sum, *stack->spectrum, own.hidden.bin);
}

Rates::Fraction Rates::parts_at(uint32_t row, uint32_t column) const {
  Fraction parts;
  for (const Run& run : runs_) {
    const Tile& tile = run.detectors->tile;
    const uint32_t own_row = tile.rows > 1 ? row : 0;
    const size_t cell = size_t{own_row} * tile.columns + column;
    if (run.stack != nullptr) {
      run.add_stacked(cell, parts);
      continue;
    }
    parts.counts.add(run.counts_in(cell));
    run.add_exposure(own_row, column, parts.exposure, parts.sharp, parts.hidden, parts.blur);
  }
  return parts;
}

Uncertain Rates::at(uint32_t row, uint32_t column) {
  auto [counts, exposure, sharp, hidden, blur] = parts_at(row, column);
  if (blur.uneven > 0 && blur.uneven > kMostUnresolved * blur.flux) {
    ++cells_in_wide_;
    return {NAN};
  }
  if (!sharp.tell(sharp_edges_, counts.value, exposure.value))
    hidden.tell(hidden_edges_, counts.value, exposure.value);
  if (runs_.empty()) return counts;
  Uncertain rate = inputs_.quotient(std::move(counts), exposure);
  if (choices_.empty() || std::isnan(rate.value)) return rate;
  const size_t cell =
      (size_t{row} * runs_.front().detectors->tile.columns + column) % choices_.size();
  const auto [factor, error] = choices_[cell];
  if (std::isnan(factor)) ++weak_cells_;
  rate.scale(factor);
  if (error > 0) rate.terms.push_back({choices_input_ + cell, rate.value * error / factor});
  return rate;
}

void Rates::add_to(std::span<StackedCell> cells) const {
  const auto add_unresolved = [](const Unresolved& more, StackedCell::Unresolved& all) {
    all.sum += static_cast<float>(more.sum);
    if (more.most > all.most)
      all = {all.sum, static_cast<float>(more.most), static_cast<uint32_t>(more.bin)};
  };
  const uint32_t columns = runs_.front().detectors->tile.columns;
  for (uint32_t at = 0; at < cells.size(); ++at) {
    // A scan has no transmission, and so no blur.
    const auto [counts, exposure, sharp, hidden, blur] = parts_at(at / columns, at % columns);
    StackedCell& cell = cells[at];
    cell.counts += counts.value;
    cell.exposure += exposure.value;
    cell.counts_variance += inputs_.covariance(counts, counts);
    cell.exposure_variance += inputs_.covariance(exposure, exposure);
    cell.covariance += inputs_.covariance(counts, exposure);
    cell.doubt += inputs_.doubt_of(exposure);
    add_unresolved(sharp, cell.sharp);
    add_unresolved(hidden, cell.hidden);
  }
}

}  // namespace halvard::gateway
