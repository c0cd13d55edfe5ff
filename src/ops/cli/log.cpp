#include <fmt/format.h>
#include <algorithm>

#include "base/error.hpp"
#include "ops/cli/cluster_option.hpp"
#include "ops/cli/command.hpp"
#include "ops/cli/recoveries.hpp"
#include "ops/cli/user_name.hpp"
#include "platform/real_env.hpp"

namespace halvard::cli {
namespace {

void print(const log::Chain& chain) {
  fmt::print("{}: {}, writer {}, archived before entry {}\n", chain.stream,
             chain.recovering() ? "recovering" : "open", chain.claimed, chain.archived);
  for (const log::Segment& segment : chain.segments) {
    fmt::print("  from entry {}: writer {} on {}\n", segment.begin, segment.epoch,
               fmt::join(segment.nodes, ", "));
  }
  for (const log::RecoveryOrder& order : chain.orders) {
    fmt::print("  {} gave up {} for writer {}: {}\n", order.given_by, order.node, order.epoch,
               order.reason);
  }
}

void give_up(shell::RealEnv& env, const log::RecoveryOrder& order, const std::string& only_stream) {
  size_t recorded = 0;
  for (const log::Chain& chain : read_chains(env)) {
    if (!only_stream.empty() && chain.stream != only_stream) continue;
    if (!record_order(env, chain, order)) continue;
    fmt::print("{} is recovered without {}\n", chain.stream, order.node);
    ++recorded;
  }
  if (recorded == 0) {
    throw Error("no recovery is waiting for {}, so nothing was changed. See `halvard log list`",
                order.node);
  }
}

struct LogArguments {
  log::RecoveryOrder order;
  std::string stream;
};

const Subcommand kLog(
    "log", "Show the log's streams, or unblock a recovery", [](CLI::App& command) -> Action {
      auto options = std::make_shared<LogArguments>();
      command.require_subcommand(1);
      command.fallthrough();
      CLI::App* list =
          command.add_subcommand("list", "Show each stream's segments and past orders");
      CLI::App* order = command.add_subcommand(
          "give-up",
          "Let waiting recoveries go on without a log node that is lost for good. If another log "
          "node's disk has lost data too, saved events may be lost");
      order->add_option("node", options->order.node, "Such as log-2")->required();
      order->add_option("--reason", options->order.reason, "Recorded with the order")
          ->required()
          ->check([](const std::string& text) {
            return text.size() > 500 ? "it is over 500 bytes" : "";
          });
      order->add_option("--stream", options->stream, "Only this stream, such as powder/timing");
      return [options, list, load = cluster_option(command)] {
        const cluster::Cluster cluster = load();
        shell::RealEnv env("log-command", cluster.network());
        if (list->parsed()) {
          std::ranges::for_each(read_chains(env), print);
          return 0;
        }
        options->order.given_by = user_name();
        options->order.time_ns = env.wall_ns();
        give_up(env, options->order, options->stream);
        return 0;
      };
    });

}  // namespace
}  // namespace halvard::cli
