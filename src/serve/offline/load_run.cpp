#include "serve/offline/run.hpp"

#include <algorithm>
#include <future>
#include <thread>

#include "base/error.hpp"
#include "pipeline/ingest/state/state.hpp"
#include "serve/offline/entries.hpp"
#include "serve/offline/late.hpp"
#include "serve/offline/lost_pulses.hpp"
#include "serve/offline/remainder.hpp"
#include "serve/offline/run_records.hpp"
#include "serve/offline/run_timing.hpp"
#include "serve/offline/undone.hpp"
#include "storage/archive/deletion_summary.hpp"

namespace halvard::offline {
namespace {

/// How far back from the timing stream's end a stop is looked for.
constexpr uint64_t kRecentEntries = 4096;

/// The run is not all on the disks, but it may be soon.
struct NotYet : Error {
  using Error::Error;
  /// The stream that ends too soon, if one does, and where.
  std::pair<std::string, Offset> reached;
};

/// It has no totals yet, either.
struct Unfinished : NotYet {
  using NotYet::NotYet;
};

/// The files have another run of its number, until their archivers have set that aside.
struct Namesake : NotYet {
  using NotYet::NotYet;
};

NotYet cut_short(const History& history, const std::string& stream) {
  NotYet error(
      "{} is missing or damaged from entry {} on, in the archive and on this host's log nodes{}",
      stream, history.end(stream), history.directories().silence());
  error.reached = {stream, history.end(stream)};
  return error;
}

/// Nothing if the run is not in the catalogue yet.
std::optional<Offset> catalogued_totals(History& history, RunId id) {
  try {
    const std::optional<RunSummary> summary = catalogued(history, id).summary;
    return summary ? summary->totals_at : std::nullopt;
  } catch (const Error&) {
    return std::nullopt;
  }
}

void add_deletion(const Instrument& instrument, const archive::Deletion& order, Run& run) {
  if (!run.deleted_by) run.deleted_by = order.by;
  if (order.end < run.end()) return;
  run.has_folded_deletion = run.has_folded_deletion || order.summary;
  for (SourceIndex source = 0; source < instrument.sources.size(); ++source) {
    const std::string stream = instrument.stream_of(source);
    if (!order.applies_to(stream) || (order.late && !order.late->reach.contains(stream))) continue;
    const LateReach taken = order.late ? order.late->reach.at(stream) : LateReach{Offset::max()};
    run.late_deleted[source] = widest(run.late_deleted[source], taken);
    if (!order.late || !order.late->unfiled.contains(stream)) continue;
    uint64_t& events = run.unfiled_deleted[source];
    events = std::max(events, order.late->unfiled.at(stream));
  }
}

/// Only a restore leaves the order for a run's first pulse without that for the next.
std::optional<Remainder> remainder_of(const archive::Deletions& deletions, const Run& run) {
  const Pulse second = run.begin() + 1;
  if (!run.deleted_by || second >= run.end() || contains(run.deleted, second)) return std::nullopt;
  Pulse given_at;
  for (const archive::Deletion& one : deletions.all) {
    if (!one.is_of(run.summary.plan.id, {run.begin(), run.end()})) continue;
    // A summary does not say when.
    given_at = std::max(given_at, one.given_at > run.begin() ? one.given_at : Pulse::max());
  }
  return Remainder{given_at};
}

void load_totals(History& history, RunId id, const std::optional<RunSummary>& listed, Run& run) {
  const std::string& instrument = history.instrument().name;
  const std::string stream = history.instrument().frame_stream();
  const std::optional<Offset> marked = marked_totals(history.directories(), instrument, id);
  const auto take = [&](Commit& commit, const log::Entry& entry) {
    if (!commit.finished || commit.finished->plan.id != id) return false;
    const std::optional<CommitBody> body = decode<CommitBody>(Bytes::copy_of(entry.body.span()));
    if (!body || body->counts.size() != 1 || !commit.finished->plan.end) {
      throw Error("the totals of run {}, entry {} of {}, are malformed", id, entry.offset, stream);
    }
    run.summary = std::move(*commit.finished);
    run.landmark = log::Landmark::of(entry.offset, entry.head);
    run.totals = body->counts.front();
    return true;
  };
  const Offset from = std::min(marked.value_or(Offset::max()), history.archived(stream));
  const Offset end = history.end(stream);
  // It is read alone, since those after it are large.
  const auto is_at = [&](std::optional<Offset> place) {
    return place && find_entry<Commit>(history, stream, {*place, std::min(*place + 1, end)}, take);
  };
  // A live backup may lack the mark, and an archiver may have kept one of an undone history.
  const bool found = is_at(marked) || is_at(catalogued_totals(history, id)) ||
                     find_entry<Commit>(history, stream, {from, end}, take);
  if (!found)
    throw Unfinished("{} has no finished run {}{}", instrument, id,
                     history.directories().silence());
  if (listed && !run.is(*listed)) {
    throw Namesake(
        "the archives' run {} is not the cluster's, but of another history. Start their "
        "archivers, or restore the archives of the copy that the cluster was restored from",
        id);
  }
  history.use_makeup(run.summary.makeup.value_or(0));
  const archive::Deletions deletions = deletions_for(history, id, {run.begin(), run.end()});
  run.deleted_batches = deletions.late_batches;
  for (const archive::Deletion& one : deletions.all) {
    for (const archive::Deletion& part : archive::unfolded(one))
      add_range(run.deleted, {part.begin, part.end});
    if (one.is_of(id, {run.begin(), run.end()})) add_deletion(history.instrument(), one, run);
    if (one.stream.empty() || run.readable(one.stream, one.entries).empty()) continue;
    if (history.find(one.stream, one.entries.begin)) continue;
    run.written_off[one.stream] = log::in_either(run.written_off[one.stream], {one.entries});
  }
  run.remainder = remainder_of(deletions, run);
}

/// The source's last join that the timing stream has, if it can tell.
std::optional<uint64_t> newest_join(const History& history, SourceIndex source) {
  const std::string stream = history.instrument().stream_of(kTimingSource);
  const std::optional<log::Entry> last =
      history.find(stream, std::max(history.end(stream), Offset{1}) - 1);
  const auto state = last ? decode<ingest::StreamState>(last->state) : std::nullopt;
  if (!state || !state->timing) return std::nullopt;
  return source < state->timing->joins.size() ? state->timing->joins[source] : 0;
}

/// Ends the source's entries, whose last has `join` signed off, at that sign-off. Returns the
/// watermark there.
Pulse end_at_sign_off(const History& history, Run& run, SourceIndex source, uint64_t join,
                      Pulse watermark) {
  const std::string stream = history.instrument().stream_of(source);
  store::OffsetRange& range = run.entries[source];
  if (join == 0) {
    range.end = range.begin;
    return {};
  }
  // It is mostly the last entry or near it. One that cannot be read counts as before it.
  Offset low;
  Offset high = range.end - 1;
  bool follows_deleted = false;
  for (uint64_t step = 1; low < high; step = std::min(2 * step, high.value)) {
    const Offset probe = high - std::min(step, (high - low + 1) / 2);
    const std::optional<log::Entry> entry = history.find(stream, probe);
    const bool is_deleted = entry && entry->deleted > 0;
    const Record record = entry && !is_deleted ? head_of<Record>(*entry, stream) : Record();
    if (record.signed_off >= join) {
      high = probe;
      watermark = record.closed;
    } else {
      low = probe + 1;
      follows_deleted = is_deleted;
    }
  }
  range.end = std::max(range.begin, high + 1);
  const bool lacks_some = run.remainder && run.remainder->lacking.contains(source);
  if (!lacks_some || !follows_deleted || high > range.begin) return watermark;
  // The sign-off may be among the deleted, so the entry after them cannot be vouched for.
  range.end = range.begin;
  PulseRange& lacking = run.remainder.value().lacking.at(source);
  lacking.end = std::clamp(watermark, lacking.end, run.end());
  return lacking.end;
}

/// Goes on to the source's watermark if there is one. Those before `first` are left out.
///
/// A source adds nothing without a join in the timing stream, so whatever follows the last one's
/// sign-off was undone by a restore. Only readings can come with a join that is later than the run.
void find_entries(History& history, Run& run, SourceIndex source, Offset first) {
  const std::string stream = history.instrument().stream_of(source);
  const bool joined = !run.windows.empty() && source < run.windows.back().joins.size();
  const uint64_t last_join = joined ? run.windows.back().joins[source] : 0;
  store::OffsetRange& range = run.entries[source] = from_pulse(history, stream, run.begin());
  store::OffsetRange last = from_pulse(history, stream, run.end());
  range.begin = std::max(range.begin, first);
  last.begin = std::max(last.begin, first);
  Pulse watermark;
  uint64_t ended_joins = 0;
  const bool closed = find_entry_in<Record>(
      history, stream, run.readable(stream, last),
      [&](Record& record, const log::Entry& entry) {
        ended_joins = record.signed_off;
        range.end = entry.offset + 1;
        watermark = record.closed;
        return record.closed >= run.end();
      },
      Detail::kDigest);
  if (!closed && ended_joins < last_join && !run.summary.lost.contains(source))
    throw cut_short(history, stream);
  const bool has_events = history.instrument().sources[source].has_events();
  const uint64_t join =
      has_events ? last_join
                 : std::max(last_join, newest_join(history, source).value_or(UINT64_MAX));
  if (ended_joins >= join && range.begin < range.end)
    watermark = end_at_sign_off(history, run, source, join, watermark);
  if (has_events) add_range(run.not_live[source], run.recorded_part({watermark, run.end()}));
}

/// Notes the run's pulses that a source's written-off entries may have told about.
void find_losses(History& history, Run& run, SourceIndex source) {
  const std::string stream = history.instrument().stream_of(source);
  const auto holes = run.written_off.find(stream);
  if (holes == run.written_off.end() || run.summary.lost.contains(source)) return;
  for (const store::OffsetRange& hole : holes->second) {
    const PulseRange told = lost_pulses(history, stream, hole).told;
    const PulseRange own{std::max(told.begin, run.begin()), std::min(told.end, run.end())};
    if (own.begin < own.end) add_range(run.summary.lost[source], own);
  }
}

/// A pulse's events come before the record that closes it, so this takes a pass of its own.
void find_not_live(History& history, Run& run, SourceIndex source) {
  // A loss of skipped IDs alone shows in no count of pulses.
  if (run.summary.exposure.of(source).pulses == run.end() - run.begin()) return;
  const auto [begin, end] = run.entries[source];
  read_stretch(
      history, run, {source, begin, end}, {},
      [&](const Record& record, const Bytes&) {
        for (const PulseRange& range : record.gaps.not_live) add_range(run.not_live[source], range);
      },
      Detail::kDigest);
}

Run try_load(History& history, RunId id, const std::optional<RunSummary>& listed) {
  if (const std::optional<std::string> stream = history.disputed_stream()) {
    throw NotYet(
        "two archives hold different histories of {}, as after a restore. Start their "
        "archivers, or give only the right ones with --archive",
        *stream);
  }
  Run run;
  load_totals(history, id, listed, run);
  if (!load_timing(history, run))
    throw cut_short(history, history.instrument().stream_of(kTimingSource));
  const std::vector<SourceSpec>& sources = history.instrument().sources;
  run.entries.resize(sources.size());
  run.not_live.resize(sources.size());
  for (SourceIndex source = kTimingSource + 1; source < sources.size(); ++source) {
    find_losses(history, run, source);
  }
  if (!run.summary.lost.empty()) run.remainder.reset();
  std::vector<std::future<void>> finding;
  for (SourceIndex source = kTimingSource + 1; source < sources.size(); ++source) {
    const bool gone = (run.deleted_by && !run.remainder) || run.summary.lost.contains(source);
    if (run.begin() == run.end() || (gone && sources[source].has_events())) continue;
    DeletedStart deleted;
    if (run.remainder && sources[source].has_events()) {
      deleted = deleted_start_of(history, run, source);
      if (!deleted.pulses.empty()) run.remainder->lacking[source] = deleted.pulses;
    }
    finding.push_back(std::async(std::launch::async, [&, source, first = deleted.end] {
      find_entries(history, run, source, first);
      if (sources[source].has_events()) find_not_live(history, run, source);
    }));
  }
  for (std::future<void>& one : finding) one.get();
  return run;
}

bool stopped_lately(History& history, RunId id) {
  const std::string stream = history.instrument().stream_of(kTimingSource);
  const Offset end = history.end(stream);
  return find_entry<Record>(history, stream, {end - std::min(end.value, kRecentEntries), end},
                            [id](Record& record, const log::Entry&) {
                              return std::ranges::any_of(record.runs, [id](const RunPlan& plan) {
                                return plan.id == id && plan.end;
                              });
                            });
}

}  // namespace

bool Run::is(const RunSummary& other) const {
  return std::tie(summary.totals_at, summary.start_ns, summary.end_ns) ==
         std::tie(other.totals_at, other.start_ns, other.end_ns);
}

log::Ranges Run::readable(const std::string& stream, store::OffsetRange range) const {
  const auto holes = written_off.find(stream);
  return log::gaps(holes == written_off.end() ? log::Ranges() : holes->second, range);
}

const Settings* Run::settings_of(Pulse pulse) const {
  const auto window = std::ranges::upper_bound(windows, pulse, {}, &Window::end);
  if (window == windows.end() || window->begin > pulse) return nullptr;
  return &settings.at(window->settings_version);
}

const Window& Run::window_of(Pulse pulse) const {
  return *std::ranges::upper_bound(windows, pulse, {}, &Window::end);
}

bool Run::vetoed(Pulse pulse) const {
  return std::ranges::any_of(window_of(pulse).pulses, [pulse](const PulseInfo& info) {
    return info.pulse == pulse && info.vetoed;
  });
}

bool Run::undeclared(Pulse pulse) const {
  const Window& window = window_of(pulse);
  return window.records_gaps && std::ranges::count(window.pulses, pulse, &PulseInfo::pulse) == 0;
}

bool Run::is_live(SourceIndex source, Pulse pulse) const {
  return source >= not_live.size() || !contains(not_live[source], pulse);
}

bool Run::is_binned(SourceIndex source, Pulse pulse) const {
  return !vetoed(pulse) && !undeclared(pulse) && is_live(source, pulse);
}

PulseRange Run::recorded_part(PulseRange pulses) const {
  const auto first = std::ranges::lower_bound(windows, true, {}, &Window::records_gaps);
  return {std::max(pulses.begin, first == windows.end() ? end() : first->begin),
          std::min(pulses.end, end())};
}

void refuse_if_lost(const Instrument& instrument, const Run& run) {
  std::vector<std::string> losses;
  for (const auto& [source, ranges] : run.summary.lost) {
    for (const PulseRange& pulses : ranges) {
      losses.push_back(fmt::format("{} in pulses {} to {}", instrument.sources.at(source).name,
                                   pulses.begin, pulses.end - 1));
    }
  }
  if (losses.empty()) return;
  throw Error("run {} is not complete: it has lost data of {}. Only its totals can be exported",
              run.summary.plan.id, fmt::join(losses, ", "));
}

Run load_run(History& history, RunId id, Duration patience,
             const std::optional<RunSummary>& listed) {
  const auto start = std::chrono::steady_clock::now();
  const auto waited = [start] { return std::chrono::steady_clock::now() - start; };
  std::map<std::string, Offset> ends;
  Duration moved_after{};
  try {
    return try_load(history, id, listed);
  } catch (const NotYet&) {
    history.refresh();
  }
  for (bool stopped = false;; history.refresh()) {
    try {
      return try_load(history, id, listed);
    } catch (const Namesake&) {
      if (waited() >= patience) throw;
    } catch (const Unfinished& reason) {
      if (waited() >= std::min(patience, kFilesTrailBy)) {
        stopped = stopped || stopped_lately(history, id);
        if (!stopped) throw;
        if (waited() >= patience) {
          throw Error("{}. It has been stopped; `halvard status` says what it waits for",
                      reason.what());
        }
      }
    } catch (const NotYet& reason) {
      // An archive that works off a backlog is waited for as long as it gets on.
      const auto [end, is_new] = ends.insert(reason.reached);
      if (is_new || end->second < reason.reached.second) {
        end->second = reason.reached.second;
        moved_after = waited();
      }
      if (waited() - moved_after >= std::min(patience, kFilesTrailBy)) throw;
    }
    std::this_thread::sleep_for(kRetryDelay);
  }
}

}  // namespace halvard::offline
