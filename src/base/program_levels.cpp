#include "base/levels.hpp"

namespace halvard {

Levels program_levels() {
  return {.oldest = 2, .newest = 2};
}

}  // namespace halvard
