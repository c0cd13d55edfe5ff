#include "model/instrument/solid_angles.hpp"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <ranges>

namespace halvard {
namespace {

constexpr int kMostStride = 4;
/// A pitch is the mean of up to this many steps on each side, which evens out rounding.
constexpr int kStepsEachSide = 8;
/// The other layers of a pack are at most so many places away in the list, and so many steps deep.
constexpr int kLayersReach = 32;
constexpr double kDeepestLayer = 3;
constexpr size_t kSampledPixels = 509;

// These are differences between two steps, as parts of their mean.
constexpr double kPlainlyEven = 0.05;
constexpr double kLeastTolerance = 0.01;
constexpr double kMostTolerance = 0.25;
constexpr double kMostUneven = 0.5;

/// Pixels are of one layer if their depths differ by less than this part of the shortest step.
constexpr double kLayerDepth = 0.25;
/// By what part of a step the layers may miss the places at which they share it equally.
constexpr double kEqualShares = 0.025;

/// Of the angle between a pixel's sides.
constexpr double kLeastSine = 0.3;

constexpr Position kNoStep{NAN, NAN, NAN};

Position minus(const Position& a, const Position& b) {
  return {a[0] - b[0], a[1] - b[1], a[2] - b[2]};
}

Position over(const Position& a, double divisor) {
  return {a[0] / divisor, a[1] / divisor, a[2] / divisor};
}

double dot(const Position& a, const Position& b) {
  return a[0] * b[0] + a[1] * b[1] + a[2] * b[2];
}

Position cross(const Position& a, const Position& b) {
  return {a[1] * b[2] - a[2] * b[1], a[2] * b[0] - a[0] * b[2], a[0] * b[1] - a[1] * b[0]};
}

double norm(const Position& a) {
  return std::sqrt(dot(a, a));
}

bool span_area(const Position& a, const Position& b) {
  return norm(cross(a, b)) >= kLeastSine * norm(a) * norm(b);
}

/// The value that this part of them is below.
double quantile(std::vector<double> values, double part) {
  const auto nth =
      values.begin() + static_cast<ptrdiff_t>(part * static_cast<double>(values.size() - 1));
  std::ranges::nth_element(values, nth);
  return *nth;
}

/// The length of the lines, if the list is plainly of several equal ones that each go onward.
std::optional<uint32_t> length_of_lines(const std::vector<Position>& places) {
  const auto turns_at = [&](size_t index) {
    const Position before = minus(places[index], places[index - 1]);
    const Position after = minus(places[index + 1], places[index]);
    return !(dot(before, after) > norm(before) * norm(after) / 2);
  };
  uint32_t length = 2;
  while (length < places.size() && !turns_at(length - 1)) ++length;
  if (length == 2 || length >= places.size() || places.size() % length != 0) return std::nullopt;
  for (size_t index = length; index < places.size(); ++index) {
    if (index % length != 0 && index % length != length - 1 && turns_at(index)) return std::nullopt;
  }
  return length;
}

}  // namespace

/// The places in one direction, by their distance in the list from one pixel's.
struct SolidAngles::Line {
  bool has(int offset) const { return offset >= -before && offset <= after; }
  const Position& at(int offset) const { return own[offset * spacing]; }
  Position chord(int from, int to) const { return minus(at(to), at(from)); }
  Position step(int from, int to) const { return without_slide(chord(from, to)); }
  Position without_slide(const Position& way) const {
    const double along = dot(way, tube);
    return {way[0] - along * tube[0], way[1] - along * tube[1], way[2] - along * tube[2]};
  }

  /// How much the steps to either side of that place differ.
  double unevenness(int middle, int stride) const {
    if (!has(middle - stride) || !has(middle + stride)) return HUGE_VAL;
    const Position change = minus(step(middle, middle + stride), step(middle - stride, middle));
    const double whole = norm(step(middle - stride, middle + stride));
    return whole > 0 ? 2 * norm(change) / whole : HUGE_VAL;
  }

