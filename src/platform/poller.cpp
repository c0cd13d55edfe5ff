#include "platform/poller.hpp"

#include <sys/eventfd.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/posix/stream_descriptor.hpp>

#include "base/error.hpp"

namespace halvard::shell {
namespace {

constexpr int kAsioHandlersPerTurn = 16;
/// For a wait whose limit is given in whole milliseconds.
constexpr Duration kLongestCoarseWait = 1s;

}  // namespace

/// Asio does not give out its own descriptor, so it is the one that waits, for the poller's too.
class Poller::Asio : public boost::asio::io_context {
 public:
  explicit Asio(int epoll) : io_context(1), epoll_(*this, epoll) {}
  ~Asio() { epoll_.release(); }
  Asio(const Asio&) = delete;
  Asio& operator=(const Asio&) = delete;

  using io_context::shutdown;

  void take_turn(Duration limit) {
    restart();
    if (!std::exchange(watching_, true)) {
      epoll_.async_wait(boost::asio::posix::descriptor_base::wait_read,
                        [this](const boost::system::error_code& /*error*/) { watching_ = false; });
    }
    if (limit > Duration::zero()) run_one_for(std::min(limit, kLongestCoarseWait));
    for (int handlers = 0; handlers < kAsioHandlersPerTurn && poll_one() > 0;) ++handlers;
  }

 private:
  boost::asio::posix::stream_descriptor epoll_;
  bool watching_ = false;
};

void Poller::Bell::ring() const {
  ::eventfd_write(counter->get(), 1);
}

Poller::Poller()
    : epoll_(::epoll_create1(EPOLL_CLOEXEC)),
      bell_{std::make_shared<Descriptor>(::eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK))} {
  epoll_event ringing{.events = EPOLLIN | EPOLLET};
  if (::epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, bell_.counter->get(), &ringing) != 0) {
    throw Error("cannot start an event loop: too many files are open");
  }
}

Poller::~Poller() = default;

boost::asio::io_context& Poller::io() {
  if (!asio_) asio_ = std::make_unique<Asio>(epoll_.get());
  return *asio_;
}

void Poller::shut_down_asio() {
  if (asio_) asio_->shutdown();
}

bool Poller::drop_callbacks() {
  const bool any = !watches_.empty();
  while (!watches_.empty()) (*watches_.begin())->cancel();
  return any;
}

void Poller::wait(Duration limit) {
  if (asio_) asio_->take_turn(std::exchange(limit, Duration::zero()));
  const auto room = static_cast<int>(events_.size());
  int count = 0;
  if (has_fine_timeouts_) {
    const timespec fine{.tv_sec = limit / 1s, .tv_nsec = (limit % 1s).count()};
    count = ::epoll_pwait2(epoll_.get(), events_.data(), room,
                           limit == Duration::max() ? nullptr : &fine, nullptr);
    // Linux has that call from 5.11.
    has_fine_timeouts_ = count >= 0 || errno == EINTR;
  } else {
    const auto coarse = ceil<std::chrono::milliseconds>(std::min(limit, kLongestCoarseWait));
    count = ::epoll_wait(epoll_.get(), events_.data(), room, static_cast<int>(coarse.count()));
  }
  ready_ = std::span(events_).first(static_cast<size_t>(std::max(count, 0)));
}

bool Poller::run_one() {
  for (; !ready_.empty(); ready_ = ready_.subspan(1)) {
    epoll_event& event = ready_.front();
    auto* const watch = static_cast<Watch*>(event.data.ptr);
    if (watch == nullptr) continue;
    if ((event.events & (EPOLLERR | EPOLLHUP)) != 0) event.events = watch->interest_;
    for (const uint32_t way : {EPOLLOUT, EPOLLIN}) {
      if ((event.events & way) == 0) continue;
      event.events &= ~way;
      std::function<void()>& callback = way == EPOLLIN ? watch->on_readable_ : watch->on_writable_;
      if (callback) {
        std::exchange(callback, nullptr)();
        return true;
      }
      watch->set_interest(watch->interest_ & ~way);
    }
  }
  return false;
}

void Poller::Watch::when_readable(std::function<void()> callback) {
  set_interest(interest_ | EPOLLIN);
  on_readable_ = std::move(callback);
}

void Poller::Watch::when_writable(std::function<void()> callback) {
  set_interest(interest_ | EPOLLOUT);
  on_writable_ = std::move(callback);
}

Poller::Watch::Callbacks Poller::Watch::cancel() {
  set_interest(0);
  return {std::exchange(on_readable_, nullptr), std::exchange(on_writable_, nullptr)};
}

void Poller::Watch::set_interest(uint32_t events) {
  if (events == interest_) return;
  epoll_event wanted{.events = trigger_ == Trigger::kOnChange ? events | EPOLLET : events,
                     .data = {.ptr = this}};
  if (events == 0) {
    ::epoll_ctl(poller_.epoll_.get(), EPOLL_CTL_DEL, descriptor_, &wanted);
    poller_.watches_.erase(this);
    for (epoll_event& event : poller_.ready_) {
      if (event.data.ptr == this) event = {};
    }
  } else if (::epoll_ctl(poller_.epoll_.get(), interest_ == 0 ? EPOLL_CTL_ADD : EPOLL_CTL_MOD,
                         descriptor_, &wanted) == 0) {
    poller_.watches_.insert(this);
  } else {
    throw Error("cannot wait for a socket: {}", last_error());
  }
  interest_ = events;
}

}  // namespace halvard::shell
