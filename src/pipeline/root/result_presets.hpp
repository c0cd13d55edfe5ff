#pragma once

#include <map>

#include "pipeline/catalogue/reader.hpp"
#include "pipeline/catalogue/used_runs.hpp"
#include "pipeline/frames/frame_state.hpp"

namespace halvard::root {

/// Follows the catalogue for as long as a run's preset goes by one of its published results.
class ResultPresets {
 public:
  /// The references outlive it. `on_news` says that it is worth asking again.
  ResultPresets(Env& env, log::Client& log, const Instrument& instrument,
                std::function<void()> on_news)
      : env_(env), log_(log), instrument_(instrument), on_news_(std::move(on_news)) {}

  /// The runs whose own, current result has reached its preset's relative error.
  std::vector<RunId> reached_in(const FrameState& frame_state);

 private:
  struct Look {
    catalogue::Search own;
    std::optional<catalogue::UsedRuns> used;
    /// Whether all that it reads is at hand.
    bool is_over = false;

    Look(catalogue::Index& index, RunId run, const std::function<void()>& on_progress)
        : own(index, run, 0, on_progress) {}
  };

  bool has_reached(const RunSummary& run, const FrameState& frame_state);

  Env& env_;
  log::Client& log_;
  const Instrument& instrument_;
  std::function<void()> on_news_;
  std::optional<catalogue::Reader> reader_;
  /// Until it has caught up, it may show a version that has been replaced.
  std::shared_ptr<void> catching_up_;
  bool has_caught_up_ = false;
  std::map<RunId, Look> searches_;
  Pending telling_;
};

}  // namespace halvard::root
