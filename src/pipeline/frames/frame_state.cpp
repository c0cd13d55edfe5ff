#include "pipeline/frames/frame_state.hpp"

#include <algorithm>
#include <ranges>
#include <set>

#include "model/instrument/instrument.hpp"
#include "model/instrument/makeup.hpp"
#include "pipeline/frames/run_gaps.hpp"

namespace halvard {
namespace {

template <class T>
T& grown_to(std::vector<T>& items, size_t index) {
  if (items.size() <= index) items.resize(index + 1);
  return items[index];
}

/// The sources that are in `frame` and were not in `before`, its window's last frame if it had one.
std::vector<SourceIndex> newly_heard(const Frame& frame, const Frame* before) {
  std::vector<SourceIndex> heard;
  for (SourceIndex source = 0; source < frame.tallies.size(); ++source) {
    const auto lacks = [source](const Frame& one) {
      return std::ranges::count(one.unheard, source) > 0;
    };
    if (!lacks(frame) && (before == nullptr || lacks(*before))) heard.push_back(source);
  }
  return heard;
}

/// The sources that `covers` make whole, if the frame is under a band.
std::set<SourceIndex> newly_whole(const std::vector<Coverage>& covers, const Frame& frame) {
  std::set<SourceIndex> whole;
  for (const Coverage& cover : covers) {
    if (frame.window.flight.plan().geometry != 0 && frame.has_whole(cover.source))
      whole.insert(cover.source);
  }
  return whole;
}

/// A window's pulses count with its first frame, a source's with its first share, and its events
/// as they are covered.
Exposure added_by(const Commit& commit, const Frame& frame, bool first,
                  const std::vector<SourceIndex>& heard) {
  const Exposure so_far = exposure_of(frame);
  Exposure added = first ? so_far : Exposure{.live = std::vector<Live>(so_far.live.size())};
  for (const SourceIndex source : heard) added.live[source] = so_far.live[source];
  for (const SourceIndex source : newly_whole(commit.covers, frame))
    added.live[source].misses = so_far.live[source].misses;
  added.unrest = so_far.unrest;
  if (!first) added.unrest.flips = {.moving = so_far.unrest.flips.moving};
  if (!first && added.unrest.moved) {
    Strays known = frame.strays;
    std::erase_if(
        known, [&](const auto& one) { return std::ranges::count(heard, one.second.source) > 0; });
    const Unrest counted = unrest_of(frame.window, known);
    added.unrest.misjudged -= counted.misjudged;
    added.unrest.flips.moving -= counted.flips.moving;
  }
  added.tallies.clear();
  added.doubtful_pulses = 0;
  for (const Coverage& cover : commit.covers) {
    grown_to(added.tallies, cover.source) += cover.tallies;
    if (cover.lost && cover.source < added.live.size())
      added.live[cover.source].lost_beam = so_far.live[cover.source].lost_beam;
    if (cover.source == frame.doubted_by) added.doubtful_pulses = so_far.doubtful_pulses;
  }
  return added;
}

HistogramSpan* span_of(RunSummary& run, HistogramId id) {
  const auto found =
      std::ranges::find(run.histograms, id, [](const HistogramSpan& span) { return span.spec.id; });
  return found == run.histograms.end() ? nullptr : &*found;
}

void extend(RunSummary& run, const Window& window, const Settings& settings) {
  run.plan.id = window.run;
  run.plan.begin = window.run_begin;
  run.makeup = makeup_of(settings.revision.parts);
  list_holds(run, window);
  if (!window.pulses.empty()) {
    if (run.exposure.pulses == 0) run.start_ns = window.pulses.front().time_ns;
    run.end_ns = window.pulses.back().time_ns;
  }
  for (const HistogramSpec& spec : settings.histograms) {
    if (HistogramSpan* span = span_of(run, spec.id)) {
      span->end = window.end;
    } else {
      run.histograms.push_back({spec, window.begin, window.end, {}, run.exposure});
    }
  }
}

void advance(FrameState& frame_state, const Coverage& cover, const Frame& frame) {
  const Window& window = frame.window;
  const auto is_its = [&](const auto& one) { return one.second.source == cover.source; };
  std::erase_if(frame_state.strays, is_its);
  for (const auto& stray : frame.strays | std::views::filter(is_its))
    frame_state.strays.insert(stray);
  std::vector<Pulse>& frontier = grown_to(frame_state.frontier, cover.source);
  if (frontier.size() != cover.share_count) {
    frontier.assign(cover.share_count, frontier.empty() ? window.begin : Pulse(frontier.front()));
  }
  for (const Share share : cover.shares) grown_to(frontier, share.value) = window.end;
  if (!window.pulses.empty()) {
    grown_to(frame_state.last_pulses, cover.source) = window.pulses.back();
    grown_to(frame_state.last_pulses_gathered_ns, cover.source) = frame.stamps.gathered_ns;
  }
  grown_to(frame_state.open_doubts, cover.source) = cover.open_doubts;
  for (const Reading& reading : cover.readings) {
    grown_to(frame_state.readings, cover.source)[reading.name] = reading;
  }
  for (const std::string& name : cover.outdated)
    grown_to(frame_state.readings, cover.source).erase(name);
}

/// Late events go to the runs of their own pulses, whichever run they came in.
void tally_late(FrameState& frame_state, const Frame& frame, SourceIndex source, bool due) {
  const auto gaps = frame.gaps.find(source);
  if (gaps == frame.gaps.end()) return;
  LateEvents late{frame_state.next - 1,       source, {frame.window.begin, frame.window.end},
                  gaps->second.late_by_pulse, due,    gaps->second.shut_out};
  for (const auto& [name, rivals] : gaps->second.late_rivals) late.doubts[name] = rivals.pulses();
  if (due && !late.by_pulse.empty())
    note_arrival(frame_state.late_backlog.came_in[source], late.window);
  for (RunSummary& run : frame_state.runs | std::views::values) {
    if (run.totals_at) continue;
    late.add_to(run);
    late.drop_within(run.plan);
  }
  if (late.earliest() != Pulse::max()) frame_state.late.push_back(std::move(late));
}

/// The pulses may have been of any runs.
void note_lost(FrameState& frame_state, SourceIndex source, PulseRange pulses) {
  for (RunSummary& run : frame_state.runs | std::views::values) {
    const PulseRange lost = part_in(run.plan, pulses);
    if (lost.begin < lost.end) add_range(run.lost[source], lost);
  }
}

void apply_passed(FrameState& frame_state, const PassedWindows& passed) {
  std::vector<Pulse>& frontier = grown_to(frame_state.frontier, passed.source);
  if (frontier.empty()) frontier.emplace_back();
  for (Pulse& next : frontier) next = std::max(next, passed.pulses.end);
  for (Reading& last : grown_to(frame_state.readings, passed.source) | std::views::values)
    last.valid = false;
  frame_state.open.pass(passed);
  note_lost(frame_state, passed.source, passed.pulses);
  for (RunSummary& run : frame_state.runs | std::views::values) {
    const PulseRange gap = part_in(run.plan, passed.pulses);
    if (gap.begin < gap.end) list_gap(run, {passed.source, gap});
  }
}

void apply_frame(FrameState& frame_state, const Commit& commit, const Frame& frame) {
  const Window& window = frame.window;
  const bool first = window.end > frame_state.published;
  if (first) frame_state.published = window.end;
  // Sums came with the same release as late parts.
  if (!commit.late_due) frame_state.summed_from = frame_state.published;
  if (first && std::ranges::count(frame.lost, kTimingSource) > 0)
    note_lost(frame_state, kTimingSource, {window.begin, window.end});
  for (const Coverage& cover : commit.covers) advance(frame_state, cover, frame);
  for (const SourceIndex source : newly_whole(commit.covers, frame))
    frame_state.miss_finders[source].take(window, frame.tallies[source]);
  const std::vector<SourceIndex> heard = newly_heard(frame, frame_state.open.outline(window.begin));
  frame_state.open.update(frame);
  for (const SourceIndex source : heard) tally_late(frame_state, frame, source, commit.late_due);
  if (window.run == kNoRun) return;
  RunSummary& run = frame_state.runs[window.run];
  if (first) extend(run, window, frame_state.settings);
  const Exposure added = added_by(commit, frame, first, heard);
  run.exposure += added;
  for (const SourceIndex source : heard) list_gaps(run, frame, source);
  list_sensor_gaps(run, frame);
  for (const Coverage& cover : commit.covers) {
    if (run.plan.begin >= frame_state.summed_from) add_sensor_sums(run, cover.sums);
  }
  for (const SourceIndex source : frame.lost)
    add_range(run.lost[source], {window.begin, window.end});
  for (HistogramSpan& span : run.histograms) {
    if (window.begin < span.end)
      (window.begin < span.begin ? span.earlier : span.exposure) += added;
  }
}

void apply_backfill(FrameState& frame_state, const Backfill& backfill, bool opens_span) {
  std::erase(frame_state.backfills, backfill);
  const auto run = frame_state.runs.find(backfill.run);
  if (run == frame_state.runs.end()) return;
  if (opens_span && span_of(run->second, backfill.histogram.id) == nullptr) {
    run->second.histograms.push_back(
        {backfill.histogram, backfill.end, backfill.end, {}, run->second.exposure});
  }
  if (HistogramSpan* span = span_of(run->second, backfill.histogram.id)) {
    span->exposure += std::exchange(span->earlier, {});
    span->begin = run->second.plan.begin;
    span->backfilled = true;
    frame_state.late_backlog.put_back(run->second);
  }
}

}  // namespace

void FrameState::apply(const Commit& commit) {
  ++next;
  leap = commit.leap;
  sensors_known = sensors_known || commit.sensors_known;
  timing_next = std::max(timing_next, commit.timing_next);
  window_at = std::max(window_at, commit.window_at);
  for (const RunPlan& plan : commit.runs) runs[plan.id].plan = plan;
  backfills.insert(backfills.end(), commit.backfills.begin(), commit.backfills.end());
  if (commit.settings) settings = *commit.settings;
  for (const SensorChange& change : commit.sensors) sensors.add(change, complete_before());
  if (commit.frame && commit.provisional) guessed = commit.frame->window.begin;
  if (commit.frame && !commit.provisional) apply_frame(*this, commit, *commit.frame);
  if (commit.passed) apply_passed(*this, *commit.passed);
  if (commit.backfilled) apply_backfill(*this, *commit.backfilled, commit.opens_span);
  if (commit.abandoned) std::erase(backfills, *commit.abandoned);
  if (commit.finished) runs[commit.finished->plan.id] = *commit.finished;
  std::erase_if(late, [&](const LateEvents& one) { return one.at < commit.late_catalogued; });
  for (const auto& [source, end] : commit.late_counted) late_backlog.drop_before(source, end);
  if (commit.retired) runs.erase(commit.retired->plan.id);
  if (commit.write_off) write_offs.push_back(*commit.write_off);
  std::erase_if(write_offs, [this](const WriteOff& order) { return has_passed(order); });
}

void FrameState::find_misses(const std::vector<Coverage>& covers, Frame& frame) const {
  for (const SourceIndex source : newly_whole(covers, frame)) {
    MissFinder finder = miss_finders.contains(source) ? miss_finders.at(source) : MissFinder();
    const Misses misses = finder.take(frame.window, frame.tallies[source]);
    if (misses != Misses()) frame.misses[source] = misses;
  }
}

bool FrameState::has_passed(const WriteOff& order) const {
  if (order.source == kTimingSource) return window_at >= order.resume_at;
  return counted_before(order.source) >= order.pulses.end;
}

const OpenDoubt* FrameState::open_doubt(SourceIndex source, const std::string& sensor) const {
  const bool has_one = source < open_doubts.size() && open_doubts[source].contains(sensor);
  return has_one ? &open_doubts[source].at(sensor) : nullptr;
}

Pulse FrameState::counted_before(SourceIndex source) const {
  const bool counted = source < frontier.size() && !frontier[source].empty();
  return counted ? std::ranges::min(frontier[source]) : complete_before();
}

}  // namespace halvard
