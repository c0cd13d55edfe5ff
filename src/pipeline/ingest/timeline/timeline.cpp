#include "pipeline/ingest/timeline/timeline.hpp"

#include <algorithm>

#include "base/check.hpp"
#include "model/instrument/histogram.hpp"
#include "model/instrument/makeup.hpp"
#include "model/instrument/motors.hpp"
#include "model/instrument/revision.hpp"
#include "model/instrument/sensor_generations.hpp"
#include "model/instrument/spelling.hpp"

namespace halvard::ingest {
namespace {

/// So that ten pulses of 0.1 reach a preset of 1, whichever way their sum is rounded.
constexpr double kPresetSlack = 1 - 1e-12;
/// A small binning counts as this many bins, so that a run's list of them is bounded too.
constexpr uint32_t kLeastEndedBins = 1U << 16;
/// The run's summary keeps its region too, and must fit an entry.
constexpr uint64_t kBinsPerRange = 16;

bool reached(double amount, double preset) {
  return preset > 0 && amount >= preset * kPresetSlack;
}

/// Whether a stop ends this queued run by `end`, if its turn comes now.
bool ends_by(Pulse end, const RunPlan& run, const TimingState& state) {
  if (state.not_before.contains(run.id) && state.not_before.at(run.id) >= end) return false;
  return (run.end && *run.end <= end) || std::ranges::count(state.stops, end, &PlannedStop::at) > 0;
}

}  // namespace

TimingState first_timing_state(const Instrument& instrument) {
  TimingState state;
  state.settings_version = 1;
  state.veto_mask = instrument.settings.veto_mask;
  state.restate = true;
  state.forming.flight.describe(flight_plan(instrument));
  for (const HistogramSpec& histogram : instrument.settings.histograms) {
    state.last_histogram = std::max(state.last_histogram, histogram.id);
  }
  return state;
}

bool changes_masks(const Command& command) {
  return command.kind == Command::Kind::kSetMask || command.kind == Command::Kind::kSetVetoMask;
}

std::optional<std::string> change_settings(Settings& settings, const Command& command) {
  std::vector<HistogramSpec>& histograms = settings.histograms;
  if (command.kind == Command::Kind::kSetHistogram) {
    const auto old = std::ranges::find(histograms, command.histogram.name, &HistogramSpec::name);
    (old == histograms.end() ? histograms.emplace_back() : *old) = command.histogram;
  } else if (command.kind == Command::Kind::kRemoveHistogram) {
    const auto old = std::ranges::find(histograms, command.name, &HistogramSpec::name);
    if (old == histograms.end()) {
      std::vector<std::string_view> names;
      for (const HistogramSpec& histogram : histograms) names.emplace_back(histogram.name);
      return fmt::format("there is no histogram '{}'; {}", command.name,
                         suggest(command.name, names));
    }
    histograms.erase(old);
  } else if (!command.edited.empty()) {
    Parts filed = settings.revision.filed;
    refile(filed, command.edited, command.parts);
    revise(settings.revision, filed, /*from_file=*/true);
  } else if (command.kind == Command::Kind::kSetDescription) {
    revise(settings.revision, command.parts, command.from_file);
  } else if (command.kind == Command::Kind::kSetMask) {
    settings.mask = command.mask;
  } else {
    settings.veto_mask = command.veto_mask;
  }
  for (HistogramSpec& spec : histograms) spec.makeup = makeup_of(settings.revision.parts);
  return std::nullopt;
}

std::optional<HistogramId> binning_kept_by(const Command& command, const Settings& settings,
                                           const TimingState& state) {
  if (command.kind != Command::Kind::kSetHistogram) return std::nullopt;
  HistogramSpec wanted = command.histogram;
  const auto old = std::ranges::find(settings.histograms, wanted.name, &HistogramSpec::name);
  if (old == settings.histograms.end()) return std::nullopt;
  wanted.id = old->id;
  wanted.makeup = old->makeup;
  const bool fills =
      command.backfill && std::ranges::count(state.run_partial_histograms, old->id) > 0;
  return wanted == *old && !fills ? std::optional(old->id) : std::nullopt;
}

void set_hold(RunPlan& run, uint8_t bit, bool holds, Record& record) {
  if (((run.held & bit) != 0) == holds) return;
  run.held ^= bit;
  if (!run.queued || !run.end) record.runs.push_back(run);
}

void cancel_run(RunId id, Pulse at, TimingState& state, Record& record) {
  const auto run = std::ranges::find(state.runs, id, &RunPlan::id);
  run->cancelled = true;
  run->end = run->begin = at;
  record.runs.push_back(std::move(*run));
  state.runs.erase(run);
  state.cancelled.push_back(id);
  if (state.cancelled.size() > kMaxPlanned) state.cancelled.erase(state.cancelled.begin());
}

void keep_queue_behind(RunId run, Pulse end, TimingState& state) {
  for (const RunPlan& later : state.runs) {
    if (!later.queued || later.id <= run) continue;
    Pulse& first = state.not_before[later.id];
    first = std::max(first, end);
  }
}

Timeline::Timeline(const Instrument& instrument, TimingState& state)
    : instrument_(instrument), state_(state) {
  if (!state_.last_ended)
    state_.last_ended = state_.runs.empty() ? state_.last_run : state_.runs.front().id - 1;
  if (std::exchange(state_.keeps_run_lacked, true) || state_.revision == 0) return;
  if (state_.runs.empty() || state_.runs.front().begin >= state_.forming.end) return;
  // Nothing tells when the description was edited, so the run may have begun under the first. Nor
  // are those between the first and the present known.
  state_.revision == 1 ? state_.run_lacked.add(instrument_)
                       : state_.run_lacked.add_all(instrument_);
}

bool Timeline::advance(Era era, Pulse closed, Offset offset, Record& record) {
  era_ = era;
  Window& forming = state_.forming;
  const Pulse end = state_.timed.empty() ? closed : state_.timed.front().pulse.value_or(closed);
  size_t taken = 0;
  while (true) {
    if (next_command(forming.end) == forming.end) cut(record);
    steer_runs(record);
    if (settings_due()) {
      if (!settings_ || record.settings) break;
      apply_settings(era, offset, record);
    }
    if (forming.end >= end) {
      if (state_.idle && end == closed) {
        cut(record);
        state_.last_pulse.reset();
      }
      break;
    }
    const Pulse declared = taken < state_.declared.size() ? state_.declared[taken].pulse : closed;
    if (declared == forming.end) {
      take_pulse(state_.declared[taken++], record);
      if (forming.end.value % instrument_.window_pulses == 0) cut(record);
    } else {
      cut(record);
      skip(std::min({end, declared, next_command(forming.end + 1)}),
           taken < state_.declared.size() && follows_briefly(declared), record);
    }
  }
  state_.declared.erase(state_.declared.begin(), state_.declared.begin() + taken);
  record.closed = forming.begin;
  record.idle = state_.idle && forming.begin == closed;
  return settings_due() && settings_;
}

void Timeline::restate(Offset offset, Record& record) {
  if (!state_.restate || !settings_) return;
  state_.restate = false;
  state_.settings_at = offset;
  record.settings = settings_;
  record.planned_sensors = planned_sensors();
  for (Window& window : record.windows) {
    if (window.settings_version == state_.settings_version) window.settings_at = offset;
  }
}

std::optional<Revision> Timeline::planned_sensors() const {
  std::optional<Settings> planned;
  for (const Command& step : state_.planned) {
    if (step.kind != Command::Kind::kSetDescription || step.generation == 0) continue;
    if (!planned) planned = {.revision = settings_->revision};
    const Instrument before = with_sensors_of(instrument_, planned->revision);
    std::ignore = change_settings(*planned, step);
    note_sensor_changes(instrument_, before,
                        {step.generation, in_era(era_, *step.at), /*planned=*/true},
                        planned->revision);
  }
  return planned ? std::optional(only_sensors(planned->revision)) : std::nullopt;
}

Pulse Timeline::next_command(Pulse from) const {
  Pulse next = Pulse::max();
  const auto consider = [&](std::optional<Pulse> at) {
    if (at && *at >= from) next = std::min(next, *at);
  };
  for (const Command& command : state_.planned) consider(command.at);
  for (const PlannedStop& stop : state_.stops) consider(stop.at);
  for (const RunPlan& run : state_.runs) {
    consider(run.begin);
    consider(run.end);
  }
  return next;
}

bool Timeline::settings_due() const {
  return !state_.planned.empty() && state_.planned.front().at <= state_.forming.end;
}

const RunPlan* Timeline::run_at(Pulse pulse) const {
  return !state_.runs.empty() && state_.runs.front().begin <= pulse ? &state_.runs.front()
                                                                    : nullptr;
}

void Timeline::settle_stops(Record& record) {
  const Pulse now = state_.forming.end;
  for (const PlannedStop& stop : state_.stops) {
    if (stop.at > now || state_.runs.empty()) break;
    RunPlan& run = state_.runs.front();
    if (run.id > stop.last_run || run.begin >= now || (run.end && *run.end <= now)) continue;
    pass_pauses_on(run, state_);
    run.end = now;
    run.stopped_by = stop.by;
    record.runs.push_back(run);
  }
  std::erase_if(state_.stops, [&](const PlannedStop& stop) {
    return stop.at <= now || state_.runs.empty() || state_.runs.front().id > stop.last_run;
  });
  for (size_t index = state_.runs.size(); index-- > 0;) {
    const RunPlan& run = state_.runs[index];
    if (run.queued && run.end && *run.end <= now) cancel_run(run.id, now, state_, record);
  }
}

void Timeline::cut(Record& record) {
  settle_stops(record);
  const Pulse end = state_.forming.end;
  if (state_.forming.begin < end) {
    Window window = std::exchange(state_.forming, {.begin = end, .end = end});
    state_.forming.earlier = window.recent_at(end - 1);
    state_.forming.flight = window.flight_at_end();
    if (const RunPlan* run = run_at(window.begin)) {
      window.run = run->id;
      window.run_begin = run->begin;
    }
    window.settings_version = state_.settings_version;
    window.settings_at = state_.settings_at;
    window.joins = state_.joins;
    window.records_gaps = true;
    window.counts_out_of_band = true;
    window.revision = state_.revision;
    window.makeup = state_.makeup;
    record.windows.push_back(std::move(window));
  }
  while (!state_.runs.empty() && state_.runs.front().end.value_or(Pulse::max()) <= end) {
    state_.last_ended = std::max(state_.last_ended, {state_.runs.front().id});
    state_.ran_until = *state_.runs.front().end;
    state_.runs.erase(state_.runs.begin());
    state_.run_pulses = 0;
    state_.run_charge_uah = 0;
    state_.run_ended_bins = 0;
    state_.run_partial_histograms.clear();
    state_.run_lacked = {};
  }
}

void Timeline::steer_runs(Record& record) {
  std::erase_if(state_.not_before, [&](const auto& entry) {
    const auto run = std::ranges::find(state_.runs, entry.first, &RunPlan::id);
    return run == state_.runs.end() || !run->queued;
  });
  const auto first_for = [&](const RunPlan& run) {
    const auto found = state_.not_before.find(run.id);
    return std::max(state_.forming.end, found == state_.not_before.end() ? Pulse{} : found->second);
  };
  if (!state_.runs.empty() && state_.runs.front().queued &&
      first_for(state_.runs.front()) < state_.runs.front().end.value_or(Pulse::max())) {
    cut(record);
    RunPlan& run = state_.runs.front();
    run.begin = first_for(run);
    run.queued = false;
    record.runs.push_back(run);
  }
  std::erase_if(state_.pauses, [&](const PlannedPause& pause) {
    const auto run = std::ranges::find(state_.runs, pause.run, &RunPlan::id);
    if (run == state_.runs.end()) return true;
    if (pause.at > state_.forming.end) return false;
    set_hold(*run, PulseInfo::kPaused, pause.paused, record);
    return true;
  });
}

bool Timeline::follows_briefly(Pulse pulse) const {
  return state_.last_pulse &&
         static_cast<double>(pulse - *state_.last_pulse - 1) < instrument_.pulse_hz;
}

void Timeline::skip(Pulse end, bool brief, Record& record) {
  if (!state_.runs.empty()) {
    RunPlan& run = state_.runs.front();
    if (run.waits_for_pulse && run.begin == state_.forming.begin) {
      run.begin = end;
      record.runs.push_back(run);
    }
    // The next pulse, which would have brought these IDs' time, is outside the run.
    if (brief && run.begin < end && run.end == end && run.held == 0) {
      const Pulse first = std::max(run.begin, *state_.last_pulse + 1);
      state_.forming.skipped = static_cast<uint32_t>(end - first);
      state_.last_pulse = end - 1;
    }
  }
  state_.forming.end = end;
  cut(record);
}

void Timeline::apply_settings(Era era, Offset offset, Record& record) {
  const Pulse at = state_.forming.end;
  const RunPlan* run = run_at(at);
  const bool in_mid_run = run != nullptr && run->begin < at;
  const std::vector<HistogramSpec> before = settings_->histograms;
  while (settings_due()) {
    Command command = std::move(state_.planned.front());
    command.histogram.makeup = makeup_of(settings_->revision.parts);
    state_.planned.erase(state_.planned.begin());
    if (binning_kept_by(command, *settings_, state_)) continue;
    std::optional<Instrument> replaced;
    Parts old_parts;
    if (command.kind == Command::Kind::kSetDescription) {
      old_parts = settings_->revision.parts;
      replaced = revised(instrument_, old_parts);
    }
    // The whole plan was tried out when the command was accepted.
    HALVARD_CHECK(!change_settings(*settings_, command));
    if (replaced) {
      // A change that a release planned has no generation yet.
      const uint64_t generation =
          command.generation != 0 ? command.generation : ++state_.generation;
      note_sensor_changes(instrument_, *replaced, {generation, in_era(era, at)},
                          settings_->revision);
      const Parts& parts = settings_->revision.parts;
      const FlightPlan flights = flight_plan(revised(instrument_, parts), parts);
      Flight& flight = state_.forming.flight;
      if (flights != flight.plan() && !keeps_flights(instrument_, std::move(old_parts), parts)) {
        flight.describe(flights);
      } else {
        flight.adopt(flights);
      }
    }
    if (replaced && in_mid_run) state_.run_lacked.add(*replaced);
    if (changes_masks(command)) ++state_.mask_version;
    if (command.kind != Command::Kind::kSetHistogram || !in_mid_run) continue;
    // The run may have been ordered after the backfill was, so that nothing refused it.
    if (command.backfill &&
        !state_.run_lacked.hinders(revised(instrument_, settings_->revision.parts),
                                   command.histogram)) {
      record.backfills.push_back({run->id, command.histogram, at});
    } else {
      state_.run_partial_histograms.push_back(command.histogram.id);
    }
  }
  const Instrument described = revised(instrument_, settings_->revision.parts);
  rebin(described, in_mid_run, record);
  for (const HistogramSpec& old : before) {
    if (in_mid_run && std::ranges::count(settings_->histograms, old.id, &HistogramSpec::id) == 0) {
      state_.run_ended_bins += std::max<uint64_t>(
          shape_of(described, old).size() + kBinsPerRange * old.region.size(), kLeastEndedBins);
    }
  }
  settings_->version = ++state_.settings_version;
  state_.veto_mask = settings_->veto_mask;
  state_.revision = settings_->revision.version;
  state_.restate = true;
  restate(offset, record);
}

void Timeline::rebin(const Instrument& described, bool in_mid_run, Record& record) {
  const bool remade = std::exchange(state_.makeup, described.makeup) != described.makeup;
  for (HistogramSpec& spec : settings_->histograms) {
    std::vector<std::string> motors = motors_of(described, spec);
    if (motors == spec.motors && !remade) continue;
    std::erase_if(record.backfills,
                  [&](const Backfill& one) { return one.histogram.id == spec.id; });
    spec.motors = std::move(motors);
    spec.id = ++state_.last_histogram;
    if (in_mid_run) state_.run_partial_histograms.push_back(spec.id);
  }
}

void pass_pauses_on(const RunPlan& run, TimingState& state) {
  for (PlannedPause pause : std::vector(state.pauses)) {
    if (pause.run != run.id || !pause.is_for_present) continue;
    const auto next = std::ranges::find_if(state.runs, [&](const RunPlan& later) {
      return later.id > run.id && later.end.value_or(Pulse::max()) > pause.at;
    });
    const bool passes = next != state.runs.end() && next->queued;
    if (run.end && *run.end <= state.present && !(passes && ends_by(*run.end, *next, state))) {
      keep_queue_behind(run.id, *run.end, state);
    } else if (passes) {
      pause.run = next->id;
      state.pauses.insert(std::ranges::upper_bound(state.pauses, pause.at, {}, &PlannedPause::at),
                          pause);
    }
  }
}

void Timeline::take_pulse(PulseInfo info, Record& record) {
  const uint64_t skipped = state_.last_pulse ? info.pulse - *state_.last_pulse - 1 : 0;
  const RunPlan* within = run_at(info.pulse);
  // A source states a hold only to play a recorded pulse.
  const auto played = static_cast<uint8_t>(info.held & (PulseInfo::kPaused | PulseInfo::kGated));
  info.held = within != nullptr ? within->held | played : 0;
  info.vetoed = (info.veto_bits & state_.veto_mask) != 0 || info.held != 0;
  const uint64_t own = within != nullptr ? std::min(skipped, info.pulse - within->begin) : skipped;
  info.skipped = follows_briefly(info.pulse) ? static_cast<uint32_t>(own) : 0;
  state_.last_pulse = info.pulse;
  state_.forming.pulses.push_back(info);
  ++state_.forming.end;
  if (within == nullptr || info.held != 0) return;

  RunPlan& run = state_.runs.front();
  state_.run_pulses += 1 + info.skipped;
  if (!info.vetoed) state_.run_charge_uah += info.charge_uah;
  const double seconds = static_cast<double>(state_.run_pulses) / instrument_.pulse_hz;
  if (run.end != state_.forming.end && (reached(seconds, run.preset.seconds) ||
                                        reached(state_.run_charge_uah, run.preset.charge_uah))) {
    pass_pauses_on(run, state_);
    run.end = state_.forming.end;
    run.stopped_by = "preset";
    record.runs.push_back(run);
  }
}

}  // namespace halvard::ingest
