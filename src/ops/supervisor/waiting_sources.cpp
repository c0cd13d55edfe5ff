#include "ops/supervisor/waiting_sources.hpp"

#include <spdlog/spdlog.h>

#include <future>
#include <set>

#include "base/error.hpp"
#include "cluster/access/client_file.hpp"
#include "formats/source_messages.hpp"
#include "ops/supervisor/data_directory.hpp"
#include "ops/supervisor/guessing.hpp"
#include "ops/supervisor/host_level.hpp"
#include "ops/supervisor/sign_offs.hpp"
#include "platform/real_env.hpp"

namespace halvard::cluster {
namespace {

/// The first at which sources spoke `source::kProtocol`.
constexpr Level kSourceProtocolLevel = 2;
/// A source tries its ingests in turn, and gives up on a silent one within 2 s.
constexpr Duration kListeningTime = 3s;

std::set<std::string> other_releases_sources(const Cluster& cluster, const Process& ingest) {
  std::set<std::string> names;
  try {
    shell::RealEnv env(ingest.address(), cluster.network());
    std::vector<std::unique_ptr<Link>> links;
    env.listen([&](std::unique_ptr<Link> link) {
      links.emplace_back(std::move(link))->on_message = [&](const Message& message) {
        std::ignore = dispatch(message, [&](const source::Open& open) {
          if (open.established && open.protocol != source::kProtocol)
            names.insert(fmt::format("{} of {}", open.source, ingest.instrument));
        });
      };
    });
    env.access();
    env.run_for(kListeningTime);
  } catch (const std::runtime_error& error) {
    spdlog::warn("cannot listen for the sources of {}: {}", ingest.address(), error.what());
  }
  return names;
}

}  // namespace

void refuse_to_strand_sources(const std::filesystem::path& data, bool sources_ended) {
  // A start that was refused has noted its own working level, but has recorded no level.
  if (!std::filesystem::exists(data / kClientFile) || read_level(data).level > 0 ||
      working_level(data) == kSourceProtocolLevel) {
    return;
  }
  Cluster cluster = load_cluster(data / kClientFile);
  // The file of a copy names the original, whose sockets may be in use.
  cluster.data = data;
  // Nor has a new directory recorded a level, until it has found its cluster.
  if (is_guessing(cluster)) return;
  std::vector<std::future<std::set<std::string>>> listeners;
  for (const Process& process : cluster.facility.processes()) {
    if (process.role != "ingest" || process.host != cluster.host) continue;
    const auto port = cluster.ports.find(process.address());
    if (port != cluster.ports.end() && !reserve_port(port->second)) continue;
    listeners.push_back(std::async(std::launch::async, other_releases_sources, cluster, process));
  }
  std::set<std::string> names;
  for (auto& listener : listeners) names.merge(listener.get());
  if (!names.empty()) {
    throw Error(
        "nothing was changed, since this release cannot save what these running sources of an "
        "earlier one may hold: {}. Start that release again, sign them off, and then upgrade. "
        "Ending "
        "their programs instead loses what they hold, unless they have spools",
        fmt::join(names, ", "));
  }
  // A source that is paused or cut off does not knock.
  if (!sources_ended) await_sign_offs(cluster);
}

}  // namespace halvard::cluster
