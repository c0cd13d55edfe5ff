#include "base/levels.hpp"

namespace halvard {

Levels program_levels() {
  return {.oldest = kFirstLevel, .newest = kLevel4};
}

}  // namespace halvard
