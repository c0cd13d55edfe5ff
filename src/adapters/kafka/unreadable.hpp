#pragma once

// A message of events that cannot be read has no time. Its neighbours on its partition bound that.

#include "adapters/kafka/yield.hpp"

namespace halvard::kafka {

/// The place's latest message is such a one.
void note_unreadable(Place& place, int64_t written_ns, Duration disorder);
/// Any number of messages are gone instead, so only the next one's time bounds theirs.
void note_lost(Place& place, Duration disorder);
/// The same for some that an earlier bridge held, for pulses from this time on.
void note_lost_since_read(Place& place, int64_t from_ns, Duration disorder);
/// It tells of a pulse at this time instead.
void note_readable(Place& place, int64_t time_ns, Duration disorder);
/// Returns all that the step's new stretches span, if anything.
std::optional<UnreadableTimes> settle_unreadable(Place& place, Duration disorder);
/// Drops those that end before this time, and keeps the rest few enough for a cursor.
void forget_unreadable(Place& place, int64_t closed_ns);

}  // namespace halvard::kafka
