#include <spdlog/spdlog.h>

#include "ops/cli/cluster_option.hpp"
#include "ops/cli/command.hpp"
#include "ops/roles/roles.hpp"
#include "platform/process_setup.hpp"

namespace halvard::cli {
namespace {

/// Runs one process of the cluster. Only supervisors call it.
Action define_serve(CLI::App& command) {
  auto address = std::make_shared<std::string>();
  command.add_option("address", *address)->required();
  return [address, load = cluster_option(command)] {
    shell::start_logging(*address);
    try {
      cluster::serve(load(), *address);
    } catch (const std::exception& error) {
      spdlog::error("{}", error.what());
      return 1;
    }
    return 0;
  };
}

const Subcommand kServe("serve", "", define_serve);

}  // namespace
}  // namespace halvard::cli
