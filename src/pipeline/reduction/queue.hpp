#pragma once

#include "pipeline/catalogue/editor.hpp"
#include "pipeline/catalogue/reader.hpp"
#include "pipeline/reduction/call.hpp"

namespace halvard::reduction {

/// The leading root's part: it has the catalogue's pending reductions done, one at a time, and
/// saves their progress and their outcomes there.
class Queue {
 public:
  /// The references outlive it.
  Queue(Env& env, log::Client& log, const log::Roster& roster, const Instrument& instrument,
        catalogue::Editor& editor);

  void add_to(Report& report) const;

 private:
  void look();
  void begin(const Reduction& reduction, const LatePart& late);
  void note_progress();
  void save(Outcome outcome);
  void leave();

  Env& env_;
  const log::Roster& roster_;
  const Instrument& instrument_;
  catalogue::Editor& editor_;
  catalogue::Reader catalogue_;
  std::optional<catalogue::Search> search_;
  /// Whose turn it is, until the catalogue shows that it is no longer pending.
  RunId run_ = kNoRun;
  HistogramId id_ = 0;
  Instant began_at_;
  std::unique_ptr<Call> call_;
  Pending step_;
};

}  // namespace halvard::reduction
