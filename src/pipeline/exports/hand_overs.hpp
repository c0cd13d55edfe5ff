#pragma once

#include <set>

#include "pipeline/catalogue/editor.hpp"
#include "pipeline/exports/handed_files.hpp"
#include "runtime/role.hpp"

namespace halvard::exports {

/// Has the operator's command run for each file until it succeeds, and notes that in the run's
/// record. New runs go first, and all others take turns. It keeps nothing that must survive.
class HandOvers {
 public:
  struct Ending {
    /// Empty if it has succeeded. It is the same for failures that are alike.
    std::string error;
    /// The end of what it printed.
    std::string output;
  };
  /// Calls back once, later, unless the handle is dropped. That ends the command.
  using Start = std::function<std::shared_ptr<void>(const catalogue::Record&, const FileToHand&,
                                                    std::function<void(Ending)>)>;

  /// The references outlive it.
  HandOvers(Env& env, catalogue::Editor& editor, bool stores, Start start)
      : env_(env), editor_(editor), stores_(stores), start_(std::move(start)) {}

  void take(RunId run, const catalogue::Record& record);
  void add_to(Report& report) const;

 private:
  struct Errand {
    Instant since;
    /// It is reported once it has taken this long.
    Duration patience{};
    Pending editing;
    std::shared_ptr<void> running;
    Pending giving_up;
  };

  void advance_soon();
  void advance();
  void begin(RunId run, const catalogue::Record& record);
  void finish(RunId run, const catalogue::Manifest& file, const Ending& ending);
  void queue(RunId run, Instant at);

  Env& env_;
  catalogue::Editor& editor_;
  bool stores_;
  Start start_;
  /// Each is in `line_` or in `errands_`, with how often it has failed in a row.
  std::map<RunId, uint64_t> wanted_;
  std::set<std::pair<Instant, RunId>> line_;
  std::map<RunId, Errand> errands_;
  std::map<RunId, std::string> failures_;
  RunId newest_ = kNoRun;
  /// All but new runs wait after a failure, as its cause is often common to them.
  uint64_t failures_in_a_row_ = 0;
  Instant rested_at_;
  Pending advancing_;
};

}  // namespace halvard::exports
