#pragma once

#include <deque>
#include <functional>
#include <map>
#include <memory>

#include "pipeline/frames/early_frames.hpp"
#include "serve/api/question.hpp"
#include "serve/curves/past_geometry.hpp"
#include "serve/curves/published_arrays.hpp"
#include "serve/pictures/picture.hpp"
#include "serve/pictures/sums.hpp"
#include "serve/queries/result_shelf.hpp"
#include "serve/queries/run_query.hpp"
#include "serve/queries/scan_sums.hpp"
#include "serve/queries/turns.hpp"
#include "serve/queries/tzero_notes.hpp"

namespace halvard::gateway {

class Acceptances;

/// Follows an instrument's bins and runs, and answers questions about them. It paints only in
/// answer to a question, and in short turns, so that it keeps up with the frames under any load.
class QueryEngine {
 public:
  /// `window_bytes` bounds the memory for recent windows. Without it, no bins are read, and no
  /// question may have a view. `on_status` is called after every commit, and a few times a second.
  QueryEngine(Env& env, log::Client& log, blobs::Client& blobs, const Instrument& instrument,
              std::optional<size_t> window_bytes, std::function<void(EngineStatus)> on_status);

  void set_orders(Orders orders);
  /// As `Ask`. The handle must go before the query engine does.
  std::shared_ptr<void> ask(Question question, std::function<void(Answer)> done);

 private:
  using QuestionId = uint64_t;
  /// What was masked during a sum, or null if that is not known.
  using PartlyMasked = const Masked*;
  /// A run that a curve has beside its own sum.
  struct OtherRun {
    Question question;
    std::optional<RunQuery> query;
  };
  /// The right to work in the background. Each kind of work has its own lane.
  struct Turn {
    std::string lane;
    std::shared_ptr<void> held;
  };
  struct Open {
    Question question;
    std::function<void(Answer)> done;
    Instant asked_at;
    bool due = false;
    std::unique_ptr<RunQuery> runs;
    std::map<RunId, OtherRun> other_runs;
    std::optional<RunQuery::Published> published;
    std::shared_ptr<bool> life = std::make_shared<bool>();
    Pending formatting;
  };

  struct ScanSoFar {
    ScanSum* sum = nullptr;
    uint32_t runs_to_come = 0;
    uint64_t version = 0;
  };
  /// Only this lane uses the acceptances that are kept.
  static constexpr const char* kSolidAnglesLane = "solid-angles";

  void on_applied(const Commit& commit, const CommitBody& body);
  void tick();
  void tell_status();
  void make_due(QuestionId id, Open& open);
  void make_all_due();
  void work();
  /// Nothing if the question has to wait.
  std::optional<Turn> take_turn(QuestionId id, const View& view, const std::string& lane);
  void leave_queues(QuestionId id);
  void pass_turns_on();
  bool awaits_frames(Open& open);
  bool awaits_ordered_runs(Open& open);
  /// Nothing if the question has to wait. These throw a `Refusal`.
  std::optional<Answer> answer(QuestionId id, Open& open);
  /// A `scan` knows its sum's masks and notes.
  std::optional<Answer> paint(QuestionId id, Open& open, const Summed& summed,
                              const ScanSum* scan = nullptr);
  std::optional<PartlyMasked> find_partly_masked(const Open& open, const View& view,
                                                 const Summed& summed);
  /// Returns false if the question has to wait. `notes` stays empty if they are not known.
  bool find_notes(const Open& open, const Summed& summed, std::optional<TzeroNotes::Notes>& notes);
  /// Whether a download should go on waiting for what the log says of its settings.
  bool may_await_log(const Open& open) const;
  std::optional<Answer> mask_of(const Question& question, const Summed& summed,
                                const ScanSum* scan);
  /// Returns false if the question has to wait.
  bool add_rates(Open& open, Json& described);
  /// These two go on from `cells_`' tiles, in the background.
  void paint_later(QuestionId id, Open& open, const Summed& summed, uint64_t version);
  void write_csv(QuestionId id, Open& open, const Summed& summed, uint64_t version);
  Bytes picture_of(const View& view, const Summed& summed, uint64_t version);
  /// Every sum comes from these two, which refuse what the question's scope may not have.
  const Summed* sum_of_windows(const HistogramSpec& spec, const View& view, RunQuery& runs);
  const Summed* sum_of_run(const View& view, RunQuery& runs);
  // These five are in curve_answers.cpp.
  RunQuery& run_of(Open& open, const View& view);
  const Summed* sum_for(Open& open, const View& view);
  void answer_with_curve(QuestionId id, Open& open);
  void answer_with_places(QuestionId id, Open& open);
  /// `make` runs in the background, and whatever it throws is a refusal.
  void answer_later(QuestionId id, Open& open, uint64_t version, const Turn& turn,
                    std::function<Answer()> make);
  // These four are in scan_answers.cpp.
  std::optional<ScanSoFar> sum_of_scan(Open& open);
  void add_bins(Open& open, const std::vector<ScanRun>& runs, ScanSum& sum);
  void add_to_stack(Open& open, const std::vector<ScanRun>& runs, ScanSum& sum);
  void let_go_of(Open& open, RunId run);
  // These two are in result_answers.cpp.
  std::optional<Answer> answer_with_results(QuestionId id, Open& open);
  std::optional<PublishedArray> array_for(Open& open, const ArrayChoice& choice);
  HistogramSpan span_in(const RunSummary& run, const View& view);

  Env& env_;
  const Instrument& instrument_;
  std::function<void(EngineStatus)> on_status_;
  bool with_bins_;
  Orders orders_;
  Follower follower_;
  std::optional<EarlyFrames> early_;
  Runs runs_;
  Binnings binnings_;
  Sums sums_;
  PastGeometry geometry_;
  TzeroNotes tzero_notes_;
  ResultShelf shelf_;
  ScanSums scans_{env_};
  /// Null until a curve is asked for. Only the lane for solid angles changes it.
  std::shared_ptr<Acceptances> acceptances_;
  Instant curved_at_;
  std::shared_ptr<const Settings> told_settings_;
  QuestionId last_id_ = 0;
  std::map<QuestionId, Open> open_;
  std::deque<QuestionId> due_requests_;
  std::deque<QuestionId> due_views_;
  Cells cells_;
  /// The pictures since the last commit, by their sums' versions. Views of different sizes often
  /// come to the same tiles.
  std::map<std::tuple<uint64_t, Span, bool, std::vector<Tile>>, Bytes> pictures_;
  uint64_t pictures_seq_ = 0;
  size_t picture_bytes_ = 0;
  /// By lane, and by whether they are for downloads.
  std::map<std::pair<std::string, bool>, Turns> turns_;
  Pending working_;
  Pending ticking_;
};

}  // namespace halvard::gateway
