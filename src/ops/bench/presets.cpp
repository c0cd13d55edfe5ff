#include "ops/bench/presets.hpp"

#include "base/error.hpp"
#include "ops/supervisor/spawn.hpp"

namespace halvard::bench {

const std::vector<Preset>& presets() {
  // Nine roles, killed once and paused once, 5 s apart.
  constexpr uint32_t kAllFaultsSeconds = 90;
  static const std::vector<Preset> all = {
      {"faults",
       "The wait while one process or node of any role is killed or paused every 5 s",
       {.seconds = kAllFaultsSeconds, .faults = {"kill", "pause"}}},
      {"gaps",
       "The longest gap between frames under worker, node, merger and log faults",
       {.seconds = 40,
        .faults = {"kill", "pause"},
        .chaos_options = {{"--roles", "worker,node,merger,log"}}}},
      {"cores", "The whole cluster's cores, with one viewer", {.viewers = 1}},
      {"rate", "The wait at 120 M events/s", {.rate = "120M", .seconds = 20}},
      {"quiet", "The wait with no faults", {.seconds = 60}},
      {"stop", "The time from a run's stop to its final totals", {.seconds = 10}},
      {"facility",
       "Twelve instruments at once: quietly, and then with a storm of faults on the first",
       {.config = "facility",
        .rate = "4M",
        .seconds = 20,
        // The log nodes' caches grow for this long, which would make the quiet run the worse one.
        .warm_up_seconds = 10,
        .faults = {"kill", "pause"},
        .chaos_options = {{"--roles", "ingest,worker,node,merger,root"},
                          {"--every", "1"},
                          {"--for", "0.5"}}},
       true},
      {"long",
       "Memory and disk over 20 minutes, with data many times the log's limit",
       {.config = "long", .rate = "2M", .seconds = 1200, .viewers = 10}},
      {"small",
       "Every figure, at a size for 2 cores",
       {.config = "small", .rate = "1M", .seconds = 10, .viewers = 10}},
  };
  return all;
}

std::filesystem::path find_config(const std::string& config) {
  namespace fs = std::filesystem;
  if (fs::is_regular_file(config)) return fs::absolute(config);
  // The program is in a checkout's build directory, or installed.
  const fs::path top = cluster::own_program().parent_path().parent_path();
  for (const char* examples : {"examples", "share/halvard/examples"}) {
    fs::path file = top / examples / (config + ".toml");
    if (fs::is_regular_file(file)) return file;
  }
  throw Error("'{}' is neither a file nor the name of an example", config);
}

}  // namespace halvard::bench
