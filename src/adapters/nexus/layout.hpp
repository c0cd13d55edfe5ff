#pragma once

// The names that an export writes and a replay looks for, beyond those of the NeXus standard.

#include <string>

#include "adapters/nexus/hdf5.hpp"

namespace halvard::nexus {

/// The attribute of a bank whose description has no places: its distance in metres, or 0. Any
/// offsets that it has follow from its DIFC.
inline constexpr const char* kOnlyDistance = "only_distance";
/// The attribute of `duration`: how many pulse periods of it count as time. Without it, all do.
inline constexpr const char* kCountedPeriods = "counted_periods";

/// Holds a group for each source that had events in vetoed pulses, in pulses that it was not live
/// for, or with unknown pixels.
inline constexpr const char* kRejectedEvents = "rejected_events";
/// Likewise for the events of pixels that were masked at the time, but not for the whole run.
inline constexpr const char* kMaskedEvents = "masked_events";
/// These three list their own pulses, with a `pulse_id` for each.
inline constexpr const char* kUndeclaredEvents = "undeclared_events";
inline constexpr const char* kLateEvents = "late_events";
/// Late events whose pulse is not known, under the one at which they came.
inline constexpr const char* kUnplacedEvents = "unplaced_events";
/// Under a band, events that counted are listed under the pulse that made them, with their whole
/// flights. This has a dataset for each group with any that were stamped otherwise, whose path is
/// its attribute `kMovedOf`. A row has the stamp's ID, the first of those events, their number, and
/// the nanoseconds that were added to their times.
inline constexpr const char* kMovedEvents = "moved_events";
inline constexpr const char* kMovedOf = "events";
inline constexpr size_t kMovedColumns = 4;
/// Holds the histograms and the tallies of the run's late part.
inline constexpr const char* kLatePart = "late_part";
/// Holds a group for each detector and monitor, with what it was live for.
inline constexpr const char* kSources = "sources";
/// In each: rows of a first pulse ID and one past the last, and a pixel id of each of its banks.
inline constexpr const char* kNotLive = "not_live_pulses";
inline constexpr const char* kDeletedPulses = "deleted_pulses";
/// The same for a source of sensors, which readers must not take for the timing system.
inline constexpr const char* kLastOmission = "last_omission";
inline constexpr const char* kUnwatched = "unwatched_pulses";
inline constexpr const char* kBankIds = "bank_first_ids";
/// Holds these two, as rows of a first pulse ID and one past the last.
inline constexpr const char* kHolds = "holds";
inline constexpr const char* kPausedPulses = "paused_pulses";
inline constexpr const char* kGatedPulses = "gated_pulses";
/// Holds a group for each histogram of the banks, and in that one for each bank.
inline constexpr const char* kBankExposures = "bank_exposures";
/// Holds a group for each stretch of the run with one description and one pair of masks.
inline constexpr const char* kHistory = "description_history";
/// In the first of those, under a band: for each declared pulse just before the run, a row of how
/// many IDs before it was, whether it was vetoed, and its period.
inline constexpr const char* kEarlierPulses = "earlier_pulses";
inline constexpr const char* kEarlierCharges = "earlier_charges";
/// Beside them: the sensors of the motors that stood still while those pulses' neutrons flew.
inline constexpr const char* kSteadyMotors = "steady_motors";
/// In each, under a band: a field for each monitor whose times are not unwrapped.
inline constexpr const char* kWholeTimeMonitors = "monitor_times_from";
/// In each: a log for each motor of the band, energy or goniometer that may have been elsewhere
/// than the group's keys say. Its attribute `kMotorMoves` is 0 if it only lacked readings.
inline constexpr const char* kMotorLogs = "motor_logs";
inline constexpr const char* kMotorMoves = "moves";
/// It counts from 1, as NeXus does.
inline constexpr const char* kPeriodLog = "period_log";
/// 0 in vetoed pulses, so that its sum normalises the banks' events.
inline constexpr const char* kChargeLog = "proton_charge";
inline constexpr const char* kRawChargeLog = "raw_proton_charge";
inline constexpr const char* kVetoBitsLog = "veto_bits";
inline constexpr const char* kVetoedLog = "vetoed";
inline constexpr const char* kPulseIdLog = "pulse_id";
// A sensor's log has these only if its times or pulses are in doubt. No name may end in
// `_time`, which scippnexus takes for the times of a further log.
inline constexpr const char* kStatedTimeLog = "stated_times";
/// How old each reading already was at its pulse, or at the run's start if that is later.
inline constexpr const char* kAgeLog = "age";
inline constexpr const char* kTextLog = "text";
inline constexpr const char* kAlarmLog = "alarm";
inline constexpr const char* kValidLog = "value_valid";
inline constexpr const char* kPlacementLog = "placement";
inline constexpr const char* kEarliestPulseLog = "earliest_pulse_id";
inline constexpr const char* kLatestPulseLog = "latest_pulse_id";
/// An attribute with the name of a group's bank, source or sensor, where that name was taken.
inline constexpr const char* kOwnName = "halvard_name";

/// Whether Halvard wrote the entry.
inline bool is_export(const Node& entry) {
  return entry.find(std::string("DASlogs/") + kPulseIdLog) && entry.find(kRejectedEvents);
}

/// The groups of an export's `kHistory`, in order. Other files have none.
inline std::vector<Node> stretches_of(const Node& entry) {
  std::vector<Node> stretches;
  while (const std::optional<Node> next =
             entry.find(std::string(kHistory) + "/period_" + std::to_string(stretches.size()))) {
    stretches.push_back(*next);
  }
  return stretches;
}

/// An export's log of periods, unless a sensor has that name.
inline std::optional<Node> own_period_log(const Node& entry) {
  const std::optional<Node> log = entry.find(std::string("DASlogs/") + kPeriodLog);
  return log && !log->attribute("note").empty() ? log : std::nullopt;
}

/// Adds a group for something that a user named, lengthening the name until it is free.
inline Node add_named_group(const Node& parent, const std::string& name,
                            const std::string& nexus_class) {
  std::string free = name;
  while (parent.find(free)) free += '_';
  Node group = parent.add_group(free, nexus_class);
  if (free != name) group.set(kOwnName, name);
  return group;
}

}  // namespace halvard::nexus
