#include "ops/supervisor/start_up.hpp"

#include <algorithm>

#include "base/error.hpp"
#include "cluster/access/client_file.hpp"
#include "cluster/access/facility_file.hpp"
#include "cluster/access/label.hpp"
#include "cluster/access/presence.hpp"
#include "cluster/access/token_suspension.hpp"
#include "cluster/state/own_disk.hpp"
#include "ops/supervisor/guessing.hpp"
#include "ops/supervisor/host_level.hpp"
#include "ops/supervisor/installed_program.hpp"
#include "ops/supervisor/spawn.hpp"
#include "ops/supervisor/waiting_sources.hpp"

namespace halvard::cluster {
namespace {

namespace fs = std::filesystem;

/// A copy of a host that starts on another machine would displace the original's processes.
void refuse_to_be_a_twin(const Cluster& cluster) {
  if (cluster.facility.first_port == 0 || ask_hosts(cluster, {cluster.host}).empty()) return;
  throw Error(
      "another `halvard up` already answers as {} on port {}. If this machine or its data "
      "directory is a copy, it needs a name of its own and an empty directory",
      cluster.host, cluster.facility.first_port);
}

void refuse_another_version(const Cluster& cluster) {
  const std::vector<std::string> hosts = few_other_hosts(cluster);
  if (hosts.empty()) return;
  shell::RealEnv env("version", cluster.network());
  // Those that run are of one version, so any of them can tell.
  if (!require_level(env, hosts, kHostAnswerLimit)) require_level(env, hosts);
}

}  // namespace

StartUp prepare_start(UpOptions& options) {
  own_program();
  // A wrong file is refused before anything is made.
  load_facility(options.facility_file);
  options.data = fs::weakly_canonical(fs::absolute(options.data));
  const fs::path run = options.data / "run";
  if (!fs::exists(options.data)) shell::make_private_directory(options.data);
  shell::make_private_directory(run);
  shell::Descriptor claim = claim_presence(run, kUpPresence, 0);
  if (!claim) {
    throw Error("{} is in use by another `halvard up` (pid {})", options.data.string(),
                find_presence(run, kUpPresence).value_or(Presence()).pid);
  }
  const bool fresh = std::ranges::none_of(claimed_addresses(run), [&](const Address& address) {
    return address != kUpPresence && find_presence(run, address);
  });
  if (fresh) {
    refuse_to_strand_sources(options.data, options.sources_ended);
    fs::remove_all(workers_programs(run));
    note_fresh_start(options.data);
  }
  require_level(options.data);
  forget_disks_in_use(run);
  allow_adoption(options.data, options.adopt_disks);
  const bool first = !fs::exists(options.data / kClientFile);
  const std::optional<Label> label = read_label(options.data);
  PreparedDirectory prepared =
      prepare_data_directory(options.facility_file, options.data, options.host);
  refuse_to_be_a_twin(prepared.cluster);
  refuse_another_version(prepared.cluster);
  const bool may_be_stray =
      fresh && label == read_label(options.data) && !is_guessing(prepared.cluster);
  shell::make_private_directory(options.data / "logs");
  if (fresh) check_machine(options.data);
  return {std::move(claim), std::move(prepared), fresh, first, may_be_stray};
}

}  // namespace halvard::cluster
