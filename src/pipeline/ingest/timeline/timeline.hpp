#pragma once

#include <optional>

#include "model/instrument/instrument.hpp"
#include "pipeline/ingest/state/state.hpp"

namespace halvard::ingest {

/// How many runs, how many pauses, and how many changes of settings may be planned ahead.
inline constexpr size_t kMaxPlanned = 32;

/// The timing stream's state before its first entry.
TimingState first_timing_state(const Instrument& instrument);

bool changes_masks(const Command& command);

/// Makes the change of settings that `command` orders. Returns why it cannot, if it cannot.
[[nodiscard]] std::optional<std::string> change_settings(Settings& settings,
                                                         const Command& command);

/// The id of the binning in `settings` that `command` would only order again, if there is one.
std::optional<HistogramId> binning_kept_by(const Command& command, const Settings& settings,
                                           const TimingState& state);

/// Sets or clears one of a run's `held` bits from its next pulse on, and records any change.
void set_hold(RunPlan& run, uint8_t bit, bool holds, Record& record);

/// The pulses before `end` were taken under this run's conditions, so no queued run may have them.
void keep_queue_behind(RunId run, Pulse end, TimingState& state);

/// Takes a run that has not begun out of the plans.
void cancel_run(RunId id, Pulse at, TimingState& state, Record& record);

/// For a run that reaches its preset. Whoever paused it was told that nothing counts until it is
/// resumed or stopped.
void pass_pauses_on(const RunPlan& run, TimingState& state);

/// Turns the timing system's closed pulses and the planned commands into windows.
class Timeline {
 public:
  /// Both outlive it.
  Timeline(const Instrument& instrument, TimingState& state);

  /// Settings can be large, so the state only says where they are. Until they have been read back,
  /// windows are cut up to the next change of settings.
  const std::optional<Settings>& settings() const { return settings_; }
  void set_settings(Settings settings) { settings_ = std::move(settings); }

  /// Adds to the record at `offset` what follows from the pulses before `closed`. A record holds
  /// one set of settings, so this returns true if it needs another record to finish. It halts at
  /// the pulse of a timed order.
  [[nodiscard]] bool advance(Era era, Pulse closed, Offset offset, Record& record);
  /// Writes the settings into the record at `offset`, if that is owed.
  void restate(Offset offset, Record& record);

 private:
  /// The first pulse, from `from` on, at which a command takes effect.
  Pulse next_command(Pulse from) const;
  bool settings_due() const;
  const RunPlan* run_at(Pulse pulse) const;
  void cut(Record& record);
  /// Gives each stop that is due to the run that is going on, and cancels the runs that were
  /// stopped before their turn.
  void settle_stops(Record& record);
  /// Begins a queued run whose turn has come, and makes the pauses that are due.
  void steer_runs(Record& record);
  /// Makes one window of the undeclared IDs up to `end`.
  void skip(Pulse end, bool brief, Record& record);
  /// Whether the IDs between the last pulse and this one are few enough to count as time.
  bool follows_briefly(Pulse pulse) const;
  void apply_settings(Era era, Offset offset, Record& record);
  /// Begins a new binning of each histogram that now depends on other motors, and of all
  /// under a new makeup.
  void rebin(const Instrument& described, bool in_mid_run, Record& record);
  std::optional<Revision> planned_sensors() const;
  void take_pulse(PulseInfo info, Record& record);

  const Instrument& instrument_;
  TimingState& state_;
  std::optional<Settings> settings_;
  /// That of the last `advance`.
  Era era_ = 0;
};

}  // namespace halvard::ingest
