#include "serve/queries/run_query.hpp"

#include "pipeline/frames/late_events.hpp"
#include "serve/api/describe.hpp"
#include "serve/api/json_object.hpp"
#include "serve/api/late_part.hpp"
#include "serve/api/reductions.hpp"
#include "serve/api/results.hpp"

namespace halvard::gateway {
namespace {

constexpr Duration kFreshnessPatience = 1s;
/// Long enough for a reader to turn from a silent archiver to another.
constexpr Duration kReadingPatience = 8s;
/// A page ends early once its summaries are this large.
constexpr size_t kMaxPageBytes = size_t{8} << 20;
/// A page of a search ends after so many runs, or so long, however few it has found.
constexpr size_t kRunsSearchedAtOnce = 1000;
constexpr Duration kSearchingTurn = 200ms;
/// Stands for one that could not be read in time.
const catalogue::Record kNoRecord;

bool has_notes(const View& view) {
  return view.curve || view.csv;
}

}  // namespace

RunId RunQuery::named_run() const {
  const std::optional<View>& view = question_.view;
  const bool of_run = view && view->span.kind == Span::Kind::kRun && !view->region;
  return of_run ? view->span.number : question_.run.value_or(kNoRun);
}

// A catalogue that is only slow must not put a note on a download of windows.
Duration RunQuery::patience() const {
  const std::optional<View>& view = question_.view;
  const bool can_wait =
      view && view->download && has_notes(*view) && view->span.kind != Span::Kind::kRun;
  return can_wait ? kReadingPatience : kFreshnessPatience;
}

bool RunQuery::names_finished_run() {
  const RunId id = named_run();
  if (id == kNoRun) return false;
  if (const RunSummary* run = runs_.at_hand(id)) return run->totals_at.has_value();
  // Every run in the catalogue is finished, but reading it may take a while.
  const catalogue::Search::Found* found = search(id, 0);
  return found == nullptr || found->record.summary;
}

// Notes do not pass through the frame stream, so only the catalogue can say that none is newer.
bool RunQuery::await_freshness() {
  if (question_.stale || !question_.doubt.empty()) return true;
  if (!catching_up_) {
    uncatalogued_ = runs_.frame_state_.late;
    catching_up_ = runs_.catalogue_.catch_up([this] {
      caught_up_ = runs_.in_step_ = true;
      runs_.on_news_();
    });
    freshness_deadline_ = runs_.env_.after(patience(), runs_.on_news_);
  }
  return (caught_up_ && knows_every_run()) || !freshness_deadline_.waiting();
}

bool RunQuery::knows_every_run() const {
  return runs_.in_step_ && runs_.catalogue_.index().complete();
}

bool RunQuery::await_every_run() {
  if (knows_every_run()) return true;
  if (!await_freshness()) return false;
  refuse_for_now();
}

void RunQuery::refuse_for_now() const {
  const bool importing = runs_.in_step_ && !runs_.catalogue_.index().complete();
  throw Refusal(Status::kUnavailable, "past runs are not known yet: {}",
                importing ? "no root has finished setting up their catalogue"
                          : "no log node or archiver gives their catalogue");
}

const catalogue::Search::Found* RunQuery::poll(RunId run, size_t earlier) {
  if (!search_ || search_->run() != run || search_->outdated()) {
    search_.emplace(runs_.catalogue_.index(), run, earlier, runs_.on_news_);
    reading_since_ = runs_.env_.now();
  }
  return search_->poll();
}

const catalogue::Search::Found* RunQuery::search(RunId run, size_t earlier) {
  const catalogue::Search::Found* found = poll(run, earlier);
  const Duration longest = question_.doubt.empty() ? kReadingPatience : kFreshnessPatience;
  if (found == nullptr && runs_.env_.now() - reading_since_ > longest) refuse_for_now();
  return found;
}

// Its first events may have been deleted. Watching a run must not depend on the catalogue, so a
// question waits only briefly for all such notes.
const catalogue::Record* RunQuery::record_if_prompt(RunId run, size_t earlier) {
  if (const catalogue::Search::Found* found = poll(run, earlier))
    return await_freshness() ? &found->record : nullptr;
  if (!lacks_record_since_) lacks_record_since_ = runs_.env_.now();
  const bool waits = !question_.stale && question_.doubt.empty() &&
                     runs_.env_.now() - *lacks_record_since_ < patience();
  return waits ? nullptr : &kNoRecord;
}

const RunSummary* RunQuery::summary() {
  const RunSummary* const run = find_summary();
  if (run == nullptr || !question_.scope.is_limited() ||
      question_.scope.owns(RunOwner::of(run->plan))) {
    return run;
  }
  // It may have been opened or closed just now, at another gateway.
  if (question_.requested && !await_freshness()) return nullptr;
  return gate_.admits(run->plan.id) ? run : nullptr;
}

const RunSummary* RunQuery::find_summary() {
  const bool of_newest = question_.view && named_run() == kNoRun;
  const RunId id = of_newest ? runs_.newest() : named_run();
  if (const RunSummary* run = runs_.at_hand(id)) return run;
  if (of_newest && !question_.stale && !await_every_run()) return nullptr;
  const catalogue::Search::Found* found = search(id, 0);
  if (found == nullptr) return nullptr;
  if (found->record.summary) return &*found->record.summary;
  const std::string& name = runs_.instrument_.name;
  if (found->lost)
    throw Refusal(Status::kGone, "no archive has the record of run {} of {}", id, name);
  if (!await_every_run()) return nullptr;
  if (id == kNoRun) throw Refusal(Status::kNotFound, "{} has had no run yet", name);
  throw Refusal(Status::kNotFound, "{} has no run {}", name, id);
}

std::optional<std::pair<RunSummary, const catalogue::Record*>> RunQuery::fresh_record(
    const char* what) {
  if (!await_freshness()) return std::nullopt;
  if (!caught_up_ && !question_.stale) {
    throw Refusal(Status::kUnavailable,
                  "the run's {} may have changed, and no log node or archiver gives the catalogue "
                  "that has them",
                  what);
  }
  const RunSummary* found_run = summary();
  if (found_run == nullptr) return std::nullopt;
  RunSummary run = *found_run;
  const catalogue::Search::Found* found = search(run.plan.id, 0);
  if (found == nullptr) return std::nullopt;
  return std::pair(with_late_tallies(std::move(run), found->record), &found->record);
}

std::optional<RunQuery::BothParts> RunQuery::both_parts() {
  auto found = fresh_record("late part or its reductions");
  if (!found) return std::nullopt;
  return BothParts{std::move(found->first), found->second->late, found->second->reductions};
}

std::optional<RunQuery::Published> RunQuery::published() {
  const auto found = fresh_record("results");
  if (!found) return std::nullopt;
  const auto& [run, record] = *found;
  const RunResults* const results = judged(run.plan.id, record->results);
  if (results == nullptr) return std::nullopt;
  return Published{run.plan.id, RunReach(run, runs_.frame_state_.published), *results};
}

const RunResults* RunQuery::judged(RunId run, const RunResults& results) {
  const auto uses_none = [](const auto& one) { return one.second.used.empty(); };
  if (std::ranges::all_of(results.by_name, uses_none)) return &results;
  if (const std::pair wanted(run, results.changes); std::exchange(judging_, wanted) != wanted) {
    used_runs_.emplace(runs_.catalogue_.index(), results, runs_.on_news_);
    judging_since_ = runs_.env_.now();
  }
  const RunResults* judged = used_runs_->poll(std::bind_front(&Runs::at_hand, &runs_));
  if (judged == nullptr && runs_.env_.now() - judging_since_ > kFreshnessPatience)
    judged = &used_runs_->give_up();
  if (judged != nullptr) judging_ = {};
  return judged;
}

std::shared_ptr<const ShownRun> RunQuery::shown_run() {
  const auto show = [this](const RunSummary& run) {
    return std::make_shared<const ShownRun>(
        ShownRun{RunReach(run, runs_.frame_state_.published), run.plan.preset});
  };
  const RunSummary* const run = summary();
  if (run == nullptr) return nullptr;
  if (!run->totals_at) return show(*run);
  const auto found = fresh_record("late events");
  return found ? show(found->first) : nullptr;
}

Shortfall RunQuery::shortfall_of(const RunSummary& run, const LatePart& part) const {
  uint64_t late = 0;
  for (SourceIndex source = 0; source < runs_.instrument_.sources.size(); ++source)
    late += KnownLate(run, part, source).events;
  Shortfall shortfall{late};
  for (const auto& [source, omissions] : omissions_of(run)) shortfall.omitting.push_back(source);
  return shortfall;
}

// The totals themselves need no catalogue, so they wait only briefly for it.
bool RunQuery::count_late_events() {
  const RunSummary* found_run = summary();
  if (found_run == nullptr) return false;
  doubts_ = {};
  const auto count = [this](const RunSummary& run, const LatePart& part) {
    doubts_.add(run);
    shortfalls_ = {{run.plan.id, shortfall_of(run, part)}};
    late_events_ = shortfalls_.at(run.plan.id).late_events;
    return true;
  };
  if (!found_run->totals_at) return count(*found_run, {});
  RunSummary run = *found_run;
  const catalogue::Record* record = record_if_prompt(run.plan.id, 0);
  if (record == nullptr) return false;
  late_events_.reset();
  if (record == &kNoRecord || !(caught_up_ || question_.stale)) {
    doubts_.add_unknown(&run);
    shortfalls_ = {{run.plan.id, {.omitting = shortfall_of(run, {}).omitting}}};
    return true;
  }
  return count(with_late_tallies(std::move(run), *record), record->late);
}

bool RunQuery::find_doubts(const Summed& summed) {
  const View& view = question_.view.value();
  const RunId first = summed.extent.first_run;
  const bool asks_catalogue = view.download || view.span.bounded();
  const bool tells_shortfalls = asks_catalogue && has_notes(view);
  doubts_ = {};
  shortfalls_.clear();
  for (RunId id = summed.extent.last_run; id != kNoRun && id >= first; --id) {
    const RunSummary* run = runs_.at_hand(id);
    if (run != nullptr && !run->totals_at) {
      doubts_.add(*run);
      if (tells_shortfalls) shortfalls_[id] = shortfall_of(*run, {});
      continue;
    }
    const bool may_doubt = run == nullptr || !run->plan.gates.empty() || goes_by_a_sensor(summed);
    if (!may_doubt && !tells_shortfalls) continue;
    if (!catalogued_news_.contains(id)) {
      const catalogue::Record* record =
          asks_catalogue ? record_if_prompt(id, id - first) : &kNoRecord;
      if (record == nullptr) return false;
      if (run == nullptr && record->summary) run = &*record->summary;
      if (run == nullptr || record == &kNoRecord || !(caught_up_ || question_.stale)) {
        if (tells_shortfalls) shortfalls_[id] = {};
        if (!may_doubt) continue;
        doubts_.add_unknown(id == first ? run : nullptr);
        break;
      }
      const RunSummary whole = with_late_tallies(*run, *record);
      catalogued_news_[id].doubts.add(whole);
      catalogued_news_[id].shortfall = shortfall_of(whole, record->late);
    }
    doubts_.add(catalogued_news_.at(id).doubts);
    if (tells_shortfalls) shortfalls_[id] = catalogued_news_.at(id).shortfall;
  }
  return true;
}

// Late events that came after the run finished are in the catalogue, or on their way there.
RunSummary RunQuery::with_late_tallies(RunSummary run, const catalogue::Record& record) const {
  if (record.summary && record.summary->totals_at == run.totals_at)
    run.take_late_news(*record.summary);
  if (run.totals_at) {
    for (const LateEvents& late : uncatalogued_) late.add_to(run);
  }
  return run;
}

std::optional<Json> RunQuery::describe(const RunSummary& run, const catalogue::Record& record) {
  const RunResults* const results = judged(run.plan.id, record.results);
  if (results == nullptr) return std::nullopt;
  const RunSummary shown = with_late_tallies(run, record);
  Json json = gateway::describe(runs_.instrument_, shown, runs_.frame_state_.published);
  json["waiting_for"] = runs_.awaited_by(run);
  json["late"] = nullptr;
  if (&record != &kNoRecord && (caught_up_ || question_.stale))
    describe_late(runs_.instrument_, shown, record.late, json);
  Json& reductions = json["reductions"] = Json::array();
  for (const Reduction& reduction : record.reductions)
    reductions.push_back(gateway::describe(runs_.instrument_, run, reduction));
  if (run.totals_at && !caught_up_ && !question_.stale) reductions = nullptr;
  json["results"] = nullptr;
  if (&record != &kNoRecord && (caught_up_ || question_.stale)) {
    json["results"] = gateway::describe(*results, RunReach(shown, runs_.frame_state_.published),
                                        runs_.instrument_.pulse_hz);
  }
  for (const auto& [name, text] : record.notes) {
    if (Json note = Json::parse(text, nullptr, false); note.is_object())
      json[name] = std::move(note);
  }
  return json;
}

std::optional<Json> RunQuery::describe() {
  if (!question_.run) return describe_page();
  if (question_.scope.is_limited() && summary() == nullptr) return std::nullopt;
  const RunSummary* run = runs_.at_hand(*question_.run);
  if (run != nullptr && !run->totals_at) {
    const catalogue::Record* record = record_if_prompt(*question_.run, 0);
    return record != nullptr ? describe(*run, *record) : std::nullopt;
  }
  const catalogue::Search::Found* found = await_freshness() ? search(*question_.run, 0) : nullptr;
  if (found == nullptr) return std::nullopt;
  run = summary();
  if (run == nullptr) return std::nullopt;
  late_doubts_ = with_late_tallies(*run, found->record).late_doubts;
  return describe(*run, found->record);
}

bool RunQuery::is_search() const {
  return !question_.page.filter.empty() || question_.scope.is_limited();
}

bool RunQuery::is_page_full() const {
  const RunPage& page = question_.page;
  const bool is_slow = is_search() && ids_left_ < kRunsSearchedAtOnce &&
                       runs_.env_.now() - paging_since_ > kSearchingTurn;
  return ids_left_ == 0 || listed_.size() >= page.limit || listed_bytes_ >= kMaxPageBytes ||
         is_slow;
}

// Runs are numbered without gaps, so a page is a range of ids.
std::optional<Json> RunQuery::describe_page() {
  if (!next_) {
    if (!question_.stale && !(await_freshness() && await_every_run())) return std::nullopt;
    const RunId past_all = runs_.highest() + 1;
    next_ = std::clamp<RunId>(question_.page.before.value_or(past_all), 1, past_all) - 1;
    ids_left_ = is_search() ? kRunsSearchedAtOnce : question_.page.limit;
    paging_since_ = runs_.env_.now();
  }
  RunId& id = *next_;
  for (; id != kNoRun && !is_page_full(); --id, --ids_left_) {
    const RunSummary* run = runs_.at_hand(id);
    const bool unfinished = run != nullptr && !run->totals_at;
    const auto* found = unfinished ? nullptr : search(id, ids_left_ - 1);
    const catalogue::Record* record = found != nullptr ? &found->record : nullptr;
    if (unfinished) record = record_if_prompt(id, ids_left_ - 1);
    if (record == nullptr) return std::nullopt;
    if (run == nullptr && record->summary) run = &*record->summary;
    // Without its notes, a run that is at hand would pass for kept.
    if (found != nullptr && found->lost) {
      lost_.push_back(id);
    } else if (run != nullptr &&
               question_.scope.sees(RunOwner::of(run->plan, record->notes.contains(kOpenNote))) &&
               question_.page.filter.passes(*run)) {
      std::optional<Json> described = describe(*run, *record);
      if (!described) return std::nullopt;
      listed_.push_back(std::move(*described));
      listed_bytes_ += encode(*run).size() + encode(record->results).size();
    }
  }
  return json_object({{"runs", std::move(listed_)},
                      {"older", id == kNoRun ? Json() : Json(id + 1)},
                      {"lost", lost_}});
}

}  // namespace halvard::gateway
