#include "pipeline/reduction/planner.hpp"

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

}  // namespace

Planner::Planner(const Instrument& instrument, const ReductionOrder& order, LatePart late,
                 std::vector<uint32_t> stripes)
    : instrument_(instrument),
      stripes_(std::move(stripes)),
      wanted_(pulses_to_read(order)),
      job_events_(std::max(kLeastJobEvents,
                           kJobEventsForEachBin * shape_of(instrument, order.histogram).size())),
      counted_sources_(instrument.under(order.histogram.makeup).counted_sources()),
      has_ledger_(slice_count(order.histogram) > 0),
      is_filtered_(wanted_.begin > order.pulses.begin ||
                   order.filter.pulses.end < order.pulses.end || !order.filter.sensors.empty()),
      sieve_(order),
      result_{.pulses = {wanted_.begin, wanted_.begin},
              .late = std::move(late),
              .late_tallies = std::vector<Tallies>(stripes_.size())},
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
  note_stamps(frame.window, window.flight.plan().most_lag);
  open_.jobs.resize(stripes_.size());
  for (SourceIndex source = 0; source < stripes_.size(); ++source) {
    Job& job = open_.jobs[source];
    job.source = source;
    // One that was added after the run may still send late events of it.
    if (source >= counted_sources_) add_range(job.not_live, {window.begin, window.end});
    if (source >= frame.tallies.size()) continue;
    job.events += frame.tallies[source].saved;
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
  if (!is_filtered_) result.stamps = result.pulses;
  result.lacks_late = late_found_ != late_saved || late_folded != late_planned_;
  return result;
}

}  // namespace halvard::reduction
