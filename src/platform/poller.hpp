#pragma once

#include <sys/epoll.h>

#include <array>
#include <functional>
#include <memory>
#include <span>
#include <unordered_set>

#include "base/time.hpp"
#include "platform/files.hpp"

namespace boost::asio {
class io_context;
}

namespace halvard::shell {

/// Waits for descriptors. One that is waited for again and again costs no system call of its own:
/// the kernel keeps an interest until an event comes that nobody waits for.
class Poller {
 public:
  class Watch;

  /// Ends a wait, from any thread. It may outlive the poller.
  struct Bell {
    void ring() const;
    std::shared_ptr<const Descriptor> counter;
  };

  /// Throws `Error` if the process has no descriptors left.
  Poller();
  ~Poller();
  Poller(const Poller&) = delete;
  Poller& operator=(const Poller&) = delete;

  /// Finds the descriptors that are ready. It may return early with none.
  void wait(Duration limit);
  bool has_ready() const { return !ready_.empty(); }
  /// Runs the next of their callbacks, or returns false.
  bool run_one();
  const Bell& bell() const { return bell_; }

  /// For libraries that are built on Asio. From the first call on, each wait runs its handlers too,
  /// at the cost of three more system calls.
  boost::asio::io_context& io();
  /// These destroy callbacks without running them. The second returns whether there were any.
  void shut_down_asio();
  bool drop_callbacks();

 private:
  class Asio;

  Descriptor epoll_;
  Bell bell_;
  std::unique_ptr<Asio> asio_;
  /// Those that the kernel knows of.
  std::unordered_set<Watch*> watches_;
  bool has_fine_timeouts_ = true;
  /// The part of `events_` that has not been dealt with.
  std::span<epoll_event> ready_;
  std::array<epoll_event, 128> events_{};
};

/// Waits for one descriptor, which must stay open until `cancel` or the watch's end. Until it first
/// waits, it may be used on any thread.
class Poller::Watch {
 public:
  /// A counter that is never read gives a new event with each write only if it is `kOnChange`.
  enum class Trigger : uint8_t { kWhileReady, kOnChange };
  using Callbacks = std::array<std::function<void()>, 2>;

  Watch(Poller& poller, int descriptor, Trigger trigger = Trigger::kWhileReady)
      : poller_(poller), descriptor_(descriptor), trigger_(trigger) {}
  ~Watch() { cancel(); }
  Watch(const Watch&) = delete;
  Watch& operator=(const Watch&) = delete;

  /// Each calls back once. The callback may destroy the watch.
  void when_readable(std::function<void()> callback);
  void when_writable(std::function<void()> callback);
  /// Returns the callbacks, for a caller that they may own.
  Callbacks cancel();

 private:
  friend class Poller;

  void set_interest(uint32_t events);

  Poller& poller_;
  int descriptor_;
  Trigger trigger_;
  uint32_t interest_ = 0;
  std::function<void()> on_readable_;
  std::function<void()> on_writable_;
};

}  // namespace halvard::shell