  /// The same at the pixel, less what a steady bend explains.
  double roughness(int stride) const {
    if (!has(-stride) || !has(2 * stride)) return HUGE_VAL;
    const Position change = minus(over(step(-stride, 2 * stride), 3), step(0, stride));
    const double whole = norm(step(0, stride));
    return whole > 0 ? 3 * norm(change) / whole : HUGE_VAL;
  }

  /// The middle of the three places, with the pixel's among them, that are most evenly spaced.
  int evenest(int stride) const {
    return std::ranges::min({0, stride, -stride}, {},
                            [&](int middle) { return unevenness(middle, stride); });
  }

  /// The nearer of the two neighbours.
  int nearer() const {
    return !has(-1) || (has(1) && norm(step(0, 1)) < norm(step(-1, 0))) ? 1 : -1;
  }

  /// By how much a step of that length may differ from the next, and yet be no gap.
  double slack_of(const Pattern& pattern, double length) const {
    return std::max(pattern.tolerance * length, std::min(1.5 * rounding, length / 3));
  }

  /// The mean step of the even stretch around the pixel.
  Position pitch(const Pattern& pattern) const {
    const int stride = pattern.stride;
    if (before + after == 1) return chord(-before, after);
    if (pattern.bend > 0) {
      return unevenness(0, 1) <= 2 * pattern.bend ? over(chord(-1, 1), 2) : chord(0, nearer());
    }
    const double around = has(-stride) && has(stride) ? norm(step(-stride, stride)) / 2 : 0;
    const int middle = unevenness(0, stride) * around <= slack_of(pattern, around) && around > 0
                           ? 0
                           : evenest(stride);
    if (unevenness(middle, stride) > kMostUneven) return kNoStep;
    int first = middle - stride;
    int last = middle + stride;
    const Position seed = over(step(first, last), 2);
    const double slack = slack_of(pattern, norm(seed));
    const auto goes_on = [&](int from) {
      if (!has(from) || !has(from + stride)) return false;
      const Position change = minus(step(from, from + stride), seed);
      return dot(change, change) <= slack * slack;
    };
    while (first > -kStepsEachSide * stride && goes_on(first - stride)) first -= stride;
    while (last < kStepsEachSide * stride && goes_on(last)) last += stride;
    return over(chord(first, last), static_cast<double>(last - first) / stride);
  }

  /// How many places lie within that step of the pixel's, at any small depth.
  double sharing(const Position& pitch) const {
    const Position whole = without_slide(pitch);
    // The sides of the step are drawn in, so that the place at its other end is not counted.
    constexpr double kMargin = 0.125;
    const double squares = dot(whole, whole);
    int ahead = 0;
    int behind = 0;
    for (int other = -std::min(before, kLayersReach); other <= std::min(after, kLayersReach);
         ++other) {
      const double along = dot(step(0, other), whole) / squares;
      if (!(norm(cross(chord(0, other), whole)) <= kDeepestLayer * squares)) continue;
      ahead += along > -kMargin && along < 1 - kMargin ? 1 : 0;
      behind += along < kMargin && along > kMargin - 1 ? 1 : 0;
    }
    return std::max({ahead, behind, 1});
  }

  /// The direction in which the line goes on past the pixel, with a length of 1. It is NaN if the
  /// places lie neither evenly nor nearly straight.
  Position course(const Pattern& pattern) const {
    Position way = without_slide(pitch(pattern));
    if (norm(way) > 0) return over(way, norm(way));
    const int first = -std::min(before, kMostStride);
    const int last = std::min(after, kMostStride);
    way = step(first, last);
    for (int other = first; other < last; ++other) {
      if (!(dot(step(other, other + 1), way) > 0)) return kNoStep;
    }
    return over(way, norm(way));
  }

