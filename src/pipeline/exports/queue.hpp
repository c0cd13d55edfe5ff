#pragma once

#include <map>

#include "pipeline/catalogue/editor.hpp"
#include "pipeline/exports/run_files.hpp"
#include "runtime/role.hpp"

namespace halvard::exports {

/// While an exporter's report has this above 0, the next one tries too.
inline constexpr const char* kTroubledRunsMetric = "export_troubled_runs";

/// Has a file written for each run that needs one, and notes what came of it. Runs that have just
/// ended go first, in their order. Earlier runs and further tries follow, newest first.
/// It keeps nothing that must survive, and several may work at once.
class Queue {
 public:
  static constexpr size_t kMaxJobs = 4;
  /// Of small runs that have just ended, whose jobs mostly wait for the archive.
  static constexpr size_t kMaxLightJobs = 16;

  /// Calls back once, later, unless the handle is dropped. That ends the job.
  using Start = std::function<std::shared_ptr<void>(const Job&, std::function<void(Outcome)>)>;

  /// Whether it is there, and was changed after it was noted. It may block.
  using HasChanged = bool (*)(const NewestFile&);

  /// All that it is given outlives it.
  Queue(Env& env, const Instrument& instrument, catalogue::Editor& editor, Start start,
        HasChanged has_changed)
      : env_(env),
        instrument_(instrument),
        editor_(editor),
        start_(std::move(start)),
        has_changed_(has_changed) {}

  void take(RunId run, const catalogue::Record& record);
  void add_to(Report& report) const;

 private:
  /// Of a run.
  struct Size {
    uint64_t events = 0;
    uint64_t bins = 0;
  };

  struct Wanted {
    Job job;
    Size size;
    uint64_t tries = 0;
    /// It came after all earlier runs, and no try has ended.
    bool is_fresh = false;
    /// When it is next tried, or since when it is being written.
    Instant at;
    std::string error;
    std::shared_ptr<void> writing;
    Pending noting;
  };

  Size size_of(const catalogue::Record& record) const;
  void want(const Job& job, Size size);
  void look_at(RunId run, const NewestFile& file, Size size);
  uint64_t weight_of(const Wanted& wanted) const;
  void advance_soon();
  void advance();
  void finish(const Job& job, const Outcome& outcome);

  Env& env_;
  const Instrument& instrument_;
  catalogue::Editor& editor_;
  Start start_;
  HasChanged has_changed_;
  std::map<RunId, Pending> looks_;
  std::map<RunId, Wanted, std::greater<>> wanted_;
  RunId newest_ = kNoRun;
  /// In a row. All but the newest run wait after each, as the cause is often common to them.
  uint64_t failures_ = 0;
  Instant rested_at_;
  uint64_t files_ = 0;
  uint64_t bytes_ = 0;
  /// The last run whose recount differed from its totals.
  RunId different_ = kNoRun;
  Pending advancing_;
  Pending waking_;
};

}  // namespace halvard::exports
