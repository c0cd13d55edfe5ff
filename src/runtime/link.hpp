#pragma once

#include <functional>
#include <string>
#include <string_view>

#include "runtime/message.hpp"

namespace halvard {

/// What a credential allows on an instrument. The cluster's own processes may do everything.
enum class Right { kWatch, kSteer, kSend, kAdminister };

/// A link whose unsent backlog would pass this closes. Senders hold back long before.
inline constexpr size_t kMaxBacklogBytes = size_t{512} << 20;

/// The reason for a close starts with this when the peer turned this process or its message away.
inline constexpr std::string_view kRefusedPrefix = "refused: ";

/// An ordered, reliable connection to another process, until it closes. A paused or cut-off peer
/// looks like silence. Callbacks are never called from inside a method of the link, and never after
/// it is destroyed; a callback may destroy it. Destroying it closes it, after a try at sending
/// what was queued.
class Link {
 public:
  virtual ~Link() = default;

  /// Queues a message, also while still connecting. Does nothing on a closed link.
  virtual void send_packet(Packet packet) = 0;
  template <class T>
  void send(const T& message) {
    send_packet(Packet::of(message));
  }

  /// From now on a small message may wait until the callbacks that are ready have run, so that a
  /// burst costs one system call and wakes the peer once.
  virtual void gather_sends() {}

  /// Bytes queued here that the network has not taken yet.
  virtual size_t backlog_bytes() const = 0;
  /// How many bytes have come, counting those of a message that is not whole yet.
  virtual uint64_t received_bytes() const = 0;
  /// While false, no messages are delivered and the peer's backlog grows.
  virtual void set_reading(bool reading) = 0;

  /// Who the peer proved to be, and what it may do.
  virtual std::string peer_name() const = 0;
  virtual bool peer_may(Right right, std::string_view instrument) const = 0;
  /// Whether it is one of the cluster's own, and not the holder of a token.
  virtual bool peer_is_member() const { return true; }

  std::function<void(const Message&)> on_message;
  /// Called once, if the peer closes, dies or cannot be reached.
  std::function<void(const std::string& reason)> on_close;
  /// Called when a backlog has gone.
  std::function<void()> on_drained;
};

}  // namespace halvard
