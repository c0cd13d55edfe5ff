#pragma once

#include "pipeline/late/fold.hpp"
#include "pipeline/windows/timing_feed.hpp"

namespace halvard::late {

/// Gives batches of one source the windows and the settings of their pulses, which timing has
/// passed. One gets neither if those are lost.
class WindowFinder {
 public:
  /// There is at least one batch, and they outlive it. `done` may destroy it.
  WindowFinder(Context& context, std::span<SavedBatch> batches, std::function<void()> done);

 private:
  void seek();
  void follow(Pulse begin, Offset entry);
  void take_windows();
  void give_up_first();
  /// Readers may not be destroyed by all of their callbacks.
  void next(std::function<void()> step);

  Context& context_;
  SourceIndex source_;
  std::multimap<Pulse, SavedBatch*> wanted_;
  std::function<void()> done_;
  std::unique_ptr<log::Reader> seeker_;
  std::optional<TimingFeed> feed_;
  Pending step_;
};

}  // namespace halvard::late
