#pragma once

#include <array>
#include <functional>
#include <list>
#include <map>
#include <memory>
#include <vector>

#include "runtime/path_state.hpp"

namespace halvard {

/// Who waits for some bytes, the most urgent first.
enum class Urgency : uint8_t {
  kLive,
  /// Saved data that has lost its second copy.
  kRestoring,
  kBacklog,
  /// Replays, the archive's fetches, exports, reductions and other repair.
  kRest,
};

/// A process's share of the network. A machine's port serves all its processes in order of arrival,
/// so the queue in it is the one budget that they share, and each reads it from its own links.
/// Nobody states a speed, nothing is sent for it, and a paused process holds none of it.
///
/// Live bytes never wait. Each lower urgency stands back from a shorter queue than the one above,
/// so it gets what those leave. It only decides when to send: no answer depends on it.
class Port {
 public:
  /// Dropping it ends the step, or withdraws one that has not started.
  using Turn = std::shared_ptr<void>;

  /// The steps of one urgency that may be under way, however much room there is.
  static constexpr double kMostTurns = 64;
  /// On a full port, each urgency is still at work for this part of the time.
  static constexpr double kLeastTurns = 1.0 / 32;

  Port(Env& env, std::function<std::vector<PathState>()> read_paths);
  Port(const Port&) = delete;
  Port& operator=(const Port&) = delete;

  /// The queue that over half of the paths in use have. It is this machine's, or everybody's.
  Duration queue();
  /// The one on the way to `peer`, or that if it is not known.
  Duration queue(const Address& peer);
  /// Whether more bytes of that urgency would get through, and not only lengthen a queue.
  bool has_room(Urgency urgency = Urgency::kLive) { return queue() < longest_queue(urgency); }
  bool has_room(const Address& peer, Urgency urgency = Urgency::kLive) {
    return queue(peer) < longest_queue(urgency);
  }
  /// Whether late work may be duplicated, sent round or moved. That needs room, unless the peer has
  /// owed an answer and said nothing for longer than the queues explain.
  bool allows_remedy(Duration silence);

  /// Calls `start` when a step of work with `peer` may begin, and never from inside a call. Those
  /// of one urgency start in order of asking.
  [[nodiscard]] Turn request(Urgency urgency, const Address& peer, std::function<void()> start);

 private:
  struct Step {
    Address peer;
    std::function<void()> start;
    Instant started_at;
  };
  struct Line {
    std::list<Step> waiting;
    std::list<Step> started;
    /// How many steps may be under way. Less than one means a rest after each.
    double turns = 1;
    Instant halved_at;
    Instant rests_until;
    Pending next;
  };

  static Duration longest_queue(Urgency urgency);
  void read();
  Line& line_of(Urgency urgency) { return lines_.at(static_cast<size_t>(urgency)); }
  Instant next_start(const Line& line) const;
  void schedule(Line& line);
  void finish(Urgency urgency, const Step& step);

  Env& env_;
  std::function<std::vector<PathState>()> read_paths_;
  std::optional<Instant> read_at_;
  std::map<Address, Duration> queues_;
  Duration queue_{};
  std::array<Line, static_cast<size_t>(Urgency::kRest) + 1> lines_;
  /// A turn may outlive the port when its process ends.
  std::shared_ptr<Port> self_{this, [](Port* /*owned*/) {}};
};

}  // namespace halvard
