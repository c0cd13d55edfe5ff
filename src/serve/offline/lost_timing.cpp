#include "serve/offline/lost_timing.hpp"

#include "pipeline/ingest/state/state.hpp"
#include "serve/offline/entries.hpp"

namespace halvard::offline {
namespace {

/// A table's sections are saved a few seconds before their order. This many entries take minutes.
constexpr uint64_t kSavedAheadBy = 20'000;

}  // namespace

std::vector<WriteOff> orders_for_lost_timing(const History& history, store::OffsetRange hole,
                                             RunId known_run, const std::string& by) {
  const std::string stream = history.instrument().stream_of(kTimingSource);
  const auto state_at = [&](Offset offset) -> std::optional<ingest::TimingState> {
    const std::optional<log::Entry> entry = history.find(stream, offset);
    if (!entry) return std::nullopt;
    return decode<ingest::StreamState>(entry->state).value_or(ingest::StreamState()).timing;
  };
  Offset resume_at = hole.end;
  std::optional<ingest::TimingState> after = state_at(resume_at);
  if (!after) return {};
  // Windows whose settings are lost cannot be counted either. Each barrier states them again.
  while (!history.find(stream, after->settings_at)) {
    std::optional<ingest::TimingState> next = state_at(resume_at + 1);
    if (!next) break;
    after = std::move(next);
    ++resume_at;
  }
  const ingest::TimingState before =
      (hole.begin == Offset{} ? std::nullopt : state_at(hole.begin - 1))
          .value_or(ingest::TimingState());

  const PulseRange pulses{before.forming.begin, after->forming.begin};
  std::vector<WriteOff> orders;
  for (SourceIndex source = kTimingSource + 1; source < history.instrument().sources.size();
       ++source) {
    orders.push_back({source, pulses, by});
  }
  WriteOff timing{kTimingSource, pulses, by, resume_at, after->runs};
  for (RunId id = std::max(known_run, before.last_run) + 1; id <= after->last_run; ++id) {
    if (std::ranges::count(after->runs, id, &RunPlan::id) > 0) continue;
    timing.runs.push_back({.id = id, .begin = pulses.begin, .end = pulses.end});
  }
  orders.push_back(std::move(timing));
  return orders;
}

std::set<RunId> runs_without_settings(History& history, store::OffsetRange hole,
                                      const log::Ranges& lost) {
  const std::string stream = history.instrument().stream_of(kTimingSource);
  const auto in_hole = [&hole](Offset entry) { return hole.begin <= entry && entry < hole.end; };
  const auto needs_hole = [&](Offset settings_at) {
    if (log::contains(lost, settings_at)) return true;
    const std::optional<log::Entry> entry = history.find(stream, settings_at);
    if (!entry) return true;
    const Settings settings = head_of<Record>(*entry, stream).settings.value_or(Settings());
    return std::ranges::any_of(settings.revision.parts, [&](const auto& part) {
      const std::optional<PixelTable>& table = part.second.table;
      return table && (in_hole(table->at) || std::ranges::any_of(table->more, in_hole));
    });
  };
  std::set<RunId> runs;
  std::map<Offset, bool> needs;
  // Once nothing in force, planned or still being saved needs it, nothing later does.
  const auto take = [&](Record& record, const log::Entry& entry) {
    for (const Window& window : record.windows) {
      const auto [known, is_new] = needs.try_emplace(window.settings_at);
      if (is_new) known->second = needs_hole(window.settings_at);
      if (known->second && window.run != kNoRun) runs.insert(window.run);
      if (!known->second && entry.offset > hole.end + kSavedAheadBy && record.ordered &&
          record.ordered->planned.empty() &&
          record.ordered->settings_version == window.settings_version) {
        return true;
      }
    }
    return false;
  };
  find_entry_in<Record>(history, stream, log::gaps(lost, {hole.end, history.end(stream)}), take,
                        Detail::kDigest);
  return runs;
}

}  // namespace halvard::offline
