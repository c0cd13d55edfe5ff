#include "pipeline/ingest/timeline/era.hpp"

namespace halvard::ingest {

void place_in_era(Record& record, Era era) {
  if (era == 0) return;
  const auto place = [era](Pulse& pulse) { pulse = in_era(era, pulse); };
  place(record.closed);
  // A batch that was set aside comes with its era.
  if (record.origin == 0) place(record.pulse);
  for (Reading& reading : record.readings) {
    place(reading.pulse);
    if (!reading.has_range()) continue;
    place(reading.earliest);
    place(reading.latest);
  }
  if (record.interrupted_at) place(*record.interrupted_at);
  if (record.barrier) place(record.barrier->cut);
  place(record.gaps_at);
  const auto place_all = [&](PulseRanges& ranges) {
    for (PulseRange& range : ranges) {
      place(range.begin);
      place(range.end);
    }
  };
  place_all(record.gaps.not_live);
  place_all(record.gaps.presumed);
  place_all(record.gaps.shut_out);
  for (auto& [name, ranges] : record.doubts) place_all(ranges);
  for (auto& [name, rivals] : record.rivals) rivals.place_in_era(era);
  for (Window& window : record.windows) {
    place(window.begin);
    place(window.end);
    place(window.run_begin);
    for (PulseInfo& info : window.pulses) place(info.pulse);
  }
  for (RunPlan& run : record.runs) {
    place(run.begin);
    if (run.end) place(*run.end);
  }
  for (Backfill& backfill : record.backfills) place(backfill.end);
}

}  // namespace halvard::ingest
