#pragma once

#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "base/time.hpp"
#include "platform/poller.hpp"
#include "runtime/pending.hpp"

namespace boost::asio {
class thread_pool;
}  // namespace boost::asio

namespace halvard::shell {

class LinkThreads;
class SocketGauge;

/// The bytes exchanged with the peers of one role.
struct Traffic {
  uint64_t sent = 0;
  uint64_t received = 0;
};

/// The event loop. A turn makes one system call, and then runs the callbacks of the descriptors
/// that are ready, of the timers that are due, and of what has been posted, in that order.
/// A timer that is found overdue, as after a pause, first lets the waiting messages in: the silence
/// that it would report was this process's own.
class Loop {
 public:
  Loop() = default;
  ~Loop();
  Loop(const Loop&) = delete;
  Loop& operator=(const Loop&) = delete;

  /// Runs one callback, or else waits for the next turn.
  void step();

  static Instant now() { return std::chrono::steady_clock::now(); }
  Pending after(Duration delay, std::function<void()> callback);
  /// May be called from any thread.
  void post(std::function<void()> callback);
  /// Links call this whenever they have read something.
  void note_input() { had_input_ = true; }

  Poller poller;
  /// If set, links with large messages move their sockets there.
  LinkThreads* link_threads = nullptr;
  /// If set, the handshakes of the links that it dials are computed there. It is joined first.
  boost::asio::thread_pool* dial_threads = nullptr;
  /// By the role of the peer.
  std::map<std::string, Traffic> traffic;
  /// Of its links to other machines, by the peer's name.
  std::multimap<std::string, std::shared_ptr<SocketGauge>> gauges;

 private:
  struct Timer {
    std::weak_ptr<const void> wanted;
    std::function<void()> callback;
  };
  /// The timers up to `due` wait for a turn without input, but not past `until`.
  struct CatchUp {
    Instant due;
    Instant until;
  };

  void begin_turn();
  /// Most timers are deadlines that get cancelled, and it wakes for none of those.
  Instant first_wanted_timer();
  void release_timers();
  void drop_callbacks();

  std::multimap<Instant, Timer> timers_;
  /// The timers up to this moment may fire.
  Instant released_ = Instant::min();
  std::optional<CatchUp> catch_up_;
  size_t sweep_at_size_ = 0;
  bool had_input_ = false;

  /// This turn's posts, once it has taken them, and how many of them have run.
  std::vector<std::function<void()>> taken_;
  std::optional<size_t> posts_run_;

  std::mutex mutex_;
  std::vector<std::function<void()>> posted_;
  bool asleep_ = false;
};

}  // namespace halvard::shell
