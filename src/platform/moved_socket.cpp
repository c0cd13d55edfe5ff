#include "platform/moved_socket.hpp"

namespace halvard::shell {
namespace {

/// The link thread stops reading while this much waits for the owner.
constexpr size_t kMaxNewsBytes = size_t{1} << 20;

}  // namespace

MovedSocket::MovedSocket(Connection& owner, Loop& thread)
    : owner_loop_(owner.loop_),
      thread_(thread),
      owner_(owner.weak_from_this()),
      carrier_(std::make_shared<Connection>(thread)) {}

void MovedSocket::start(Connection& owner) {
  carrier_->inbox = std::exchange(owner.inbox, {});
  owner.inbox.messages.swap(carrier_->inbox.messages);
  carrier_->outbox_ = std::exchange(owner.outbox_, {});
  carrier_->received_bytes_ = owner.received_bytes_.load();
  carrier_->on_progress_ = [weak = weak_from_this()](Connection& carrier) {
    if (const auto self = weak.lock()) self->publish(carrier);
  };
  unwritten_bytes_ = carrier_->outbox_.bytes();
  tell_when_drained_ = unwritten_bytes_ > 0;
  post([channel = std::exchange(owner.channel_, nullptr)->move_to(thread_)](Connection& carrier) {
    carrier.attach(channel);
  });
}

void MovedSocket::send(Outbox outbox) {
  {
    const std::scoped_lock lock(mutex_);
    const bool posted = outgoing_.bytes() > 0;
    outgoing_.append(std::move(outbox));
    if (posted) return;
  }
  post([this](Connection& carrier) {
    {
      const std::scoped_lock lock(mutex_);
      carrier.outbox_.append(std::exchange(outgoing_, {}));
      unwritten_bytes_ = carrier.outbox_.bytes();
    }
    if (!carrier.write_scheduled_) carrier.write();
  });
}

MovedSocket::News MovedSocket::take_news() {
  const std::scoped_lock lock(mutex_);
  if (std::exchange(news_bytes_, 0) >= kMaxNewsBytes) {
    post([](Connection& carrier) { carrier.schedule_read(); });
  }
  return {std::exchange(news_.messages, {}), news_.failure};
}

size_t MovedSocket::backlog_bytes(bool tell) {
  const std::scoped_lock lock(mutex_);
  const size_t bytes = outgoing_.bytes() + unwritten_bytes_;
  if (tell && bytes > 0) tell_when_drained_ = true;
  return bytes;
}

uint64_t MovedSocket::received_bytes() const {
  return carrier_->received_bytes_;
}

void MovedSocket::close(bool linger) {
  post([linger](Connection& carrier) {
    carrier.on_progress_ = nullptr;
    linger ? carrier.linger() : carrier.close();
  });
}

void MovedSocket::post(std::function<void(Connection&)> step) {
  thread_.post([self = shared_from_this(), step = std::move(step)] {
    step(*self->carrier_);
    self->carrier_->report_progress();
  });
}

void MovedSocket::publish(Connection& carrier) {
  std::unique_lock lock(mutex_);
  bool tell = news_.messages.empty() && !carrier.inbox.messages.empty();
  for (Message& message : carrier.inbox.messages) {
    news_bytes_ += sizeof(Message) + message.body.size();
    news_.messages.push_back(std::move(message));
  }
  carrier.inbox.messages.clear();
  if (carrier.open()) carrier.reading_ = news_bytes_ < kMaxNewsBytes;
  if (carrier.failure_ && !news_.failure) {
    news_.failure = carrier.failure_;
    tell = true;
  }
  unwritten_bytes_ = carrier.outbox_.bytes();
  const bool drained = unwritten_bytes_ + outgoing_.bytes() == 0 && carrier.open() &&
                       std::exchange(tell_when_drained_, false);
  lock.unlock();
  if (!tell && !drained) return;
  owner_loop_.post([weak = owner_, drained] {
    const std::shared_ptr<Connection> owner = weak.lock();
    if (!owner) return;
    owner->read_moved();
    if (drained) owner->notify_drained();
  });
}

}  // namespace halvard::shell
