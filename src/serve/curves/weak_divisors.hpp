#pragma once

// No quotient by a number that may well be 0 is both unbiased and of any use, so such a cell has no
// value. Choosing those cells by their own divisors would bias the others, and their neighbours'
// choose instead. journal/dividing-by-few-counts.md has the figures.

#include <span>
#include <vector>

#include "serve/curves/ingredients.hpp"
#include "serve/curves/uncertain.hpp"

namespace halvard::gateway {

class Inputs;

/// What one cell is divided by.
struct CellDivisor {
  /// In its own errors. NaN if the cell has none, as when it is masked.
  double strength = NAN;
  /// The part of its variance that it would have if it were all background.
  double of_background = 0;
  /// The part of the quotient that does not change with its noise, as all of a run over itself.
  double shared = 0;

  /// `background` has been taken off `below`.
  static CellDivisor of(const Uncertain& above, const Uncertain& below, const Uncertain& background,
                        const Inputs& inputs);
};

/// Makes NaN of those quotients of a line of cells that cannot be had without bias. Returns how
/// many.
size_t drop_weak(std::span<const CellDivisor> line, std::span<double> values,
                 std::span<double> errors);

/// What the choice of cells does to a quotient by a monitor's counts.
struct Choice {
  /// NaN if the cell has no value.
  double factor = 1;
  /// A further error, as a part of the quotient.
  double error = 0;
};

/// By cell of the term's first run. It is empty if there is nothing to choose.
std::vector<Choice> choose_by_monitor(const Ingredients::Term& term);

}  // namespace halvard::gateway
