#pragma once

#include <cstdint>

#include "base/time.hpp"

namespace halvard::gateway {

/// How many bytes the peer of a TCP socket has acknowledged so far.
uint64_t bytes_taken(int socket);
/// How long ago its last byte reached this machine.
Duration since_last_byte(int socket);

}  // namespace halvard::gateway
