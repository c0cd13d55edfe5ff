#pragma once

// Programs whose processes cannot understand each other never run in one cluster.

#include <filesystem>
#include <string>
#include <vector>

#include "cluster/access/cluster.hpp"
#include "platform/real_env.hpp"

namespace halvard::cluster {

/// A release raises it if its processes send each other what those of the last would not take.
inline constexpr uint32_t kProtocol = 2;
/// `halvard up` reports it. One that does not is older than the first number.
inline constexpr const char* kProtocolMetric = "protocol";

/// For a host where nothing runs yet.
void note_protocol(const std::filesystem::path& run_directory);
/// That of the processes in this directory, or 0.
uint32_t noted_protocol(const std::filesystem::path& run_directory);

/// Throws `Error` if the processes in that directory were started under another protocol.
void require_own_protocol(const std::filesystem::path& run_directory);

/// The same, if any of these hosts answers that it has another.
void require_own_protocol(shell::RealEnv& env, const Cluster& cluster,
                          const std::vector<std::string>& hosts);

}  // namespace halvard::cluster
