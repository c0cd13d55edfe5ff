#include "adapters/generator/emitter.hpp"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "adapters/generator/picture.hpp"
#include "model/instrument/geometry.hpp"
#include "model/instrument/pixels.hpp"

namespace halvard::generator {
namespace {

constexpr uint64_t kEventPurpose = 200;
constexpr int kQuantileBits = 13;
constexpr size_t kQuantiles = size_t{1} << kQuantileBits;
constexpr size_t kSpectrumSteps = 32768;
/// The far end of the powder pattern.
constexpr double kPatternReach = 3.94;
constexpr size_t kScoutLead = 32;
constexpr float kPromptNs = 50'000;

/// The longest flight time that is drawn, before the lattice stretches.
double frame_ns(const Instrument& instrument) {
  const auto stated = static_cast<double>(instrument.longest_flight_time.count());
  return std::min(stated > 0 ? stated : 1e9 / instrument.pulse_hz, 2e9) * 0.999 /
         Scene::kMostStretch;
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
  if (monitor_) {
    const Pixel pixel{0, static_cast<float>(frame_ns(scene.instrument()))};
    targets_.push_back(
        {0, make_slots({&pixel, 1}, {1}), quantiles_of(moderator_weights(kSpectrumSteps))});
  }
  const std::vector<uint32_t>& banks = scene.instrument().sources[source].banks;
  const double unit = banks.empty() ? 1 : pattern_unit(scene.instrument());
  for (const uint32_t bank : banks) targets_.push_back(make_bank(bank, unit));
}

Emitter::Target Emitter::make_bank(uint32_t bank, double unit) const {
  const Instrument& instrument = scene_.instrument();
  const std::vector<double> slowness = slownesses(instrument, bank, 1);
  const double reach =
      std::min(kPatternReach * unit, frame_ns(instrument) / std::ranges::max(slowness));
  std::vector<Pixel> pixels;
  for (const uint32_t id : pixel_ids(instrument.banks[bank])) {
    pixels.push_back({id, static_cast<float>(reach * slowness[pixels.size()])});
  }
  return {bank, make_slots(pixels, pixel_weights(scene_, bank)),
          quantiles_of(powder_weights(reach / unit, kSpectrumSteps))};
}

std::vector<Emitter::Slot> Emitter::make_slots(std::span<const Pixel> pixels,
                                               std::vector<double> weights) {
  std::vector<Slot> slots(pixels.size());
  std::vector<uint32_t> light;
  std::vector<uint32_t> heavy;
  for (uint32_t position = 0; position < pixels.size(); ++position) {
    slots[position].pixels = {pixels[position], pixels[position]};
    weights[position] *= static_cast<double>(pixels.size());
    (weights[position] < 1 ? light : heavy).push_back(position);
  }
  while (!light.empty() && !heavy.empty()) {
    const uint32_t taker = light.back();
    const uint32_t giver = heavy.back();
    light.pop_back();
    slots[taker].split = static_cast<uint32_t>(std::max(weights[taker], 0.0) * UINT32_MAX);
    slots[taker].pixels[1] = pixels[giver];
    weights[giver] -= 1 - weights[taker];
    if (weights[giver] < 1) {
      heavy.pop_back();
      light.push_back(giver);
    }
  }
  return slots;
}

void Emitter::draw(uint64_t index, Events& events) const {
  PulseRandom pulse_random({scene_.traffic().seed, kEventPurpose, source_, index});
  std::vector<size_t> counts;
  for (const Target& target : targets_) {
    counts.push_back(
        draw_count(monitor_ ? scene_.monitor_events(index)
                            : scene_.detector_events(index) * scene_.share_of_bank(target.bank),
                   pulse_random));
  }
  events.tofs_ns.resize(std::accumulate(counts.begin(), counts.end(), size_t{0}));
  events.pixels.resize(events.tofs_ns.size());
  const auto stretch = static_cast<float>(monitor_ ? Scene::kMostStretch : scene_.stretch(index));
  for (size_t target = 0, first = 0; target < targets_.size(); first += counts[target++]) {
    fill(targets_[target], stretch, PulseRandom({pulse_random.next()}),
         std::span(events.pixels).subspan(first, counts[target]),
         std::span(events.tofs_ns).subspan(first, counts[target]));
  }
  if (monitor_) events.pixels.clear();
}

void Emitter::fill(const Target& target, float stretch, PulseRandom pulse_random,
                   std::span<uint32_t> pixels, std::span<int32_t> tofs_ns) const {
  const Slot* const slots = target.slots.data();
  const uint64_t slot_count = target.slots.size();
  const float* const quantiles = target.quantiles.data();
  const auto slot_at = [&](uint64_t where) { return slots + (((where >> 32) * slot_count) >> 32); };
  // A large bank's slots do not fit the cache, so a copy of the dice runs ahead and fetches them.
  PulseRandom where_pulse_random({pulse_random.next()});
  PulseRandom scout = where_pulse_random;
  for (size_t step = 0; step < kScoutLead; ++step) scout.next();
  for (size_t event = 0; event < pixels.size(); ++event) {
    // A slot may lie across two cache lines.
    const Slot* const soon = slot_at(scout.next());
    __builtin_prefetch(&soon->split);
    __builtin_prefetch(&soon->pixels[1].longest_ns);
    const uint64_t where = where_pulse_random.next();
    const Slot& slot = *slot_at(where);
    const Pixel pixel = slot.pixels[static_cast<uint32_t>(where) >= slot.split ? 1 : 0];
    const uint64_t when = pulse_random.next();
    const float* const quantile = quantiles + (when >> (64 - kQuantileBits));
    const float between = static_cast<float>(static_cast<uint16_t>(when)) * 0x1p-16F;
    const float place = quantile[0] + between * (quantile[1] - quantile[0]);
    pixels[event] = pixel.id;
    tofs_ns[event] = static_cast<int32_t>(place * stretch * pixel.longest_ns);
  }
  // The flash comes first, as it does in time.
  const double prompt = scene_.traffic().prompt * static_cast<double>(pixels.size());
  const float flash_ns = std::min(kPromptNs, slots[0].pixels[0].longest_ns);
  for (int32_t& tof :
       tofs_ns.first(std::min(size_t(prompt + pulse_random.uniform()), pixels.size()))) {
    tof = static_cast<int32_t>(flash_ns * pulse_random.uniform() * pulse_random.uniform());
  }
}

}  // namespace halvard::generator
