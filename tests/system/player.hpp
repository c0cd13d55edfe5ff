#pragma once

#include <set>

#include "sdk/source/core.hpp"
#include "system/script.hpp"

namespace halvard::system {

/// What one source has been told, over all its lives.
struct Receipts {
  bool joined = false;
  /// The era that it last joined in, and the last in which it may play.
  Era era = 0;
  Era playable = 0;
  /// It has signed off early, or an operator has been asked to close it. Only then may it find
  /// pulses closed that it has not closed itself.
  bool has_left = false;
  /// How many of its batches are known to be saved.
  size_t saved = 0;
  /// The batches that it sent empty, because their pulses had closed while it was away.
  std::set<size_t> missed;
  /// From the last pulse that it closed before leaving, to its first events after returning.
  /// Also what it had inherited, and still left open when it was closed.
  PulseRanges away;
  /// The pulses that its latest life found open, unless that came after an order to close it.
  PulseRange inherited;
  /// How many batches it had sent each time that it signed off early.
  std::set<size_t> breaks;
  std::vector<Dismissal> dismissals;
  std::vector<std::string> violations;
};

/// One life of a source. It plays its part of the script from where the log says that it stands.
/// A moment after it has signed off early, or has been closed, it joins again.
class Player {
 public:
  /// The script starts once `start` is set. All the references outlive the player.
  Player(Env& env, SourceOptions options, const std::vector<TimedBatch>& batches,
         const std::optional<Instant>& start, Receipts& receipts);

  /// Signs off, if it is in the middle of its script.
  void take_a_break();

 private:
  void open();
  void resume(const Standing& standing);
  void note_absence();
  void note_inheritance(bool was_closed);
  void note_dismissal(const Standing& standing);
  void play();
  void settle(const Outcome& outcome);
  void fail(const std::string& reason);
  void return_later();

  Env& env_;
  SourceOptions options_;
  const std::vector<TimedBatch>& batches_;
  bool has_events_;
  const std::optional<Instant>& start_;
  Receipts& receipts_;
  size_t first_ = 0;
  size_t next_ = 0;
  Pulse closed_;
  /// The pulses that it has sent events of, and not closed.
  PulseRange open_;
  std::unique_ptr<SourceCore> core_;
  Pending playing_;
  Pending returning_;
};

}  // namespace halvard::system
