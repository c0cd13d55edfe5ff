#include "adapters/generator/scene.hpp"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "adapters/generator/pulse_random.hpp"

namespace halvard::generator {
namespace {

enum Purpose : uint64_t { kStrength = 1, kTrip, kVeto, kNoise };

/// The beam trips once in each cycle, but not in its first third.
constexpr double kTripCycleSeconds = 30;
constexpr double kTripSeconds = 0.5;
constexpr double kEmptyChance = 1.0 / 150;
constexpr double kVetoChance = 1.0 / 100;
constexpr double kBurstsPerSecond = 2;
constexpr double kBeamMicroamps = 1400;
constexpr double kMonitorShare = 0.005;

constexpr double kColdKelvin = 280;
constexpr double kHotKelvin = 400;
constexpr double kRampSeconds = 60;

/// Goes from 0 up to 1 and down again, for ever.
double ramp(double seconds) {
  return 1 - std::abs(std::fmod(seconds / kRampSeconds, 2) - 1);
}

/// The generator moves nothing.
double reading_as_described(const Instrument& instrument, const Motor& motor) {
  using enum Motor::Drives;
  if (!std::isnan(motor.position)) return motor.position;
  double value = motor.drives == kIncidentEnergy ? instrument.energy.incident : 0;
  if (motor.drives == kBandStart) value = instrument.band.value_or(Band()).start;
  if (motor.drives <= kPhi) value = instrument.goniometer[static_cast<size_t>(motor.drives)];
  return value / motor.scale - motor.offset;
}

}  // namespace

Scene::Scene(const Instrument& instrument, const Traffic& traffic, std::optional<uint64_t> pulses)
    : instrument_(instrument), traffic_(traffic) {
  for (size_t rank = 1; rank <= instrument.banks.size(); ++rank) {
    total_weight_ += weights_.emplace_back(std::pow(rank, -traffic.skew));
  }
  // Trips and empty pulses must not lower the mean rate, so the other pulses make up for them.
  constexpr uint64_t kMostSampled = 1'000'000;
  const uint64_t sampled = std::min(pulses.value_or(kMostSampled), kMostSampled);
  double total = 0;
  for (uint64_t index = 0; index < sampled; ++index) total += strength(index);
  const double scale = total > 0 ? traffic.rate * seconds(sampled) / total : 0;
  if (!traffic.sample.empty()) {
    const Sample sample(instrument, traffic.sample, traffic.angle);
    neutron_scale_ = scale / beamline_.emplace(instrument, sample).yield();
  }

  const auto monitors = static_cast<double>(
      std::ranges::count(instrument.sources, SourceKind::kMonitor, &SourceSpec::kind));
  const double detectors = instrument.banks.empty() ? 0 : 1;
  if (detectors + monitors == 0) return;
  detector_scale_ = scale / (detectors + kMonitorShare * monitors);
  monitor_scale_ = detector_scale_ * kMonitorShare;
}

uint32_t Scene::hot_bank(uint64_t index) const {
  const size_t banks = instrument_.banks.size();
  if (traffic_.hot_bank_seconds == 0 || banks == 0) return static_cast<uint32_t>(banks / 3);
  // It leaps far, and still visits every bank.
  size_t leap = banks / 3 + 1;
  while (std::gcd(leap, banks) != 1) ++leap;
  const auto moves = static_cast<uint64_t>(seconds(index) / traffic_.hot_bank_seconds);
  return static_cast<uint32_t>((banks / 3 + moves % banks * leap) % banks);
}

double Scene::share_of_bank(uint32_t bank, uint64_t index) const {
  const auto others = static_cast<double>(instrument_.banks.size() - 1);
  if (others == 0) return 1;
  const double narrow = traffic_.hot_pixel + traffic_.hot_strip;
  const double usual = narrow + (1 - narrow) * 2 / (others + 2);
  const double hot = std::max(traffic_.hot_bank.value_or(usual), narrow);
  const uint32_t hottest = hot_bank(index);
  return bank == hottest ? hot : (1 - hot) * weights_[bank] / (total_weight_ - weights_[hottest]);
}

double Scene::strength(uint64_t index) const {
  const double cycles = seconds(index) / kTripCycleSeconds;
  const double trip =
      (1 + 1.8 * PulseRandom({traffic_.seed, kTrip, uint64_t(cycles)}).uniform()) / 3;
  const double since_trip = (cycles - std::floor(cycles) - trip) * kTripCycleSeconds;
  PulseRandom pulse_random({traffic_.seed, kStrength, index});
  if (pulse_random.uniform() < kEmptyChance || (since_trip >= 0 && since_trip < kTripSeconds))
    return 0;
  const bool burst =
      pulse_random.uniform() < std::min(kBurstsPerSecond / instrument_.pulse_hz, 0.1);
  return (1 + 0.01 * pulse_random.bell()) * (burst ? traffic_.burst : 1);
}

PulseInfo Scene::pulse(uint64_t index) const {
  PulseRandom pulse_random({traffic_.seed, kVeto, index});
  PulseInfo info{.charge_uah = strength(index) * kBeamMicroamps / 3600 / instrument_.pulse_hz};
  if (pulse_random.uniform() < kVetoChance) info.veto_bits = 1U << (pulse_random.next() % 3);
  if (beamline_) {
    info.charge_uah = neutrons(index) / Beamline::kNeutronsPerMicroampHour;
    info.period = beamline_->period(index);
  }
  return info;
}

double Scene::stretch(uint64_t index) const {
  return 1 + (kMostStretch - 1) * ramp(seconds(index));
}

std::vector<Reading> Scene::readings(SourceIndex source, uint64_t index) const {
  const double now = seconds(index);
  std::vector<Reading> readings;
  uint64_t position = 0;
  for (const Sensor& sensor : instrument_.sources[source].sensors) {
    PulseRandom pulse_random({traffic_.seed, kNoise, source, ++position, index});
    double each_second = 1;
    double value = 10.0 * position + std::sin(now / 7 + position) + 0.02 * pulse_random.bell();
    if (sensor.motor) {
      value = reading_as_described(instrument_, *sensor.motor);
    } else if (sensor.unit == "K") {
      each_second = 10;
      value = kColdKelvin + (kHotKelvin - kColdKelvin) * ramp(now) + 0.02 * pulse_random.bell();
    } else if (sensor.unit == "T") {
      each_second = 2;
      value = 0.5 * std::fmod(std::floor(now / 15), 8) + 0.001 * pulse_random.bell();
    }
    const auto interval = std::max<uint64_t>(1, std::llround(instrument_.pulse_hz / each_second));
    if (index == 0 || (index + position) % interval == 0) {
      readings.push_back({.name = sensor.name, .value = std::round(value * 1000) / 1000});
    }
  }
  return readings;
}

}  // namespace halvard::generator
