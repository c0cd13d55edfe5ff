#pragma once

// A format level names all that a cluster's processes store and send each other. A program reads
// every level that it has, and writes the one that is in force. docs/internals/levels.md says how
// a release adds one.

#include <cstdint>

namespace halvard {

using Level = uint16_t;

/// That of the releases before programs had levels. Sources, tokens' holders and supervisors are
/// spoken to at this level for good, since they may lag by many releases.
inline constexpr Level kBaseLevel = 1;
/// The first that a program has. Earlier releases noted and reported up to 2 in the same places.
inline constexpr Level kFirstLevel = 3;
/// The first at which orders may be times, and the Kafka bridge counts its producers' messages.
inline constexpr Level kLevel4 = 4;

/// The levels at which a program can work in a cluster. They are at most one apart.
struct Levels {
  Level oldest = 0;
  Level newest = 0;
};

Levels program_levels();

/// The highest level that this process knows to be in force. It never falls, and any thread may
/// raise it, so read it once for each thing that is written.
Level known_level();
/// For word from the host's record or from a member. The level must be one of the program's.
void learn_level(Level level);
/// For tests, whose clusters follow each other in one process. It may lower the level.
void reset_level(Level level);

/// A level that a member has used and this program lacks, or 0. It explains links that then fail.
Level level_beyond();
void note_level_beyond(Level level);

}  // namespace halvard
