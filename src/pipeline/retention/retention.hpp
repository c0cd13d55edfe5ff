#pragma once

#include "pipeline/catalogue/reader.hpp"
#include "pipeline/frames/follower.hpp"
#include "pipeline/retention/errand.hpp"
#include "pipeline/retention/rule_watch.hpp"
#include "pipeline/retention/saved_ages.hpp"
#include "pipeline/retention/usage_watch.hpp"
#include "runtime/role.hpp"

namespace halvard::retention {

/// Carries an instrument's rule out, one deletion at a time. It may be ended at any moment, and two
/// at once do no harm.
class Retention {
 public:
  /// Reads a whole file in the background, and calls back with how it differs from its manifest, or
  /// with an empty text. Dropping the result cancels that.
  using CheckFile = std::function<std::shared_ptr<void>(const catalogue::Manifest&,
                                                        std::function<void(const std::string&)>)>;

  /// The references outlive it.
  Retention(Env& env, log::Client& log, const log::Roster& roster, const Instrument& instrument,
            RetentionRule rule, const RuleWatch& hosts, CheckFile check_file);

  /// Is given each run's record, and again whenever that changes.
  void take(RunId run, const catalogue::Record& record);
  void add_to(Report& report) const;

 private:
  struct Failure {
    std::string cause;
    Instant retry_at;
    Duration rest{};
  };
  /// Each by its path and checksum.
  using Files = std::set<std::pair<std::string, uint64_t>>;
  using Orders = std::shared_ptr<std::vector<archive::Deletion>>;

  void take_round();
  void rest(Duration time);
  /// Brings the frame state up to date, and after it the catalogue.
  void catch_up(std::function<void()> then);
  void await_frames(Offset end, const std::function<void()>& then);
  void ask_timing_for_last_run();
  void find_checkpoint();
  void choose(Offset checkpoint);
  void expire_bins(archive::OffsetRange frames);
  /// `checked` are the files that have just proved whole.
  void judge_run(RunId run, const Files& checked);
  void judge_record(RunId run, Files checked);
  void fail(RunId run, const std::string& cause);
  void order(std::vector<archive::Deletion> orders, const char* detail,
             const std::function<void()>& done);
  /// The orders before `next` have theirs.
  void find_landmarks(const Orders& orders, size_t next, const std::function<void()>& done);
  void give(const std::vector<archive::Deletion>& orders, const std::function<void()>& done);

  Env& env_;
  log::Client& log_;
  const Instrument& instrument_;
  RetentionRule rule_;
  const RuleWatch& hosts_;
  CheckFile check_file_;
  UsageWatch usage_;
  std::unique_ptr<blobs::Client> blobs_;
  Follower frames_{env_, log_, *blobs_, instrument_, {}, /*with_bins=*/false};
  catalogue::Reader catalogue_{log_, instrument_, [] {}};
  SavedAges saved_ages_{env_, instrument_.name};
  /// Null until the frames have been caught up with, and etcd has answered.
  Ages* ages_ = nullptr;
  bool caught_up_ = false;
  /// The newest that had begun when the frames were first caught up with. The catalogue lacks it if
  /// it was restored, or if c06fc0c lost its etcd.
  std::optional<RunId> last_run_;
  std::unique_ptr<log::Reader> timing_;
  Instant next_clearing_;
  Instant next_bins_;
  KnownRuns runs_;
  /// Those whose records may not say so yet.
  std::set<RunId> deleted_;
  std::map<RunId, Failure> failures_;
  std::optional<Usage> last_usage_;
  Pulse catch_up_end_;
  /// Whether it last found nothing that could go.
  bool at_rest_ = false;
  uint64_t deletions_ = 0;
  Pending round_;

  /// The step under way.
  std::shared_ptr<void> waiting_;
  /// What it waits for, and when that will have taken too long.
  std::string awaited_;
  Instant overdue_at_ = Instant::max();
  std::optional<catalogue::Search> search_;
  std::optional<Errand> errand_;
  Pending step_;
};

}  // namespace halvard::retention
