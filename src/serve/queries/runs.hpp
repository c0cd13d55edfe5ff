#pragma once

#include <functional>
#include <map>

#include "model/instrument/instrument.hpp"
#include "pipeline/catalogue/reader.hpp"
#include "pipeline/frames/frame_state.hpp"
#include "runtime/env.hpp"
#include "serve/api/question.hpp"

namespace halvard::gateway {

/// An instrument's runs: those in its frame state, and the older ones in its catalogue.
class Runs {
 public:
  /// `on_news` is called whenever a `RunQuery` that was waiting may be able to go on.
  Runs(Env& env, log::Client& log, const Instrument& instrument, const FrameState& frame_state,
       const Orders& orders, std::function<void()> on_news);

  /// Remembers a run that leaves the frame state.
  void note(const Commit& commit);

  /// The run that is going on, or else planned, or else the newest that is stopping.
  const RunSummary* current() const;
  /// The sources without which a run that has been stopped cannot finish yet.
  std::vector<std::string> awaited_by(const RunSummary& run) const;
  /// The refusal of a start, for when the runs that wait hold all that they may.
  std::string explain_crowding() const;
  /// The newest run that has begun or begins at the next pulse, or `kNoRun`.
  RunId newest() const;

 private:
  friend class RunGate;
  friend class RunQuery;

  /// The field `scan` of each run that has one, up to `through`. Those from `top` down to just
  /// above `next` are in too.
  struct ScanIndex {
    std::map<RunId, RunField> fields;
    RunId through = kNoRun;
    RunId next = kNoRun;
    RunId top = kNoRun;
  };

  /// A summary that needs no reading of the catalogue, or null.
  const RunSummary* at_hand(RunId run) const;
  bool has_begun(const RunSummary& run) const;
  /// The orders list only the latest cancelled runs. This is whether the frames have all the
  /// others.
  bool knows_all_cancelled() const;
  /// The highest id of any run, planned ones included.
  RunId highest() const;

  Env& env_;
  const Instrument& instrument_;
  const FrameState& frame_state_;
  const Orders& orders_;
  std::function<void()> on_news_;
  catalogue::Reader catalogue_;
  /// A run may leave the frame state before the reader of the catalogue has it.
  std::map<RunId, RunSummary> just_retired_;
  /// Of some finished runs, without whether they are open, which can change.
  std::map<RunId, RunOwner> owners_;
  ScanIndex scans_;
  /// Whether the catalogue has been read as far as every run that is not at hand.
  bool in_step_ = false;
  std::shared_ptr<void> starting_;
};

}  // namespace halvard::gateway
