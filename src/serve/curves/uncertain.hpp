#pragma once

// Errors are carried through to first order. A number remembers how it depends on each count, so a
// count that enters twice, as a monitor's may, is not taken for two independent ones.

#include <cmath>
#include <cstdint>
#include <vector>

namespace halvard::gateway {

struct Uncertain {
  /// How far the value moves with one standard deviation of that independent input.
  struct Term {
    size_t input = 0;
    double shift = 0;
  };

  double value = 0;
  /// An input may have several.
  std::vector<Term> terms;

  static Uncertain counted(double counts, size_t input) {
    return {counts, {{input, std::sqrt(counts)}}};
  }

  void add(const Uncertain& other, double factor = 1) {
    value += factor * other.value;
    depend_on(other, factor);
  }
  void scale(double factor) {
    value *= factor;
    for (Term& term : terms) term.shift *= factor;
  }
  void multiply(const Uncertain& other) {
    const double before = value;
    scale(other.value);
    depend_on(other, before);
  }
  /// It is NaN unless the other is above 0. Curves use `Inputs::quotient`, which has no bias.
  void divide(const Uncertain& other) {
    scale(other.value > 0 ? 1 / other.value : NAN);
    depend_on(other, -value / other.value);
  }

 private:
  void depend_on(const Uncertain& other, double slope) {
    for (const Term& term : other.terms) terms.push_back({term.input, slope * term.shift});
  }
};

}  // namespace halvard::gateway
