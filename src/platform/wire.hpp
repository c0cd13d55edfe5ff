#pragma once

// What a link puts on its socket. Each message is a header and then its MessagePack body.
// The dialler's first message is a `Hello`; it need not wait for an answer, and gets none.
// A listener that refuses something sends a `Refusal` and closes.

#include <bit>
#include <cstdint>
#include <string>

#include "base/levels.hpp"
#include "runtime/message.hpp"

namespace halvard::shell {

/// Little-endian.
struct WireHeader {
  uint32_t body_bytes = 0;
  MessageType type = 0;
  /// The format level that the sender knows to be in force, if the type `has_level`. So no program
  /// takes a message that may be beyond it, and news of a level is never behind what it changes.
  Level level = kBaseLevel;
};
static_assert(sizeof(WireHeader) == 8 && std::endian::native == std::endian::little);

struct Hello {
  static constexpr MessageType kType = 0x0003;

  /// The dialler's address, and the address that it means to reach.
  std::string from;
  std::string to;
  /// Empty from a member, which has proved itself by its certificate or its user id.
  std::string token;
  /// The dialler's `LinkIdentity`.
  uint64_t cluster = 0;
  uint64_t description = 0;
  MSGPACK_DEFINE(from, to, token, cluster, description)
};

struct Refusal {
  static constexpr MessageType kType = 0x0004;

  std::string reason;
  /// Whether the same request may be taken later.
  bool for_now = false;
  MSGPACK_DEFINE(reason, for_now)
};

inline constexpr size_t kMaxHelloBytes = 1024;
/// The largest message from a peer that is not a member.
inline constexpr size_t kMaxOutsiderMessageBytes = size_t{64} << 20;
/// Over all the links of one token to one process: the messages that have begun to arrive.
inline constexpr size_t kMaxArrivingBytesPerToken = size_t{512} << 20;
/// Replies to outsiders are small, so one that lets this much pile up is not reading them.
inline constexpr size_t kMaxOutsiderBacklogBytes = size_t{1} << 20;
/// To one process: of peers that have not proved themselves yet, and of each token.
inline constexpr size_t kMaxStrangerLinks = 1024;
inline constexpr size_t kMaxLinksPerToken = 512;

/// Outsiders may speak the sources' and the commands' protocols, and no other.
constexpr bool open_to_outsiders(MessageType type) {
  return type >> 8 == 3 || type >> 8 == 4;
}

/// Those, the greetings, reports and the supervisors' protocol are the same at every level.
constexpr bool has_level(MessageType type) {
  return !open_to_outsiders(type) && type >> 8 != 0 && type >> 8 != 6;
}

}  // namespace halvard::shell
