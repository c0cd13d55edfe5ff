#include "serve/recount/late.hpp"

#include <spdlog/spdlog.h>

#include <exception>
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

/// Looks for a run's late events in one stream. An entry that cannot be read is not a deleted one.
struct LateSearch {
  History& history;
  const Run& run;
  const std::string& stream;
  LateReach reach;
  const VisitLate& visit;

  uint64_t found = 0;
  /// Those whose entries are left without their events.
  uint64_t stripped = 0;
  /// Whether it passed entries that were deleted whole, and may have had some.
  bool met_deletion = false;
  bool met_write_off = false;
  /// Why an entry could not be read. That matters only if any events are missing.
  std::exception_ptr failure;

  void walk(PulseRange came_in) {
    store::OffsetRange rest = from_pulse(history, stream, came_in.begin);
    while (rest.begin < rest.end) {
      if (pass_deleted(rest, came_in)) continue;
      std::vector<log::Entry> entries;
      try {
        entries = history.read(stream, rest.begin, rest.end);
      } catch (const Error&) {
        // It may have been deleted just now.
        if (pass_deleted(rest, came_in)) continue;
        failure = std::current_exception();
        return;
      }
      rest.begin = rest.begin + entries.size();
      for (const log::Entry& entry : entries) {
        const auto record = head_of<Record>(entry, stream);
        if (record.closed >= came_in.end) rest.end = rest.begin;
        if (came_in.contains(record.gaps_at)) take(entry, record);
      }
    }
  }

  /// Returns whether `rest` began with entries that are deleted or written off.
  bool pass_deleted(store::OffsetRange& rest, PulseRange came_in) {
    const log::Ranges readable = run.readable(stream, rest);
    Offset next = readable.empty() ? rest.end : readable.front().begin;
    if (next == rest.begin) {
      const std::optional<log::Entry> mark = history.find(stream, rest.begin);
      if (!mark || mark->deleted == 0) return false;
      next = mark->end();
    } else {
      met_write_off = true;
    }
    rest.begin = next;
    met_deletion = met_deletion || run.deleted_by ||
                   std::ranges::any_of(run.deleted, [&](const PulseRange& range) {
                     return range.begin < came_in.end && came_in.begin < range.end;
                   });
    return true;
  }

  void take(const log::Entry& entry, const Record& record) {
    if (record.gaps.late == 0 || record.pulse < run.begin() || record.pulse >= run.end() ||
        !reach.covers(entry.offset, record.gaps_at)) {
      return;
    }
    (entry.body.empty() ? stripped : found) += record.gaps.late;
    if (!entry.body.empty()) visit(entry.offset, record, entry.body);
  }
};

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
        if (run.deleted_by) continue;
        if (run.written_off.contains(stream) && has_lost_late(history, run, source)) continue;
        read_late(history, run, source, [](const auto&... /*batch*/) {});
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
  const RunId id = run.summary.plan.id;
  LateSearch search{history, run, stream, known.reach, visit};
  for (const PulseRange& came_in : known.came_in) search.walk(came_in);
  if (search.stripped > 0 && !run.deleted_by)
    throw Error("the raw events of run {} have been deleted meanwhile", id);
  const uint64_t seen = search.found + search.stripped;
  if (seen < known.events && search.failure) std::rethrow_exception(search.failure);
  // They must not pass for deleted ones, since a copy may still turn up.
  if (seen < known.events && search.met_write_off && !run.deleted_by) {
    throw Error(
        "run {} is not complete: it has lost {} late events of {}. Only its totals can be exported",
        id, known.events - seen, stream);
  }
  // Deletions spare the events that have yet to be counted, and the files may not have those yet.
  const bool rest_is_deleted = search.met_deletion && known.awaited == 0;
  if (seen > known.events || (seen < known.events && !rest_is_deleted)) {
    throw Error("{} has {} late events of run {}, but its record has {}", stream, seen, id,
                known.events);
  }
  return known.events - search.found;
}

bool has_lost_late(History& history, const Run& run, SourceIndex source) {
  const KnownLate known = known_late(run, source);
  const std::string stream = history.instrument().stream_of(source);
  const VisitLate ignore = [](const auto&... /*batch*/) {};
  LateSearch search{history, run, stream, known.reach, ignore};
  for (const PulseRange& came_in : known.came_in) search.walk(came_in);
  return search.met_write_off && search.found + search.stripped < known.events;
}

}  // namespace halvard::recount
