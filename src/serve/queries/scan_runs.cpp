// How a `RunQuery` finds the runs of a scan.

#include <ranges>

#include "serve/api/limits.hpp"
#include "serve/queries/run_query.hpp"

namespace halvard::gateway {
namespace {

constexpr const char* kScanField = "scan";
/// Each read of the catalogue brings so many entries more.
constexpr size_t kRunsReadAhead = 256;
/// A live view looks at its scan's records no more often, whatever else is catalogued.
constexpr Duration kRelistingPause = 500ms;

/// It changes whenever the run's sum for that view may.
uint64_t mark_of(const View& view, const catalogue::Record& record, uint64_t late_events) {
  std::vector<uint64_t> marks;
  if (view.span.part != RunPart::kOnTime)
    marks = {late_events, record.late.at ? record.late.at->value + 1 : 0};
  for (const Reduction& one : record.reductions) {
    if (one.spec.name == view.histogram || (view.curve && one.spec.name == view.curve->incident))
      marks.insert(marks.end(), {one.spec.id, one.is_pending() ? 1U : 0U});
  }
  return checksum(encode(marks).span());
}

}  // namespace

// A run's fields never change, so each is read once, for all questions.
bool RunQuery::index_scans() {
  Runs::ScanIndex& index = runs_.scans_;
  while (index.through < runs_.highest()) {
    if (index.next <= index.through) index.next = index.top = runs_.highest();
    const RunSummary* run = runs_.at_hand(index.next);
    if (run == nullptr) {
      const auto* found = search(index.next, std::min<size_t>(index.next - 1, kRunsReadAhead));
      if (found == nullptr) return false;
      if (found->record.summary) run = &*found->record.summary;
    }
    if (run != nullptr && run->plan.fields.contains(kScanField))
      index.fields[index.next] = run->plan.fields.at(kScanField);
    if (--index.next == index.through) index.through = index.top;
  }
  return true;
}

std::pair<Offset, size_t> RunQuery::state_of_runs() const {
  const auto is_finished = [](const auto& one) { return one.second.totals_at.has_value(); };
  return {runs_.catalogue_.index().end(),
          std::ranges::count_if(runs_.frame_state_.runs, is_finished)};
}

bool RunQuery::list_next_of_scan(Listing& listing) {
  const RunId id = listing.unread.back();
  const RunSummary* run = runs_.at_hand(id);
  if (run != nullptr && !run->totals_at) return true;
  const catalogue::Search::Found* found =
      search(id, std::min(listing.unread.size(), kRunsReadAhead));
  if (found == nullptr) return false;
  const catalogue::Record& record = found->record;
  if (run == nullptr && record.summary) run = &*record.summary;
  if (run == nullptr || run->plan.cancelled || run->histograms.empty() ||
      !question_.scope.sees(RunOwner::of(run->plan, record.notes.contains(kOpenNote)))) {
    return true;
  }
  if (listing.runs.size() == kMaxRunsOfAScan)
    throw Refusal(Status::kBadRequest, "a scan of over {} runs has no sum", kMaxRunsOfAScan);
  const RunSummary whole = with_late_tallies(*run, record);
  Shortfall& shortfall = listing.shortfalls[id] = shortfall_of(whole, record.late);
  listing.runs.push_back(
      {id, mark_of(question_.view.value(), record, shortfall.late_events.value_or(0))});
  listing.doubts.add(whole);
  if (caught_up_ || question_.stale) return true;
  shortfall.late_events.reset();
  listing.doubts.add_unknown(&whole);
  return true;
}

const std::vector<ScanRun>* RunQuery::runs_of_scan() {
  const std::string& name = question_.view.value().span.scan;
  const Instant now = runs_.env_.now();
  const bool is_outdated = !scan_ || (!question_.requested && scan_->state != state_of_runs() &&
                                      now - scan_->began > kRelistingPause);
  if (is_outdated && !listing_) {
    if (!await_freshness() || !await_every_run() || !index_scans()) return nullptr;
    listing_ = Listing{state_of_runs(), now};
    for (const auto& [id, field] : runs_.scans_.fields) {
      if (field_is(field, name)) listing_->unread.push_back(id);
    }
  }
  if (listing_) {
    for (; !listing_->unread.empty(); listing_->unread.pop_back()) {
      if (!list_next_of_scan(*listing_)) return nullptr;
    }
    scan_ = *std::exchange(listing_, {});
    std::ranges::reverse(scan_->runs);
    doubts_ = std::move(scan_->doubts);
    shortfalls_ = std::move(scan_->shortfalls);
    late_events_ = 0;
    for (const Shortfall& one : shortfalls_ | std::views::values) {
      late_events_ = late_events_ && one.late_events
                         ? std::optional(*late_events_ + *one.late_events)
                         : std::nullopt;
    }
  }
  if (!scan_.value().runs.empty()) return &scan_->runs;
  throw Refusal(Status::kNotFound, "{} has no finished run of the scan '{:.200}'",
                runs_.instrument_.name, name);
}

}  // namespace halvard::gateway
