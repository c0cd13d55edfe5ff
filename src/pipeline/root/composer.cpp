#include "pipeline/root/composer.hpp"

#include <ranges>
#include <set>

#include "model/instrument/names.hpp"
#include "model/shares/tree_plan.hpp"
#include "pipeline/root/frame_readings.hpp"

namespace halvard::root {
namespace {

uint64_t run_events(const FrameState& frame_state, RunId id) {
  uint64_t events = 0;
  if (const auto run = frame_state.runs.find(id); run != frame_state.runs.end()) {
    for (const Tallies& source : run->second.exposure.tallies) events += source.saved;
  }
  return events;
}

Frame first_frame(const Instrument& instrument, const Window& window) {
  Frame frame{.window = window};
  for (SourceIndex source = kTimingSource + 1; source < instrument.sources.size(); ++source) {
    frame.unheard.push_back(source);
  }
  return frame;
}

bool is_blank(const Frame& frame) {
  return frame.window.pulses.empty() && frame.events() == 0 && frame.readings.empty() &&
         std::ranges::none_of(frame.gaps | std::views::values, &Gaps::has_tallies);
}

void name_missing(const Instrument& instrument, const std::vector<Progress>& progress,
                  Frame& frame) {
  frame.missing.clear();
  frame.incomplete_sources.clear();
  std::set<uint32_t> workers;
  for (SourceIndex source = 0; source < progress.size(); ++source) {
    const auto& [frontier, closed] = progress[source];
    const auto lacks = [&](Pulse next) { return next < frame.window.end; };
    if (std::ranges::none_of(frontier, lacks)) continue;
    frame.incomplete_sources.push_back(source);
    if (lacks(closed) && std::ranges::all_of(frontier, lacks)) {
      frame.missing.push_back(instrument.sources[source].name);
      continue;
    }
    const auto count = static_cast<uint32_t>(frontier.size());
    for (Share share; share.value < count; ++share) {
      if (lacks(frontier[share.value])) {
        workers.insert(tree::home_worker(instrument, source, count, share));
      }
    }
  }
  for (const uint32_t worker : workers) frame.missing.push_back(worker_name(worker));
  frame.complete = frame.incomplete_sources.empty();
  for (const SourceIndex source : std::exchange(frame.lost, {}))
    mark_lost(instrument, frame, source);
}

}  // namespace

void mark_lost(const Instrument& instrument, Frame& frame, SourceIndex source) {
  if (std::exchange(frame.complete, false)) frame.given_up = true;
  if (std::ranges::count(frame.lost, source) == 0) frame.lost.push_back(source);
  if (std::ranges::count(frame.incomplete_sources, source) > 0) return;
  frame.incomplete_sources.push_back(source);
  frame.missing.push_back(instrument.sources[source].name);
}

Commit compose(const Instrument& instrument, const FrameState& frame_state, const Window& window,
               const Gathered& gathered, const std::vector<Progress>& progress, const Frame* last) {
  Frame frame = last != nullptr ? *last : first_frame(instrument, window);
  // A source may have been written off for the window since its last frame.
  if (const Frame* outline = frame_state.open.outline(window.begin))
    frame.lost.insert(frame.lost.end(), outline->lost.begin(), outline->lost.end());
  frame.gaps.insert(gathered.gaps.begin(), gathered.gaps.end());
  frame.correction = last != nullptr || frame_state.guessed == window.begin;
  frame.tallies.resize(instrument.sources.size());
  frame.run_events = run_events(frame_state, window.run);
  frame.stamps.raise(gathered.stamps);
  std::vector<Coverage> covers = gathered.covers;
  for (Coverage& cover : covers) {
    if (instrument.sources[cover.source].kind == SourceKind::kSensors)
      add_readings(instrument, frame_state, cover, frame);
    frame.tallies[cover.source] += cover.tallies;
    std::erase(frame.unheard, cover.source);
    if (cover.lost) frame.lost.push_back(cover.source);
    if (window.run != kNoRun) frame.run_events += cover.tallies.saved;
  }
  std::ranges::stable_sort(frame.readings, {}, &Reading::pulse);
  name_missing(instrument, progress, frame);
  frame_state.find_misses(covers, frame);
  // All of a window's frames are shown, or none, so only one that is its first and last is hidden.
  // But the IDs before timing's first pulse are no news while they are blank, whoever is late.
  const bool hidden =
      is_blank(frame) && frame.lost.empty() &&
      (id_of(window.begin) == 0 || (!frame.correction && frame.complete && frame.rivals.empty()));
  return {.frame = std::move(frame), .covers = std::move(covers), .hidden = hidden};
}

Commit compose_provisional(const Instrument& instrument, const FrameState& frame_state,
                           const Window& last) {
  const uint64_t length = instrument.window_pulses;
  Window guess{.begin = last.end,
               .end = round_down(last.end, length) + length,
               .settings_version = last.settings_version,
               .revision = last.revision,
               .makeup = last.makeup};
  for (const auto& [id, run] : frame_state.runs) {
    if (run.plan.begin <= guess.begin && guess.begin < run.plan.end.value_or(Pulse::max())) {
      guess.run = id;
      guess.run_begin = run.plan.begin;
    }
  }
  Frame frame{.window = guess,
              .correction = frame_state.guessed == guess.begin,
              .missing = {instrument.sources[kTimingSource].name},
              .incomplete_sources = {kTimingSource},
              .run_events = run_events(frame_state, guess.run)};
  frame.tallies.resize(instrument.sources.size());
  return {.frame = std::move(frame), .provisional = true};
}

}  // namespace halvard::root
