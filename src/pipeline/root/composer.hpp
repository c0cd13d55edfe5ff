#pragma once

#include "model/instrument/instrument.hpp"
#include "pipeline/frames/frame_state.hpp"

namespace halvard::root {

/// How a delta came, by no two hosts' clocks.
struct Journey {
  /// When this root read that its source had closed the window.
  Instant closed_at;
  Duration folding{};
  Instant gathered_at;
};

/// What has been gathered for one window since its last frame.
struct Gathered {
  /// These two match one to one.
  std::vector<Coverage> covers;
  CommitBody body;
  Stamps stamps;
  /// Of each cover.
  std::vector<Journey> journeys;
  std::map<SourceIndex, Gaps> gaps;
};

/// How far each source has come, with everything gathered counted in.
struct Progress {
  /// By share, the first pulse not yet gathered. Empty for the timing source.
  std::vector<Pulse> frontier;
  /// The source itself has closed every window before this pulse.
  Pulse closed;
};

/// The next frame of `window`: its `last` one, if it has had any, plus what was gathered since.
/// Everything gathered for earlier windows must already be in `frame_state`.
Commit compose(const Instrument& instrument, const FrameState& frame_state, const Window& window,
               const Gathered& gathered, const std::vector<Progress>& progress,
               const Frame* last = nullptr);

/// Makes the frame say that some of the source is written off.
void mark_lost(const Instrument& instrument, Frame& frame, SourceIndex source);

/// A frame that says that the timing system is late with the window after `last`.
Commit compose_provisional(const Instrument& instrument, const FrameState& frame_state,
                           const Window& last);

}  // namespace halvard::root
