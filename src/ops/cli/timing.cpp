#include "ops/cli/verbs.hpp"

namespace halvard::cli {
namespace {

void restart_timing(Call& call) {
  const nlohmann::json reply = call.order({{"command", "restart_timing"}});
  call.print(reply, fmt::format("timing ended before pulse {}, and may begin again at any pulse; "
                                "start every source afresh",
                                reply["at"].dump()));
}

Action define_timing(CLI::App& command) {
  Verbs verbs(command);
  verbs.add_query("restart", "Stop any run, sign the sources off, and accept any pulse ID next",
                  restart_timing);
  return verbs.action();
}

const Subcommand kTiming("timing", "Let the timing system begin again", define_timing);

}  // namespace
}  // namespace halvard::cli
