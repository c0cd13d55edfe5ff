#pragma once

#include <algorithm>

#include "base/time.hpp"

namespace halvard {

/// How long to wait for a peer before acting without it. It follows the delays that turned out to
/// be harmless, quickly upward and slowly downward, so that one setting suits a fast machine, a
/// slow network and an overload.
class Patience {
 public:
  Patience(Duration least, Duration most) : least_(least), most_(most) {}

  /// The peer answered after `delay`, and nobody else was faster.
  void observe(Duration delay) {
    delay = std::min(delay, 2 * value());
    usual_ += (delay - usual_) / (delay > usual_ ? 4 : 16);
  }

  Duration value() const { return std::min(least_ + 2 * usual_, most_); }
  Duration most() const { return most_; }

 private:
  Duration least_;
  Duration most_;
  Duration usual_{};
};

}  // namespace halvard
