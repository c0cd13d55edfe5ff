#include "cli/verbs.hpp"

namespace halvard::cli {
namespace {

Action define(CLI::App& command) {
  const auto source = std::make_shared<std::string>();
  const auto close = [source](Call& call) {
    const nlohmann::json reply = call.order({{"command", "close_source"}, {"name", *source}});
    call.print(reply, fmt::format("{} is signed off; what it had not sent is given up", *source));
  };
  Verbs verbs(command);
  verbs.add_query("close", "Sign a silent source off, so that windows and runs can finish", close)
      .add_option("SOURCE", *source, "The source's name")
      ->required();
  return verbs.action();
}

const Subcommand kSource("source", "Override a silent source", define);

}  // namespace
}  // namespace halvard::cli
