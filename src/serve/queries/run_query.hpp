#pragma once

#include <memory>
#include <optional>

#include "pipeline/catalogue/used_runs.hpp"
#include "serve/api/fields.hpp"
#include "serve/api/question.hpp"
#include "serve/pictures/run_notes.hpp"
#include "serve/queries/run_gate.hpp"
#include "serve/queries/runs.hpp"

namespace halvard::gateway {

struct ScanRun {
  RunId id = kNoRun;
  /// It changes if the run's sum does, as when it is reduced again.
  uint64_t mark = 0;

  bool operator==(const ScanRun&) const = default;
};

/// Finds the runs that one question is about. Its methods give nothing while it waits for the log,
/// and are called again after the runs' `on_news`. They may throw a `Refusal`.
class RunQuery {
 public:
  /// Both outlive it.
  RunQuery(Runs& runs, const Question& question) : runs_(runs), question_(question) {}

  /// Whether the question names a run by its id, and that run is known to be finished.
  bool names_finished_run();
  /// The run that the question names, or else the newest. It lasts until the next call. All else
  /// about one run goes through it, and so is refused unless the question's scope may have it.
  const RunSummary* summary();
  RunGate& gate() { return gate_; }
  struct BothParts {
    RunSummary run;
    LatePart late;
    std::vector<Reduction> reductions;
  };
  /// The same with its late part and its reductions, which are no older than any gateway has shown.
  std::optional<BothParts> both_parts();
  struct Published {
    RunId id = kNoRun;
    RunReach reach;
    RunResults results;
  };
  /// That run's results, which are no older than any gateway has shown.
  std::optional<Published> published();
  /// How far it has come, with its late events. It does without the catalogue while it goes on.
  std::shared_ptr<const ShownRun> shown_run();
  /// Returns whether the wait for `late_events` is over.
  bool count_late_events();
  /// How many that run has. Nothing if it has not been counted, or the catalogue does not say.
  std::optional<uint64_t> late_events() const { return late_events_; }
  /// The same wait for the `doubts` of a sum of windows, which may be of many runs. Only a download
  /// or a range with an end asks the catalogue.
  bool find_doubts(const Summed& summed);
  /// As either of those has found them.
  const KnownDoubts& doubts() const { return doubts_; }
  /// Those that `describe` of one run has shown.
  const LateDoubts& late_doubts() const { return late_doubts_; }
  /// Of that run, or of the runs of those windows if the answer has notes and asks the catalogue.
  const Shortfalls& shortfalls() const { return shortfalls_; }
  /// The run, or the page of runs, that the question asks for.
  std::optional<Json> describe();
  /// The finished runs of the view's scan that its scope sees, oldest first. `late_events`,
  /// `doubts` and `shortfalls` are then of all those. It lasts until the next call.
  const std::vector<ScanRun>* runs_of_scan();
  Instant scan_listed_at() const { return scan_.value().began; }
  void forget_scan() { scan_.reset(); }

 private:
  struct CataloguedNews {
    KnownDoubts doubts;
    Shortfall shortfall;
  };

  struct Listing {
    std::pair<Offset, size_t> state;
    Instant began;
    std::vector<RunId> unread;
    std::vector<ScanRun> runs;
    KnownDoubts doubts;
    Shortfalls shortfalls;
  };

  // These three are in scan_runs.cpp. The first two return whether the wait is over.
  bool index_scans();
  bool list_next_of_scan(Listing& listing);
  /// It changes when a run finishes, or has news.
  std::pair<Offset, size_t> state_of_runs() const;
  RunId named_run() const;
  const RunSummary* find_summary();
  Duration patience() const;
  Shortfall shortfall_of(const RunSummary& run, const LatePart& part) const;
  // These two return whether the wait is over.
  bool await_freshness();
  bool await_every_run();
  /// Nothing while it waits. It refuses unless it is sure to have the newest `what`.
  std::optional<std::pair<RunSummary, const catalogue::Record*>> fresh_record(const char* what);
  bool knows_every_run() const;
  [[noreturn]] void refuse_for_now() const;
  const catalogue::Search::Found* search(RunId run, size_t earlier);
  const catalogue::Search::Found* poll(RunId run, size_t earlier);
  const catalogue::Record* record_if_prompt(RunId run, size_t earlier);
  RunSummary with_late_tallies(RunSummary run, const catalogue::Record& record) const;
  /// With all that is `overtaken`. Null while it waits, and it lasts until the next call.
  const RunResults* judged(RunId run, const RunResults& results);
  std::optional<Json> describe(const RunSummary& run, const catalogue::Record& record);
  std::optional<Json> describe_page();
  bool is_search() const;
  bool is_page_full() const;

  Runs& runs_;
  const Question& question_;
  RunGate gate_{runs_, question_};

  /// As they were when the catalogue was asked for its end, so that none is in neither.
  std::vector<LateEvents> uncatalogued_;
  bool caught_up_ = false;
  std::shared_ptr<void> catching_up_;
  Pending freshness_deadline_;
  std::optional<catalogue::Search> search_;
  Instant reading_since_;
  std::optional<catalogue::UsedRuns> used_runs_;
  /// The run that those are of, and its results' `changes`.
  std::pair<RunId, uint64_t> judging_;
  Instant judging_since_;
  /// When it first had to wait for a record that it can do without.
  std::optional<Instant> lacks_record_since_;
  std::optional<uint64_t> late_events_;
  LateDoubts late_doubts_;
  KnownDoubts doubts_;
  /// `search_` holds only one run at a time.
  std::map<RunId, CataloguedNews> catalogued_news_;
  Shortfalls shortfalls_;
  /// The last whole one, and one that is being made.
  std::optional<Listing> scan_;
  std::optional<Listing> listing_;

  /// The page so far, and the next run for it.
  Json listed_ = Json::array();
  Json lost_ = Json::array();
  size_t listed_bytes_ = 0;
  size_t ids_left_ = 0;
  Instant paging_since_;
  std::optional<RunId> next_;
};

}  // namespace halvard::gateway
