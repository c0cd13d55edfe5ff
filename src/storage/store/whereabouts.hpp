#pragma once

#include "base/codec.hpp"

namespace halvard::store {

/// Where a synced record lies, in a journal file that holds only one stripe.
struct Whereabouts {
  uint32_t file = 0;
  uint64_t salt = 0;
  uint32_t position = 0;
  uint32_t length = 0;
  MSGPACK_DEFINE(file, salt, position, length)

  uint64_t end() const { return uint64_t{position} + length; }
};

}  // namespace halvard::store
