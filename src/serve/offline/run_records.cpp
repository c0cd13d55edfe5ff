#include "serve/offline/run_records.hpp"

#include <set>
#include <system_error>

#include "pipeline/catalogue/used_runs.hpp"
#include "serve/offline/entries.hpp"
#include "serve/offline/remote_archives.hpp"

namespace halvard::offline {

std::optional<Offset> marked_totals(const Directories& directories, const std::string& instrument,
                                    RunId run) {
  std::optional<Offset> marked;
  for (const auto& [directory, files] : directories.archives) {
    try {
      marked = std::max(marked, marked_totals(*files, directory, instrument, run));
    } catch (const std::system_error&) {
      // Each mark is in another archive too.
      continue;
    }
  }
  return directories.remote ? std::max(marked, directories.remote->totals_of(run)) : marked;
}

catalogue::Record catalogued(History& history, RunId run) {
  const std::string stream = history.instrument().catalogue_stream();
  for (Offset end = history.end(stream); end > Offset{};) {
    const Offset at = end - 1;
    auto entry = head_of<catalogue::Entry>(history.read(stream, at, end).front(), stream);
    if (entry.run == run) return std::move(entry.record);
    const std::optional<Offset> next = catalogue::next_toward(entry, run);
    end = next && *next < at ? *next + 1 : Offset{};
  }
  return {};
}

void judge_by_used_runs(History& history, RunResults& results) {
  std::set<RunId> runs;
  for (const auto& [name, result] : results.by_name) {
    for (const auto& [run, use] : result.used) runs.insert(run);
  }
  for (const RunId run : runs) {
    try {
      catalogue::note_overtaken(results, run, catalogued(history, run));
    } catch (const Error&) {
      catalogue::note_unknown(results, run);
    }
  }
}

}  // namespace halvard::offline
