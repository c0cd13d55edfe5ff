#pragma once

// A credentials directory holds `authority.crt`, `authority.key`, `operator.token`, and a `.crt`
// and a `.key` under `members/` for each host and for the operator. Only issuing needs
// `authority.key`, and a host needs no member's files but its own.

#include <filesystem>
#include <string>
#include <vector>

#include "platform/network.hpp"

namespace halvard::cluster {

inline constexpr const char* kOperator = "operator";

enum class Renewal { kIfANameIsMissing, kAll };

/// Makes whatever is missing for these hosts and the operator. Each host's certificate also names
/// the `aliases`. A member keeps its key, so one that is renewed differs in one file.
/// Returns the members that got a certificate. Throws `Error`.
std::vector<std::string> issue_credentials(const std::filesystem::path& directory,
                                           std::vector<std::string> hosts,
                                           const std::vector<std::string>& aliases = {},
                                           Renewal renewal = Renewal::kIfANameIsMissing);

/// Until the first certificate in that file expires. Throws `Error`.
Duration time_left(const std::filesystem::path& certificate);

/// Throws `Error` if a file is missing, or a secret is open to other users.
shell::Credentials load_credentials(const std::filesystem::path& directory,
                                    const std::string& member);

/// The authority's certificate, given a member's.
inline std::filesystem::path authority_file(const shell::Credentials& credentials) {
  return credentials.certificate.parent_path().parent_path() / "authority.crt";
}

}  // namespace halvard::cluster
