#pragma once

// A run that a result used may still gain late events, and its own results may be replaced.

#include "pipeline/catalogue/index.hpp"

namespace halvard::catalogue {

/// Adds to `results.overtaken` those that `record`, of the run `used`, puts out of date. `newer` is
/// that run's summary, if one is at hand that the catalogue may lack.
void note_overtaken(RunResults& results, RunId used, const Record& record,
                    const RunSummary* newer = nullptr);
/// The same for a run whose record cannot be had: none that used it passes for current.
void note_unknown(RunResults& results, RunId used);

/// Does that for every run that some results used, as the index has them.
class UsedRuns {
 public:
  /// The same as `newer`, for any run.
  using AtHand = std::function<const RunSummary*(RunId)>;

  /// `on_progress` is as a `Search`'s.
  UsedRuns(Index& index, RunResults results, std::function<void()> on_progress);

  /// The results with all that is `overtaken`. Null while it waits for the log.
  const RunResults* poll(const AtHand& at_hand = {});
  /// Gives them at once. One whose runs have not all been read does not pass for current.
  const RunResults& give_up();

 private:
  RunResults results_;
  std::map<RunId, Search> searches_;
};

}  // namespace halvard::catalogue
