#include "cli/run_choice.hpp"

#include <nlohmann/json.hpp>

#include "base/error.hpp"
#include "catalogue/operator.hpp"

namespace halvard::cli {

void RunChoice::note(const cluster::Cluster& cluster, const char* name, nlohmann::json text) const {
  const auto stopped = [&](const cluster::Process& member) {
    return member.host == cluster.host && !cluster.pid_of(member.address());
  };
  if (std::ranges::all_of(cluster.facility.processes("etcd"), stopped)) return;
  shell::RealEnv env("note", cluster.network());
  text["time_ns"] = env.wall_ns();
  try {
    catalogue::Operator(env, cluster.facility.roster(), cluster.facility.instrument(instrument))
        .note(run, name, text.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace));
  } catch (const Error& error) {
    fmt::print(stderr, "halvard: the list of runs will not show this: {}\n", error.what());
  }
}

}  // namespace halvard::cli
