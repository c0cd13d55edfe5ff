#pragma once

// A machine remembers revoked tokens outside the data directory. One that has never run a directory
// cannot tell whether it is a backup from before a revocation, so its host suspends the tokens.

#include "cluster/access/host_record.hpp"

namespace halvard::cluster {

/// To a host's `halvard up`, which answers with a `TokensConfirmed`.
struct ConfirmTokens {
  static constexpr MessageType kType = 0x0661;
  MSGPACK_DEFINE()
};

struct TokensConfirmed {
  static constexpr MessageType kType = 0x0662;
  MSGPACK_DEFINE()
};

/// For each start. Suspends the tokens if the directory has run before, but not on this machine.
/// Throws `Error` if it cannot.
void check_machine(const std::filesystem::path& data);
/// Throws `Error`.
void suspend_tokens(const std::filesystem::path& data);
bool suspends_tokens(const std::filesystem::path& data);
/// From now on this machine counts as the directory's own.
void end_suspension(const std::filesystem::path& data);

/// Whether that host has the revocations, and so puts them in the cluster's list again.
bool knows_revocations(const Cluster& cluster, const std::string& host, const HostRecord& record);

}  // namespace halvard::cluster
