#include "adapters/generator/beamline.hpp"

#include <cmath>
#include <functional>
#include <map>
#include <numbers>
#include <numeric>

#include "adapters/generator/emitter.hpp"
#include "base/error.hpp"
#include "model/instrument/band.hpp"
#include "model/instrument/pixels.hpp"
#include "model/instrument/solid_angles.hpp"

namespace halvard::generator {
namespace {

constexpr uint64_t kScatteringPurpose = 300;
constexpr double kMonitorEfficiency = 1e-3;
/// Each takes over a kilobyte.
constexpr uint32_t kMaxSampledPixels = 1U << 19;

size_t poisson(double mean, PulseRandom& random) {
  const auto exponential = [&] { return -std::log1p(-random.uniform()); };
  if (mean > 200) {
    const double radius = std::sqrt(2 * mean * exponential());
    return std::lround(mean + radius * std::cos(2 * std::numbers::pi * random.uniform()));
  }
  size_t count = 0;
  while ((mean -= exponential()) > 0) ++count;
  return count;
}

using VisitLine = std::function<void(uint32_t id, double flight_path_m, const Line&)>;

void visit_lines(const Instrument& instrument, const Sample& sample, const SourceSpec& source,
                 uint32_t period, const VisitLine& visit) {
  if (source.kind == SourceKind::kMonitor) {
    for (Line line : sample.at_monitor(source.flight_path_m)) {
      line.chance *= kMonitorEfficiency;
      visit(0, source.flight_path_m, line);
    }
  }
  for (const uint32_t number : source.banks) {
    const Bank& bank = instrument.banks[number];
    const BankGeometry geometry(instrument, number);
    const SolidAngles solid_angles(bank, geometry);
    if (!solid_angles.has_area())
      throw Error("a sample needs bank '{}' to be at least 2 pixels wide and high", bank.name);
    uint32_t position = 0;
    for (const uint32_t id : pixel_ids(bank)) {
      const PixelGeometry pixel = geometry.at(position);
      const double solid_angle = solid_angles.of(position++);
      if (std::isnan(solid_angle))
        throw Error("a sample needs the pixels of bank '{}' to lie in even rows and columns",
                    bank.name);
      for (const Line& line : sample.at_pixel(pixel, solid_angle, period))
        visit(id, pixel.flight_path_m, line);
    }
  }
}

}  // namespace

Beamline::Beamline(const Instrument& instrument, const Sample& sample)
    : periods_(sample.periods()) {
  if (pixel_count(instrument) > kMaxSampledPixels)
    throw Error("a sample can be played on at most {} pixels", kMaxSampledPixels);
  for (const SourceSpec& source : instrument.sources)
    receivers_.push_back(make_receiver(instrument, sample, source));
  if (!(yield_ > 0)) throw Error("no neutron from this sample reaches a detector or a monitor");
}

Beamline::Receiver Beamline::make_receiver(const Instrument& instrument, const Sample& sample,
                                           const SourceSpec& source) {
  const Band* band = band_of(instrument, source);
  Receiver receiver{.wrap_ns = band != nullptr ? 1e9 / instrument.pulse_hz : INT32_MAX};
  const double flipper_m = band != nullptr ? band->period_distance_m.value_or(0) : 0;
  std::map<std::pair<uint32_t, uint32_t>, std::pair<std::vector<Cell>, std::vector<double>>> found;
  double total = 0;
  for (uint32_t period = 0; period < periods_; ++period) {
    const auto add = [&](uint32_t id, double flight_path_m, const Line& line) {
      total += line.chance;
      receiver.flipper_share += line.chance * std::min(1.0, flipper_m / flight_path_m);
      const double stretch_ns = line.of_lattice ? line.flight_ns : 0;
      const double first_ns = std::max(0.0, line.flight_ns - line.half_width_ns);
      const double last_ns =
          line.flight_ns + line.half_width_ns + (Scene::kMostStretch - 1) * stretch_ns;
      for (auto lag = static_cast<uint32_t>(first_ns / receiver.wrap_ns);
           lag * receiver.wrap_ns < last_ns && lag < RecentPulses::kLags; ++lag) {
        auto& [cells, chances] = found[{lag, period}];
        cells.push_back({id, static_cast<float>(line.flight_ns - lag * receiver.wrap_ns),
                         static_cast<float>(line.half_width_ns), static_cast<float>(stretch_ns)});
        chances.push_back(line.chance);
      }
    };
    visit_lines(instrument, sample, source, period, add);
  }
  for (auto& [key, its] : found) {
    auto& [cells, chances] = its;
    const double chance = std::reduce(chances.begin(), chances.end());
    for (double& one : chances) one /= chance;
    receiver.arrivals.push_back(
        {key.first, key.second, chance, alias_slots<Cell>(cells, std::move(chances))});
  }
  if (total > 0) receiver.flipper_share /= total;
  yield_ += total;
  return receiver;
}

void Beamline::add_events(const Scene& scene, const Receiver& receiver, const Arrivals& arrivals,
                          uint64_t origin, PulseRandom& random, Events& events) const {
  const double neutrons = scene.neutrons(origin) * scene.instrument().band.value_or(Band()).stride;
  const auto stretch = static_cast<float>(scene.stretch(origin) - 1);
  size_t left = poisson(neutrons * arrivals.chance, random);
  size_t kept = events.tofs_ns.size();
  events.pixels.resize(kept + left);
  events.tofs_ns.resize(kept + left);
  const auto slot_at = [&](uint64_t where) {
    return &arrivals.slots[((where >> 32) * arrivals.slots.size()) >> 32];
  };
  // The slots do not fit the cache, so a copy of the dice runs ahead and fetches them.
  PulseRandom places({random.next()});
  PulseRandom scout = places;
  for (int lead = 0; lead < 32; ++lead) scout.next();
  for (; left > 0; --left) {
    const auto* const soon = slot_at(scout.next());
    __builtin_prefetch(&soon->split);
    __builtin_prefetch(&soon->items[1].stretch_ns);
    const uint64_t where = places.next();
    const auto& slot = *slot_at(where);
    const Cell& cell = slot.items[static_cast<uint32_t>(where) >= slot.split ? 1 : 0];
    const uint64_t when = random.next();
    const int32_t triangle =
        static_cast<int32_t>(when >> 40) - static_cast<int32_t>(when & 0xffffff);
    const double time_ns = cell.time_ns + stretch * cell.stretch_ns +
                           static_cast<float>(triangle) * 0x1p-24F * cell.half_width_ns;
    if (time_ns < 0 || time_ns >= receiver.wrap_ns) continue;
    if (periods_ > 1) {
      const double passed = (arrivals.lag + time_ns / receiver.wrap_ns) * receiver.flipper_share;
      if (period(origin + static_cast<uint64_t>(passed)) != arrivals.period) continue;
    }
    events.pixels[kept] = cell.id;
    events.tofs_ns[kept++] = static_cast<int32_t>(time_ns);
  }
  events.pixels.resize(kept);
  events.tofs_ns.resize(kept);
}

void Beamline::draw(const Scene& scene, SourceIndex source, uint64_t index, Pulse first,
                    Events& events) const {
  const Band band = scene.instrument().band.value_or(Band());
  PulseRandom random({scene.traffic().seed, kScatteringPurpose, source, index});
  events.pixels.clear();
  events.tofs_ns.clear();
  for (const Arrivals& arrivals : receivers_[source].arrivals) {
    if (arrivals.lag <= index && id_of(first + index - arrivals.lag) % band.stride == band.phase)
      add_events(scene, receivers_[source], arrivals, index - arrivals.lag, random, events);
  }
  if (scene.instrument().sources[source].kind == SourceKind::kMonitor) events.pixels.clear();
}

}  // namespace halvard::generator
