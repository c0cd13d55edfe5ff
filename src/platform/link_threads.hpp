#pragma once

#include <list>
#include <thread>

#include "platform/loop.hpp"

namespace halvard::shell {

/// Threads that do the socket calls and the TLS of links with large messages, so that the thread
/// of the protocols is free for small ones. Each has an event loop of its own.
class LinkThreads {
 public:
  explicit LinkThreads(size_t count);
  ~LinkThreads() { stop(); }
  LinkThreads(const LinkThreads&) = delete;
  LinkThreads& operator=(const LinkThreads&) = delete;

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

  std::list<Thread> threads_;
};

}  // namespace halvard::shell
