#pragma once

// A restore puts the data directory back, and with it every list of tokens. So the digests of
// revoked tokens are also kept outside it, each as an empty file, and for good. Tokens are random,
// so all of a user's clusters share the directory.

#include <filesystem>
#include <set>
#include <string>

#include "platform/token_table.hpp"

namespace halvard::shell {

/// In the user's state directory. Empty if there is none.
std::filesystem::path revocations_directory();

/// Both block, and only warn of a failure.
std::set<std::string> load_revocations(const std::filesystem::path& directory);
void save_revocations(const std::filesystem::path& directory, const TokenTable& table);

/// While this file exists beside a host's copy of the tokens, only the operator's works there.
inline std::filesystem::path suspension_file(std::filesystem::path token_cache) {
  return token_cache += ".suspended";
}

}  // namespace halvard::shell
