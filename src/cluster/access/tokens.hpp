#pragma once

// Each of these runs `env` until etcd has answered, and throws `Error` on failure.

#include <string>
#include <vector>

#include "platform/real_env.hpp"

namespace halvard::cluster {

std::vector<shell::Principal> list_tokens(shell::RealEnv& env);
/// Returns the token, of which the cluster keeps only a digest.
std::string create_token(shell::RealEnv& env, const shell::Principal& holder);
void revoke_token(shell::RealEnv& env, const std::string& name);

}  // namespace halvard::cluster
