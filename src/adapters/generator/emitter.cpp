#include "adapters/generator/emitter.hpp"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <utility>

#include "adapters/generator/picture.hpp"
#include "model/instrument/band.hpp"
#include "model/instrument/geometry.hpp"
#include "model/instrument/histogram.hpp"
#include "model/instrument/pixels.hpp"

namespace halvard::generator {
namespace {

constexpr uint64_t kEventPurpose = 200;
constexpr size_t kQuantiles = 8192;
constexpr size_t kSpectrumSteps = 32768;
/// The far end of the powder pattern.
constexpr double kPatternReach = 3.94;
constexpr double kLineWidthNs = 15'000;
/// The energy of the sample's level, as a part of a spectrometer's fixed energy.
constexpr double kLevel = 0.4;
constexpr float kPromptNs = 50'000;

/// The longest flight time that is drawn, before the lattice stretches.
double frame_ns(const Instrument& instrument) {
  const auto stated = static_cast<double>(instrument.longest_flight_time.count());
  return std::min(stated > 0 ? stated : 1e9 / instrument.pulse_hz, 2e9) * 0.999 /
         Scene::kMostStretch;
}

/// Of a neutron that leaves this part of the fixed energy in the sample.
double inelastic_flight_ns(const Instrument& instrument, const PixelGeometry& pixel, double part) {
  const auto [incident, final] = instrument.energy;
  const double before = incident > 0 ? incident : final * (1 + part);
  const double after = incident > 0 ? incident * (1 - part) : final;
  return 1000 * (instrument.moderator_distance_m * std::sqrt(kEnergyFactor / before) +
                 pixel.l2_m * std::sqrt(kEnergyFactor / after));
}

/// When the slowest neutron that the choppers let through arrives.
double band_end_ns(const Instrument& instrument, const Band& band, double flight_path_m) {
  const double next_ns =
      slowness_of(band.start) * flight_path_m + band.stride * 1e9 / instrument.pulse_hz;
  return band.end ? std::min(next_ns, slowness_of(*band.end) * flight_path_m) : next_ns;
}

/// Its flights lie within one period, as they would under a band from 0.
bool is_short_spectrometer(const Instrument& instrument) {
  const auto has_paths = [&](const Bank& bank) { return has_flight_paths(instrument, bank); };
  return instrument.energy && instrument.close_delay == Duration() &&
         std::ranges::all_of(instrument.banks, has_paths);
}

/// Nanoseconds of flight for each angstrom, at every `stride`th pixel of a bank.
std::vector<double> slownesses(const Instrument& instrument, uint32_t bank, uint32_t stride) {
  const BankGeometry geometry(instrument, bank);
  std::vector<double> all;
  for (uint32_t position = 0; position < instrument.banks[bank].pixels(); position += stride) {
    const double difc = geometry.at(position).difc;
    all.push_back(difc > 0 ? 1000 * difc : frame_ns(instrument) / kPatternReach);
  }
  return all;
}

/// The angstroms in a unit of the powder pattern: 1, unless the instrument could not see that.
double pattern_unit(const Instrument& instrument) {
  double least = HUGE_VAL;
  double most = 0;
  for (uint32_t bank = 0; bank < instrument.banks.size(); ++bank) {
    const double reach = frame_ns(instrument) / std::ranges::max(slownesses(instrument, bank, 61));
    least = std::min(least, reach / kPatternReach);
    most = std::max(most, reach / kPatternReach);
  }
  return least > 2 ? least : (most < 0.5 ? most : 1);
}

std::vector<float> quantiles_of(const std::vector<double>& weights) {
  std::vector<double> sums(weights.size());
  std::partial_sum(weights.begin(), weights.end(), sums.begin());
  std::vector<float> quantiles;
  for (size_t quantile = 0; quantile <= kQuantiles; ++quantile) {
    const double wanted = sums.back() * static_cast<double>(quantile) / kQuantiles;
    const size_t step = std::ranges::lower_bound(sums, wanted) - sums.begin();
    const double short_by = weights[step] > 0 ? (sums[step] - wanted) / weights[step] : 0;
    quantiles.push_back(static_cast<float>((step + 1 - short_by) / weights.size()));
  }
  return quantiles;
}

/// A whole number with this mean, and about a Poisson spread if the mean allows.
size_t draw_count(double mean, PulseRandom& pulse_random) {
  const double spread = std::min(std::sqrt(mean), mean / 3);
  return static_cast<size_t>(mean + spread * pulse_random.bell() + pulse_random.uniform());
}

}  // namespace

Emitter::Emitter(const Scene& scene, SourceIndex source)
    : scene_(scene),
      source_(source),
      monitor_(scene.instrument().sources[source].kind == SourceKind::kMonitor) {
  if (scene.beamline() != nullptr) return;
  const SourceSpec& spec = scene.instrument().sources[source];
  if (const Band* stated = band_of(scene.instrument(), spec)) {
    band_ = *stated;
  } else if (!monitor_ && is_short_spectrometer(scene.instrument())) {
    band_.emplace();
  }
  if (const std::optional<Band>& band = band_) {
    for (const uint32_t bank : spec.banks) targets_.push_back(make_chopped_bank(bank, *band));
    if (!monitor_) return;
    const double longest_ns = std::max(slowness_of(4) * spec.flight_path_m,
                                       band_end_ns(scene.instrument(), *band, spec.flight_path_m));
    const Pixel pixel{0, static_cast<float>(longest_ns)};
    Target& target = targets_.emplace_back(Target{0, alias_slots<Pixel>({&pixel, 1}, {1}),
                                                  quantiles_of(moderator_weights(kSpectrumSteps))});
    target.passbands = {passband_of(target, *band, pixel, spec.flight_path_m)};
    return;
  }
  if (monitor_) {
    const Pixel pixel{0, static_cast<float>(frame_ns(scene.instrument()))};
    tables_.emplace_back(alias_slots<Pixel>({&pixel, 1}, {1}),
                         quantiles_of(moderator_weights(kSpectrumSteps)));
  }
  const std::vector<uint32_t>& banks = scene.instrument().sources[source].banks;
  const double unit = banks.empty() ? 1 : pattern_unit(scene.instrument());
  for (const uint32_t bank : banks) tables_.push_back(make_bank(bank, unit));
}

EventTable Emitter::make_bank(uint32_t bank, double unit) const {
  const Instrument& instrument = scene_.instrument();
  const std::vector<double> slowness = slownesses(instrument, bank, 1);
  const double reach =
      std::min(kPatternReach * unit, frame_ns(instrument) / std::ranges::max(slowness));
  std::vector<Pixel> pixels;
  for (const uint32_t id : pixel_ids(instrument.banks[bank])) {
    pixels.push_back({id, static_cast<float>(reach * slowness[pixels.size()])});
  }
  return {alias_slots<Pixel>(pixels, pixel_weights(scene_, bank)),
          quantiles_of(powder_weights(reach / unit, kSpectrumSteps))};
}

Emitter::Target Emitter::make_chopped_bank(uint32_t bank, const Band& band) {
  const BankGeometry geometry(scene_.instrument(), bank);
  Target target{.bank = bank,
                .quantiles = quantiles_of(powder_weights(kPatternReach, kSpectrumSteps))};
  std::vector<Pixel> pixels;
  for (const uint32_t id : pixel_ids(scene_.instrument().banks[bank])) {
    const auto position = static_cast<uint32_t>(pixels.size());
    const PixelGeometry pixel = geometry.at(position);
    const auto longest_ns =
        static_cast<float>(pixel.difc > 0 ? 1000 * pixel.difc * kPatternReach : 1);
    pixels.push_back({position, longest_ns});
    target.passbands.push_back(passband_of(target, band, {id, longest_ns}, pixel.flight_path_m));
    if (!scene_.instrument().energy) continue;
    target.passbands.back().lines_ns = {inelastic_flight_ns(scene_.instrument(), pixel, 0),
                                        inelastic_flight_ns(scene_.instrument(), pixel, kLevel)};
  }
  target.slots = alias_slots<Pixel>(pixels, pixel_weights(scene_, bank));
  return target;
}

Emitter::Passband Emitter::passband_of(const Target& target, const Band& band, Pixel pixel,
                                       double flight_path_m) {
  const Instrument& instrument = scene_.instrument();
  // Rounding a time to whole nanoseconds must not take it out of the band.
  const double earliest_ns = slowness_of(band.start) * flight_path_m + 2;
  const double latest_ns = band_end_ns(instrument, band, flight_path_m) - 2;
  const auto lag_of = [&](double flight_ns) {
    return static_cast<uint32_t>(
        std::clamp<double>(flight_ns * instrument.pulse_hz / 1e9, 0, RecentPulses::kLags));
  };
  least_lag_ = std::min(least_lag_, lag_of(earliest_ns));
  most_lag_ = std::max(most_lag_, lag_of(latest_ns));
  const auto quantile_at = [&](double flight_ns) {
    const auto above = std::ranges::upper_bound(target.quantiles, flight_ns / pixel.longest_ns);
    return std::min<double>(static_cast<double>(above - target.quantiles.begin()), kQuantiles);
  };
  return {pixel.id, earliest_ns, latest_ns,
          std::max(quantile_at(earliest_ns / Scene::kMostStretch) - 1, 0.0),
          quantile_at(latest_ns)};
}

double Emitter::draw_flight(const Target& target, Pixel pixel, double stretch,
                            PulseRandom& pulse_random) {
  const Passband& pass = target.passbands[pixel.id];
  const double background_ns =
      pass.earliest_ns + pulse_random.uniform() * (pass.latest_ns - pass.earliest_ns);
  const double chance = pulse_random.uniform();
  if (pass.lines_ns[0] > 0)
    return chance < 0.1 ? background_ns
                        : pass.lines_ns[chance < 0.7 ? 0 : 1] + kLineWidthNs * pulse_random.bell();
  const double along = pass.first_quantile + chance * (pass.last_quantile - pass.first_quantile);
  const size_t below = std::min(static_cast<size_t>(along), kQuantiles - 1);
  const float* const quantile = &target.quantiles[below];
  const double drawn_ns =
      (quantile[0] + (along - static_cast<double>(below)) * (quantile[1] - quantile[0])) * stretch *
      pixel.longest_ns;
  // Beyond the end of the pattern there is only background.
  const bool is_of_pattern = background_ns < pixel.longest_ns && drawn_ns >= pass.earliest_ns &&
                             drawn_ns <= pass.latest_ns;
  return is_of_pattern ? drawn_ns : background_ns;
}

void Emitter::add_arrivals(uint64_t index, uint32_t lag, double strength, Events& events) const {
  const double period_ns = 1e9 / scene_.instrument().pulse_hz;
  const double stretch = monitor_ ? 1 : scene_.stretch(index);
  PulseRandom pulse_random({scene_.traffic().seed, kEventPurpose, source_, index});
  for (const Target& target : targets_) {
    const double mean = mean_events(target.bank, index);
    for (size_t left = draw_count(strength * mean, pulse_random); left > 0; --left) {
      const uint64_t where = pulse_random.next();
      const Slot& slot = target.slots[((where >> 32) * target.slots.size()) >> 32];
      const Pixel pixel = slot.items[static_cast<uint32_t>(where) >= slot.split ? 1 : 0];
      const Passband& pass = target.passbands[pixel.id];
      const double flight_ns = draw_flight(target, pixel, stretch, pulse_random);
      if (flight_ns < pass.earliest_ns || flight_ns > pass.latest_ns) continue;
      const double tof_ns = flight_ns - lag * period_ns;
      if (tof_ns < 0 || tof_ns >= period_ns) continue;
      events.pixels.push_back(pass.id);
      events.tofs_ns.push_back(static_cast<int32_t>(tof_ns));
    }
  }
}

void Emitter::draw_chopped(const Band& band, uint64_t index, Events& events, Pulse first) const {
  events.pixels.clear();
  events.tofs_ns.clear();
  for (uint32_t lag = least_lag_; lag <= std::min<uint64_t>(most_lag_, index); ++lag) {
    if (id_of(first + index - lag) % band.stride == band.phase)
      add_arrivals(index - lag, lag, band.stride, events);
  }
  if (monitor_) events.pixels.clear();
}

double Emitter::mean_events(uint32_t bank, uint64_t index) const {
  return monitor_ ? scene_.monitor_events(index)
                  : scene_.detector_events(index) * scene_.share_of_bank(bank, index);
}

void Emitter::draw(uint64_t index, Events& events, Pulse first) const {
  const Drawing drawing(*this, index, first);
  drawing.take(0, drawing.size(), events);
}

Emitter::Drawing::Drawing(const Emitter& emitter, uint64_t index, Pulse first) : emitter_(emitter) {
  const Scene& scene = emitter.scene_;
  if (const Beamline* beamline = scene.beamline()) {
    beamline->draw(scene, emitter.source_, index, first, drawn_);
  } else if (emitter.band_) {
    emitter.draw_chopped(*emitter.band_, index, drawn_, first);
  }
  size_ = drawn_.tofs_ns.size();
  stretch_ = static_cast<float>(emitter.monitor_ ? Scene::kMostStretch : scene.stretch(index));
  PulseRandom pulse_random({scene.traffic().seed, kEventPurpose, emitter.source_, index});
  const std::vector<uint32_t>& banks = scene.instrument().sources[emitter.source_].banks;
  for (size_t table = 0; table < emitter.tables_.size(); ++table) {
    const size_t events =
        draw_count(emitter.mean_events(emitter.monitor_ ? 0 : banks[table], index), pulse_random);
    const double prompt = scene.traffic().prompt * static_cast<double>(events);
    const auto flash_events = static_cast<size_t>(prompt + pulse_random.uniform());
    parts_.push_back({events, flash_events, pulse_random.next()});
    size_ += events;
  }
}

void Emitter::Drawing::take(size_t first, size_t count, Events& events) const {
  events.tofs_ns.resize(count);
  events.pixels.resize(count);
  if (parts_.empty() && count > 0) {
    std::copy_n(&drawn_.tofs_ns[first], count, events.tofs_ns.begin());
    if (!drawn_.pixels.empty()) std::copy_n(&drawn_.pixels[first], count, events.pixels.begin());
  }
  for (size_t table = 0, done = 0; table < parts_.size(); ++table) {
    const Part& part = parts_[table];
    const size_t skipped = std::min(first, part.events);
    const size_t wanted = std::min(part.events - skipped, count - done);
    const std::span tofs_ns = std::span(events.tofs_ns).subspan(done, wanted);
    emitter_.tables_[table].fill(part.key, stretch_, skipped,
                                 std::span(events.pixels).subspan(done, wanted), tofs_ns);
    const float flash_ns = std::min(kPromptNs, emitter_.tables_[table].any_longest_ns());
    for (size_t at = skipped; at < std::min(part.flash_events, skipped + wanted); ++at) {
      PulseRandom flash({kEventPurpose, part.key, at});
      tofs_ns[at - skipped] = static_cast<int32_t>(flash_ns * flash.uniform() * flash.uniform());
    }
    first -= skipped;
    done += wanted;
  }
  if (emitter_.monitor_) events.pixels.clear();
}

}  // namespace halvard::generator
