#pragma once

#include "pipeline/late/batch_reader.hpp"
#include "pipeline/late/run_addition.hpp"
#include "pipeline/late/window_finder.hpp"
#include "runtime/role.hpp"

namespace halvard::late {

/// Brings saved late events into their runs' late parts, at the leading root. No frame waits for
/// it, since the pulses of those events may be of any age, and be known only to an archive.
///
/// It reads a source's stream where the frame state's backlog says, and past its newest window
/// while no more windows come. Each round takes what has been read, looks up its windows, and adds
/// it to one run after another. A new root begins with the backlog, and may repeat any of that.
class Counter {
 public:
  /// About the most of all sources' events that a round takes. The next is read meanwhile.
  static constexpr size_t kRoundBytes = size_t{32} << 20;

  /// Appends a commit unless it is out of date, and returns the offset of the last one.
  using Append = std::function<Offset(Commit)>;

  /// `frame_state` is that of the frame stream. The references outlive it.
  Counter(Env& env, const Instrument& instrument, const log::Roster& roster,
          catalogue::Editor& editor, const FrameState& frame_state, Append append);

  /// Call it whenever the frame state has changed.
  void advance();
  void add_to(Report& report) const;

 private:
  struct Round {
    /// Those whose windows have yet to be found. None is empty.
    std::vector<std::vector<SavedBatch>> by_source;
    std::map<RunId, std::vector<SavedBatch>> by_run;
    /// Its `Commit::late_counted`.
    std::map<SourceIndex, Pulse> counted;
    std::optional<WindowFinder> finder;
    std::optional<RunAddition> addition;
  };

  void tick();
  void wake();
  void steer_reader(SourceIndex source);
  void begin_round();
  void go_on();
  void end_round();

  Env& env_;
  const Instrument& instrument_;
  const log::Roster& roster_;
  catalogue::Editor& editor_;
  const FrameState& frame_state_;
  Append append_;
  /// With links of its own, so that no summary waits behind old events. It is made when needed.
  std::unique_ptr<Context> context_;
  std::shared_ptr<FoldTables> tables_;
  /// The backlog's, when the readers began.
  uint64_t backfills_;
  /// By source, its frontier at the last two ticks.
  std::map<SourceIndex, std::pair<Pulse, Pulse>> frontiers_;
  ReadingRoom room_{kRoundBytes};
  std::map<SourceIndex, BatchReader> readers_;
  std::unique_ptr<Round> round_;
  /// The backlog is out of date until the frame state has come to this.
  Offset awaited_;
  uint64_t written_bytes_ = 0;
  Instant progressed_at_;
  Pending resting_;
  Pending waking_;
  Pending ticking_;
};

}  // namespace halvard::late
