#pragma once

#include <sys/uio.h>

#include <array>
#include <atomic>
#include <deque>
#include <memory>
#include <span>
#include <string>

#include "platform/wire.hpp"

namespace halvard::shell {

/// Cuts a stream of bytes into messages. Each gets a buffer of its own, never zeroed, and the
/// bulk of a large one is read straight into it.
class Inbox {
 public:
  using Room = std::atomic<size_t>;

  /// Where the next bytes belong, in the middle of a body. Otherwise empty.
  std::span<uint8_t> gap() {
    return {body_.get() + filled_, body_ ? header_.body_bytes - filled_ : 0};
  }
  /// Says that this much of `gap` has been filled.
  void fill_gap(size_t count);
  /// Takes bytes that were read elsewhere, up to the end of one message. Returns the others.
  std::span<const uint8_t> take(std::span<const uint8_t> bytes);

  /// Once this is set, nothing more is taken.
  const std::string& error() const { return error_; }

  std::deque<Message> messages;
  size_t max_message_bytes = kMaxMessageBytes;
  /// Only a member's word raises this process's format level.
  bool from_member = false;
  /// If set, the bytes left for unfinished messages, over all the inboxes that share it.
  std::shared_ptr<Room> room;

 private:
  void start_body();
  bool reserve(size_t bytes);

  std::array<uint8_t, sizeof(WireHeader)> header_bytes_{};
  WireHeader header_;
  std::shared_ptr<uint8_t[]> body_;  // NOLINT(*-avoid-c-arrays)
  /// Of the body if there is one, and otherwise of the header.
  size_t filled_ = 0;
  /// Gives the body's bytes back to `room`.
  std::shared_ptr<void> reservation_;
  std::string error_;
};

/// Messages that wait to be written, as the pieces that they came in.
class Outbox {
 public:
  /// Returns the size of the message's body.
  size_t push(Packet packet);
  /// Nothing of `later` may have been consumed.
  void append(Outbox later);
  /// Fills the start of `pieces` with what comes next, and returns that part.
  std::span<iovec> peek(std::span<iovec> pieces) const;
  void consume(size_t count);
  size_t bytes() const { return bytes_; }

 private:
  struct Piece {
    /// It is the header that counts if `body` is empty.
    WireHeader header;
    Bytes body;

    std::span<const uint8_t> span() const;
  };

  std::deque<Piece> pieces_;
  size_t consumed_of_first_ = 0;
  size_t bytes_ = 0;
};

}  // namespace halvard::shell
