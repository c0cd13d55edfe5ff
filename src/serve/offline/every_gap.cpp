#include "serve/offline/every_gap.hpp"

#include "pipeline/frames/run_gaps.hpp"
#include "pipeline/windows/listed_readings.hpp"
#include "serve/offline/entries.hpp"

namespace halvard::offline {
namespace {

/// A frame that lists only a sensor's last reading takes a gap to last until that one.
Frame without_seeming_gaps(const Instrument& instrument, Frame frame) {
  if (std::ranges::none_of(frame.gaps | std::views::values, &Gaps::unlisted)) return frame;
  for (const auto& [source, gaps] : frame.gaps) {
    if (instrument.sources.at(source).kind == SourceKind::kSensors && !gaps.not_live.empty())
      return frame;
  }
  for (PulseRanges& ranges : frame.sensor_gaps | std::views::values)
    std::erase_if(ranges, [&](const PulseRange& gap) { return gap.end < frame.window.end; });
  return frame;
}

}  // namespace
void visit_last_frames(History& history, const Run& run,
                       const std::function<void(const Frame&)>& visit) {
  const auto take = [&](Commit& commit, const log::Entry& /*entry*/) {
    const std::optional<Frame>& frame = commit.frame;
    if (frame && frame->is_last() && frame->window.run == run.summary.plan.id) visit(*frame);
    return false;
  };
  const std::string stream = history.instrument().frame_stream();
  const store::OffsetRange frames{history.seek(stream, run.begin()), run.landmark.offset};
  find_entry_in<Commit>(history, stream, run.readable(stream, frames), take, Detail::kDigest);
}

std::vector<RunGap> every_gap(History& history, const Run& run) {
  std::vector<RunGap> gaps = run.summary.gaps;
  std::vector<SourceIndex> cut_short;
  for (SourceIndex source = 0; source < history.instrument().sources.size(); ++source) {
    if (std::ranges::count(gaps, source, &RunGap::source) >= kMaxListedGaps)
      cut_short.push_back(source);
  }
  if (cut_short.empty()) return gaps;

  RunSummary again;
  visit_last_frames(history, run, [&](const Frame& frame) {
    if (!frame.complete) return;
    for (const SourceIndex source : cut_short) list_gaps(again, frame, source, PTRDIFF_MAX);
  });
  gaps.insert(gaps.end(), again.gaps.begin(), again.gaps.end());
  return gaps;
}

std::map<std::string, PulseRanges> every_sensor_gap(History& history, const Run& run,
                                                    size_t readings) {
  const auto is_exact = [](const auto& gaps) { return std::ssize(gaps.second) < kMaxListedGaps; };
  const bool all_were_listed = readings * kRoomForText <= kMaxWindowReadings;
  if (all_were_listed && std::ranges::all_of(run.summary.sensor_gaps, is_exact))
    return run.summary.sensor_gaps;
  RunSummary again;
  PulseRanges seen;
  visit_last_frames(history, run, [&](const Frame& frame) {
    list_sensor_gaps(again, without_seeming_gaps(history.instrument(), frame), PTRDIFF_MAX);
    add_range(seen, {frame.window.begin, frame.window.end});
  });
  // If frames are lost, gaps that are too long are the safe answer.
  return seen == PulseRanges{{run.begin(), run.end()}} ? again.sensor_gaps
                                                       : run.summary.sensor_gaps;
}

}  // namespace halvard::offline
