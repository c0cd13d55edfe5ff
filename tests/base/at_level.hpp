#pragma once

#include "base/levels.hpp"

namespace halvard {

/// Puts a format level in force for as long as it lives. `learn_level` raises that meanwhile.
class AtLevel {
 public:
  explicit AtLevel(Level level) { reset_level(level); }
  AtLevel(const AtLevel&) = delete;
  AtLevel& operator=(const AtLevel&) = delete;
  ~AtLevel() { reset_level(before_); }

 private:
  Level before_ = known_level();
};

}  // namespace halvard
