#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <optional>

#include "platform/access.hpp"
#include "platform/channel.hpp"
#include "platform/framing.hpp"
#include "platform/loop.hpp"
#include "runtime/link.hpp"

namespace halvard::shell {

class MovedSocket;

/// Carries a link's messages over a channel. It outlives its `Link` for as long as it takes to
/// send what was queued.
class Connection : public std::enable_shared_from_this<Connection> {
 public:
  explicit Connection(Loop& loop) : loop_(loop) {}
  ~Connection();
  Connection(const Connection&) = delete;
  Connection& operator=(const Connection&) = delete;

  /// Makes the one `Link` that gets this connection's callbacks.
  std::unique_ptr<Link> make_link();
  /// Starts to send and to deliver. Until then messages are queued.
  void attach(std::shared_ptr<Channel> channel);
  /// Names a peer that is one of the cluster's own, or an outsider with its rights.
  void admit_member(const std::string& name);
  void admit_outsider(Principal principal);

  void send(Packet packet);
  /// Closes, and tells the link why.
  void fail(const std::string& reason);
  /// The same, after telling the peer why.
  void refuse(const std::string& reason, bool for_now = false);
  bool member() const { return member_; }
  bool open() const { return phase_ == Phase::kOpen; }
  /// Whether a link that a `RealEnv` has dialled is `dialling`.
  static bool awaits_machine(const Link& link);

  /// Sees each message before the link does, and returns whether it has dealt with it.
  std::function<bool(const Message&)> intercept;
  /// Whether the peer's machine has yet to take the connection.
  bool dialling = false;
  /// Keeps an attempt to connect alive.
  std::shared_ptr<void> opening;
  Inbox inbox;

 private:
  class Handle;
  friend class MovedSocket;
  enum class Phase { kOpen, kLingering, kClosed };

  /// Once it has both a channel and a peer.
  void list_gauge();
  void schedule_read();
  void read();
  bool read_once();
  void read_moved();
  void deliver();
  void write();
  size_t backlog_bytes() const;
  void move_socket_if_large(size_t message_bytes);
  void release_moved(bool linger);
  void report_progress();
  void notify_drained();
  void notify_closed(const std::string& reason);
  void linger();
  void close();

  Loop& loop_;
  std::shared_ptr<Channel> channel_;
  /// Takes the place of `channel_`.
  std::shared_ptr<MovedSocket> moved_;
  /// Set on a link thread, where it takes the messages and `failure_`.
  std::function<void(Connection&)> on_progress_;
  std::optional<std::string> failure_;
  Link* link_ = nullptr;
  Phase phase_ = Phase::kOpen;
  Outbox outbox_;
  Traffic* traffic_ = nullptr;
  std::optional<decltype(Loop::gauges)::iterator> listed_gauge_;
  std::atomic<uint64_t> received_bytes_ = 0;
  Principal peer_;
  bool member_ = false;
  bool reading_ = true;
  bool read_scheduled_ = false;
  bool write_scheduled_ = false;
  bool move_posted_ = false;
  bool gathers_ = false;
  bool gathered_write_posted_ = false;
  Pending lingering_;
};

}  // namespace halvard::shell
