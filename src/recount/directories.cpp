#include <algorithm>

#include "base/error.hpp"
#include "cluster/cluster.hpp"
#include "recount/history.hpp"
#include "recount/remote_archive.hpp"

namespace halvard::recount {

Directories directories_of(const cluster::Cluster& cluster, const Instrument& instrument,
                           const std::vector<store::Path>& given) {
  Directories directories;
  for (const store::Path& path : given) directories.archives.push_back({path});
  if (!given.empty()) return directories;

  if (!cluster.credentials.member()) {
    throw Error(
        "{} is a token holder's file, and only the cluster's hosts and operators may read its "
        "archive. Use theirs, or give --archive",
        cluster.file.string());
  }
  const auto is_here = [&](const Address& address) {
    return !cluster.data.empty() && is_directory(cluster.data_of(address));
  };
  for (const Address& log : cluster.facility.addresses("log")) {
    if (is_here(log)) directories.logs.push_back({cluster.data_of(log)});
  }
  const std::vector<Address> keepers = cluster.facility.archivers_of(instrument.name);
  for (const cluster::Process& archiver : cluster.facility.processes("archiver")) {
    const Address address = archiver.address();
    if (is_here(address)) {
      directories.archives.push_back({cluster.data_of(address)});
    } else if (archiver.host != cluster.host && std::ranges::count(keepers, address) > 0) {
      directories.archives.push_back({{}, remote_archive(cluster.network(), address)});
    }
  }
  if (directories.logs.empty() && directories.archives.empty()) {
    throw Error("{} leads to no log node's or archiver's files", cluster.file.string());
  }
  return directories;
}

}  // namespace halvard::recount
