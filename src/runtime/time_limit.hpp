#pragma once

#include <algorithm>

#include "base/time.hpp"

namespace halvard {

/// When to break off a try whose work is then lost. Any fixed limit would stop for good what needs
/// a little longer, so this one grows until tries finish, and shrinks when they are quick again.
class TimeLimit {
 public:
  explicit TimeLimit(Duration least) : least_(least), value_(least) {}

  Duration value() const { return value_; }
  void note_broken_off() { set(2 * value_); }
  void note_finished(Duration took) { set(std::max(2 * took, value_ / 2)); }

 private:
  static constexpr int kMostGrowth = 64;

  void set(Duration value) { value_ = std::clamp(value, least_, kMostGrowth * least_); }

  Duration least_;
  Duration value_;
};

}  // namespace halvard
