#include "serve/curves/weak_divisors.hpp"

#include <ranges>

#include "model/instrument/slicing.hpp"
#include "serve/curves/rates.hpp"

namespace halvard::gateway {
namespace {

/// On each side of a cell.
constexpr size_t kNeighbours = 4;

/// Between the figures for plain counts, and for a divisor whose noise is all background.
double by_background(const CellDivisor& divisor, double plain, double all_background) {
  return std::lerp(plain, all_background, std::sqrt(divisor.of_background));
}

/// From this mean strength on, a quotient's bias is about 1% or less.
double needed_strength(const CellDivisor& divisor) {
  return by_background(divisor, 2.5, 4.5);
}

/// How much the strength differs from one draw to the next.
double spread_of_strength(const CellDivisor& divisor) {
  return by_background(divisor, 0.5, 1);
}

/// The mean of the first few that have a divisor.
std::optional<CellDivisor> mean_of(auto side) {
  CellDivisor sum{.strength = 0};
  double count = 0;
  for (const CellDivisor& one : side | std::views::take(kNeighbours)) {
    if (std::isnan(one.strength)) continue;
    sum.strength += one.strength;
    sum.of_background += one.of_background;
    ++count;
  }
  if (count == 0) return std::nullopt;
  return CellDivisor{sum.strength / count, sum.of_background / count};
}

/// The weaker side, so that a spectrum's edge does not vouch for the cells beyond it.
std::optional<CellDivisor> beside(std::span<const CellDivisor> line, size_t cell) {
  const auto before = mean_of(line.first(cell) | std::views::reverse);
  const auto after = mean_of(line.subspan(cell + 1));
  if (!before || !after) return before ? before : after;
  return std::ranges::min(*before, *after, {}, &CellDivisor::strength);
}

/// The strength that a cell needs by itself. A plain divisor needs three counts.
double lone_limit_of(const CellDivisor& own) {
  return std::max(1.6, by_background(own, 0, 7));
}

/// The strength above which a cell has a value. Neighbours that vouch for it lower that to what
/// they might give by chance. A peak, a dip and a lone cell have only their own counts to go by.
double limit_of(const CellDivisor& own, const std::optional<CellDivisor>& near) {
  const double least = lone_limit_of(own);
  if (!near) return least;
  const double chance = 4 * spread_of_strength(*near);
  if (near->strength < needed_strength(*near))
    return std::max(least, std::max(near->strength, 0.0) + 1.25 * chance);
  return std::min(least, near->strength - chance);
}

}  // namespace

CellDivisor CellDivisor::of(const Uncertain& above, const Uncertain& below,
                            const Uncertain& background, const Inputs& inputs) {
  if (std::isnan(below.value)) return {};
  const double variance = inputs.covariance(below, below);
  if (!(variance > 0)) return {.strength = 0};
  const double taken = inputs.covariance(background, background);
  const double gross = below.value + background.value;
  const double of_gross = gross > 0 ? (variance - taken) * background.value / gross : 0;
  return {below.value / std::sqrt(variance), std::clamp((taken + of_gross) / variance, 0.0, 1.0),
          inputs.covariance(above, below) / variance};
}

size_t drop_weak(std::span<const CellDivisor> line, std::span<double> values,
                 std::span<double> errors) {
  size_t dropped = 0;
  for (size_t cell = 0; cell < line.size(); ++cell) {
    const CellDivisor& own = line[cell];
    const double unshared = values[cell] - own.shared;
    if (std::isnan(unshared) || std::abs(unshared) < 1e-9 * std::abs(own.shared)) continue;
    const double limit = limit_of(own, beside(line, cell));
    const double spread = spread_of_strength(own);
    const double beyond = (own.strength - limit) / spread;
    if (!(beyond > 0)) {
      values[cell] = errors[cell] = NAN;
      ++dropped;
    } else if (beyond < 3) {
      // The draws that just missed the limit had larger quotients. Those just past it make up for
      // them. A background's noise blurs the limit, and so spreads that over more draws.
      const double weight = own.of_background > 0
                                ? by_background(own, 1.75, 4.5) * std::exp(-2 * beyond)
                                : 4.25 * std::exp(-4.5 * beyond);
      // Below a lone cell's limit, fewer draws are lost.
      const double share = std::sqrt(std::min(1.0, limit / lone_limit_of(own)));
      const double lost = unshared * weight * share / own.strength;
      values[cell] += lost;
      errors[cell] = std::hypot(errors[cell], lost);
    }
  }
  return dropped;
}

// Only cells of other slices have other counts of the monitor, so only those are neighbours.
std::vector<Choice> choose_by_monitor(const Ingredients::Term& term) {
  constexpr double kSurelyEnough = 100;
  if (term.empty() || !term.front().detectors.monitor) return {};
  const Counted& first = term.front().detectors;
  std::vector<double> counts(first.divisors.size());
  for (const Measurement& one : term) {
    const std::vector<double>& own = one.detectors.divisors;
    for (size_t cell = 0; cell < counts.size(); ++cell) counts[cell] += own[cell % own.size()];
  }
  if (std::ranges::none_of(counts, [](double one) { return one > 0 && one < kSurelyEnough; }))
    return {};
  const std::vector<Axis> axes = first.spec.axes();
  const bool along_columns = is_of_pulse(axes.back());
  const bool along_rows = first.tile.is_map && is_of_pulse(axes[axes.size() - 2]);
  const bool by_column = along_rows && (!along_columns || first.tile.columns == 1);
  const size_t step = by_column ? first.tile.columns : 1;
  const size_t length = by_column ? first.tile.rows : (along_columns ? first.tile.columns : 1);
  std::vector<Choice> choices(counts.size());
  for (size_t number = 0; number < counts.size() / length; ++number) {
    const size_t begin = by_column ? number : number * length;
    std::vector<CellDivisor> line;
    for (size_t at = 0; at < length; ++at) line.push_back({std::sqrt(counts[begin + at * step])});
    std::vector<double> factors(length, 1);
    std::vector<double> errors(length, 0);
    drop_weak(line, factors, errors);
    for (size_t at = 0; at < length; ++at) choices[begin + at * step] = {factors[at], errors[at]};
  }
  return choices;
}

}  // namespace halvard::gateway
