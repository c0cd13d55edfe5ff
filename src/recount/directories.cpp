#include <algorithm>
#include <functional>

#include "archive/messages.hpp"
#include "base/error.hpp"
#include "cluster/own_disk.hpp"
#include "recount/ask_archivers.hpp"
#include "recount/history.hpp"
#include "recount/remote_archive.hpp"
#include "shell/real_env.hpp"

namespace halvard::recount {

namespace {

RunningArchiver running_archiver(const Address& address, const archive::HoldingsReply& reply) {
  RunningArchiver running{address};
  for (const archive::Holding& holding : reply.holdings) {
    running.streams[holding.stream] =
        holding.keeps ? log::in_either(holding.held, {{holding.released, Offset::max()}})
                      : holding.held;
  }
  return running;
}

/// The files of those that run `here` are read directly.
void add_running(const cluster::Cluster& cluster, const Instrument& instrument,
                 std::vector<Address> archivers, const std::vector<Address>& here,
                 Directories& directories) {
  archivers.insert(archivers.end(), here.begin(), here.end());
  directories.network = std::make_shared<shell::Network>(cluster.network());
  shell::RealEnv env("recount", cluster.network());
  std::map<Address, Bytes> replies =
      ask_archivers(env, archivers, Packet::of(archive::HoldingsRequest{instrument.name}));
  for (const Address& archiver : archivers) {
    const auto said = decode<archive::HoldingsReply>(replies[archiver]);
    if (said) directories.running.push_back(running_archiver(archiver, *said));
    if (std::ranges::count(here, archiver) > 0) continue;
    if (!said) {
      directories.silent.push_back(archiver);
    } else if (!said->holdings.empty()) {
      Directory remote{{}, remote_archive(cluster.network(), archiver)};
      for (const archive::Holding& holding : said->holdings) remote.streams.insert(holding.stream);
      directories.archives.push_back(std::move(remote));
    }
  }
}

}  // namespace

std::string Directories::silence() const {
  if (silent.empty()) return {};
  return fmt::format(
      ". No answer came from {}: start them, or give each archiver's directory with --archive",
      fmt::join(silent, ", "));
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
  std::vector<Address> here;
  std::vector<Address> elsewhere;
  for (const cluster::Process& archiver : cluster.facility.processes("archiver")) {
    const Address address = archiver.address();
    if (is_here(address)) {
      directories.archives.push_back({cluster.data_of(address)});
      if (cluster.pid_of(address)) here.push_back(address);
    } else if (archiver.host != cluster.host) {
      elsewhere.push_back(address);
    }
  }
  if (!elsewhere.empty()) add_running(cluster, instrument, elsewhere, here, directories);
  if (directories.logs.empty() && directories.archives.empty()) {
    throw Error("{} leads to no log node's or archiver's files{}", cluster.file.string(),
                directories.silence());
  }
  return directories;
}

}  // namespace halvard::recount
