#pragma once

#include <deque>

#include "runtime/patience.hpp"
#include "runtime/relapse.hpp"
#include "windows/context.hpp"
#include "windows/record_reader.hpp"

namespace halvard::root {

/// A root that has led for this long is not one of those that keep failing.
inline constexpr Duration kSettledTerm = 2s;

/// A standby opens a link to each other root with this, to get its heartbeats.
struct Watch {
  static constexpr MessageType kType = 0x0521;
  MSGPACK_DEFINE()
};

/// From a root that leads, or is about to.
struct Heartbeat {
  static constexpr MessageType kType = 0x0522;
  static constexpr Duration kInterval = 20ms;
  /// It is alive, but cut off from the log or from the tree.
  bool struggling = false;
  /// Frames wait for what would hold any root back: the log, or the limit of incomplete windows.
  bool excused = false;
  MSGPACK_DEFINE(struggling, excused)
};

/// A standby's watch on the leader. It only decides when to try for the lead; the log's fencing
/// makes that safe at any moment.
class Lookout {
 public:
  /// Windows beyond this many are not tracked; the oldest is what matters.
  static constexpr size_t kMaxOwed = 256;

  /// How much longer to wait until the leader has settled, so that roots that keep failing take
  /// turns slowly. A leader whose link closes is not waited for.
  struct Reluctance {
    Duration if_silent{};
    Duration if_talking{};
  };

  /// `slow_log` is what this root has seen of the log, as a leader too.
  Lookout(Context& context, uint32_t index, Reluctance reluctance, Relapse& slow_log,
          std::function<void()> take_over);

  /// A commit has been seen, and the frames have reached `published`.
  void saw_commit(Pulse published);

 private:
  struct Peer {
    Address address;
    std::unique_ptr<Link> link;
    bool leading = false;
    Instant heard_at;
    Pending retry;
  };

  void connect(Peer& peer);
  void hear(Peer& peer, const Heartbeat& heartbeat);
  Instant deadline() const;
  void allow_for_slow_log();
  void arm();

  Context& context_;
  uint32_t index_;
  Reluctance reluctance_;
  Relapse& slow_log_;
  /// Since when commits have kept coming.
  Instant flowing_since_;
  Instant prompt_since_;
  std::function<void()> take_over_;
  Patience patience_;
  Patience silent_grace_;
  std::deque<Peer> peers_;
  Instant heard_at_;
  Instant commit_at_;
  Instant busy_until_;
  Instant window_at_;
  Instant excused_at_;
  std::optional<Instant> struggling_since_;
  std::optional<Instant> lost_at_;
  Pulse published_;
  /// The end of each window that has no frame yet, and when it closed.
  std::deque<std::pair<Pulse, Instant>> owed_;
  std::unique_ptr<log::Reader> timing_;
  Pending timer_;
};

}  // namespace halvard::root
