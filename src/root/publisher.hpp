#pragma once

#include <map>

#include "root/appender.hpp"
#include "root/composer.hpp"
#include "root/event_problems.hpp"
#include "root/inspector.hpp"
#include "tree/gatherer.hpp"
#include "windows/assembler.hpp"

namespace halvard::root {

/// Gathers every source, and decides when to publish. A window is published as soon as it is
/// complete, or as partial at its deadline and again as the rest comes in. Windows are first
/// published in order, and each share's windows are committed in order.
class Publisher {
 public:
  /// Gathering pauses while this much waits to be appended or saved.
  static constexpr size_t kMaxWaitingBytes = size_t{96} << 20;
  /// With more windows than this gathered in part, beyond those that are still in flight, the
  /// oldest goes out as it is, unless what it lacks is catching up.
  static constexpr ptrdiff_t kMaxGatheredWindows = 16;
  /// Corrections that leave their windows partial are batched, up to this many windows.
  static constexpr size_t kMaxGatheredCorrections = 256;

  /// With `max_open_windows` incomplete, no new one is published until the oldest completes.
  Publisher(Context& context, Appender& appender, size_t max_open_windows);

  /// Publishes whatever is due. Call it when the log has committed something.
  void advance();
  /// Records the order, and carries it out once the source's shares have come to its pulses. One
  /// for the timing system is ignored until every window before them is published.
  void write_off(const WriteOff& order);
  /// Whether the log has had events for a while, and no child answers. Where children answer but
  /// are late, another root would only make them start again.
  bool cut_off() const;
  /// Whether new windows wait because too many are incomplete.
  bool at_limit() const { return appender_.book().open.size() >= max_open_windows_; }
  /// False while new frames wait for the log to save earlier ones.
  bool has_room() const;
  bool has_published() const { return frames_ > 0; }
  void add_to(Report& report) const;

 private:
  struct Source {
    std::unique_ptr<tree::Gatherer> events;
    std::unique_ptr<Assembler> sensors;
    /// Until then it counts as catching up.
    Instant hurrying_until;
  };

  void resume(SourceIndex source);
  void subscribe(SourceIndex source);
  /// The source's next window, if it has been published and the order covers it.
  const Window* next_written_off(const WriteOff& order) const;
  void skip_written_off();
  void skip_timing(const WriteOff& order);
  bool accepts(const tree::Delta& delta);
  void gather(SourceIndex source, tree::Delta delta, std::vector<Reading> readings = {});
  void take_readings();
  void take_commands(Offset offset, const Record& record);
  bool is_complete(Pulse end) const;
  Instant deadline(const TimedWindow& next) const;
  bool is_crowded(const Window& next) const;
  bool publish_next();
  void publish_corrections(Pulse before);
  void publish(const Window& window, const TimedWindow* first);
  void publish_provisional();
  void arm_timer();

  Context& context_;
  Appender& appender_;
  size_t max_open_windows_;
  Inspector inspector_;
  EventProblems event_problems_;
  uint64_t refused_ = 0;
  std::vector<Progress> progress_;
  tree::PeerGroup peers_;
  std::vector<Source> sources_;
  std::map<Pulse, Gathered> gathered_;
  size_t gathered_bytes_ = 0;
  Patience patience_;
  /// The end of a window that went out without a late source, and when it was due.
  std::optional<std::pair<Pulse, Instant>> awaited_;
  Instant published_at_;
  /// The newest window, while the timing system owes the one after it.
  std::optional<Window> followed_;
  /// When to publish a provisional frame, if no window has come by then.
  Instant timing_due_;
  uint32_t provisional_frames_ = 0;
  uint64_t frames_ = 0;
  uint64_t partial_frames_ = 0;
  Pending timer_;
  Instant timer_due_;
  Pending correcting_;
  Pending next_turn_;
  Pending skipping_;
  TimingFeed timing_;
};

}  // namespace halvard::root
