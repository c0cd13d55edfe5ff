#pragma once

#include "pipeline/root/appender.hpp"
#include "pipeline/root/gathering.hpp"
#include "pipeline/root/open_frames.hpp"

namespace halvard::root {

/// Decides when the leader publishes what it has gathered. A window is published as soon as it is
/// complete, or as partial at its deadline and again as the rest comes in. Windows are first
/// published in order, and each share's windows are committed in order.
class Publisher {
 public:
  /// With more windows than this gathered in part, beyond those that are still in flight, the
  /// oldest goes out as it is, unless what it lacks is catching up.
  static constexpr ptrdiff_t kMaxGatheredWindows = 16;

  Publisher(Context& context, Gathering& gathering, Appender& appender, Tracer& tracer);

  /// Publishes whatever is due. Call it when something has been gathered or committed.
  void advance();
  /// Takes each record of the timing stream.
  void take_commands(Offset offset, const Record& record);
  /// Records the order, and carries it out once the source's shares have come to its pulses. One
  /// for the timing system is ignored until every window before them is published.
  void write_off(const WriteOff& order);
  /// Whether corrections wait for old frames, as they would with any other root.
  bool awaits_old_frames() const { return open_frames_.holds_back(); }
  /// False while new frames wait for the log to save earlier ones.
  bool has_room() const { return appender_.unsaved_bytes() < Gathering::kMaxWaitingBytes / 2; }
  void add_to(Report& report) const;

 private:
  /// The source's next window, if it has been published and the order covers it. If its frame is
  /// not at hand, this has it read.
  const Window* next_written_off(const WriteOff& order);
  /// The source's next windows, if the order covers them and their frames are lost.
  PulseRange next_without_frames(const WriteOff& order) const;
  void skip_written_off();
  Instant deadline(const TimedWindow& next) const;
  /// Whether all that the oldest open window lacks has been gathered.
  bool has_oldest_whole() const;
  bool is_crowded(const Window& next) const;
  bool publish_next();
  void batch_corrections();
  void publish_corrections(Pulse before);
  /// If the window's last frame has to be read first, it returns false, and what has been gathered
  /// for it is asked for again after that.
  bool correct(Pulse begin);
  void publish(const Window& window, const TimedWindow* first);
  /// When a frame is to say that the timing system is late, if it owes a window.
  std::optional<Instant> provisional_due() const;
  void publish_provisional();
  void arm_timer();

  Context& context_;
  Gathering& gathering_;
  Appender& appender_;
  Tracer& tracer_;
  const FrameState& frame_state_;
  OpenFrames open_frames_;
  CorrectionPace pace_;
  Patience patience_{kPartialAfter, kLatestPartial};
  /// The end of a window that went out without a late source, and when it was due.
  std::optional<std::pair<Pulse, Instant>> awaited_;
  Instant published_at_;
  /// Since the last window.
  uint32_t provisional_frames_ = 0;
  Instant provisional_at_;
  bool has_ended_old_sensors_ = false;
  /// That of the mask in this version of the settings.
  uint64_t mask_hash_ = 0;
  uint64_t hashed_version_ = 0;
  uint64_t frames_ = 0;
  uint64_t partial_frames_ = 0;
  Pending timer_;
  Instant timer_due_;
  Pending correcting_;
  Pending next_turn_;
  Pending skipping_;
};

}  // namespace halvard::root
