#include "pipeline/ingest/orders/planning.hpp"

#include <algorithm>
#include <cmath>
#include <set>
#include <tuple>

#include "base/error.hpp"
#include "model/instrument/band.hpp"
#include "model/instrument/histogram.hpp"
#include "model/instrument/joining.hpp"
#include "model/instrument/makeup.hpp"
#include "model/instrument/motors.hpp"
#include "model/instrument/reach.hpp"
#include "model/instrument/revision.hpp"
#include "model/instrument/slicing.hpp"
#include "model/instrument/spelling.hpp"
#include "model/instrument/validate.hpp"
#include "pipeline/ingest/orders/run_checks.hpp"
#include "pipeline/ingest/timeline/timeline.hpp"

namespace halvard::ingest {
namespace {

using Kind = Command::Kind;

const std::string& histogram_named_by(const Command& command) {
  return command.kind == Kind::kSetHistogram ? command.histogram.name : command.name;
}

bool is_about_histogram(const Command& command) {
  return command.kind == Kind::kSetHistogram || command.kind == Kind::kRemoveHistogram;
}

/// The settings that a change which is now ordered for `at` will find, as the plan stands.
Settings settings_found_at(Pulse at, Settings settings, const TimingState& state) {
  for (const Command& step : state.planned) {
    if (step.at <= at && !binning_kept_by(step, settings, state))
      std::ignore = change_settings(settings, step);
  }
  return settings;
}

std::optional<HistogramId> binning_kept_at_its_pulse(const Command& command,
                                                     const Settings& settings,
                                                     const TimingState& state) {
  const auto kept =
      binning_kept_by(command, settings_found_at(*command.at, settings, state), state);
  const auto leaves_unfilled = [&](const Command& step) {
    return step.histogram.id == kept && !step.backfill;
  };
  if (command.backfill && std::ranges::any_of(state.planned, leaves_unfilled)) return std::nullopt;
  return kept;
}

HistogramId binning_named(const std::string& name, const Settings& settings) {
  const auto found = std::ranges::find(settings.histograms, name, &HistogramSpec::name);
  return found == settings.histograms.end() ? 0 : found->id;
}

/// A planned change that `edit` would replace unseen, or that names what `edit` would replace.
const Command* crossed_plan(const Command& edit, const TimingState& state) {
  const Command* crossed = nullptr;
  for (const Command& step : state.planned) {
    const bool same =
        is_about_histogram(edit)
            ? is_about_histogram(step) && histogram_named_by(step) == histogram_named_by(edit)
            : changes_masks(edit) && step.kind == edit.kind;
    if (same && (step.at <= edit.at || step.if_version)) crossed = &step;
  }
  return crossed;
}

std::optional<std::string> check_version(const Settings& settings, const Command& command,
                                         const TimingState& state) {
  if (!command.if_version) return std::nullopt;
  if (command.from_file) {
    if (command.if_version == filed_version(ordered_revision(settings, state))) return {};
    return "another file was reloaded at the same time";
  }
  const std::string& name = histogram_named_by(command);
  const std::string subject =
      changes_masks(command) ? "the mask" : fmt::format("the histogram '{}'", name);
  if (const Command* step = crossed_plan(command, state)) {
    const bool follows =
        step->kind == Kind::kSetHistogram && step->at <= command.at &&
        command.if_version == binning_named(name, settings_found_at(*command.at, settings, state));
    if (follows) return std::nullopt;
    return fmt::format("a change of {} is planned for pulse {}; repeat the edit after that",
                       subject, *step->at);
  }
  const HistogramId id = binning_named(name, settings);
  if (command.if_version == (changes_masks(command) ? state.mask_version : id)) return {};
  return fmt::format(
      "{} has been changed since this edit began; look at it again, and repeat the edit",
      changes_masks(command) ? "the mask or the veto mask" : subject);
}

/// The newest file has the last word, so what it changes leaves the edits planned for later.
void withdraw_from_later_edits(const Command& edit, std::vector<Command>& planned) {
  std::vector<Command> kept;
  for (Command& step : planned) {
    if (step.from_file && step.at > edit.at) {
      if (step.edited.empty()) {
        refile(step.parts, edit.edited, edit.parts);
      } else {
        refile(step.parts, edit.edited, {});
        for (const std::string& name : edit.edited) std::erase(step.edited, name);
        if (step.edited.empty()) continue;
      }
    }
    kept.push_back(std::move(step));
  }
  planned = std::move(kept);
}

std::optional<std::string> check_histograms_fit(const Instrument& remade,
                                                const Settings& settings) {
  for (const HistogramSpec& spec : settings.histograms) {
    auto cause = check_histogram(remade, spec);
    if (!cause && !spec.region.empty() && banks_of(remade, spec).empty())
      cause = fmt::format("histogram '{}': its region would have no pixel", spec.name);
    if (cause) return *cause + "; change or remove that histogram first";
  }
  return check_sizes(remade, settings);
}

/// Makes a planned change, and checks only what it can spoil. `described` follows `settings`.
std::optional<std::string> try_step(const Instrument& first, const Command& step,
                                    Settings& settings, Instrument& described) {
  if (auto cause = change_settings(settings, step)) return cause;
  if (step.kind == Kind::kSetHistogram) {
    const auto cause = check_histogram(described, step.histogram);
    return cause ? cause : check_sizes(described, settings);
  }
  if (step.kind != Kind::kSetDescription) return std::nullopt;
  const uint32_t makeup = described.makeup;
  try {
    described = revised(first, settings.revision.parts);
  } catch (const Error& error) {
    return error.what();
  }
  if (auto cause = check_band(described)) return cause;
  if (auto cause = check_motors(described)) return cause;
  if (described.makeup != makeup) return check_histograms_fit(described, settings);
  for (const HistogramSpec& spec : settings.histograms) {
    if (auto cause = check_histogram_geometry(described, spec)) return cause;
  }
  return std::nullopt;
}

/// Whoever sent a change has checked it against only some histograms: a file against its own, and a
/// gateway against no later ones. `far_banks` are those of the steps so far.
std::optional<std::string> check_none_comes_to_wrap(const Instrument& present,
                                                    const Instrument& later,
                                                    const Settings& settings,
                                                    const std::set<std::string>& far_banks) {
  const auto is_far = [&](uint32_t bank) { return far_banks.contains(later.banks[bank].name); };
  for (const HistogramSpec& spec : settings.histograms) {
    const bool counts_far_bank = !far_banks.empty() && spec.monitor.empty() &&
                                 converts_times(spec) &&
                                 std::ranges::any_of(banks_of(later, spec), is_far);
    if (!(counts_far_bank || plainly_wraps(later, spec)) || plainly_wraps(present, spec)) continue;
    return fmt::format(
        "histogram '{}': its times may be wrapped, so the description must state "
        "'wavelength_start' or 'times_from'",
        spec.name);
  }
  return std::nullopt;
}

/// They must not change in the part of a run that has already happened.
Pulse next_for_settings(Pulse closed, const TimingState& state) {
  const Pulse next = next_possible(closed, state);
  return !state.runs.empty() && state.runs.front().begin < next ? next : closed;
}

/// A sum over a run's windows needs the same banks and sources in all of them.
std::optional<std::string> check_new_makeup(const Instrument& instrument, Settings settings,
                                            Pulse closed, const Command& command,
                                            const TimingState& state) {
  const uint32_t before = makeup_of(settings.revision.parts);
  std::ignore = change_settings(settings, command);
  const MakeupTexts after = makeups_in(settings.revision.parts);
  if (after.size() == before) return std::nullopt;
  if (command.at > next_for_settings(closed, state))
    return "banks and sources change at once, not at a stated pulse";
  for (const RunPlan& run : state.runs) {
    if ((run.queued || run.begin <= command.at) && closed < run.end.value_or(Pulse::max())) {
      return fmt::format(
          "banks and sources change only between runs; stop run {}, and reload again", run.id);
    }
  }
  const MakeupTexts& known = makeups_known(instrument);
  if (before < known.size() && known[before] != after.back()) {
    return "the hosts know of a change of banks or sources that the log has lost; reload the file "
           "that made it first";
  }
  return std::nullopt;
}

/// A backfill over pulses that cannot be binned would add their charge and none of their counts.
std::optional<std::string> check_backfill(const Instrument& first, Settings settings,
                                          const Command& command, const TimingState& state) {
  const auto run = std::ranges::find_if(state.runs, [&](const RunPlan& plan) {
    return plan.begin < command.at && command.at < plan.end.value_or(Pulse::max());
  });
  if (command.kind != Kind::kSetHistogram || !command.backfill || run == state.runs.end())
    return {};
  if (awaits_sensors(command.histogram)) {
    return fmt::format(
        "'{}' goes by a sensor, and so cannot be backfilled; add it without a backfill, and use "
        "`halvard reduce` once run {} has ended",
        command.histogram.name, run->id);
  }
  MissingGeometry lacked = run == state.runs.begin() ? state.run_lacked : MissingGeometry();
  for (const Command& step : state.planned) {
    if (step.kind != Kind::kSetDescription || step.at > command.at) continue;
    if (step.at > run->begin) lacked.add(revised(first, settings.revision.parts));
    std::ignore = change_settings(settings, step);
  }
  if (!lacked.hinders(revised(first, settings.revision.parts), command.histogram))
    return std::nullopt;
  return fmt::format(
      "'{}' cannot be backfilled, since earlier pulses of run {} may lack the geometry that it "
      "needs; add it without a backfill",
      command.histogram.name, run->id);
}

/// Gives a new run's gates their units. What it goes by must be there at its start, and stay.
std::optional<std::string> bind_to_settings(const Instrument& first, const Settings& present,
                                            Pulse closed, Command& command,
                                            const TimingState& state) {
  const Pulse at = command.at.value_or(next_possible(closed, state));
  Settings settings = settings_found_at(at, present, state);
  Instrument described = revised(first, settings.revision.parts);
  give_units(described, command.gates);
  auto cause = check_needs(described, settings, command.preset, command.gates);
  for (const Command& step : state.planned) {
    if (cause || step.at <= at) continue;
    std::ignore = try_step(first, step, settings, described);
    if (const auto later = check_needs(described, settings, command.preset, command.gates))
      cause = fmt::format("from pulse {} on, {}", *step.at, *later);
  }
  return cause;
}

/// Why a run that may go on beyond `at` could not do so under these settings, if one could not.
std::optional<std::string> check_runs(const Instrument& described, const Settings& settings,
                                      Pulse at, const TimingState& state) {
  for (const RunPlan& run : state.runs) {
    if (run.end && *run.end <= at) continue;
    // What a later run needs may itself be planned for later.
    if (!run.queued && run.begin > at && !state.planned.empty() && state.planned.back().at > at)
      continue;
    if (const auto cause = check_needs(described, settings, run.preset, run.gates))
      return fmt::format("stop run {} first, for after this change {}", run.id, *cause);
  }
  return std::nullopt;
}

std::optional<std::string> check_description(const Instrument& instrument, const Command& command) {
  Parts parts = command.parts;
  if (!command.from_file && parts.contains(kMakeupPart))
    return "banks and sources are added and retired in the facility file";
  // A file that has gone back to the first makeup has no such part.
  if (std::ranges::count(command.edited, kMakeupPart) > 0) parts.try_emplace(kMakeupPart);
  if (auto cause = check_level_for(parts, known_level())) return cause;
  return check_parts(instrument, parts);
}

/// In pixel ranges.
size_t planned_size(const Command& step) {
  const size_t parts = step.parts.empty() ? 0 : encode(step.parts).size() / sizeof(PixelRange);
  return step.mask.size() + step.histogram.region.size() + parts;
}

CommandReply plan_settings(const Instrument& instrument, Settings settings, Pulse closed,
                           Command command, TimingState& state) {
  const Pulse at = command.at.value_or(next_for_settings(closed, state));
  command.at = at;
  if (const auto cause = check_version(settings, command, state)) return refuse("{}", *cause);
  if (command.kind == Kind::kSetHistogram) {
    const Parts parts = settings_found_at(at, settings, state).revision.parts;
    command.histogram.motors = motors_of(revised(instrument, parts), command.histogram);
    command.histogram.makeup = makeup_of(parts);
  }
  if (const auto cause = check_new_makeup(instrument, settings, closed, command, state))
    return refuse("{}", *cause);
  // One for a later pulse is planned all the same, since another may come in between.
  const auto kept = binning_kept_at_its_pulse(command, settings, state);
  if (kept && at == closed) return {.at = state.forming.begin, .histogram = *kept};
  if (const auto cause = check_backfill(instrument, settings, command, state))
    return refuse("{}", *cause);
  CommandReply reply{.at = at};
  const bool sets_mask = changes_masks(command);
  const bool sets_histogram = command.kind == Kind::kSetHistogram;
  if (sets_histogram) reply.histogram = command.histogram.id = state.last_histogram + 1;
  const bool describes = command.kind == Kind::kSetDescription;
  if (describes) command.generation = ++state.generation;
  std::vector<Command> planned = state.planned;
  withdraw_from_later_edits(command, planned);
  const uint64_t id = command.id;
  planned.insert(std::ranges::upper_bound(planned, command.at, {}, &Command::at),
                 std::move(command));

  size_t ahead = 0;
  size_t ranges = 0;
  // A run keeps the totals of every binning that it has had. Any run may come to span the changes
  // that are still ahead, so each of them adds its bins, whatever it replaces.
  const bool in_mid_run = !state.runs.empty() && state.runs.front().begin < closed &&
                          closed < state.runs.front().end.value_or(Pulse::max());
  const Instrument present = revised(instrument, settings.revision.parts);
  Instrument described = present;
  uint64_t kept_bins = (in_mid_run ? state.run_ended_bins : 0) + bins_in(described, settings);
  std::set<std::string> far_banks;
  for (const Command& step : planned) {
    auto cause = try_step(instrument, step, settings, described);
    far_banks.insert(step.far_banks.begin(), step.far_banks.end());
    if (states_time_origin(described)) far_banks.clear();
    if (!cause && (sets_histogram || describes))
      cause = check_none_comes_to_wrap(present, described, settings, far_banks);
    if (!cause && step.id == id) cause = check_runs(described, settings, at, state);
    if (cause && step.id == id) return refuse("{}", *cause);
    if (cause) return refuse("the change planned for pulse {} would fail: {}", *step.at, *cause);
    if (!in_mid_run && *step.at <= closed) {
      kept_bins = bins_in(described, settings);
    } else if (step.kind == Kind::kSetHistogram) {
      kept_bins += shape_of(described, step.histogram).size();
    }
    if (*step.at > closed) {
      ++ahead;
      ranges += planned_size(step);
    }
  }
  if (sets_histogram && kept_bins > kMaxTotalBins) {
    if (in_mid_run) {
      return refuse("run {} keeps as many earlier binnings as it can; stop it first",
                    state.runs.front().id);
    }
    return refuse("the present and planned histograms would have {} bins, and the limit is {}",
                  kept_bins, kMaxTotalBins);
  }
  if (ahead > kMaxPlanned || ranges > kMaxPlannedRanges) {
    return refuse("at most {} changes, with {} pixel ranges in all, can be planned ahead",
                  kMaxPlanned, kMaxPlannedRanges);
  }
  state.planned = std::move(planned);
  // Ingests judge readings of later pulses by what is planned.
  if (describes && at > closed) state.restate = true;
  // It rises again when the change takes effect.
  if (sets_mask && at > closed) ++state.mask_version;
  state.last_histogram = std::max(state.last_histogram, reply.histogram);
  reply.histogram = kept.value_or(reply.histogram);
  return reply;
}

}  // namespace

bool changes_settings(const Command& command) {
  return command.kind == Kind::kSetHistogram || command.kind == Kind::kRemoveHistogram ||
         command.kind == Kind::kSetDescription || changes_masks(command);
}

bool needs_settings(const Command& command) {
  return changes_settings(command) || !command.gates.empty() || !command.preset.histogram.empty();
}

std::optional<std::string> check_command(const Instrument& instrument, const Command& command) {
  if (command.id == 0) return "a command needs an id";
  if (command.at >= kPulseLimit) return fmt::format("pulse IDs are below {}", kPulseLimit.value);
  if (std::max({command.name.size(), command.by.size(), command.histogram.name.size(),
                command.histogram.monitor.size(), command.preset.monitor.size(),
                command.preset.histogram.size(), command.noted.size()}) > kMaxTitleBytes) {
    return fmt::format("a title or a name has at most {} bytes", kMaxTitleBytes);
  }
  if ((!command.parts.empty() || command.from_file) && command.kind != Kind::kSetDescription) {
    return "only a change of the description has parts";
  }
  if (command.settings && command.kind != Kind::kNote) return "only a write-off has settings";
  if (!command.edited.empty() && !command.from_file) return "only a file's edit names its parts";
  switch (command.kind) {
    case Kind::kStartRun:
      return check_run_order(instrument, command);
    case Kind::kStopRun:
      if (command.stops_all && (command.at || command.run != kNoRun))
        return "all runs are stopped at once, so neither a pulse nor a run can be named";
      return std::nullopt;
    case Kind::kSuspendSource: {
      const auto source = instrument.find_source(command.name);
      if (source && instrument.sources[*source].kind == SourceKind::kSensors) return std::nullopt;
      return "only a source of sensors can be suspended";
    }
    case Kind::kSetHistogram:
      if (auto cause = check_level_for(command.histogram, known_level())) return cause;
      return check_histogram_form(instrument, command.histogram);
    case Kind::kSetDescription:
      return check_description(instrument, command);
    case Kind::kSetMask:
      return check_ranges(instrument, command.mask);
    case Kind::kCloseSource:
      if (command.at) return "a source is closed at once, not at a stated pulse";
      return check_source_name(instrument, command.name);
    case Kind::kRestartTiming:
      if (command.at) return "timing is restarted at once, not at a stated pulse";
      return std::nullopt;
    case Kind::kPauseRun:
    case Kind::kResumeRun:
    case Kind::kShutGate:
    case Kind::kOpenGate:
    case Kind::kRemoveHistogram:
    case Kind::kSetVetoMask:
    case Kind::kNote:
      return std::nullopt;
    case Kind::kAskForHolder:
      if (!command.wants_ticket) return "a question has no effect, so it must want a ticket";
      return check_source_name(instrument, command.name);
    case Kind::kSendLate:
      if (!command.late || command.late->origin == 0) return "it has no batch to send";
      return check_source_name(instrument, command.name);
  }
  return "this kind of command is not known";
}

void end_plans(double pulse_hz, Pulse closed, const std::string& by, TimingState& state,
               Record& record) {
  stop_all_runs(pulse_hz, closed, {.by = by}, state, record);
  for (Command& change : state.planned) change.at = std::min(*change.at, closed);
}

void go_back_to(Settings& earlier, TimingState& state) {
  state.planned.clear();
  earlier.version = ++state.settings_version;
  if (earlier.revision.version != state.revision) earlier.revision.version = ++state.revision;
  state.veto_mask = earlier.veto_mask;
  state.makeup = makeup_of(earlier.revision.parts);
  ++state.mask_version;
  const bool in_mid_run = !state.runs.empty() && state.runs.front().begin < state.forming.end;
  // Any of them may have been replaced meanwhile, and a binning never returns.
  for (HistogramSpec& histogram : earlier.histograms) {
    histogram.id = ++state.last_histogram;
    if (in_mid_run) state.run_partial_histograms.push_back(histogram.id);
  }
}

Ordered ordered_in(const TimingState& state, Pulse closed) {
  RunId newest = state.last_ended.value_or(kNoRun);
  for (const RunPlan& run : state.runs) {
    if (run.begin <= next_possible(closed, state)) newest = std::max(newest, run.id);
  }
  Ordered ordered{.settings_version = state.settings_version,
                  .settings_at = state.settings_at,
                  .mask_version = state.mask_version,
                  .last_run = newest,
                  .runs_end = state.runs_end,
                  .cancelled = state.cancelled,
                  .makeup = state.makeup};
  for (const Command& change : state.planned) {
    ordered.planned.push_back({change.at->value, static_cast<uint8_t>(change.kind),
                               histogram_named_by(change), change.by});
  }
  for (const TimedOrder& order : state.timed) {
    const Command& change = order.command;
    if (!changes_settings(change)) continue;
    ordered.planned.push_back({order.pulse.value_or(closed).value,
                               static_cast<uint8_t>(change.kind), histogram_named_by(change),
                               change.by, /*awaits_pulse=*/!order.pulse});
  }
  return ordered;
}

Revision ordered_revision(Settings settings, const TimingState& state) {
  for (const Command& step : state.planned) std::ignore = change_settings(settings, step);
  for (const TimedOrder& order : state.timed) {
    if (order.command.kind == Kind::kSetDescription)
      std::ignore = change_settings(settings, order.command);
  }
  return std::move(settings.revision);
}

CommandReply plan(const Instrument& instrument, const std::optional<Settings>& settings,
                  Pulse closed, Command command, TimingState& state, Record& record) {
  if (command.at && *command.at < closed) {
    return refuse("pulse {} has passed: the next possible one is {}", *command.at, closed);
  }
  if (changes_settings(command))
    return plan_settings(instrument, *settings, closed, std::move(command), state);
  if (needs_settings(command)) {
    if (const auto cause = bind_to_settings(instrument, *settings, closed, command, state))
      return refuse("{}", *cause);
  }
  return plan_run(instrument, closed, command, state, record);
}

}  // namespace halvard::ingest
