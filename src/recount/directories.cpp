#include "base/error.hpp"
#include "cluster/cluster.hpp"
#include "recount/history.hpp"

namespace halvard::recount {

Directories directories_of(const cluster::Cluster& cluster) {
  const auto present = [&](std::string_view role) {
    std::vector<store::Path> paths;
    for (const Address& address : cluster.facility.addresses(role)) {
      if (!cluster.data.empty() && is_directory(cluster.data_of(address))) {
        paths.push_back(cluster.data_of(address));
      }
    }
    return paths;
  };
  Directories directories{present("log"), present("archiver")};
  if (directories.logs.empty() && directories.archives.empty()) {
    throw Error(
        "{} leads to no log node's or archiver's files: use the client.toml in the data directory "
        "of the archiver's host",
        cluster.file.string());
  }
  return directories;
}

}  // namespace halvard::recount
