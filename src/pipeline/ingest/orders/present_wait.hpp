#pragma once

// Only for a Kafka bridge that has no format level 4. Any other has timed_orders.hpp.

#include <functional>
#include <map>

#include "pipeline/ingest/state/state.hpp"
#include "runtime/env.hpp"

namespace halvard::ingest {

/// Whether the command is for the present pulse, and only timing's program can say which that is.
bool goes_by_present(const Command& command, const StreamState& state);

/// Holds orders while a timing source that declares its pulses late is asked which is the present.
class PresentWait {
 public:
  /// It leaves a command's giver time for the answer.
  static constexpr Duration kLongest = 5s;

  enum class Verdict : uint8_t { kWaits, kKnown, kUnknown };
  struct Outlet {
    /// It does nothing while no source is connected.
    std::function<void(source::AskPresent)> ask;
    /// Some order has waited for as long as it may.
    std::function<void()> on_overdue;
  };

  PresentWait(Env& env, double pulse_hz, Outlet outlet)
      : env_(env), pulse_hz_(pulse_hz), outlet_(std::move(outlet)) {}

  /// For a command that `goes_by_present`. The first call for an id asks the source.
  Verdict judge(const Command& command, const StreamState& state);
  /// It is being obeyed.
  void forget(const Command& command) { waiting_.erase(command.id); }
  /// For a source that has just connected.
  void ask_again(const TimingState& state);
  /// Returns whether it is later than every order that has gone ahead without an answer.
  bool hear(const Present& answer);
  /// What a batch says of the present. A source that is asked nothing says it by closing pulses.
  std::optional<Present> answer_in(const Batch& batch, const StreamState& state) const;

 private:
  struct Waiting {
    uint64_t question = 0;
    Instant until;
    Pending timer;
    bool ends_run = false;
  };

  uint64_t ask();

  Env& env_;
  double pulse_hz_;
  Outlet outlet_;
  /// They count from a random number, so that an answer to another writer's is not believed.
  uint64_t asked_ = 0;
  uint64_t answered_ = 0;
  uint64_t owed_ = 0;
  /// By the command's id, since it may come by several ways.
  std::map<uint64_t, Waiting> waiting_;
};

}  // namespace halvard::ingest
