#pragma once

#include <list>
#include <thread>

#include "platform/loop.hpp"

namespace halvard::shell {

/// Threads that do the socket calls and the TLS of links with large messages, so that the thread
/// of the protocols is free for small ones. Each has an event loop of its own, and starts with its
/// first link. Only the thread of the protocols calls this.
class LinkThreads {
 public:
  /// They are wanted while the calling thread runs for at least `busy_share` of the time.
  LinkThreads(size_t most, double busy_share);
  ~LinkThreads() { stop(); }
  LinkThreads(const LinkThreads&) = delete;
  LinkThreads& operator=(const LinkThreads&) = delete;

  /// A link that has moved wakes two threads for each message, so none moves without need.
  bool are_wanted();
  /// Each in turn.
  Loop& next();
  /// Runs what has been posted, and joins the threads. What is posted later never runs.
  void stop();

 private:
  struct Thread {
    Loop loop;
    bool stopped = false;
    std::thread thread;
  };

  size_t most_;
  double busy_share_;
  bool wanted_;
  /// When the calling thread's time was last read, and what that was.
  Instant measured_at_;
  Duration run_time_;
  std::list<Thread> threads_;
};

}  // namespace halvard::shell
