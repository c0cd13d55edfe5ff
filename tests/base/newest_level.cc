// Every test program begins at the level of a new cluster.

#include "base/levels.hpp"

namespace {

[[gnu::constructor]] void begin_at_newest_level() {
  halvard::learn_level(halvard::program_levels().newest);
}

}  // namespace
