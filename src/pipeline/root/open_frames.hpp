#pragma once

#include <set>

#include "pipeline/frames/frame_state.hpp"
#include "pipeline/windows/context.hpp"
#include "runtime/role.hpp"

namespace halvard::root {

/// Gives the leader the last frame of each open window, which a correction restates. Those that the
/// frame state has shelved are read back from the frame stream, a stretch at a time. Where entries
/// are lost, a window's frame is known only if it comes after them.
class OpenFrames {
 public:
  /// `on_read` is called when a read has ended, or is worth another try.
  OpenFrames(Context& context, const FrameState& frame_state, std::function<void()> on_read)
      : context_(context), frame_state_(frame_state), on_read_(std::move(on_read)) {}

  /// Null unless the window is open and its frame is at hand.
  const Frame* find(Pulse begin) const;
  /// Starts to read a shelved window's frame, unless a read is under way.
  void read(Pulse begin);
  /// The shelved windows from this one on whose frames a read has not found, within one stretch.
  PulseRange lost_from(Pulse begin) const;
  /// Takes each frame that the leader publishes, with its `seq`.
  void note(const Frame& frame);

  /// Whether corrections wait for a read, or the sources that waited may still be starting again.
  bool holds_back() const;
  void add_to(Report& report) const;

 private:
  void forget_passed();
  /// Whether the window that some share is to correct next is among these pulses.
  bool is_next(PulseRange pulses) const;
  bool is_wanted(Pulse begin) const;
  void retry_later(Pulse begin);
  void read_entries(Offset first, Offset last);
  void take(const log::Delivery& entry, Offset last);
  void skip_gap(Offset end, Offset last);
  void finish();

  Context& context_;
  const FrameState& frame_state_;
  std::function<void()> on_read_;
  /// `frames_` has the last frames of these that are not lost, and what the leader has published of
  /// those that are being read.
  std::vector<PulseRange> at_hand_;
  PulseRange reading_;
  std::map<Pulse, Frame> frames_;
  /// What the read has found so far, and its next entry.
  std::map<Pulse, Frame> found_;
  Offset next_;
  std::unique_ptr<log::Reader> reader_;
  std::optional<Instant> read_at_;
  /// The windows that have been asked for in vain.
  std::set<Pulse> lost_;
  Pending retrying_;
  std::optional<Offset> malformed_;
};

}  // namespace halvard::root
