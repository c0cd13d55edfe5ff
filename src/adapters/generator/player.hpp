#pragma once

#include <atomic>
#include <condition_variable>
#include <deque>
#include <mutex>
#include <optional>

#include "adapters/generator/ledger.hpp"
#include "adapters/generator/packets.hpp"
#include "adapters/generator/pulse_maker.hpp"
#include "sdk/source/vacancy.hpp"

namespace halvard::generator {

/// When the pulses are due, and how many there are. All players share it.
class Schedule {
 public:
  Schedule(double pulse_hz, Pulse first, int64_t start_ns, uint64_t pulses)
      : pulse_hz_(pulse_hz), first_(first), start_ns_(start_ns), pulses_(pulses) {}

  Pulse first() const { return first_; }
  /// When the pulse numbered `index` begins, on the system clock.
  int64_t time_ns(uint64_t index) const;

  /// Whether the play includes that pulse. If it does, it always will.
  bool claim(uint64_t index);
  /// Ends the play after the last pulse claimed, so that all sources end together.
  void cut_short();
  uint64_t pulses() const;

 private:
  const double pulse_hz_;
  const Pulse first_;
  const int64_t start_ns_;
  mutable std::mutex mutex_;
  uint64_t pulses_;
  uint64_t claimed_ = 0;
};

/// Plays one source in real time, through the source library.
class Player {
 public:
  /// Joins. The references outlive it.
  Player(const cluster::Cluster& cluster, const Scene& scene, SourceIndex source, Ledger& ledger,
         const source::Vacancy& vacancy, std::optional<PacketSizes> packets);

  Source& source() { return source_; }
  /// The first pulse of which the log has nothing from this source.
  Pulse untouched() const;
  /// Closes the pulses before `first`, however many they are.
  void jump_to(Pulse first);
  /// Closes each pulse as its period and its flight time end, and then signs off. It leaves out
  /// what an earlier life has saved. Throws `Error` if anything is not saved.
  void play(Schedule& schedule);

  /// Signs off without playing, if the cluster answers soon.
  void leave();
  /// Makes `play` throw.
  void abandon(const std::string& reason);

  /// How late it is just now with the pulse that it is on.
  Duration lateness() const;
  /// The latest that it has sent a pulse.
  Duration most_lateness() const { return most_lateness_; }
  /// How long ago the oldest unacknowledged pulse began.
  Duration waiting();

 private:
  void make(Pulse pulse, uint64_t index, PulseMaker::Piece& piece) const;
  /// How many of the pulse's events an earlier life has saved.
  size_t saved_of(Pulse pulse) const;
  void complete(uint64_t index, Batch& last, Part& part) const;
  void wait_until(int64_t due_ns);
  void send(Batch batch, std::optional<Part> completes);
  void settle(const Outcome& outcome);

  const Scene& scene_;
  const SourceIndex index_;
  Ledger& ledger_;
  const Emitter emitter_;
  const std::optional<PacketSizes> packets_;
  std::atomic<int64_t> due_ns_ = INT64_MAX;
  std::atomic<Duration> most_lateness_{};

  std::mutex mutex_;
  std::condition_variable woken_;
  bool abandoned_ = false;
  /// For each batch without an outcome, the part that it completes.
  std::deque<std::optional<Part>> unsettled_;
  Source source_;
};

}  // namespace halvard::generator
