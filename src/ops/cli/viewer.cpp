#include <fmt/core.h>

#include "cluster/access/gateway_urls.hpp"
#include "ops/cli/cluster_option.hpp"
#include "ops/cli/command.hpp"

namespace halvard::cli {
namespace {

Action define_viewer(CLI::App& command) {
  return [load = cluster_option(command)] {
    const cluster::Cluster cluster = load();
    // A browser sends nothing after the '#', so the token reaches no server's log.
    fmt::print("{}/#token={}\n", cluster::first_gateway_url(cluster), cluster.credentials.token);
    return 0;
  };
}

const Subcommand kViewer("viewer", "Print the page's address, signed in with your token",
                         define_viewer);

}  // namespace
}  // namespace halvard::cli
