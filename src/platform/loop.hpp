#pragma once

#include <boost/asio/io_context.hpp>
#include <boost/asio/steady_timer.hpp>

#include <functional>
#include <map>
#include <memory>
#include <string>

#include "base/time.hpp"
#include "runtime/pending.hpp"

namespace halvard::shell {

class LinkThreads;

/// The bytes exchanged with the peers of one role.
struct Traffic {
  uint64_t sent = 0;
  uint64_t received = 0;
};

/// The event loop, and its timers. A timer that is found overdue, as after a pause, first lets the
/// waiting messages in: the silence that it would report was this process's own.
class Loop {
 public:
  Loop() : alarm_(io_) {}
  ~Loop();
  Loop(const Loop&) = delete;
  Loop& operator=(const Loop&) = delete;

  boost::asio::io_context& io() { return io_; }
  static Instant now() { return std::chrono::steady_clock::now(); }
  Pending after(Duration delay, std::function<void()> callback);
  void post(std::function<void()> callback);
  /// Links call this whenever they have read something.
  void note_input() { ++inputs_; }

  /// If set, links with large messages move their sockets there.
  LinkThreads* link_threads = nullptr;
  /// By the role of the peer.
  std::map<std::string, Traffic> traffic;
  /// Most timers are deadlines that get cancelled. This saves waking up for one, if it is called
  /// between callbacks.
  void skip_cancelled();

 private:
  struct Timer {
    std::weak_ptr<const void> wanted;
    std::function<void()> callback;
  };

  void arm();
  void let_input_in(Instant due, Instant until);
  void fire(Instant due);

  boost::asio::io_context io_{1};
  boost::asio::steady_timer alarm_;
  std::multimap<Instant, Timer> timers_;
  /// When the alarm rings. The least value while timers are being fired.
  Instant armed_for_ = Instant::max();
  size_t sweep_at_size_ = 0;
  uint64_t inputs_ = 0;
};

}  // namespace halvard::shell
