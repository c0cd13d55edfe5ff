#include "serve/recount/late.hpp"

#include <spdlog/spdlog.h>

#include <thread>

#include "serve/recount/entries.hpp"
#include "serve/recount/run_records.hpp"

namespace halvard::recount {

void update_late(const catalogue::Record& record, Run& run) {
  if (record.summary && record.summary->totals_at == run.summary.totals_at) {
    run.summary.late = record.summary->late;
  }
}

void update_late(History& history, Run& run) {
  const RunId id = run.summary.plan.id;
  try {
    update_late(catalogued(history, id), run);
  } catch (const Error& error) {
    spdlog::warn("any events that came after run {} had finished are unknown: {}", id,
                 error.what());
  }
}

void await_late(History& history, const Run& run) {
  const auto until = std::chrono::steady_clock::now() + kFilesTrailBy;
  while (true) {
    try {
      for (const auto& [source, tally] : run.summary.late) {
        read_late(history, run, source, [](Pulse, const Bytes&) {});
      }
      return;
    } catch (const Error&) {
      if (std::chrono::steady_clock::now() >= until) throw;
    }
    std::this_thread::sleep_for(kRetryDelay);
    history.refresh();
  }
}

uint64_t read_late(History& history, const Run& run, SourceIndex source,
                   const std::function<void(Pulse pulse, const Bytes& blocks)>& visit) {
  const auto tally = run.summary.late.find(source);
  if (tally == run.summary.late.end()) return 0;
  const std::string stream = history.instrument().stream_of(source);
  uint64_t events = 0;
  bool deleted = false;
  for (const PulseRange& came_in : tally->second.came_in) {
    const bool may_be_gone = std::ranges::any_of(run.deleted, [&](const PulseRange& range) {
      return range.begin < came_in.end && came_in.begin < range.end;
    });
    deleted = deleted || may_be_gone;
    store::OffsetRange rest = from_pulse(history, stream, came_in.begin);
    while (rest.begin < rest.end) {
      // The late events may lie just behind a stretch that was deleted.
      const std::optional<log::Entry> next = history.find(stream, rest.begin);
      if (next && next->deleted > 0) {
        rest.begin = next->end();
        continue;
      }
      std::vector<log::Entry> entries;
      try {
        entries = history.read(stream, rest.begin, rest.end);
      } catch (const Error&) {
        if (!may_be_gone) throw;
        break;
      }
      rest.begin = rest.begin + entries.size();
      for (const log::Entry& entry : entries) {
        const auto record = head_of<Record>(entry, stream);
        if (record.closed >= came_in.end) rest.end = rest.begin;
        if (record.gaps.late == 0 || !came_in.contains(record.gaps_at) ||
            record.pulse < run.begin() || record.pulse >= run.end()) {
          continue;
        }
        events += record.gaps.late;
        visit(record.pulse, entry.body);
      }
    }
  }
  const uint64_t tallied = tally->second.events;
  if (events > tallied || (events < tallied && !deleted)) {
    throw Error("{} has {} late events of run {}, but its record has {}", stream, events,
                run.summary.plan.id, tallied);
  }
  return tallied - events;
}

}  // namespace halvard::recount
