#include "serve/recount/run.hpp"

#include <algorithm>
#include <future>
#include <system_error>
#include <thread>

#include "base/error.hpp"
#include "model/instrument/revision.hpp"
#include "serve/recount/entries.hpp"
#include "serve/recount/remote_archives.hpp"
#include "serve/recount/run_records.hpp"
#include "storage/archive/deletions.hpp"

namespace halvard::recount {
namespace {

/// How far back from the timing stream's end a stop is looked for.
constexpr uint64_t kRecentEntries = 4096;

/// The run is not all on the disks, but it may be soon.
struct NotYet : Error {
  using Error::Error;
};

/// It has no totals yet, either.
struct Unfinished : NotYet {
  using NotYet::NotYet;
};

NotYet cut_short(const History& history, const std::string& stream) {
  return NotYet(
      "{} is missing or damaged from entry {} on, in the archive and on this host's log nodes{}",
      stream, history.end(stream), history.directories().silence());
}

/// Nothing if they are not in the archive yet.
std::optional<Offset> place_of_totals(History& history, RunId id) {
  if (const auto marked = marked_totals(history.directories(), history.instrument().name, id)) {
    return marked;
  }
  // A copy of a live archive lacks the mark of a run that finished while it was being made.
  try {
    const std::optional<RunSummary> summary = catalogued(history, id).summary;
    return summary ? summary->totals_at : std::nullopt;
  } catch (const Error&) {
    return std::nullopt;
  }
}

void load_totals(History& history, RunId id, Run& run) {
  const std::string& instrument = history.instrument().name;
  const std::string stream = history.instrument().frame_stream();
  const std::optional<Offset> marked = place_of_totals(history, id);
  std::vector<archive::Deletion> deletions;
  for (const auto& [directory, files] : history.directories().archives) {
    try {
      std::ranges::move(archive::load_deletions(*files, directory, instrument).all,
                        std::back_inserter(deletions));
    } catch (const std::system_error&) {
      // The list is in another archive too.
      continue;
    }
  }
  if (const std::shared_ptr<RemoteArchives>& remote = history.directories().remote) {
    for (const auto& [archiver, survey] : remote->surveys()) {
      std::ranges::copy(survey->deletions, std::back_inserter(deletions));
    }
  }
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
  // The marked entry is read alone, since those after it are large.
  const Offset from = marked.value_or(history.archived(stream));
  const Offset end = history.end(stream);
  const bool found = find_entry<Commit>(history, stream, {from, std::min(from + 1, end)}, take) ||
                     find_entry<Commit>(history, stream, {from + 1, end}, take);
  if (!found)
    throw Unfinished("{} has no finished run {}{}", instrument, id,
                     history.directories().silence());
  for (const archive::Deletion& one : deletions) {
    add_range(run.deleted, {one.begin, one.end});
    if (!run.deleted_by && one.is_of(id, {run.begin(), run.end()})) run.deleted_by = one.by;
  }
}

void load_windows(History& history, Run& run) {
  const std::string stream = history.instrument().stream_of(kTimingSource);
  const RunId id = run.summary.plan.id;
  Pulse next = run.begin();
  const auto take = [&](Record& record, const log::Entry&) {
    for (Window& window : record.windows) {
      const bool inside = window.end > run.begin() && window.begin < run.end();
      if (inside != (window.run == id) ||
          (inside && (window.begin != next || window.end > run.end()))) {
        throw Error("the timing stream and the totals disagree on whether pulse {} is in run {}",
                    window.begin, id);
      }
      if (inside) next = run.windows.emplace_back(std::move(window)).end;
    }
    return next == run.end();
  };
  if (next != run.end() &&
      !find_entry<Record>(history, stream, from_pulse(history, stream, next), take)) {
    throw cut_short(history, stream);
  }
  TableValues tables;
  for (const Window& window : run.windows) {
    if (run.settings.contains(window.settings_version)) continue;
    const Offset at = window.settings_at;
    const auto record = head_of<Record>(history.read(stream, at, at + 1).front(), stream);
    if (!record.settings || record.settings->version != window.settings_version) {
      throw Error("entry {} of {} lacks version {} of the settings", at, stream,
                  window.settings_version);
    }
    Parts& parts = (run.settings[window.settings_version] = *record.settings).revision.parts;
    while (const std::optional<PixelTable> table = fill_tables(parts, tables)) {
      const Bytes values = history.read(stream, table->at, table->at + 1).front().body;
      if (make_table(values) != *table) {
        throw Error("entry {} of {} lacks a table of the description", table->at, stream);
      }
      tables[table->hash] = Bytes::copy_of(values.span());
    }
  }
}

/// Goes on to the source's watermark if there is one, even past a sign-off.
void find_entries(History& history, Run& run, SourceIndex source) {
  const std::string stream = history.instrument().stream_of(source);
  const std::vector<uint64_t>& joins = run.windows.back().joins;
  const uint64_t last_join = source < joins.size() ? joins[source] : 0;
  bool signed_off = last_join == 0;
  store::OffsetRange& range = run.entries[source] = from_pulse(history, stream, run.begin());
  Pulse watermark;
  const bool closed = find_entry<Record>(
      history, stream, from_pulse(history, stream, run.end()),
      [&](Record& record, const log::Entry& entry) {
        signed_off = record.signed_off >= last_join;
        range.end = entry.offset + 1;
        watermark = record.closed;
        return record.closed >= run.end();
      },
      Detail::kDigest);
  if (!closed && !signed_off) throw cut_short(history, stream);
  if (history.instrument().sources[source].has_events()) {
    add_range(run.not_live[source], run.recorded_part({watermark, run.end()}));
  }
}

/// A pulse's events come before the record that closes it, so this takes a pass of its own.
void find_not_live(History& history, Run& run, SourceIndex source) {
  const Exposure& exposure = run.summary.exposure;
  if (exposure.of(source).pulses == exposure.pulses) return;
  const auto [begin, end] = run.entries[source];
  read_stretch(
      history, run, {source, begin, end}, {},
      [&](const Record& record, const Bytes&) {
        for (const PulseRange& range : record.gaps.not_live) add_range(run.not_live[source], range);
      },
      Detail::kDigest);
}

Run try_load(History& history, RunId id) {
  if (const std::optional<std::string> stream = history.disputed_stream()) {
    throw NotYet(
        "two archives hold different histories of {}, as after a restore. Start their "
        "archivers, or give only the right ones with --archive",
        *stream);
  }
  Run run;
  load_totals(history, id, run);
  load_windows(history, run);
  const std::vector<SourceSpec>& sources = history.instrument().sources;
  run.entries.resize(sources.size());
  run.not_live.resize(sources.size());
  std::vector<std::future<void>> finding;
  for (SourceIndex source = kTimingSource + 1; source < sources.size(); ++source) {
    if (run.windows.empty() || (run.deleted_by && sources[source].has_events())) continue;
    if (run.summary.lost.contains(source)) continue;
    finding.push_back(std::async(std::launch::async, [&, source] {
      find_entries(history, run, source);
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

bool Run::is_binned(SourceIndex source, Pulse pulse) const {
  return !vetoed(pulse) && !undeclared(pulse) &&
         !(source < not_live.size() && contains(not_live[source], pulse));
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

Run load_run(History& history, RunId id, Duration patience) {
  const auto start = std::chrono::steady_clock::now();
  const auto waited = [start] { return std::chrono::steady_clock::now() - start; };
  std::optional<Duration> finished_after;
  try {
    return try_load(history, id);
  } catch (const NotYet&) {
    history.refresh();
  }
  for (bool stopped = false;; history.refresh()) {
    try {
      return try_load(history, id);
    } catch (const Unfinished& reason) {
      if (waited() >= std::min(patience, kFilesTrailBy)) {
        stopped = stopped || stopped_lately(history, id);
        if (!stopped) throw;
        if (waited() >= patience) {
          throw Error("{}. It has been stopped; `halvard status` says what it waits for",
                      reason.what());
        }
      }
    } catch (const NotYet&) {
      if (!finished_after) finished_after = waited();
      if (waited() >= std::min(patience, *finished_after + kFilesTrailBy)) throw;
    }
    std::this_thread::sleep_for(kRetryDelay);
  }
}

}  // namespace halvard::recount
