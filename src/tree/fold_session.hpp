#pragma once

#include "tree/brake.hpp"
#include "tree/crew.hpp"
#include "tree/outbox.hpp"
#include "tree/sessions.hpp"
#include "windows/assembler.hpp"

namespace halvard::tree {

/// A node's work for one subscription: from the log, through its workers, to the parent.
class FoldSession : public Session {
 public:
  /// A backlog is worked off this many windows at a time.
  static constexpr size_t kMaxUnstarted = 2;
  /// One late worker holds the others up only once this much waits for it.
  static constexpr size_t kMaxUnfinished = 1024;
  static constexpr size_t kMaxUnfinishedBytes = size_t{64} << 20;

  FoldSession(Context& context, Crew& crew, Replayer& replayer, Brake& brake, Link& parent,
              const Subscribe& subscription, std::function<void()> end);
  ~FoldSession() override;

  Alive answer_probe() const override { return {.stuck = crew_.all_late(), .parts = parts_}; }

 private:
  struct Unfinished {
    std::map<Share, Crew::Ticket> tickets;
    size_t bytes = 0;
    Instant available_at;
    /// Whether any of its tasks has been answered.
    bool started = false;
  };

  void start();
  void pump();
  void hand_out(WindowInput input);
  void hand_out_part(WindowInput input);
  /// Gives the crew a task for each share that the parent wants. `done` gets each result.
  std::map<Share, Crew::Ticket> submit(WindowInput& input,
                                       const std::function<void(Share, Counts)>& done);
  void finish(Delta piece);

  Context& context_;
  Crew& crew_;
  Replayer& replayer_;
  Brake& brake_;
  Subscribe subscription_;
  std::map<Pulse, Unfinished> unfinished_;
  size_t unfinished_bytes_ = 0;
  size_t unstarted_ = 0;
  /// A large window's parts are folded one after another. These are the tasks of the one under way,
  /// and each share's counts so far.
  std::map<Share, Crew::Ticket> part_tickets_;
  std::map<Share, Counts> earlier_;
  uint64_t parts_ = 0;
  /// When the last window was finished, or else reading began.
  Instant finished_at_;
  Outbox outbox_;
  bool has_read_ = false;
  Pending starting_;
  std::optional<Assembler> assembler_;
};

}  // namespace halvard::tree
