#pragma once

// A `client.toml` is a facility file with one more table, `[client]`. Programs in other languages
// need only that table: `token`, `authority`, `gateways`, and by instrument `ingests` and
// `sockets`.

#include <toml++/toml.h>

#include "cluster/access/cluster.hpp"

namespace halvard::cluster {

inline constexpr const char* kClientFile = "client.toml";

/// Gives every key where a facility file has it.
toml::table parse_client_file(const std::filesystem::path& file);
Cluster read_client_file(const toml::table& table, const std::filesystem::path& file);

/// Writes `cluster.file`, for its owner's eyes only. `description` is the parsed facility file.
void write_client_file(const Cluster& cluster, toml::table description);

/// The identity of a cluster that a release founded on these credentials.
uint64_t first_identity(const shell::Credentials& credentials);

}  // namespace halvard::cluster
