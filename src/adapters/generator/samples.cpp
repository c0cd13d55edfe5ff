#include "adapters/generator/samples.hpp"

#include <algorithm>
#include <cmath>
#include <complex>
#include <map>
#include <numbers>
#include <numeric>

#include "adapters/generator/scene.hpp"
#include "base/error.hpp"
#include "model/instrument/band.hpp"
#include "model/instrument/histogram.hpp"
#include "model/instrument/spelling.hpp"

namespace halvard::generator {
namespace {

using std::numbers::pi;

constexpr double kBraggHalfWidth = 0.004;
constexpr double kChopperHalfWidthNs = 25'000;
constexpr double kSphereRadius = 60;
constexpr double kFilmThickness = 300;
/// Scattering length densities, in 1/angstrom squared.
constexpr double kSubstrateDensity = 2.07e-6;
constexpr double kNickelDensity = 9.4e-6;
constexpr std::array kIronDensities{13e-6, 3e-6};
/// The standard deviations of a reflectometer's spot, in radians.
constexpr double kSpotHeight = 4e-4;
constexpr double kSpotWidth = 3e-3;
/// Boltzmann's constant times 100 K, in meV.
constexpr double kWarmth = 8.617;

double pace_ns(double energy) {
  return 1000 * std::sqrt(kEnergyFactor / energy);
}

double wave_number(double energy) {
  return 2 * pi * slowness_of(1) / pace_ns(energy);
}

double sphere_form_factor(double q) {
  const double x = std::max(q * kSphereRadius, 1e-3);
  return std::pow(3 * (std::sin(x) - x * std::cos(x)) / (x * x * x), 2);
}

/// Of one layer on the substrate, with sharp faces.
double reflectivity(double q, double density) {
  const auto inside = [q](double its) {
    return std::sqrt(std::complex(q * q - 16 * pi * its, 0.0));
  };
  const auto film = inside(density);
  const auto substrate = inside(kSubstrateDensity);
  const auto top = (q - film) / (q + film);
  const auto bottom =
      (film - substrate) / (film + substrate) * std::exp(std::complex(0.0, kFilmThickness) * film);
  return std::norm((top + bottom) / (1.0 + top * bottom));
}

size_t number_of_sample(const std::string& name) {
  const std::vector<std::string> names = sample_names();
  const auto found = std::ranges::find(names, name);
  if (found != names.end()) return found - names.begin();
  throw Error("there is no sample '{}'; {}", name, suggest(name, {names.begin(), names.end()}));
}

double longest_path_m(const Instrument& instrument) {
  double longest = 0;
  for (uint32_t bank = 0; bank < instrument.banks.size(); ++bank) {
    const Bank& described = instrument.banks[bank];
    if (!has_positions(described.placement) || !has_flight_paths(instrument, described))
      throw Error("a sample needs 'moderator_distance' and the place of bank '{}'", described.name);
    const BankGeometry geometry(instrument, bank);
    for (uint32_t position = 0; position < described.pixels(); ++position)
      longest = std::max(longest, geometry.at(position).flight_path_m);
  }
  for (const SourceSpec& source : instrument.sources) {
    if (source.is_monitor() && source.flight_path_m == 0)
      throw Error("a sample needs the 'flight_path' of monitor '{}'", source.name);
    longest = std::max(longest, source.flight_path_m);
  }
  return longest;
}

}  // namespace

std::vector<std::string> sample_names() {
  return {"silicon",    "empty-can", "vanadium", "spheres",       "solvent",
          "empty-beam", "magnons",   "film",     "magnetic-film", "direct-beam"};
}

Sample::Sample(const Instrument& instrument, const std::string& name, double degrees)
    : instrument_(instrument),
      kind_(static_cast<Kind>(number_of_sample(name))),
      radians_(degrees * pi / 180) {
  if (instrument.energy && kind_ != kMagnons && kind_ != kVanadium)
    throw Error("with a fixed energy, the samples are magnons and vanadium");
  if (!instrument.energy && kind_ == kMagnons)
    throw Error("magnons need 'incident_energy' or 'final_energy'");
  shape_beam();
  if (kind_ == kSilicon) add_cubic(5.4309, 2e-4, /*diamond=*/true);
  if (kind_ <= kEmptyCan) add_cubic(4.0495, 5e-5, /*diamond=*/false);
}

void Sample::shape_beam() {
  const Band band = instrument_.band.value_or(Band());
  const double frame_ns = band.stride * 1e9 / instrument_.pulse_hz +
                          (instrument_.band ? 0 : 1e9 * to_seconds(instrument_.close_delay));
  const double width = std::min(frame_ns / slowness_of(longest_path_m(instrument_)),
                                band.end.value_or(HUGE_VAL) - band.start);
  // A film lights few pixels, and has fine fringes.
  const size_t steps = kind_ >= kFilm ? 256 : 32;
  shortest_ = band.start;
  step_ = width / static_cast<double>(steps);
  shares_.resize(steps + 1);
  for (size_t step = 1; step < steps; ++step)
    shares_[step] = std::pow(wavelength(step), 3) / (1 + std::pow(wavelength(step) / 2.5, 5));
  const double sum = std::reduce(shares_.begin(), shares_.end());
  for (double& share : shares_) share /= sum;
}

void Sample::add_cubic(double cell_edge, double strength, bool diamond) {
  constexpr int kMostIndex = 11;
  std::map<int, double> by_squares;
  for (int h = -kMostIndex; h <= kMostIndex; ++h) {
    for (int k = -kMostIndex; k <= kMostIndex; ++k) {
      for (int l = -kMostIndex; l <= kMostIndex; ++l) {
        if ((h + k) % 2 != 0 || (k + l) % 2 != 0) continue;
        by_squares[h * h + k * k + l * l] +=
            diamond ? std::round(1 + std::cos(pi / 2 * (h + k + l))) : 1;
      }
    }
  }
  for (const auto& [squares, sum] : by_squares) {
    if (squares > 0 && squares <= kMostIndex * kMostIndex && sum > 0)
      reflections_.push_back({cell_edge / std::sqrt(squares), strength * sum, diamond});
  }
}

double Sample::flux(double wavelength) const {
  const double place = (wavelength - shortest_) / step_;
  if (!(place >= 0 && place + 1 < static_cast<double>(shares_.size()))) return 0;
  const auto step = static_cast<size_t>(place);
  return std::lerp(shares_[step], shares_[step + 1], place - std::floor(place)) / step_;
}

double Sample::transmission(double wavelength) const {
  if (kind_ == kSpheres) return std::exp(-0.03 * wavelength);
  return kind_ == kSolvent ? std::exp(-0.02 * wavelength) : 1;
}

double Sample::smooth_part(const PixelGeometry& pixel, double wavelength, uint32_t period) const {
  if (kind_ <= kVanadium) return kind_ == kVanadium ? 0.02 : 0.002;
  if (kind_ == kEmptyBeam) return 0;
  // It set out towards a point above the pixel.
  const double seconds = slowness_of(wavelength) * pixel.l2_m / 1e9;
  const auto [x, pixel_y, z] = pixel.position;
  const double y = pixel_y + 9.80665 / 2 * seconds * seconds;
  if (kind_ <= kSolvent) {
    const double q = 4 * pi * std::sin(std::atan2(std::hypot(x, y), z) / 2) / wavelength;
    return transmission(wavelength) * (0.05 + (kind_ == kSpheres ? 50 * sphere_form_factor(q) : 0));
  }
  const double up = (std::atan2(y, z) - (kind_ == kDirectBeam ? 0 : 2 * radians_)) / kSpotHeight;
  const double across = x / pixel.l2_m / kSpotWidth;
  const double squares = up * up + across * across;
  if (squares > 25) return 0;
  const double spot = std::exp(-squares / 2) / (2 * pi * kSpotHeight * kSpotWidth);
  if (kind_ == kDirectBeam) return spot;
  return spot * reflectivity(4 * pi * std::abs(std::sin(radians_)) / wavelength,
                             kind_ == kFilm ? kNickelDensity : kIronDensities.at(period));
}

std::vector<Line> Sample::elastic_lines(const PixelGeometry& pixel, uint32_t period) const {
  const double ns_per_angstrom = slowness_of(1) * pixel.flight_path_m;
  std::vector<Line> lines;
  for (size_t step = 1; step + 1 < shares_.size(); ++step) {
    lines.push_back({wavelength(step) * ns_per_angstrom, step_ * ns_per_angstrom,
                     shares_[step] * smooth_part(pixel, wavelength(step), period)});
  }
  const double sine = std::sqrt((1 - pixel.position[2] / pixel.l2_m) / 2);
  for (const auto& [d, strength, of_lattice] : reflections_) {
    const double bragg = 2 * d * sine;
    if (bragg * (1 - kBraggHalfWidth) < shortest_ ||
        bragg * (Scene::kMostStretch + kBraggHalfWidth) > wavelength(shares_.size() - 1)) {
      continue;
    }
    const double lorentz = std::pow(d, 4) * sine;
    lines.push_back({bragg * ns_per_angstrom, kBraggHalfWidth * bragg * ns_per_angstrom,
                     flux(bragg) * strength * lorentz, of_lattice});
  }
  return lines;
}

std::vector<Line> Sample::inelastic_lines(const PixelGeometry& pixel) const {
  const FixedEnergy fixed = instrument_.energy;
  const auto before = [&](double transfer) {
    return fixed.incident > 0 ? fixed.incident : fixed.final + transfer;
  };
  // The energy of the magnon that has the Q of such a neutron.
  const auto magnon = [&](double transfer) {
    const double ki = wave_number(before(transfer));
    const double kf = wave_number(before(transfer) - transfer);
    const double q = std::sqrt(ki * ki + kf * kf - 2 * ki * kf * pixel.position[2] / pixel.l2_m);
    return 8 - 2 * std::cos(1.5 * q);
  };
  std::vector<Line> lines;
  const auto add = [&](double transfer, double strength) {
    const double incident = before(transfer);
    const double final = incident - transfer;
    const double angstroms = 2 * pi / wave_number(incident);
    // An analyser passes 1 meV of a white beam.
    const double beam = fixed.incident > 0 ? 1 : flux(angstroms) * angstroms / (2 * incident);
    lines.push_back(
        {instrument_.moderator_distance_m * pace_ns(incident) + pixel.l2_m * pace_ns(final),
         kChopperHalfWidthNs, beam * strength * std::sqrt(final / incident)});
  };
  add(0, kind_ == kVanadium ? 0.02 : 0.01);
  if (kind_ == kVanadium) return lines;
  for (const double sign : {1, -1}) {
    double transfer = 0;
    for (int round = 0; round < 30; ++round) transfer = sign * magnon(transfer);
    const double slope = sign * (magnon(transfer + 1e-4) - magnon(transfer)) / 1e-4;
    const double bose = std::abs(1 / std::expm1(-transfer / kWarmth));
    add(transfer, 0.005 * bose / std::abs(1 - slope));
  }
  return lines;
}

std::vector<Line> Sample::at_pixel(const PixelGeometry& pixel, double solid_angle,
                                   uint32_t period) const {
  std::vector<Line> lines =
      instrument_.energy ? inelastic_lines(pixel) : elastic_lines(pixel, period);
  for (Line& line : lines) line.chance *= solid_angle;
  std::erase_if(lines, [](const Line& line) { return !(line.chance > 0); });
  return lines;
}

std::vector<Line> Sample::at_monitor(double flight_path_m) const {
  if (const double incident = instrument_.energy.incident; incident > 0)
    return {{flight_path_m * pace_ns(incident), kChopperHalfWidthNs, 1}};
  const bool behind = flight_path_m > instrument_.moderator_distance_m;
  const double ns_per_angstrom = slowness_of(1) * flight_path_m;
  std::vector<Line> lines;
  for (size_t step = 1; step + 1 < shares_.size(); ++step) {
    lines.push_back({wavelength(step) * ns_per_angstrom, step_ * ns_per_angstrom,
                     shares_[step] * (behind ? transmission(wavelength(step)) : 1)});
  }
  return lines;
}

}  // namespace halvard::generator
