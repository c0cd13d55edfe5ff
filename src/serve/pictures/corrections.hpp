#pragma once

#include <deque>
#include <map>

#include "pipeline/frames/frame_state.hpp"
#include "serve/api/view.hpp"
#include "serve/pictures/delta.hpp"

namespace halvard::gateway {

/// Where in the frame stream the latest corrections are. Without it, each window of a long outage
/// would cost a read of the whole outage.
class Corrections {
 public:
  /// Forgets everything, after the frame state has jumped.
  void restart(const FrameState& frame_state);
  /// Takes every delta, in order.
  void note(const Delta& delta);
  /// Takes a commit that a sum has read back while it looked for corrections, in any order. `delta`
  /// is null if it has none.
  void recall(Offset offset, const Delta* delta);
  /// The first commit from `from` on that may correct a window of `span`, or else `end`.
  Offset next_for(const Span& span, Offset from, Offset end) const;

 private:
  struct Correction {
    Offset offset;
    Pulse window;
  };

  /// All those from `known_from_` on.
  std::deque<Correction> corrections_;
  Offset known_from_;
  Pulse published_;
  /// The windows of some commits before `known_from_`, such as those from before a restart.
  std::map<Offset, std::optional<Pulse>> recalled_;
};

}  // namespace halvard::gateway
