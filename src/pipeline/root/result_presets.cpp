#include "pipeline/root/result_presets.hpp"

#include <cmath>

namespace halvard::root {

std::vector<RunId> ResultPresets::reached_in(const FrameState& frame_state) {
  const auto is_awaited = [](const RunSummary& run) {
    return !run.plan.preset.result.empty() && !run.totals_at && run.exposure.pulses > 0;
  };
  std::erase_if(searches_, [&](const auto& search) {
    const auto run = frame_state.runs.find(search.first);
    return search.second.outdated() || run == frame_state.runs.end() || !is_awaited(run->second);
  });
  std::vector<RunId> reached;
  for (const auto& [id, run] : frame_state.runs) {
    if (is_awaited(run) && has_reached(run, frame_state.published)) reached.push_back(id);
  }
  if (searches_.empty()) {
    catching_up_.reset();
    reader_.reset();
  }
  return reached;
}

bool ResultPresets::has_reached(const RunSummary& run, Pulse published) {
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
  const catalogue::Search::Found* const found =
      searches_.try_emplace(id, reader_->index(), id, 0, tell).first->second.poll();
  const Preset& preset = run.plan.preset;
  if (!has_caught_up_ || found == nullptr || !found->record.results.by_name.contains(preset.result))
    return false;
  const Result& result = found->record.results.by_name.at(preset.result);
  // A fit to no counts may well claim an error of 0.
  return result.error > 0 && result.error <= preset.relative_error * std::abs(result.value) &&
         !result.pulses.empty() && result.pulses.begin >= run.plan.begin &&
         why_out_of_date(result, RunReach(run, published), instrument_.pulse_hz).empty();
}

}  // namespace halvard::root
