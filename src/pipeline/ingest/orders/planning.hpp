#pragma once

#include <optional>
#include <string>

#include "model/instrument/instrument.hpp"
#include "pipeline/ingest/orders/run_planning.hpp"
#include "pipeline/ingest/state/state.hpp"

namespace halvard::ingest {

/// Changes that are planned ahead travel in every entry, so together they may have only this many
/// pixel ranges.
inline constexpr size_t kMaxPlannedRanges = 8192;
inline constexpr size_t kMaxTitleBytes = 1024;

bool changes_settings(const Command& command);
bool needs_settings(const Command& command);

/// What is wrong with a command whatever the instrument is doing, if anything.
[[nodiscard]] std::optional<std::string> check_command(const Instrument& instrument,
                                                       const Command& command);

/// Leaves nothing planned beyond `closed`: runs stop or are cancelled there, and changes of
/// settings take effect there.
void end_plans(double pulse_hz, Pulse closed, const std::string& by, TimingState& state,
               Record& record);

Ordered ordered_in(const TimingState& state, Pulse closed);

/// The description once every planned change has been made.
Revision ordered_revision(Settings settings, const TimingState& state);

/// Puts a checked command into the plan, at a pulse from `closed` on, and notes changed runs in
/// `record`. If it answers with an error, it has changed nothing.
/// `settings` must be there for a command that needs them.
CommandReply plan(const Instrument& instrument, const std::optional<Settings>& settings,
                  Pulse closed, Command command, TimingState& state, Record& record);

/// Makes earlier settings the next version, as those that followed them are lost. The planned
/// changes, which were tried out on those, are dropped.
void go_back_to(Settings& earlier, TimingState& state);

}  // namespace halvard::ingest
