#pragma once

#include <list>
#include <set>

#include "pipeline/catalogue/editor.hpp"
#include "pipeline/catalogue/reader.hpp"
#include "storage/archive/deletions.hpp"

namespace halvard::catalogue {

/// Gives each run whose events the archivers have deleted its note, if it lacks one: because the
/// command was interrupted, was given in c06fc0c, or the catalogue has been restored since.
/// It takes the stream over only if a note is missing, and holds nothing open while it has no work.
class DeletionNotes {
 public:
  /// Gives the plan of a run that has begun and is not in the catalogue yet, once it knows it.
  using BegunRuns = std::function<std::optional<RunPlan>(RunId)>;

  /// The references outlive it. What `follow_runs` returns follows the frames until it is dropped.
  DeletionNotes(Env& env, log::Client& log, const Instrument& instrument,
                std::function<BegunRuns()> follow_runs)
      : env_(env), log_(log), instrument_(instrument), follow_runs_(std::move(follow_runs)) {}

  /// `deletions` are all that hold.
  void take(const std::vector<archive::Deletion>& deletions);

 private:
  struct Open {
    RunId run = kNoRun;
    /// A summary has many runs.
    std::shared_ptr<const archive::Deletion> deletion;
  };

  void rest();
  void begin_pass();
  void advance();
  void write(const std::optional<RunPlan>& begun);
  void go_on(bool settled);

  Env& env_;
  log::Client& log_;
  const Instrument& instrument_;
  std::function<BegunRuns()> follow_runs_;
  /// Only while a deletion's run is unfinished.
  BegunRuns begun_runs_;
  /// Those whose runs have not been seen with their notes, and the one that is being looked at.
  std::list<Open> open_;
  std::list<Open>::iterator next_;
  /// The orders that are still in the list, and the numbers of the runs in its summaries.
  std::set<decltype(archive::Deletion().key())> settled_;
  log::Ranges settled_in_summaries_;

  /// Until a pass has ended. Further deletions do not put it off, however often they come.
  std::optional<Instant> pass_due_;
  std::optional<Reader> reader_;
  std::shared_ptr<void> catching_up_;
  std::optional<Search> search_;
  std::optional<Editor> editor_;
  Pending step_;
};

}  // namespace halvard::catalogue
