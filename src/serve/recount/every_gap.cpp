#include "serve/recount/every_gap.hpp"

#include "pipeline/frames/run_gaps.hpp"
#include "serve/recount/entries.hpp"

namespace halvard::recount {

std::vector<RunGap> every_gap(History& history, const Run& run) {
  std::vector<RunGap> gaps = run.summary.gaps;
  std::vector<SourceIndex> cut_short;
  for (SourceIndex source = 0; source < history.instrument().sources.size(); ++source) {
    if (std::ranges::count(gaps, source, &RunGap::source) >= kMaxListedGaps)
      cut_short.push_back(source);
  }
  if (cut_short.empty()) return gaps;

  RunSummary again;
  const auto take = [&](Commit& commit, const log::Entry& /*entry*/) {
    const std::optional<Frame>& frame = commit.frame;
    if (frame && frame->complete && frame->window.run == run.summary.plan.id) {
      for (const SourceIndex source : cut_short) list_gaps(again, *frame, source, PTRDIFF_MAX);
    }
    return false;
  };
  const std::string stream = history.instrument().frame_stream();
  const store::OffsetRange frames{history.seek(stream, run.begin()), run.landmark.offset};
  find_entry_in<Commit>(history, stream, run.readable(stream, frames), take, Detail::kDigest);
  gaps.insert(gaps.end(), again.gaps.begin(), again.gaps.end());
  return gaps;
}

}  // namespace halvard::recount
