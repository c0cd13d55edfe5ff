#include "pipeline/exports/run_files.hpp"

#include "pipeline/catalogue/export_note.hpp"
#include "pipeline/deletion/export_cover.hpp"

namespace halvard::exports {
namespace {

using catalogue::Manifest;
using nlohmann::json;

uint64_t late_accounted_by(const Manifest& manifest) {
  uint64_t events = 0;
  for (const auto& [source, held] : manifest.sources) events += held.late + held.late_deleted;
  return events;
}

json file_note_in(const catalogue::Record& record) {
  const auto text = record.notes.find(catalogue::kFileNote);
  json note = text == record.notes.end() ? json() : json::parse(text->second, nullptr, false);
  return note.is_object() ? note : json::object();
}

/// Whether its events were deleted in the knowledge that it has no file.
bool is_deleted_unfiled(const catalogue::Record& record) {
  const auto text = record.notes.find(catalogue::kDeletedNote);
  return text != record.notes.end() &&
         !json::parse(text->second, nullptr, false).contains(catalogue::kBeforeFile);
}

/// Whether the run has doubts that none of the exporters' files states.
bool lacks_doubts(const catalogue::Record& record) {
  const uint64_t doubts = amount_of_late_doubt(record.summary.value());
  // A file without events has only its note.
  return doubts > with_own_files(record).supplement.value_or(Manifest()).doubts &&
         doubts > file_note_in(record).value("doubts", uint64_t{0});
}

/// The same for changes of its published results. The catalogue keeps those, so no deletion waits.
bool lacks_results(const catalogue::Record& record) {
  const uint64_t changes = record.results.changes;
  return changes > with_own_files(record).supplement.value_or(Manifest()).results &&
         changes > file_note_in(record).value("results", uint64_t{0});
}

bool lacks_news(const catalogue::Record& record) {
  return lacks_doubts(record) || lacks_results(record);
}

bool knows_more(const Manifest& file, const Manifest& other) {
  return std::tuple(late_accounted_by(file), file.doubts, file.results) >
         std::tuple(late_accounted_by(other), other.doubts, other.results);
}

}  // namespace

catalogue::Record with_own_files(const catalogue::Record& record) {
  const auto own = [&record](const std::optional<Manifest>& manifest) {
    const bool is_own = manifest && manifest->automatic && record.summary &&
                        manifest->landmark.offset == record.summary->totals_at;
    return is_own ? manifest : std::nullopt;
  };
  return {
      .late = record.late, .exported = own(record.exported), .supplement = own(record.supplement)};
}

std::vector<Manifest> files_of(const catalogue::Record& record) {
  const catalogue::Record own = with_own_files(record);
  std::vector<Manifest> files;
  for (const std::optional<Manifest>& one : {own.exported, own.supplement}) {
    if (one) files.push_back(*one);
  }
  for (const json& note : file_note_in(record).value("supplements", json::array())) {
    files.push_back({.path = note.value("path", ""),
                     .bytes = note.value("bytes", uint64_t{0}),
                     .checksum = std::strtoull(note.value("xxh3", "").c_str(), nullptr, 16)});
  }
  return files;
}

std::optional<Job> job_for(const Instrument& instrument, const catalogue::Record& record) {
  if (!record.summary || record.summary->plan.cancelled) return std::nullopt;
  const RunSummary& run = *record.summary;
  const catalogue::Record own = with_own_files(record);
  if (!own.exported) {
    const bool is_settled = file_note_in(record).contains("without_events")
                                ? !lacks_news(record)
                                : is_deleted_unfiled(record);
    return is_settled ? std::nullopt : std::optional(Job{run.plan.id});
  }
  if (deletion::cover_of(instrument, run, own).late_lacking == 0 && !lacks_news(record))
    return std::nullopt;
  return Job{.run = run.plan.id, .amends = true};
}

std::optional<NewestFile> newest_file_of(const catalogue::Record& record) {
  const catalogue::Record own = with_own_files(record);
  const std::optional<Manifest>& file = own.supplement ? own.supplement : own.exported;
  if (!file) return std::nullopt;
  return NewestFile{file->path, file->bytes, file_note_in(record).value("time_ns", int64_t{0}),
                    own.supplement.has_value()};
}

bool is_filed_whole(const Instrument& instrument, const catalogue::Record& record) {
  return record.summary && !lacks_doubts(record) &&
         deletion::cover_of(instrument, *record.summary, with_own_files(record)).whole();
}

bool record_outcome(const Instrument& instrument, const Job& job, const Outcome& outcome,
                    int64_t time_ns, catalogue::Record& record) {
  const std::optional<NewestFile> newest = newest_file_of(record);
  const bool renews =
      outcome.restates || (newest && newest->path == job.instead_of && outcome.error.empty());
  if (!renews && !job_for(instrument, record)) return false;
  json file = file_note_in(record);
  const auto save = [&](const char* name, json note) {
    note["time_ns"] = time_ns;
    record.notes[name] = catalogue::text_of_note(note);
  };
  if (!outcome.error.empty()) {
    if (std::exchange(file["error"], outcome.error) == outcome.error) return false;
    save(catalogue::kFileNote, file);
    return true;
  }
  const Manifest& manifest = outcome.manifest;
  const auto slot =
      outcome.is_supplement ? &catalogue::Record::supplement : &catalogue::Record::exported;
  const std::optional<Manifest> earlier = with_own_files(record).*slot;
  if (outcome.restates && (!earlier || earlier->path != manifest.path)) return false;
  if (manifest.landmark.offset != record.summary.value().totals_at ||
      (earlier && (renews ? knows_more(*earlier, manifest) : !knows_more(manifest, *earlier)))) {
    return false;
  }
  Manifest shown = manifest;
  if (!outcome.found.empty()) shown.sources = outcome.found;
  json note = catalogue::note_of(instrument, shown);
  file.erase("error");
  if (outcome.is_supplement) {
    json& supplements = file["supplements"];
    // The earlier one stays listed if it has the last copy of some.
    const bool stands_in = earlier && holds_all(manifest.sources, earlier->sources);
    const bool replaces =
        !supplements.empty() && (stands_in || supplements.back()["path"] == note["path"]);
    (replaces ? supplements.back() : supplements.emplace_back()) = note;
  } else {
    file.erase("results");
    file.update(note);
  }
  note["by"] = "the exporter";
  if (outcome.without_events.empty()) {
    record.*slot = manifest;
    save(outcome.is_supplement ? catalogue::kSupplementNote : catalogue::kExportNote, note);
  } else {
    file["without_events"] = outcome.without_events;
  }
  save(catalogue::kFileNote, file);
  if (!outcome.recount.empty()) save(catalogue::kRecountNote, json::parse(outcome.recount));
  return true;
}

}  // namespace halvard::exports
