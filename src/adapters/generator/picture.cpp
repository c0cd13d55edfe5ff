#include "adapters/generator/picture.hpp"

#include <algorithm>
#include <array>
#include <cmath>
#include <numeric>
#include <span>

#include "adapters/generator/pulse_random.hpp"

namespace halvard::generator {
namespace {

constexpr uint64_t kPicturePurpose = 100;
/// A thousandth of the pixels get this share of the events: spots from coarse grains.
constexpr double kSpotShare = 0.3;
constexpr uint32_t kPixelsPerSpot = 5000;
/// A hot strip has one in so many of its bank's rows.
constexpr uint32_t kStrips = 64;

/// Silicon: the edge of its cell, and h² + k² + l² with the multiplicity of its first 30 lines.
constexpr double kCellEdge = 5.4309;
constexpr std::array<std::array<int, 2>, 30> kLines{
    {{3, 8},   {8, 12},   {11, 24},  {16, 6},   {19, 24},  {24, 24}, {27, 32}, {32, 12},
     {35, 48}, {40, 24},  {43, 24},  {48, 8},   {51, 48},  {56, 48}, {59, 72}, {64, 6},
     {67, 24}, {72, 36},  {75, 56},  {80, 24},  {83, 72},  {88, 24}, {91, 48}, {96, 24},
     {99, 72}, {104, 72}, {107, 72}, {115, 48}, {120, 48}, {123, 48}}};
constexpr double kLineWidth = 0.0025;

double bump(double distance) {
  return std::exp(-distance * distance / 2);
}

/// Scales `weights` so that they sum to `total`, unless they are all 0.
void scale_to(std::vector<double>& weights, double total) {
  const double sum = std::accumulate(weights.begin(), weights.end(), 0.0);
  if (sum == 0) return;
  for (double& weight : weights) weight *= total / sum;
}

/// Tubes of unequal efficiency in packs of eight, dim at their ends and now and then dead, lit by
/// the arcs of a textured powder's cones.
std::vector<double> smooth_part(const Bank& bank, double along, PulseRandom& pulse_random) {
  std::vector<double> tubes(bank.width);
  for (uint32_t column = 0; column < bank.width; ++column) {
    const bool dead = bank.width > 16 && pulse_random.uniform() < 0.004;
    tubes[column] = dead ? 0 : (1 + 0.04 * pulse_random.bell()) * (column % 8 == 7 ? 0.8 : 1);
  }
  std::vector<double> weights;
  weights.reserve(bank.pixels());
  for (uint32_t row = 0; row < bank.height; ++row) {
    const double y = 2 * (row + 0.5) / bank.height - 1;
    const double lit = (1 - 0.3 * y * y) * std::min(1.0, 0.15 + 12 * (1 - std::abs(y)));
    for (uint32_t column = 0; column < bank.width; ++column) {
      const double radius = std::hypot(0.6 + along + (column + 0.5) / bank.width, 0.7 * y);
      const double ring = std::fmod(radius * radius * 1.3 + radius * 2, 1) - 0.5;
      weights.push_back(lit * tubes[column] * (1 + 2.5 * bump(ring / 0.07) * bump(y / 0.8)));
    }
  }
  return weights;
}

std::vector<double> spots(const Bank& bank, PulseRandom& pulse_random) {
  std::vector<double> weights(bank.pixels());
  for (uint32_t spot = 0; spot < bank.pixels() / kPixelsPerSpot; ++spot) {
    const auto x = static_cast<int64_t>(pulse_random.next() % bank.width);
    const auto y = static_cast<int64_t>(pulse_random.next() % bank.height);
    const double height = 0.3 + pulse_random.uniform();
    for (const auto [right, up] : {std::array{0, 0}, {1, 0}, {-1, 0}, {0, 1}, {0, -1}}) {
      if (x + right < 0 || x + right >= bank.width || y + up < 0 || y + up >= bank.height) continue;
      weights[(y + up) * bank.width + x + right] += right == up ? height : height / 2;
    }
  }
  return weights;
}

}  // namespace

std::vector<double> pixel_weights(const Scene& scene, uint32_t bank) {
  const Bank& described = scene.instrument().banks[bank];
  PulseRandom pulse_random({scene.traffic().seed, kPicturePurpose, bank});
  std::vector<double> weights = smooth_part(described, (bank % 8) * 0.35, pulse_random);
  std::vector<double> bright = spots(described, pulse_random);
  scale_to(weights, 1 - kSpotShare);
  scale_to(bright, kSpotShare);
  std::ranges::transform(weights, bright, weights.begin(), std::plus());

  const Traffic& traffic = scene.traffic();
  const bool is_ever_hot = bank == scene.hot_bank() || traffic.hot_bank_seconds > 0;
  const auto within_bank = [&](double share) {
    return is_ever_hot && share > 0 ? share / scene.share_of_bank(scene.hot_bank()) : 0;
  };
  scale_to(weights, 1 - within_bank(traffic.hot_pixel + traffic.hot_strip));
  weights[pulse_random.next() % weights.size()] += within_bank(traffic.hot_pixel);
  const std::span strip = std::span(weights).subspan(
      size_t{described.height / 3} * described.width,
      size_t{std::max(described.height / kStrips, 1U)} * described.width);
  for (double& weight : strip)
    weight += within_bank(traffic.hot_strip) / static_cast<double>(strip.size());
  return described.grid().by_position(weights);
}

std::vector<double> powder_weights(double reach, size_t steps) {
  std::vector<double> background(steps);
  std::vector<double> peaks(steps);
  for (size_t step = 0; step < steps; ++step) {
    const double d = reach * (static_cast<double>(step) + 0.5) / static_cast<double>(steps);
    const double edges = std::min(1.0, 30 * (1 - d / reach)) * (1 - bump(d / 0.2));
    background[step] = edges * (0.5 + bump((d - 1.1) / 0.7));
    for (const auto [squares, multiplicity] : kLines) {
      const double centre = kCellEdge / std::sqrt(squares);
      const double distance = (d / centre - 1) / kLineWidth;
      if (std::abs(distance) > 12) continue;
      // Slow neutrons leave the moderator late, so each peak has a tail on its long side.
      const double shape = bump(distance) + 0.2 * bump((distance - 2) / 2.2);
      peaks[step] += edges * shape * multiplicity * (squares % 2 == 0 ? 2 : 1) * centre;
    }
  }
  scale_to(background, 0.5);
  scale_to(peaks, 0.5);
  std::ranges::transform(background, peaks, background.begin(), std::plus());
  return background;
}

std::vector<double> moderator_weights(size_t steps) {
  std::vector<double> weights(steps);
  for (size_t step = 0; step < steps; ++step) {
    const double wavelength = 4 * (static_cast<double>(step) + 0.5) / static_cast<double>(steps);
    const double thermal = std::exp(-3.6 / (wavelength * wavelength)) / std::pow(wavelength, 5);
    weights[step] = thermal + 0.002 * (1 - bump(wavelength / 0.1)) / wavelength;
  }
  return weights;
}

}  // namespace halvard::generator
