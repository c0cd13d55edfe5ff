#pragma once

#include "pipeline/frames/frame_state.hpp"
#include "pipeline/windows/context.hpp"
#include "runtime/role.hpp"

namespace halvard::root {

/// Gives the leader the last frame of each open window, which a correction restates. Those that the
/// frame state has shelved are read back from the frame stream, a stretch at a time.
class OpenFrames {
 public:
  /// `on_read` is called when a read has ended.
  OpenFrames(Context& context, const FrameState& frame_state, std::function<void()> on_read)
      : context_(context), frame_state_(frame_state), on_read_(std::move(on_read)) {}

  /// Null unless the window is open and its frame is at hand.
  const Frame* find(Pulse begin) const;
  /// Starts to read a shelved window's frame, unless a read is under way.
  void read(Pulse begin);
  /// Takes each frame that the leader publishes, with its `seq`.
  void note(const Frame& frame);

  /// Whether corrections wait for a read, or the sources that waited may still be starting again.
  bool holds_back() const;
  void add_to(Report& report) const;

 private:
  void forget_passed();
  void take(const log::Delivery& entry, Offset last);

  Context& context_;
  const FrameState& frame_state_;
  std::function<void()> on_read_;
  /// `frames_` has the last frames of these, and some of those that are being read.
  std::vector<PulseRange> at_hand_;
  PulseRange reading_;
  std::map<Pulse, Frame> frames_;
  std::unique_ptr<log::Reader> reader_;
  std::optional<Instant> read_at_;
  std::string trouble_;
};

}  // namespace halvard::root
