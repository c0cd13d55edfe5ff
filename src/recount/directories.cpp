#include <algorithm>
#include <functional>

#include "archive/legacies.hpp"
#include "base/error.hpp"
#include "cluster/own_disk.hpp"
#include "recount/history.hpp"
#include "recount/remote_archive.hpp"
#include "shell/real_env.hpp"

namespace halvard::recount {

std::vector<Address> archivers_of(const cluster::Cluster& cluster, const Instrument& instrument) {
  std::vector<Address> found = cluster.facility.archivers_of(instrument.name);
  if (found.size() == cluster.facility.archivers) return found;
  shell::RealEnv env("recount", cluster.network());
  const Pending asking =
      env.meta().list(fmt::format("{}{}/", archive::kLegacyPrefix, instrument.name),
                      [&](const std::optional<std::vector<MetaValue>>& listed) {
                        if (!listed) return;
                        for (const archive::Legacy& legacy : archive::legacies_in(*listed)) {
                          if (std::ranges::count(found, legacy.archiver) == 0)
                            found.push_back(legacy.archiver);
                        }
                      });
  env.run_until([&] { return !asking.waiting(); });
  return found;
}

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
  const auto is_here = std::bind_front(cluster::holds_own_data, std::cref(cluster));
  for (const Address& log : cluster.facility.addresses("log")) {
    if (is_here(log)) directories.logs.push_back({cluster.data_of(log)});
  }
  bool any_elsewhere = false;
  for (const cluster::Process& archiver : cluster.facility.processes("archiver")) {
    const Address address = archiver.address();
    if (is_here(address)) directories.archives.push_back({cluster.data_of(address)});
    any_elsewhere = any_elsewhere || archiver.host != cluster.host;
  }
  for (const Address& address :
       any_elsewhere ? archivers_of(cluster, instrument) : std::vector<Address>()) {
    const std::optional<cluster::Process> archiver = cluster.facility.find(address);
    if (archiver && archiver->host != cluster.host && !is_here(address)) {
      directories.archives.push_back({{}, remote_archive(cluster.network(), address)});
    }
  }
  if (directories.logs.empty() && directories.archives.empty()) {
    throw Error("{} leads to no log node's or archiver's files", cluster.file.string());
  }
  return directories;
}

}  // namespace halvard::recount
