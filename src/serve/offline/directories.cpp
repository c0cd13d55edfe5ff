#include <algorithm>
#include <functional>

#include "base/error.hpp"
#include "cluster/state/own_disk.hpp"
#include "serve/offline/history.hpp"
#include "serve/offline/remote_archives.hpp"

namespace halvard::offline {

std::string Directories::silence() const {
  const std::vector<Address> silent = remote ? remote->silent() : std::vector<Address>();
  if (silent.empty()) return {};
  return fmt::format(
      ". No answer came from {}: start them, or give each archiver's directory with --archive",
      fmt::join(silent, ", "));
}

Directories directories_of(const cluster::Cluster& cluster, const Instrument& instrument,
                           const std::vector<store::Path>& given, Wait wait) {
  Directories directories;
  for (const store::Path& path : given) directories.archives.push_back({path});
  if (!given.empty()) return directories;

  if (!cluster.credentials.member()) {
    throw Error(
        "{} is a token holder's file, and only the cluster's hosts and operators may read its "
        "archive. Use theirs, or give --archive",
        cluster.file.string());
  }
  const auto is_here = std::bind_front(cluster::holds_own_data, std::cref(cluster));
  for (const Address& log : cluster.facility.addresses("log")) {
    if (is_here(log)) directories.logs.push_back({cluster.data_of(log)});
  }
  std::vector<Address> asked;
  bool any_elsewhere = false;
  for (const cluster::Process& archiver : cluster.facility.processes("archiver")) {
    const Address address = archiver.address();
    // A host that has returned may have a directory of the same name as another host's archiver.
    if (archiver.host == cluster.host && is_here(address)) {
      directories.archives.push_back({cluster.data_of(address)});
      if (cluster.pid_of(address)) asked.push_back(address);
    } else if (archiver.host != cluster.host) {
      asked.push_back(address);
      any_elsewhere = true;
    }
  }
  if (any_elsewhere) {
    directories.remote = std::make_shared<RemoteArchives>(cluster.network(), asked, instrument);
    directories.remote->survey(wait);
  }
  if (directories.logs.empty() && directories.archives.empty() &&
      (!directories.remote || directories.remote->surveys().empty())) {
    throw Error("{} leads to no log node's or archiver's files{}", cluster.file.string(),
                directories.silence());
  }
  return directories;
}

std::optional<Directories> archivers_of(const cluster::Cluster& cluster,
                                        const Instrument& instrument) {
  std::vector<Address> asked;
  for (const cluster::Process& archiver : cluster.facility.processes("archiver")) {
    if (archiver.host == cluster.host && !cluster.pid_of(archiver.address())) return std::nullopt;
    asked.push_back(archiver.address());
  }
  if (asked.empty()) return std::nullopt;
  Directories directories{
      .remote = std::make_shared<RemoteArchives>(cluster.network(), asked, instrument)};
  directories.remote->survey(Wait::kForAllButOne);
  return directories;
}

}  // namespace halvard::offline
