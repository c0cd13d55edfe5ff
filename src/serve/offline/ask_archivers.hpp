#pragma once

#include <map>

#include "platform/real_env.hpp"

namespace halvard::offline {

/// Sends each archiver the request, and returns the bodies of the replies. It waits long enough for
/// a restart, but only a moment for the last one, since any one archiver can be done without.
std::map<Address, Bytes> ask_archivers(shell::RealEnv& env, const std::vector<Address>& archivers,
                                       const Packet& request);

}  // namespace halvard::offline