  /// The step to the nearest pixel of its own layer, shared among those that stand along it. No gap
  /// is in that step unless they stand unequally, and it is then NaN.
  Position step_in_pack(const Position& way) const {
    const auto others =
        std::views::iota(-std::min(before, kLayersReach), std::min(after, kLayersReach) + 1);
    double nearest = HUGE_VAL;
    for (const int other : others) {
      if (other != 0) nearest = std::min(nearest, norm(step(0, other)));
    }
    Position whole{HUGE_VAL, 0, 0};
    for (const int other : others) {
      const Position to = step(0, other);
      if (other != 0 && norm(cross(to, way)) < kLayerDepth * nearest && norm(to) < norm(whole))
        whole = to;
    }
    const double length = norm(whole);
    if (length == HUGE_VAL) return kNoStep;
    const double slack = kEqualShares + rounding / length;
    std::vector<double> parts;
    for (const int other : others) {
      const Position to = over(step(0, other), length);
      const double part = dot(to, whole) / length;
      if (part > -slack && part < 1 - slack && norm(cross(to, whole)) <= kDeepestLayer * length)
        parts.push_back(part);
    }
    std::ranges::sort(parts);
    const auto count = static_cast<double>(parts.size());
    for (size_t at = 0; at < parts.size() && parts.back() > slack; ++at) {
      if (std::abs(parts[at] - static_cast<double>(at) / count) > slack) return kNoStep;
    }
    return over(whole, count);
  }

  /// The pixel's side in this direction.
  Position side(const Pattern& pattern) const {
    const auto is_even = [&](int stride) {
      const double length = norm(step(0, has(stride) ? stride : -stride));
      return unevenness(evenest(stride), stride) * length <= slack_of(pattern, length);
    };
    const bool has_steps = has(pattern.stride) || has(-pattern.stride);
    if (pattern.bend > 0 || before + after == 1 ||
        (!pattern.spans_gaps && has_steps && is_even(pattern.stride)))
      return over(pitch(pattern), pattern.layers);
    const Position way = course(pattern);
    const auto is_near_usual = [&](double width) {
      return std::abs(width - pattern.width) <= kMostTolerance * pattern.width;
    };
    if (const Position inner = step_in_pack(way); is_near_usual(norm(inner))) {
      const bool is_rounded = std::abs(norm(inner) - pattern.width) <= 1.5 * rounding;
      return is_rounded || !pattern.spans_gaps ? over(inner, norm(inner) / pattern.width) : inner;
    }
    for (const int other : {-1, 1}) {
      if (has(other) && is_near_usual(std::abs(dot(step(0, other), way))))
        return over(way, 1 / pattern.width);
    }
    return kNoStep;
  }

