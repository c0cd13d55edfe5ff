#include "base/levels.hpp"

#include <atomic>

namespace halvard {
namespace {

std::atomic<Level> highest_known = kBaseLevel;
std::atomic<Level> met_beyond = 0;

}  // namespace

Level known_level() {
  return highest_known;
}

void learn_level(Level level) {
  for (Level known = highest_known; known < level;) {
    if (highest_known.compare_exchange_weak(known, level)) return;
  }
}

void reset_level(Level level) {
  highest_known = level;
}

Level level_beyond() {
  return met_beyond;
}

void note_level_beyond(Level level) {
  met_beyond = level;
}

}  // namespace halvard
