#pragma once

#include <optional>
#include <string_view>

namespace halvard {

/// Turns a value in one unit into one in another.
struct Conversion {
  double factor = 1;
  double offset = 0;

  double operator()(double value) const { return value * factor + offset; }
  bool operator==(const Conversion&) const = default;
};

/// For a sensor's units, which are free text. Nothing unless they are the same, or one is empty,
/// or both are common units of one quantity.
std::optional<Conversion> conversion(std::string_view from, std::string_view to);

}  // namespace halvard
