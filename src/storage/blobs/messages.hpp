#pragma once

// A link to a log node carries one request at a time. After the answer it may carry another.

#include <cstdint>
#include <string>

#include "runtime/message.hpp"

namespace halvard::blobs {

inline constexpr size_t kMaxNameBytes = 512;

struct Put {
  static constexpr MessageType kType = 0x0201;

  std::string name;
  uint64_t version = 0;
  Bytes data;
  /// Of `data`, so that a damaged message is not kept under a good checksum.
  uint64_t sum = 0;
  MSGPACK_DEFINE(name, version, data, sum)
};

struct PutReply {
  static constexpr MessageType kType = 0x0202;

  bool held = false;
  MSGPACK_DEFINE(held)
};

struct Get {
  static constexpr MessageType kType = 0x0203;

  std::string name;
  uint64_t at_most = 0;
  /// Asks only for the highest version of all, without its data.
  bool bare = false;
  MSGPACK_DEFINE(name, at_most, bare)
};

struct GetReply {
  static constexpr MessageType kType = 0x0204;

  bool found = false;
  uint64_t version = 0;
  Bytes data;
  MSGPACK_DEFINE(found, version, data)
};

}  // namespace halvard::blobs
