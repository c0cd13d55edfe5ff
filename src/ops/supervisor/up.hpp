#pragma once

#include <filesystem>
#include <functional>
#include <string>

#include "cluster/access/cluster.hpp"

namespace halvard::cluster {

struct UpOptions {
  std::filesystem::path facility_file;
  std::filesystem::path data;
  /// Which of the file's hosts this is. If empty, it is found by this machine's addresses.
  std::string host;
  bool adopt_disks = false;
  /// As in `refuse_to_strand_sources`.
  bool sources_ended = false;
  /// The program's, for `halvard level`.
  std::string version;
};

/// Runs this host's processes until SIGINT, SIGTERM or a SIGHUP that is not ignored, and then ends
/// them all. Calls `on_ready` once they are all at work. Throws `Error` if they cannot be started.
void run_up(UpOptions options, const std::function<void(const Cluster&)>& on_ready);

}  // namespace halvard::cluster
