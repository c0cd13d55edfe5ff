#pragma once

#include "pipeline/root/correction_pace.hpp"
#include "pipeline/root/counts_check.hpp"
#include "pipeline/root/held_deltas.hpp"
#include "pipeline/root/leader_watch.hpp"
#include "pipeline/root/tracer.hpp"
#include "pipeline/root/undated_edits.hpp"
#include "pipeline/tree/gatherer.hpp"
#include "pipeline/windows/assembler.hpp"

namespace halvard::root {

/// Gathers the windows, and every source's counts and readings, from the frame state's frontier on.
/// It runs in a standby as in the leader, so a standby that takes over has the next frame at hand.
class Gathering {
 public:
  /// It pauses while this much waits to be appended or saved.
  static constexpr size_t kMaxWaitingBytes = size_t{96} << 20;
  /// A standby leaves a source to the leader while either of them is this many windows behind with
  /// it. A backlog is then read once, and a standby that wakes up skips what it has missed.
  static constexpr uint64_t kBacklogWindows = 8;

  struct Events {
    std::function<void()> on_change;
    /// From the timing stream. It comes before the change that it makes.
    std::function<void(Offset, const Record&)> on_record;
  };

  /// It starts as a standby's. `frame_state` and `peers` outlive it.
  Gathering(Context& context, const FrameState& frame_state, tree::PeerGroup& peers, Events events);

  /// The frame state has been given a commit of another root.
  void on_published(const Commit& commit);
  /// Sets the members that tell what has been gathered.
  void describe(Readiness& readiness) const;
  /// The bins of a frame that another root has published, if they are at hand.
  std::optional<CommitBody> bins_of(const Commit& commit) const;

  /// From now on the frame state changes only by what is taken from here.
  void lead();
  /// Another root may have been publishing for so long. As in a backlog, this one asks for nothing
  /// until it has read about that far, or gets no further.
  void await_leader(Duration ahead);
  /// Forgets everything that is not in the frame state, and asks for it again.
  void restart();
  /// Forgets the same of the sources that have given anything for this window, and asks for it
  /// again only at `resume_put_off`.
  void put_off(Pulse begin);
  void resume_put_off();
  /// A root that takes over in a partly counted window must go on with the former shares. This
  /// gives a source the wanted ones once its published shares stand level.
  void cut_shares_anew();
  /// Takes the sensors' readings as far as the next window.
  void take_readings();
  /// Goes on without whatever the source has yet to give of these windows, which are its next.
  void write_off(SourceIndex source, const std::function<const Window*()>& next_window);
  /// `unsaved_bytes` have been taken and are not saved yet.
  void throttle(size_t unsaved_bytes);

  /// The first that is not published, or null if it is not known yet.
  const TimedWindow* next_window();
  TimedWindow pop_window() { return timing_.pop(); }
  Gathered take(Pulse begin) { return held_.take(begin); }
  std::vector<SensorChange> take_undated_edits(Pulse begin) { return edits_.take_at(begin); }
  Tracer::LastPart last_part_of(const Gathered& gathered, bool correction) const;
  const HeldDeltas& held() const { return held_; }
  /// By source.
  const std::vector<Progress>& progress();
  Pulse lowest(SourceIndex source) const { return std::ranges::min(progress_[source].frontier); }
  bool is_complete(Pulse end) const;
  /// Whether the log has the events of every window before `end`.
  bool is_in_the_log(Pulse end) const;
  /// Whether a source that lacks windows before `end` is catching up.
  bool is_catching_up(Pulse end) const;
  /// The newest window, while the timing system owes the one after it, and when it was read.
  const std::optional<Window>& followed() const { return followed_; }
  Instant followed_at() const { return followed_at_; }

  uint64_t refused() const { return refused_; }
  void add_to(Report& report) const;

 private:
  struct Source {
    std::unique_ptr<tree::Gatherer> events;
    std::unique_ptr<Assembler> sensors;
    /// By share, the first pulse that it has not given. Empty while it is not gathered.
    std::vector<Pulse> received;
    /// Until then it counts as catching up.
    Instant hurrying_until;
    bool backlog = false;
    bool put_off = false;
    Pending resuming;
  };

  void rewind(SourceIndex source);
  void resume(SourceIndex source);
  void resume_after(SourceIndex source, Duration delay);
  void subscribe(SourceIndex source);
  void follow(const Coverage& cover, Pulse end);
  bool accepts(const tree::Delta& delta);
  /// `cover` has what the delta does not tell.
  void gather(SourceIndex source, tree::Delta delta, Coverage cover = {});
  void restart_timing();
  void take_record(Offset offset, const Record& record);
  /// Does in a standby what publishing does in the leader.
  void keep_up();
  void changed();

  Context& context_;
  const FrameState& frame_state_;
  tree::PeerGroup& peers_;
  Events events_;
  bool leading_ = false;
  CountsCheck counts_check_;
  uint64_t refused_ = 0;
  HeldDeltas held_;
  CorrectionPace leaders_pace_;
  std::vector<Progress> progress_;
  std::vector<Source> sources_;
  /// The end of the newest window that it has read.
  Pulse known_;
  /// Where `await_leader` takes the present to be, and until when.
  std::pair<Pulse, Instant> presumed_;
  std::optional<Window> followed_;
  Instant followed_at_;
  /// The offset after the last command that it has read as a standby.
  Offset commands_end_;
  UndatedEdits edits_;
  TimingFeed timing_;
};

}  // namespace halvard::root
