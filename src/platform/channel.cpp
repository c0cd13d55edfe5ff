#include "platform/channel.hpp"

#include <sys/socket.h>

#include <boost/asio/post.hpp>

#include "platform/socket_gauge.hpp"

namespace halvard::shell {

Channel::Channel(Loop& loop, Descriptor socket, std::unique_ptr<TlsSession> tls)
    : loop_(loop),
      socket_(std::move(socket)),
      watch_(loop.poller, socket_.get()),
      tls_(std::move(tls)),
      gauge_(tls_ ? std::make_shared<SocketGauge>(socket_.get()) : nullptr) {}

Channel::~Channel() {
  if (gauge_) gauge_->close();
}

void Channel::handshake(std::function<void()> done, boost::asio::thread_pool* aside) {
  if (!tls_ || aside == nullptr) {
    return go_on_with_handshake(!tls_ || tls_->handshake(failure_), std::move(done), aside);
  }
  lent_ = true;
  boost::asio::post(
      *aside, [self = shared_from_this(), done = std::move(done), aside, &loop = loop_]() mutable {
        std::string failure;
        const bool finished = self->tls_->handshake(failure);
        loop.post([self = std::move(self), done = std::move(done), aside, finished, failure] {
          self->lent_ = false;
          if (self->close_on_return_) return self->close({});
          self->failure_ = failure;
          self->go_on_with_handshake(finished, done, aside);
        });
      });
}

void Channel::go_on_with_handshake(bool finished, std::function<void()> done,
                                   boost::asio::thread_pool* aside) {
  const bool flushed = flush();
  if (!failure_.empty() || (finished && flushed)) return done();
  const auto go_on = [this, done = std::move(done), aside] { handshake(done, aside); };
  if (flushed) return when_readable(go_on);
  when_writable(go_on);
}

size_t Channel::read(std::span<const iovec> into) {
  if (!failure_.empty()) return 0;
  if (tls_) return tls_->read(into, failure_);
  const ssize_t count = ::readv(socket_.get(), into.data(), static_cast<int>(into.size()));
  if (count > 0) return static_cast<size_t>(count);
  if (count == 0) {
    failure_ = kPeerClosed;
  } else if (errno != EAGAIN && errno != EINTR) {
    failure_ = last_error();
  }
  return 0;
}

size_t Channel::write(std::span<const iovec> from) {
  if (!tls_) return send(from);
  if (!flush() || write_failed_) return 0;
  const size_t taken = tls_->encrypt(from);
  if (taken == 0) write_failed_ = true;
  flush();
  return taken;
}

bool Channel::flush() {
  if (!tls_ || tls_->unsent().empty()) return true;
  const iovec piece{tls_->unsent().data(), tls_->unsent().size()};
  tls_->mark_sent(send({&piece, 1}));
  return write_failed_ || tls_->unsent().empty();
}

size_t Channel::send(std::span<const iovec> from) {
  if (write_failed_) return 0;
  msghdr message{};
  message.msg_iov = const_cast<iovec*>(from.data());  // NOLINT(*-const-cast): it is only read
  message.msg_iovlen = from.size();
  const ssize_t count = ::sendmsg(socket_.get(), &message, MSG_NOSIGNAL);
  if (count > 0 && gauge_) gauge_->note_written(static_cast<size_t>(count), Loop::now());
  if (count >= 0) return static_cast<size_t>(count);
  if (errno != EAGAIN && errno != EINTR) write_failed_ = true;
  return 0;
}

void Channel::when_readable(std::function<void()> callback) {
  if (socket_) watch_.when_readable(std::move(callback));
}

void Channel::when_writable(std::function<void()> callback) {
  if (socket_) watch_.when_writable(std::move(callback));
}

bool Channel::peer_is_member() {
  if (tls_) return tls_->peer_has_certificate();
  ucred peer{};
  socklen_t size = sizeof peer;
  return ::getsockopt(socket_.get(), SOL_SOCKET, SO_PEERCRED, &peer, &size) == 0 &&
         (peer.uid == ::geteuid() || peer.uid == 0);
}

std::shared_ptr<Channel> Channel::move_to(Loop& loop) {
  stop_waiting();
  auto moved = std::make_shared<Channel>(loop, std::move(socket_), std::move(tls_));
  moved->gauge_ = std::move(gauge_);
  moved->failure_ = failure_;
  moved->write_failed_ = write_failed_;
  close({});
  return moved;
}

void Channel::finish_writing() {
  ::shutdown(socket_.get(), SHUT_WR);
}

void Channel::close(std::string reason) {
  if (failure_.empty()) failure_ = std::move(reason);
  write_failed_ = true;
  close_on_return_ = lent_;
  if (lent_) return;
  stop_waiting();
  if (gauge_) gauge_->close();
  socket_ = Descriptor();
}

void Channel::stop_waiting() {
  // They may own the caller, so they are destroyed later.
  Poller::Watch::Callbacks callbacks = watch_.cancel();
  if (callbacks.front() || callbacks.back()) loop_.post([callbacks = std::move(callbacks)] {});
}

}  // namespace halvard::shell
