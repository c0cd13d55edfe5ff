#include "pipeline/reduction/planner.hpp"

#include <cmath>
#include <numeric>
#include <ranges>

#include "base/error.hpp"
#include "formats/slices.hpp"
#include "model/instrument/histogram.hpp"
#include "model/instrument/slicing.hpp"

namespace halvard::reduction {
namespace {

/// A job is long beside what it takes to begin one, and large beside its reply.
constexpr uint64_t kLeastJobEvents = 16'000'000;
constexpr uint64_t kJobEventsForEachBin = 8;
constexpr size_t kMostJobWindows = 256;

void widen_extremes(const Frame& frame, const std::string& name,
                    std::map<std::string, ValueRange>& extremes) {
  for (const PulseInfo& info : frame.window.pulses) {
    const double reading = info.vetoed ? NAN : sensor_value(frame, name, info.pulse);
    if (std::isnan(reading)) continue;
    ValueRange& range = extremes.try_emplace(name, ValueRange{reading, reading}).first->second;
    range = {std::min(range.low, reading), std::max(range.high, reading)};
  }
}

/// A readout is taken to miss no more than one pulse in so many, and no more in a row.
constexpr uint64_t kEventsForEachMissed = 8;
constexpr uint64_t kLongestMiss = 2;
/// With fewer for each pulse, a source is often silent by chance.
constexpr uint64_t kLeastSteadyEvents = 4;
/// By what factor one window may understate a habit.
constexpr double kMostOverHabit = 4;

bool overruns_by_habit(const Tallies& tallies, uint64_t overran) {
  const Trail& trail = tallies.trail;
  double stamped = 0;
  double overlapping = 0;
  for (Pulse id = trail.begin; id < trail.begin + trail.stamped.size(); ++id) {
    if (trail.at(trail.stamped, id) == 0) continue;
    stamped += static_cast<double>(trail.at(trail.stamped, id));
    overlapping += static_cast<double>(trail.at(trail.reached, id));
  }
  if (overran > tallies.saved / kEventsForEachMissed) return true;
  // The trail is that of the last window, whose habit must be enough to explain all of them.
  return overlapping > 0 && static_cast<double>(overran) / static_cast<double>(tallies.saved) <=
                                kMostOverHabit * overlapping / stamped;
}

/// The frames were judged under the run's band, while it had one. Only the reduction's `own`
/// tallies tell whether a miss takes neutrons out of the band that it goes by.
Misses misses_under_own_band(const Exposure& frames, SourceIndex source, const Tallies& own,
                             Pulse begin, uint32_t stride, bool all_judged) {
  const Overruns& seen = own.overruns;
  const uint64_t slow = seen.slow_at_ends + seen.slow_elsewhere;
  const auto beam_of = [&](uint64_t pulses) {
    return static_cast<double>(std::min(pulses, slow)) * frames.unrest.arriving;
  };
  Misses misses = frames.live[source].misses;
  misses.misplaced = std::max(misses.misplaced, beam_of(misses.pulses));
  if (all_judged) return misses;
  const uint64_t overran = std::reduce(seen.at_ends.begin(), seen.at_ends.end()) +
                           std::reduce(seen.elsewhere.begin(), seen.elsewhere.end());
  const bool has_habit = overruns_by_habit(own, overran);
  // Silence at the start is no miss if no beam was due, or if it lasts as behind a shutter.
  const bool may_lack_first = frames.ends_of(source).flying_in > 0 &&
                              own.saved >= kLeastSteadyEvents * frames.periods() / stride &&
                              seen.first_renewed < begin + (kLongestMiss + 1) * stride;
  Tallies unexplained = own;
  if (has_habit) unexplained.overruns.elsewhere.clear();
  if (!may_lack_first) unexplained.overruns.first_renewed = begin;
  misses += possible_misses(unexplained, begin, stride);
  if (slow == 0 || has_habit) return misses;
  // Not all misses were counted. Each moved at least one period's share of the events.
  auto pulses = static_cast<uint64_t>(
      std::ceil(static_cast<double>(frames.periods()) * static_cast<double>(overran) /
                static_cast<double>(own.saved)));
  pulses -= std::min(pulses, frames.live[source].misses.pulses);
  return misses +=
         {pulses, std::max(seen.at_ends.size(), seen.elsewhere.size()), begin, beam_of(pulses)};
}

}  // namespace

Planner::Planner(const Instrument& instrument, const ReductionOrder& order, LatePart late,
                 std::vector<uint32_t> stripes, SensorRivals late_rivals)
    : instrument_(instrument),
      stripes_(std::move(stripes)),
      wanted_(pulses_to_read(order)),
      job_events_(std::max(kLeastJobEvents,
                           kJobEventsForEachBin * shape_of(instrument, order.histogram).size())),
      counted_sources_(instrument.under(order.histogram.makeup).counted_sources()),
      has_ledger_(slice_count(order.histogram) > 0),
      is_filtered_(wanted_.begin > order.pulses.begin ||
                   order.filter.pulses.end < order.pulses.end || !order.filter.sensors.empty()),
      sieve_(order, late_rivals),
      result_{.pulses = {wanted_.begin, wanted_.begin},
              .late = std::move(late),
              .late_tallies = std::vector<Tallies>(stripes_.size()),
              .heeded = order.late_doubts,
              .late_rivals = std::move(late_rivals)},
      tallies_(stripes_.size()) {}

void Planner::add_late(SourceIndex source, Offset entry, const Record& record) {
  late_.emplace(record.pulse, LateRecord{source, entry, record.gaps_at, record.gaps.late});
  late_found_ += record.gaps.late;
}

std::vector<Planner::Stretch> Planner::add(const Commit& commit) {
  const auto is_due = [this](PulseRange pulses) {
    return pulses.end > result_.pulses.end && pulses.begin < wanted_.end;
  };
  if (commit.passed && is_due(commit.passed->pulses))
    throw Error("the frames from pulse {} on are lost", id_of(commit.passed->pulses.begin));
  const std::optional<Frame>& frame = commit.frame;
  if (frame && !commit.provisional && frame->is_last() &&
      is_due({frame->window.begin, frame->window.end})) {
    early_[frame->window.begin] = *frame;
  }
  std::vector<Stretch> stretches;
  while (!early_.empty() && early_.begin()->first <= result_.pulses.end) {
    take(std::move(early_.extract(early_.begin()).mapped()));
    if (has_all_frames() || stretch_is_full()) stretches.push_back(end_stretch());
  }
  return stretches;
}

void Planner::take(Frame frame) {
  for (const SourceIndex source : frame.lost) {
    if (instrument_.sources.at(source).kind == SourceKind::kSensors) continue;
    throw Error("what {} saved in the window of pulse {} is lost", instrument_.sources[source].name,
                id_of(frame.window.begin));
  }
  sieve_.add_late_rivals(frame);
  sieve_.note(frame, notes_);
  const Window& window = open_.windows.emplace_back(sieve_.sift(frame));
  result_.pulses = {std::min(result_.pulses.begin, window.begin), window.end};
  // Each pulse goes by its motors' own readings here.
  frame.doubted_by.reset();
  Exposure exposure = exposure_of(frame);
  add_flights(window, frame, exposure);
  exposure.unrest.unplaced.clear();
  result_.exposure += exposure;
  for (const std::string& name : frame.motors | std::views::keys)
    widen_extremes(frame, name, result_.motors);
  for (const std::string& name : sieve_.described_sensors())
    widen_extremes(frame, name, result_.motors);
  stride_ = std::max(stride_, window.flight.plan().stride);
  note_stamps(frame.window, window.flight.plan().most_lag);
  open_.jobs.resize(stripes_.size());
  for (SourceIndex source = 0; source < stripes_.size(); ++source) {
    Job& job = open_.jobs[source];
    job.source = source;
    // One that was added after the run may still send late events of it.
    if (source >= counted_sources_) add_range(job.not_live, {window.begin, window.end});
    if (source >= frame.tallies.size()) continue;
    const Tallies& tallies = frame.tallies[source];
    job.events += tallies.saved;
    if (tallies.saved > 0 && tallies.trail.stamped.empty()) unjudged_.insert(source);
    for (const PulseRange& range : frame.gaps[source].not_live) add_range(job.not_live, range);
  }
}

void Planner::note_stamps(const Window& passed, uint32_t most_lag) {
  PulseRange& stamps = result_.stamps;
  for (const PulseInfo& info : passed.pulses) {
    if (!passed_end_) stamps.begin = info.pulse;
    passed_end_ = info.pulse + 1;
    if (!info.vetoed) good_end_ = passed_end_;
  }
  if (passed_end_ && *passed_end_ + most_lag > passed.begin)
    stamps.end = std::max(stamps.end, std::min(*passed_end_ + most_lag, passed.end));
  std::vector<uint64_t>& versions = result_.versions;
  if (good_end_ && *good_end_ + most_lag > passed.begin &&
      (versions.empty() || versions.back() != passed.settings_version)) {
    versions.push_back(passed.settings_version);
  }
}

bool Planner::stretch_is_full() const {
  return open_.windows.size() >= kMostJobWindows ||
         std::ranges::any_of(open_.jobs, [this](const Job& job) {
           return job.events >= job_events_ * stripes_[job.source];
         });
}

Planner::Stretch Planner::end_stretch() {
  auto [by_source, windows] = std::exchange(open_, {});
  Stretch stretch;
  for (Job& job : by_source) job.notes = notes_;
  notes_.clear();
  for (Job job : by_source) {
    // A source's pulses count though it has no events.
    if (has_ledger_ && job.events == 0 && instrument_.sources[job.source].has_events())
      stretch.jobs.push_back(job);
    job.stripes = stripes_[job.source];
    for (; job.stripe < job.stripes && job.events > 0; ++job.stripe) stretch.jobs.push_back(job);
  }
  const auto end = late_.lower_bound(windows.back().end);
  for (auto next = late_.lower_bound(windows.front().begin); next != end; ++next) {
    const auto& [source, entry, came_at, events] = next->second;
    std::optional<LateSource>& late = by_source[source].late;
    if (!late) late = LateSource{entry, entry};
    late->begin = std::min(late->begin, entry);
    late->end = std::max(late->end, entry + 1);
    add_range(late->came_in, {came_at, came_at + instrument_.barrier_pulses});
    late_planned_ += events;
  }
  std::ranges::copy_if(by_source, std::back_inserter(stretch.jobs),
                       [](const Job& job) { return job.late.has_value(); });
  stretch.windows = std::move(windows);
  return stretch;
}

void Planner::note_reply(const Job& job, const Tallies& tallies) {
  (job.late ? result_.late_tallies : tallies_)[job.source] += tallies;
}

ReductionResult Planner::result() const {
  uint64_t late_saved = 0;
  uint64_t late_folded = 0;
  for (SourceIndex source = 0; source < tallies_.size(); ++source) {
    late_saved += result_.late.of(source).tallies.saved;
    late_folded += result_.late_tallies[source].saved;
    const uint64_t saved = result_.exposure.tallies_of(source).saved;
    if (tallies_[source].saved == saved) continue;
    throw Error("the frames have {} events of {}, but {} were found", saved,
                instrument_.sources[source].name, tallies_[source].saved);
  }
  ReductionResult result = result_;
  result.exposure.tallies = tallies_;
  for (SourceIndex source = 0; source < std::min(tallies_.size(), result.exposure.live.size());
       ++source) {
    result.exposure.live[source].misses =
        misses_under_own_band(result_.exposure, source, tallies_[source], result.pulses.begin,
                              stride_, !unjudged_.contains(source));
  }
  if (!is_filtered_) result.stamps = result.pulses;
  result.lacks_late = late_found_ != late_saved || late_folded != late_planned_;
  return result;
}

}  // namespace halvard::reduction
