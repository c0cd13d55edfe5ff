#include "serve/offline/late.hpp"

#include <spdlog/spdlog.h>

#include <exception>
#include <thread>

#include "serve/offline/entries.hpp"
#include "serve/offline/run_records.hpp"
#include "serve/offline/undone.hpp"

namespace halvard::offline {
namespace {

Counts late_totals_of(History& history, const Run& run) {
  if (!run.late.at) return {};
  const std::string stream = history.instrument().catalogue_stream();
  const Bytes body = history.read(stream, *run.late.at, *run.late.at + 1).front().body;
  if (std::optional<Counts> totals = decode<Counts>(Bytes::copy_of(body.span()))) return *totals;
  throw Error("the late part of run {}, entry {} of {}, is malformed", run.summary.plan.id,
              *run.late.at, stream);
}

bool lies_within(const LateReach& inner, const LateReach& outer) {
  return inner.end <= outer.end && inner.came_before <= outer.came_before;
}

/// How far the run's deletions reach among a source's late events, at least.
LateReach deleted_reach(const Run& run, SourceIndex source) {
  LateReach reach = run.late_deleted.contains(source) ? run.late_deleted.at(source) : LateReach();
  // A file with all the run's events is from before the deletion, which took what it holds.
  for (const catalogue::Manifest& file : run.files) {
    if (run.has_folded_deletion && !run.remainder) reach = widest(reach, file.of(source).reach);
  }
  return reach;
}

/// How many of those its orders or its files show there to be, at least.
uint64_t surely_deleted(const Run& run, SourceIndex source, const LateReach& deleted) {
  uint64_t most = run.unfiled_deleted.contains(source) ? run.unfiled_deleted.at(source) : 0;
  for (const auto* files : {&run.files, &run.supplements}) {
    for (const catalogue::Manifest& file : *files) {
      const catalogue::ExportedSource held = file.of(source);
      most = std::max(most, held.late_deleted + (lies_within(held.reach, deleted) ? held.late : 0));
    }
  }
  return most;
}

/// Looks for a run's late events in one stream. An entry that cannot be read is not a deleted one.
struct LateSearch {
  History& history;
  const Run& run;
  const std::string& stream;
  LateReach reach;
  const VisitLate& visit;
  LateReach deleted;
  /// A restored log may still have their events.
  archive::Deletions batches{.late_batches = run.deleted_batches};

  uint64_t found = 0;
  /// Those of them that the run's deletions spare.
  uint64_t spared = 0;
  /// Those whose entries are left without their events.
  uint64_t stripped = 0;
  /// Whether it passed entries that may have had some, and that a deletion has marked or named.
  bool met_deletion = false;
  /// The same, for entries that are only written off.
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
      met_deletion = met_deletion || run.deleted_by ||
                     std::ranges::any_of(run.deleted, [&](const PulseRange& range) {
                       return range.begin < came_in.end && came_in.begin < range.end;
                     });
    } else {
      (are_deleted_before(next, came_in.end) ? met_deletion : met_write_off) = true;
    }
    rest.begin = next;
    return true;
  }

  /// Whether the archivers would delete them if a copy turned up.
  bool are_deleted_before(Offset end, Pulse came_before) const {
    return deleted.covers(end - 1, came_before - 1) || lies_within(reach, deleted);
  }

  void take(const log::Entry& entry, const Record& record) {
    if (record.gaps.late == 0 || record.pulse < run.begin() || record.pulse >= run.end() ||
        !reach.covers(entry.offset, record.gaps_at)) {
      return;
    }
    const bool is_gone = entry.body.empty() || batches.covers(stream, entry);
    (is_gone ? stripped : found) += record.gaps.late;
    if (is_gone) return;
    if (!deleted.covers(entry.offset, record.gaps_at)) spared += record.gaps.late;
    visit(entry.offset, record, entry.body);
  }
};

/// After a restore the archives may have other entries where the record names some. Those are
/// ignored once the log's files contradict them, or their archivers have set them aside.
void await_same_history(History& history, const Run& run) {
  const auto log_trails = [&](const auto& source) {
    return source.first < history.instrument().sources.size() &&
           history.log_trails(history.instrument().stream_of(source.first), source.second.end);
  };
  const Duration patience = history.directories().logs.empty() ? kFilesTrailBy : kRunPatience;
  const auto start = std::chrono::steady_clock::now();
  if (agreement_with(history, run) == Agreement::kSame) return;
  for (;; std::this_thread::sleep_for(kRetryDelay)) {
    const Duration waited = std::chrono::steady_clock::now() - start;
    history.refresh();
    const Agreement found = agreement_with(history, run);
    const bool log_may_tell =
        waited < kFilesTrailBy && std::ranges::any_of(run.late.sources, log_trails);
    if (found == Agreement::kSame || (found == Agreement::kUnproven && !log_may_tell)) return;
    if (waited >= patience) {
      throw Error(
          "the archives' late events or reductions of run {} are of another history, as after a "
          "restore. Start their archivers, and try again",
          run.summary.plan.id);
    }
  }
}

}  // namespace

void update_late(const catalogue::Record& record, Run& run) {
  if (record.summary && record.summary->totals_at == run.summary.totals_at) {
    run.summary.take_late_news(*record.summary);
  } else if (record.summary) {
    return;
  }
  const auto add = [&run](const std::optional<catalogue::Manifest>& file, auto& list) {
    if (file && file->landmark == run.landmark) list.push_back(*file);
  };
  add(record.exported, run.files);
  add(record.exported_by_hand, run.files);
  add(record.supplement, run.supplements);
  add(record.supplement_by_hand, run.supplements);
  if (record.late.at > run.late.at) run.late = record.late;
  if (record.summary || !record.reductions.empty()) run.reductions = record.reductions;
  if (record.summary || record.results.changes > 0) run.results = record.results;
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
  await_same_history(history, run);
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
  LateSearch search{history, run, stream, known.reach, visit, deleted_reach(run, source)};
  for (const PulseRange& came_in : known.came_in) search.walk(came_in);
  if (search.stripped > 0 && !run.deleted_by)
    throw Error("the raw events of run {} have been deleted meanwhile", id);
  const uint64_t seen = search.found + search.stripped;
  if (seen < known.events && search.failure) std::rethrow_exception(search.failure);
  if (search.met_write_off && seen < known.events &&
      search.spared + surely_deleted(run, source, search.deleted) == known.events) {
    return known.events - search.found;
  }
  // Others must not pass for deleted ones, since a copy may still turn up.
  if (seen < known.events && search.met_write_off) {
    throw Error(
        "run {} is not complete: it has lost {} late events of {}. Only its totals can be exported",
        id, known.events - seen, stream);
  }
  // Deletions spare the events that have yet to be counted, and the files may not have those yet.
  const bool rest_is_deleted =
      search.met_deletion && known.awaited == 0 && known.reach.end <= history.end(stream);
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

}  // namespace halvard::offline
