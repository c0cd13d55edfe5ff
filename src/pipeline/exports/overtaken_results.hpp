#pragma once

#include <set>

#include "pipeline/catalogue/editor.hpp"
#include "pipeline/catalogue/reader.hpp"
#include "pipeline/catalogue/used_runs.hpp"

namespace halvard::exports {

/// A finished run's result goes out of date when a run that it used changes. This says so in its
/// own run's record, and that has the run's file written again.
class OvertakenResults {
 public:
  /// The references outlive it.
  OvertakenResults(Env& env, log::Client& log, const Instrument& instrument,
                   catalogue::Editor& editor)
      : env_(env), log_(log), instrument_(instrument), editor_(editor) {}

  /// Takes every run's record, and each that changes.
  void take(RunId run, const catalogue::Record& record);

 private:
  /// One run is looked at, and noted, at a time.
  struct Look {
    RunId run = kNoRun;
    std::shared_ptr<void> catching_up;
    std::optional<catalogue::Search> own;
    std::optional<catalogue::UsedRuns> used;
    Pending noting;
  };

  void go_on_soon();
  void go_on();
  void note(const RunResults& judged);

  Env& env_;
  log::Client& log_;
  const Instrument& instrument_;
  catalogue::Editor& editor_;
  /// By run, those whose results have used it.
  std::map<RunId, std::set<RunId>> users_;
  std::set<RunId> due_;
  std::optional<catalogue::Reader> reader_;
  std::optional<Look> look_;
  Pending going_on_;
};

}  // namespace halvard::exports
