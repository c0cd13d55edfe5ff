#pragma once

#include <list>

#include "pipeline/worker/messages.hpp"
#include "runtime/background_credit.hpp"

namespace halvard::tree {

/// Reads old windows for a node's workers, behind the live ones. A log node reads whole entries to
/// serve any share of them, so workers that miss about the same windows are served in one pass over
/// the log. There is one pass at a time, in small steps, as the credit allows.
class Replayer {
 public:
  /// A request past this many is refused as invalid.
  static constexpr size_t kMaxWants = 16384;

  explicit Replayer(Context& context) : context_(context) {}

  /// A live window has been folded, `interval` after the one before it. They come one period apart
  /// unless something on their way is short of cores, disk or network, or is catching up.
  void note_live_window(Duration interval);
  /// Returns false if `message` is not a valid one about replays.
  [[nodiscard]] bool handle(Link& worker, const Message& message);
  /// Call it before the link is destroyed.
  void forget(const Link& worker);
  /// Whether it has been asked for windows, and has read none for long.
  bool is_stalled() const;
  void add_to(Report& report) const;

 private:
  struct Want {
    Pulse next() const { return replay.gaps.front().begin; }

    Link* worker = nullptr;
    /// Its gaps are what has not been sent yet, and are never empty.
    worker::Replay replay;
    bool in_pass = false;
    uint64_t settings_version = 0;
    size_t unanswered = 0;
  };

  struct Pass {
    ShareSet set;
    /// Where the next window begins.
    Pulse position;
    bool delivered = false;
    /// What the log has said, if an entry is gone.
    std::string gone;
    Instant moved_at;
    Pending review;
    std::optional<Assembler> assembler;
  };

  bool add(Link& worker, worker::Replay replay);
  void wake();
  void gather(Instant since);
  void begin_pass();
  void step();
  void send(const WindowInput& input);
  bool awaits_answers() const;
  bool wanted_before(Pulse pulse) const;
  void give_up_next_window();
  void review();
  void end_pass();

  Context& context_;
  BackgroundCredit credit_{context_.env, 1, 1};
  /// Between live windows, and until when they count as coming faster than real time.
  Duration usual_interval_ = context_.instrument.window_period();
  Instant catching_up_until_;
  /// The first has waited longest for a pass.
  std::list<Want> wants_;
  std::unique_ptr<Pass> pass_;
  /// It lasts until the workers have answered the windows that it sent.
  BackgroundCredit::Step step_;
  bool step_sent_ = false;
  uint64_t windows_ = 0;
  /// When it last sent anything, or was asked while it had nothing to do.
  Instant progress_at_;
  Pending next_;
};

}  // namespace halvard::tree
