#pragma once

#include <CLI/CLI.hpp>

#include <functional>
#include <memory>
#include <string>

#include "cluster/access/cluster.hpp"

namespace halvard::cli {

/// Adds `--cluster FILE` to a command. Call the result from the command's action.
inline std::function<cluster::Cluster()> cluster_option(CLI::App& command) {
  auto file = std::make_shared<std::string>();
  command.add_option("--cluster", *file, "The cluster's client.toml (default: $HALVARD_CLUSTER)")
      ->type_name("FILE");
  return [file] { return cluster::load_cluster(*file); };
}

}  // namespace halvard::cli
