#pragma once

#include <deque>
#include <memory>
#include <mutex>
#include <optional>

#include "platform/connection.hpp"

namespace halvard::shell {

/// A connection's socket, once it has moved to a link thread. A second `Connection` reads and
/// writes it there, and whole messages pass between the two without being copied.
/// The public methods are for the thread of the first, the owner.
class MovedSocket : public std::enable_shared_from_this<MovedSocket> {
 public:
  /// What has happened on the link thread.
  struct News {
    std::deque<Message> messages;
    /// Why nothing more will come.
    std::optional<std::string> failure;
  };

  MovedSocket(Connection& owner, Loop& thread);

  /// Takes the owner's socket, with what is half read or half written.
  void start(Connection& owner);
  void send(Outbox outbox);
  /// Until this is called, the link thread reads only a little ahead.
  News take_news();
  /// With `tell`, the owner hears when a backlog that is returned here has gone.
  size_t backlog_bytes(bool tell);
  uint64_t received_bytes() const;
  /// Closes the socket, with `linger` after a try at sending what was queued. Call it last.
  void close(bool linger);

 private:
  /// Runs a step on the link thread, and then `publish`.
  void post(std::function<void(Connection&)> step);
  void publish(Connection& carrier);

  Loop& owner_loop_;
  Loop& thread_;
  const std::weak_ptr<Connection> owner_;
  /// The owner reads nothing of it but its count of received bytes.
  std::shared_ptr<Connection> carrier_;

  std::mutex mutex_;
  Outbox outgoing_;
  News news_;
  size_t news_bytes_ = 0;
  /// What the carrier has taken from `outgoing_`, and has not written.
  size_t unwritten_bytes_ = 0;
  bool tell_when_drained_ = false;
};

}  // namespace halvard::shell
