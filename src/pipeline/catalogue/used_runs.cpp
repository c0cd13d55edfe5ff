#include "pipeline/catalogue/used_runs.hpp"

#include "pipeline/catalogue/results.hpp"

namespace halvard::catalogue {

void note_overtaken(RunResults& results, RunId used, const Record& record,
                    const RunSummary* newer) {
  uint64_t late_events = 0;
  for (const RunSummary* run : {record.summary ? &*record.summary : nullptr, newer}) {
    if (run != nullptr) late_events = std::max(late_events, RunReach(*run, {}).late_events);
  }
  for (const auto& [name, result] : results.by_name) {
    const auto use = result.used.find(used);
    if (use == result.used.end()) continue;
    if (late_events > use->second.late_events) {
      results.overtaken.emplace(
          name, fmt::format("run {}, which it used, has gained late events since", used));
    }
    for (const auto& [other, version] : use->second.results) {
      if (version_of(record.results, other) == version) continue;
      results.overtaken.emplace(
          name, fmt::format("'{}' of run {}, which it used, has changed since", other, used));
    }
  }
}

void note_unknown(RunResults& results, RunId used) {
  for (const auto& [name, result] : results.by_name) {
    if (!result.used.contains(used)) continue;
    results.overtaken.emplace(
        name, fmt::format("the record of run {}, which it used, cannot be read", used));
  }
}

UsedRuns::UsedRuns(Index& index, RunResults results, std::function<void()> on_progress)
    : results_(std::move(results)) {
  for (const auto& [name, result] : results_.by_name) {
    for (const auto& [run, use] : result.used)
      searches_.try_emplace(run, index, run, 0, on_progress);
  }
}

const RunResults* UsedRuns::poll(const AtHand& at_hand) {
  for (auto search = searches_.begin(); search != searches_.end();) {
    const RunId run = search->first;
    const Search::Found* const found = search->second.poll();
    if (found == nullptr) {
      ++search;
      continue;
    }
    found->lost ? note_unknown(results_, run)
                : note_overtaken(results_, run, found->record, at_hand ? at_hand(run) : nullptr);
    search = searches_.erase(search);
  }
  return searches_.empty() ? &results_ : nullptr;
}

const RunResults& UsedRuns::give_up() {
  for (const auto& [run, search] : searches_) note_unknown(results_, run);
  searches_.clear();
  return results_;
}

}  // namespace halvard::catalogue
