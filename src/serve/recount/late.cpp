#include "serve/recount/late.hpp"

#include <spdlog/spdlog.h>

#include <thread>

#include "serve/recount/entries.hpp"
#include "serve/recount/run_records.hpp"

namespace halvard::recount {
namespace {

Counts late_totals_of(History& history, const Run& run) {
  if (!run.late.at) return {};
  const std::string stream = history.instrument().catalogue_stream();
  const Bytes body = history.read(stream, *run.late.at, *run.late.at + 1).front().body;
  if (std::optional<Counts> totals = decode<Counts>(Bytes::copy_of(body.span()))) return *totals;
  throw Error("the late part of run {}, entry {} of {}, is malformed", run.summary.plan.id,
              *run.late.at, stream);
}

}  // namespace

void update_late(const catalogue::Record& record, Run& run) {
  if (record.summary && record.summary->totals_at == run.summary.totals_at) {
    run.summary.late = record.summary->late;
  } else if (record.summary) {
    return;
  }
  if (record.late.at > run.late.at) run.late = record.late;
  if (record.summary || !record.reductions.empty()) run.reductions = record.reductions;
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

void await_late(History& history, Run& run) {
  const auto until = std::chrono::steady_clock::now() + kFilesTrailBy;
  while (true) {
    try {
      run.late_totals = late_totals_of(history, run);
      for (SourceIndex source = 0; source < history.instrument().sources.size(); ++source) {
        const std::string stream = history.instrument().stream_of(source);
        // Once the run's events are deleted, too few would pass for deleted ones.
        if (history.end(stream) < run.late.of(source).end && run.summary.lost.empty())
          throw Error("{} ends before the late events of run {}", stream, run.summary.plan.id);
        if (!run.deleted_by) read_late(history, run, source, [](const auto&... /*batch*/) {});
      }
      return;
    } catch (const Error&) {
      if (std::chrono::steady_clock::now() >= until) throw;
    }
    std::this_thread::sleep_for(kRetryDelay);
    history.refresh();
  }
}

uint64_t read_late(History& history, const Run& run, SourceIndex source, const VisitLate& visit) {
  const KnownLate known = known_late(run, source);
  const std::string stream = history.instrument().stream_of(source);
  uint64_t events = 0;
  bool deleted = run.deleted_by.has_value();
  for (const PulseRange& came_in : known.came_in) {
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
            record.pulse < run.begin() || record.pulse >= run.end() || entry.body.empty() ||
            !known.reach.covers(entry.offset, record.gaps_at)) {
          continue;
        }
        events += record.gaps.late;
        visit(entry.offset, record, entry.body);
      }
    }
  }
  const uint64_t tallied = known.events;
  if (events > tallied || (events < tallied && !deleted)) {
    throw Error("{} has {} late events of run {}, but its record has {}", stream, events,
                run.summary.plan.id, tallied);
  }
  return tallied - events;
}

}  // namespace halvard::recount