  const Position* own = nullptr;
  ptrdiff_t spacing = 1;
  int before = 0;
  int after = 0;
  double rounding = 0;
  /// The direction that its steps leave out, if any.
  Position tube{};
};

SolidAngles::SolidAngles(const Bank& bank, const BankGeometry& geometry)
    : bank_(bank), geometry_(geometry), length_(bank.grid().line_length()) {
  if (!bank.placement.positions) return;
  const auto read_places = [&] {
    places_.resize(bank.pixels());
    for (uint32_t at = 0; at < places_.size(); ++at) places_[at] = geometry.at(at).position;
  };
  read_places();
  const uint32_t stated = length_;
  for (const double unit : {1e-4, 1e-3}) {
    const auto is_rounded = [&](size_t at) {
      return std::ranges::all_of(
          geometry.position_of(static_cast<uint32_t>(at)),
          [&](double metres) { return std::abs(std::remainder(metres, unit)) < 1e-3 * unit; });
    };
    if (std::ranges::all_of(sample(), is_rounded)) rounding_ = unit;
  }
  // The places may show other lines than the bank states, as when 'id_order' is forgotten.
  if (const std::optional<uint32_t> found = length_of_lines(places_); found && *found != stated) {
    lay_out(*found);
    if (has_lines_side_by_side()) return;
    read_places();
  }
  lay_out(stated);
}

bool SolidAngles::has_lines_side_by_side() const {
  std::vector<double> moves;
  for (const size_t index : sample()) {
    const Line line = judged_line_at(index, /*across=*/true);
    Position side = line.without_slide(line.side(patterns_[1]));
    if (std::isnan(side[0]))
      side = over(line.without_slide(line.pitch(patterns_[1])), patterns_[1].layers);
    const Position along = judged_line_at(index, /*across=*/false).pitch(patterns_[0]);
    if (!span_area(along, side)) return false;
    if (line.has(1)) moves.push_back(std::abs(dot(line.step(0, 1), side)) / dot(side, side));
  }
  return !moves.empty() && quantile(std::move(moves), 0.25) > 0.25;
}

void SolidAngles::lay_out(uint32_t length) {
  length_ = length;
  if (!has_lines()) return;
  is_reversed_.assign(places_.size() / length, false);
  for (size_t line = 1; line < is_reversed_.size(); ++line) {
    const std::span own = std::span(places_).subspan(line * length, length);
    const std::span last = std::span(places_).subspan((line - 1) * length, length);
    const auto apart = [&](const Position& from_front, const Position& from_back) {
      return norm(minus(from_front, last.front())) + norm(minus(from_back, last.back()));
    };
    is_reversed_[line] = apart(own.back(), own.front()) < apart(own.front(), own.back());
    if (is_reversed_[line]) std::ranges::reverse(own);
  }
  tubes_across_.reset();
  patterns_ = {pattern_of(false), pattern_of(true)};
  const bool across = patterns_[1].unevenness + kLeastTolerance < patterns_[0].unevenness;
  // A ring bends along the lines that cross it, which is no slide.
  if (patterns_[across ? 0 : 1].bend > 0) return;
  tubes_across_ = across;
  patterns_[across ? 0 : 1] = pattern_of(!across);
}

SolidAngles::Line SolidAngles::line_at(size_t index, bool across) const {
  const auto count = static_cast<int>(across ? places_.size() / length_ : length_);
  const auto before = static_cast<int>(across ? index / length_ : index % length_);
  return {&places_[index], across ? length_ : 1, before, count - 1 - before, rounding_};
}

SolidAngles::Line SolidAngles::judged_line_at(size_t index, bool across) const {
  Line line = line_at(index, across);
  if (tubes_across_ != !across) return line;
  const Position along = line_at(index, !across).pitch(patterns_[across ? 0 : 1]);
  if (norm(along) > 0) line.tube = over(along, norm(along));
  return line;
}

std::vector<size_t> SolidAngles::sample() const {
  // A large prime, so that the picks keep in step with no pattern.
  constexpr size_t kLeap = 2'654'435'761;
  std::vector<size_t> picks(std::min(kSampledPixels, places_.size()));
  for (size_t pick = 0; pick < picks.size(); ++pick) picks[pick] = pick * kLeap % places_.size();
  return picks;
}

SolidAngles::Pattern SolidAngles::pattern_of(bool across) const {
  const auto usual = [&, picks = sample()](double part, const auto& measure) {
    std::vector<double> values;
    values.reserve(picks.size());
    for (const size_t index : picks) values.push_back(measure(judged_line_at(index, across)));
    return quantile(std::move(values), part);
  };
  Pattern pattern;
  double least = HUGE_VAL;
  for (int stride = 1; stride <= kMostStride && least > kPlainlyEven; ++stride) {
    const double uneven = usual(
        0.75, [&](const Line& line) { return line.unevenness(line.evenest(stride), stride); });
    if (uneven < least) std::tie(least, pattern.stride) = std::pair(uneven, stride);
  }
  // Up to half of the places are beside a gap or an end.
  const int stride = pattern.stride;
  const double bent = usual(0.4, [&](const Line& line) { return line.unevenness(0, stride); });
  const double rough = usual(0.4, [&](const Line& line) { return line.roughness(stride); });
  pattern.tolerance = std::min(kLeastTolerance + 4 * std::min(bent, rough), kMostTolerance);
  pattern.unevenness =
      usual(0.75, [](const Line& line) { return line.unevenness(line.evenest(1), 1); });
  if (stride == 1 && bent > kPlainlyEven && bent < 1 && rough < 0.8 * bent) pattern.bend = bent;
  if (pattern.bend > 0) return pattern;
  pattern.layers = usual(0.5, [&](const Line& line) { return line.sharing(line.pitch(pattern)); });
  look_for_gaps(pattern, across);
  return pattern;
}

void SolidAngles::look_for_gaps(Pattern& pattern, bool across) const {
  std::vector<double> widths;
  std::vector<double> shortfalls;
  const std::vector<size_t> picks = sample();
  for (const size_t index : picks) {
    const Line line = judged_line_at(index, across);
    const double width = norm(line.step_in_pack(line.course(pattern)));
    if (std::isnan(width)) continue;
    widths.push_back(width);
    const double share = norm(line.without_slide(line.pitch(pattern))) / pattern.layers;
    shortfalls.push_back(std::isnan(share) ? HUGE_VAL : share - width);
  }
  if (widths.size() < picks.size() / 2 || widths.empty()) {
    std::tie(pattern.width, pattern.spans_gaps) = std::pair(NAN, true);
    return;
  }
  const double usual = quantile(widths, 0.5);
  const double slack = std::max(1.5 * rounding_, kLeastTolerance * usual);
  std::erase_if(widths, [&](double width) { return std::abs(width - usual) > slack; });
  pattern.width = std::reduce(widths.begin(), widths.end()) / static_cast<double>(widths.size());
  // The nearer of two neighbours is a little too near wherever places are rough.
  const double noise = std::min(pattern.tolerance, kPlainlyEven) * usual;
  pattern.spans_gaps = quantile(std::move(shortfalls), 0.5) > std::max(0.9 * rounding_, noise);
}

std::array<Position, 2> SolidAngles::sides_of(uint32_t position) const {
  if (places_.empty()) {
    const PixelGrid grid = bank_.grid();
    const auto [column, row] = grid.cell_of(position);
    const auto step_to = [&, own = geometry_.at(position).position](PixelGrid::Cell cell) {
      if (cell.column >= bank_.width || cell.row >= bank_.height) return kNoStep;
      return minus(geometry_.at(grid.position_of(cell)).position, own);
    };
    return {step_to({column > 0 ? column - 1 : 1, row}), step_to({column, row > 0 ? row - 1 : 1})};
  }
  if (!has_lines()) {
    const Line tube = line_at(position, /*across=*/length_ == 1);
    return {tube.course({}), kNoStep};
  }
  const uint32_t along = position % length_;
  const size_t index =
      is_reversed_[position / length_] ? position - along + (length_ - 1 - along) : position;
  const auto side = [&](bool across) {
    const Line line = judged_line_at(index, across);
    const Pattern& pattern = patterns_[across ? 1 : 0];
    const Position found = line.side(pattern);
    return bank_.pixel_area_m2 > 0 && std::isnan(found[0]) ? line.course(pattern) : found;
  };
  const std::array sides{side(false), side(true)};
  if (span_area(sides[0], sides[1])) return sides;
  return {std::isnan(sides[0][0]) ? sides[1] : sides[0], kNoStep};
}

double SolidAngles::of(uint32_t position) const {
  const auto [along, across] = sides_of(position);
  const PixelGeometry pixel = geometry_.at(position);
  const double cube = pixel.l2_m * pixel.l2_m * pixel.l2_m;
  const Position face = cross(along, across);
  if (bank_.pixel_area_m2 == 0) return std::abs(dot(pixel.position, face)) / cube;
  if (norm(face) > 0)
    return bank_.pixel_area_m2 * std::abs(dot(pixel.position, face)) / norm(face) / cube;
  // A tube with no surface around it shows the sample its whole width.
  const Position& tube = norm(along) > 0 ? along : across;
  return bank_.pixel_area_m2 * norm(cross(pixel.position, tube)) / norm(tube) / cube;
}

}  // namespace halvard
