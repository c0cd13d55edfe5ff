#include "platform/signal_watch.hpp"

#include <sys/eventfd.h>

#include <atomic>
#include <csignal>
#include <mutex>

#include "base/error.hpp"

namespace halvard::shell {
namespace {

struct CaughtSignal {
  std::atomic<uint64_t> arrivals = 0;
  /// It is never closed, since a handler may be running on another thread.
  std::atomic<int> counter = -1;
  std::mutex mutex;
  size_t watches = 0;
};

CaughtSignal& caught(int signal) {
  static constinit std::array<CaughtSignal, NSIG> all;
  return all.at(static_cast<size_t>(signal));
}

void note_arrival(int signal) {
  const int interrupted_error = errno;
  ++caught(signal).arrivals;
  ::eventfd_write(caught(signal).counter, 1);
  errno = interrupted_error;
}

void set_handler(int signal, void (*handler)(int)) {
  // Without `SA_RESTART`, so that a signal also ends a read from a terminal.
  struct sigaction action {};
  action.sa_handler = handler;
  ::sigaction(signal, &action, nullptr);
}

int start_catching(int signal) {
  CaughtSignal& own = caught(signal);
  const std::scoped_lock lock(own.mutex);
  if (own.counter < 0) own.counter = ::eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK);
  if (own.counter < 0) throw Error("cannot wait for a signal: {}", last_error());
  if (own.watches++ == 0) set_handler(signal, note_arrival);
  return own.counter;
}

}  // namespace

SignalWatch::SignalWatch(Poller& poller, int signal, std::function<void()> callback)
    : signal_(signal),
      callback_(std::move(callback)),
      heard_(caught(signal).arrivals),
      watch_(poller, start_catching(signal), Poller::Watch::Trigger::kOnChange) {
  await();
}

SignalWatch::~SignalWatch() {
  const std::scoped_lock lock(caught(signal_).mutex);
  if (--caught(signal_).watches == 0) set_handler(signal_, SIG_DFL);
}

void SignalWatch::await() {
  watch_.when_readable([this] {
    await();
    while (heard_ < caught(signal_).arrivals) {
      ++heard_;
      callback_();
    }
  });
}

}  // namespace halvard::shell
