#pragma once

#include "pipeline/catalogue/editor.hpp"
#include "pipeline/frames/frame_state.hpp"
#include "pipeline/late/fold.hpp"
#include "pipeline/windows/context.hpp"

namespace halvard::late {

/// What folds need. They run on another thread, and may outlive everything else.
struct FoldTables {
  explicit FoldTables(Instrument first) : instrument(std::move(first)) {}

  Instrument instrument;
  LastingTables tables{instrument};
};

/// Adds batches to one run's late part in the catalogue. Any process may do so again, or at the
/// same time: the part says which entries it has, and is replaced only if it has not changed.
class RunAddition {
 public:
  /// All of them outlive it.
  struct Means {
    Context& context;
    catalogue::Editor& editor;
    const FrameState& frame_state;
    std::shared_ptr<FoldTables> tables;
  };

  /// The batches have their windows, which the frame state has heard their sources close. `done`
  /// may destroy it.
  RunAddition(Means means, RunId run, std::vector<SavedBatch> batches, std::function<void()> done);

  /// Why the last try failed, if it did. It keeps trying.
  const std::string& failure() const { return failure_; }

 private:
  void read_record();
  void on_record(const catalogue::Record& record);
  /// Finds whether the sources from this one on were live for their batches' pulses.
  void judge_liveness(SourceIndex first);
  void read_gaps(SourceIndex source, PulseRange pulses);
  void mark_not_live(SourceIndex source, const PulseRanges& pulses);
  void read_bins();
  void fold(Bytes earlier);

  Means means_;
  RunId id_;
  std::vector<SavedBatch> batches_;
  std::function<void()> done_;
  RunSummary run_;
  LatePart part_;
  std::string failure_;
  std::unique_ptr<log::Reader> reader_;
  Pending step_;
};

}  // namespace halvard::late
