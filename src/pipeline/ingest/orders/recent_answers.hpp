#pragma once

// The answers to the latest commands, which travel in every entry's state.

#include <optional>

#include "pipeline/ingest/state/state.hpp"

namespace halvard::ingest {

/// A command's answer is remembered while it is among this many, and for this many entries: about
/// an hour of timing. After that, a repeat is told by `KeptAnswers`, or its ticket gets it refused.
/// Clocks play no part.
inline constexpr size_t kMaxAnswers = 128;
inline constexpr uint64_t kAnswerEntries = 200'000;
/// Answers travel in every entry, so only this many of the latest keep the cause of a refusal.
inline constexpr size_t kAnswersWithCauses = 8;

std::optional<CommandReply> recent_answer(const StreamState& state, uint64_t id);

/// Leaves those that the entry at `next` is to hold.
void forget_old_answers(StreamState& state, Offset next);

}  // namespace halvard::ingest
