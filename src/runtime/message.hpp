#pragma once

#include <cstdint>
#include <functional>
#include <type_traits>

#include "base/codec.hpp"

namespace halvard {

/// Each message struct has a `static constexpr MessageType kType`. The high byte is its protocol:
/// 0 runtime, 1 log, 2 blobs and archive, 3 sources, 4 commands, 5 tree, 6 supervision.
using MessageType = uint16_t;

/// A link that is sent a larger message closes.
inline constexpr size_t kMaxMessageBytes = size_t{256} << 20;

/// A message on its way out. Copies are cheap, so encode once to send to several peers.
struct Packet {
  MessageType type = 0;
  Rope body;

  template <class T>
  static Packet of(const T& message) {
    return {T::kType, encode_rope(message)};
  }
};

/// A message as received.
struct Message {
  MessageType type = 0;
  Bytes body;
};

namespace message_detail {

template <class Handler, class Argument>
std::remove_cvref_t<Argument> argument_of(void (Handler::*)(Argument) const);

template <class Handler>
bool try_handler(const Message& message, const Handler& handler) {
  using T = decltype(argument_of(&Handler::operator()));
  if (message.type != T::kType) return false;
  std::optional<T> decoded = decode<T>(message.body);
  if (!decoded) return false;
  handler(std::move(*decoded));
  return true;
}

}  // namespace message_detail

/// Decodes `message` and calls the one lambda whose parameter has its type.
/// Returns false if there is none, or if the message is malformed.
template <class... Handlers>
[[nodiscard]] bool dispatch(const Message& message, const Handlers&... handlers) {
  return (message_detail::try_handler(message, handlers) || ...);
}

}  // namespace halvard
