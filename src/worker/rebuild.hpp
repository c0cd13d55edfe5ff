#pragma once

#include "fold/totals.hpp"
#include "tree/messages.hpp"
#include "windows/assembler.hpp"
#include "worker/workshop.hpp"

namespace halvard::worker {

/// One share's totals over the pulses from `begin` to `end`.
struct Stretch {
  Pulse begin;
  Pulse end;
  Totals totals;
};

/// Computes one share's totals from the start of a run: the newest usable snapshot, and then a
/// replay of the log. It works one window at a time, so that live tasks get in between.
class Rebuild {
 public:
  /// `known` is what the caller already has from the run's first pulse on. `done` may destroy this.
  Rebuild(Workshop& workshop, tree::SumRequest request, Stretch known,
          std::function<void(Totals)> done);

  /// Moves the request's end to a later pulse.
  void extend(Pulse end) { request_.end = end; }

 private:
  void restore(uint64_t at_most);
  void replay(const std::optional<ResumePoint>& resume);
  void schedule();
  void step();

  Workshop& workshop_;
  tree::SumRequest request_;
  Stretch known_;
  std::function<void(Totals)> done_;
  std::shared_ptr<Context> context_;
  std::optional<Assembler> assembler_;
  Pending next_;
};

}  // namespace halvard::worker
