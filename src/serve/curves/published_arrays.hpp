#pragma once

// What a recipe takes from published results: a factor for each cell, and the width of each in Q.

#include "formats/result.hpp"
#include "serve/api/curve.hpp"

namespace halvard::gateway {

struct PublishedArray {
  std::string name;
  RunId run = kNoRun;
  Result result;
  std::shared_ptr<const ResultValues> values;
  bool is_out_of_date = false;
};

struct PublishedArrays {
  std::optional<PublishedArray> factor;
  std::optional<PublishedArray> resolution;

  /// It changes with either, and is even.
  uint64_t version() const;
  /// Applies them to a finished curve, and names their versions in its recipe. Throws `Error` if
  /// either has other bins.
  void apply_to(Curve& curve) const;
};

}  // namespace halvard::gateway
