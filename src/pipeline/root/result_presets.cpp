#include "pipeline/root/result_presets.hpp"

#include <cmath>
#include <ranges>

namespace halvard::root {

std::vector<RunId> ResultPresets::reached_in(const FrameState& frame_state) {
  const auto is_awaited = [](const RunSummary& run) {
    return !run.plan.preset.result.empty() && !run.totals_at && run.exposure.pulses > 0;
  };
  std::erase_if(searches_, [&](const auto& search) {
    const auto run = frame_state.runs.find(search.first);
    const Look& look = search.second;
    return (look.is_over && look.own.outdated()) || run == frame_state.runs.end() ||
           !is_awaited(run->second);
  });
  std::vector<RunId> reached;
  for (const auto& [id, run] : frame_state.runs) {
    if (is_awaited(run) && has_reached(run, frame_state)) reached.push_back(id);
  }
  if (std::ranges::none_of(frame_state.runs | std::views::values, is_awaited)) {
    catching_up_.reset();
    reader_.reset();
  }
  return reached;
}

bool ResultPresets::has_reached(const RunSummary& run, const FrameState& frame_state) {
  // Being asked again may destroy the reader, which its own callbacks may not do.
  const auto tell = [this] { telling_ = env_.after({}, on_news_); };
  if (!reader_) {
    has_caught_up_ = false;
    catching_up_ = reader_.emplace(log_, instrument_, tell).catch_up([this, tell] {
      has_caught_up_ = true;
      tell();
    });
  }
  const RunId id = run.plan.id;
  if (!has_caught_up_) return false;
  Look& look = searches_.try_emplace(id, reader_->index(), id, tell).first->second;
  const catalogue::Search::Found* const found = look.own.poll();
  if (found == nullptr) return false;
  if (!look.used) look.used.emplace(reader_->index(), found->record.results, tell);
  const RunResults* const results = look.used->poll([&frame_state](RunId used) {
    return frame_state.runs.contains(used) ? &frame_state.runs.at(used) : nullptr;
  });
  look.is_over = results != nullptr;
  const Preset& preset = run.plan.preset;
  if (results == nullptr || !results->by_name.contains(preset.result)) return false;
  const Result& result = results->by_name.at(preset.result);
  // A fit to no counts may well claim an error of 0.
  return result.error > 0 && result.error <= preset.relative_error * std::abs(result.value) &&
         !result.pulses.empty() && result.pulses.begin >= run.plan.begin &&
         why_out_of_date(*results, preset.result, RunReach(run, frame_state.published),
                         instrument_.pulse_hz)
             .empty();
}

}  // namespace halvard::root
