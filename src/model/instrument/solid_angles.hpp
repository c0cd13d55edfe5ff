#pragma once

// Unless a bank states its pixels' size, those of a pack are taken to touch, so each is as large as
// the pitch of the rows and the columns around it. Either way it lies in its neighbours' surface.

#include <optional>
#include <vector>

#include "model/instrument/geometry.hpp"

namespace halvard {

/// Those of one bank's pixels. A table's places may be rounded, and its tubes may lean, stand in
/// several layers, have gaps between packs, and be numbered otherwise than the bank says.
class SolidAngles {
 public:
  /// The bank has places. Both outlive this.
  SolidAngles(const Bank& bank, const BankGeometry& geometry);

  /// Whether it states its pixels' size, or has at least two lines of at least two pixels.
  bool has_area() const { return bank_.pixel_area_m2 > 0 || has_lines(); }
  /// In steradians, for a bank that `has_area`. It is NaN if the places around the pixel leave it
  /// open.
  double of(uint32_t position) const;

 private:
  /// How the places follow each other in one direction.
  struct Pattern {
    /// Places this many apart in the list are evenly spaced.
    int stride = 1;
    /// How many pixels share such a step.
    double layers = 1;
    /// The part of a step by which the next may differ, and yet be no gap.
    double tolerance = 0;
    /// By what part most steps differ from the next.
    double unevenness = 0;
    /// The same, if that is because the line bends steadily, and otherwise 0.
    double bend = 0;
    /// The usual side of a pixel within a pack, in metres. It is NaN if the places do not tell.
    double width = 0;
    /// Whether packs are so small that even steps span their gaps.
    bool spans_gaps = false;
  };
  struct Line;

  bool has_lines() const { return length_ >= 2 && length_ < bank_.pixels(); }
  /// Takes the list of places to be lines of that length.
  void lay_out(uint32_t length);
  /// Whether they span an area, and are not parts of rows that lie behind or beyond each other.
  bool has_lines_side_by_side() const;
  /// The line of ids through that index of `places_`, or the one across those.
  Line line_at(size_t index, bool across) const;
  /// The same. Across the tubes, it passes over how far each is slid along itself.
  Line judged_line_at(size_t index, bool across) const;
  Pattern pattern_of(bool across) const;
  void look_for_gaps(Pattern& pattern, bool across) const;
  std::vector<size_t> sample() const;
  /// The two sides of a pixel, of which either may be NaN. If the bank states their size, only
  /// their directions hold.
  std::array<Position, 2> sides_of(uint32_t position) const;

  const Bank& bank_;
  const BankGeometry& geometry_;
  uint32_t length_;
  /// Only of a table: line after line, with all running the same way.
  std::vector<Position> places_;
  std::vector<bool> is_reversed_;
  std::array<Pattern, 2> patterns_;
  /// Whether the tubes, which are the more even lines, run across the ids.
  std::optional<bool> tubes_across_;
  /// What its places may have been rounded to, in metres.
  double rounding_ = 0;
};

}  // namespace halvard
