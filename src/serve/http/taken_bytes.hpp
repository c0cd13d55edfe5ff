#pragma once

#include <cstdint>

namespace halvard::gateway {

/// How many bytes the peer of a TCP socket has acknowledged so far.
uint64_t bytes_taken(int socket);

}  // namespace halvard::gateway
