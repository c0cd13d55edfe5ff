#include <boost/asio/io_context.hpp>
#include <boost/asio/signal_set.hpp>
#include <nlohmann/json.hpp>

#include <csignal>
#include <cstdio>

#include "base/error.hpp"
#include "ops/cli/cluster_option.hpp"
#include "ops/cli/command.hpp"
#include "sdk/client/viewer.hpp"

namespace halvard::cli {
namespace {

using nlohmann::json;

struct WatchOptions {
  std::string instrument;
  bool json = false;
  std::optional<uint64_t> after;
};

std::string in_words(const json& frame) {
  std::string line =
      fmt::format("frame {}  pulses {}-{}  {:>9} events", frame["seq"].dump(),
                  frame["first_pulse"].dump(), frame["last_pulse"].dump(), frame["events"].dump());
  if (!frame["run"].is_null()) {
    line += fmt::format("  run {}: {}", frame["run"].dump(), frame["run_events"].dump());
  }
  if (frame["correction"] == true) line += "  corrected";
  if (frame["complete"] == true) return line;
  return fmt::format("{}  partial, missing {}", line,
                     fmt::join(frame["missing"].get<std::vector<std::string>>(), ", "));
}

int watch(const cluster::Cluster& cluster, const WatchOptions& options) {
  boost::asio::io_context io(1);
  boost::asio::signal_set signals(io, SIGINT, SIGTERM);
  signals.async_wait([&io](const auto& /*error*/, int /*signal*/) { io.stop(); });

  const auto on_frame = [&](uint64_t /*seq*/, std::string_view frame) {
    const std::string line = options.json ? std::string(frame) : in_words(json::parse(frame));
    if (std::puts(line.c_str()) < 0 || std::fflush(stdout) != 0) io.stop();
  };
  json told = json::array();
  const auto on_state = [&told](std::string_view state) {
    const json problems = json::parse(state)["problems"];
    for (const json& problem : problems) {
      if (std::ranges::find(told, problem) != told.end()) continue;
      fmt::print(stderr, "halvard: {}\n", problem.get<std::string>());
    }
    told = problems;
  };
  const auto on_error = [](const std::string& cause, bool fatal) {
    if (fatal) throw Error("{}", cause);
    fmt::print(stderr, "halvard: {}\n", cause);
  };
  const auto viewer = client::make_viewer(
      io, {client::access_to(cluster, options.instrument), options.instrument, options.after},
      {.on_frame = on_frame, .on_state = on_state, .on_error = on_error});
  io.run();
  return 0;
}

Action define(CLI::App& command) {
  const auto options = std::make_shared<WatchOptions>();
  command.add_option("NAME", options->instrument, "The instrument")->required();
  command.add_flag("--json", options->json, "Print each frame as a line of JSON");
  command.add_option("--after", options->after, "Start after this frame, instead of now")
      ->type_name("SEQ")
      ->check(CLI::NonNegativeNumber);
  return [options, load = cluster_option(command)] { return watch(load(), *options); };
}

const Subcommand kWatch("watch", "Print a line for each of an instrument's frames", define);

}  // namespace
}  // namespace halvard::cli
