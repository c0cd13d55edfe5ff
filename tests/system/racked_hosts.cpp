#include "system/racked_hosts.hpp"

#include "cluster/placement/places.hpp"
#include "cluster/placement/role_groups.hpp"
#include "pieces/disk_blocks.hpp"

namespace halvard::system {

RackedHosts::RackedHosts(uint64_t seed, uint32_t copies) {
  facility_.piece_copies = copies;
  // So terms close every few seconds, and are handed on amid the faults.
  facility_.archive_term_entries = 256;
  constexpr std::array<std::array<size_t, 3>, 5> kSizes{
      {{2, 2, 2}, {3, 3, 3}, {1, 3, 1}, {3, 2, 2}, {2, 1, 5}}};
  for (const size_t size : kSizes.at(seed % kSizes.size())) {
    const std::string rack(1, static_cast<char>('a' + racks_.size()));
    Hosts& hosts = racks_.emplace_back();
    while (hosts.size() < size) {
      const std::string& host =
          facility_.pool.emplace_back(fmt::format("{}{}", rack, hosts.size()));
      facility_.racks[host] = rack;
      hosts.insert(host);
    }
  }
}

Cluster::Adjust RackedHosts::adjust() {
  return [this](Instrument& instrument) {
    instrument.stand_in = true;
    facility_.instruments = {instrument};
    cluster::keep_places(facility_, {});
  };
}

log::Roster RackedHosts::roster(bool changing) const {
  log::Roster now = facility_.roster();
  now.secret = "secret";
  for (auto& [stream, layout] : now.layouts) {
    layout.least_piece_bytes = 64;
    layout.most_piece_bytes = 256;
  }
  if (!changing) return now;
  now.newer = [this, known = changes_] {
    return known == changes_ ? std::nullopt : std::optional(roster(true));
  };
  return now;
}

Cluster::Plan RackedHosts::plan(bool changing) const {
  return [this, changing](log::Roster& planned) { planned = roster(changing); };
}

std::vector<Address> RackedHosts::processes_on(const Hosts& hosts) const {
  std::vector<Address> addresses;
  for (const cluster::Process& process : facility_.processes()) {
    if (process.role == "etcd" || process.role == "gateway") continue;
    if (hosts.contains(process.host)) addresses.push_back(process.address());
  }
  return addresses;
}

bool RackedHosts::can_do_without(const Hosts& hosts) const {
  return std::ranges::all_of(cluster::role_groups(facility_), [&](const cluster::RoleGroup& group) {
    return std::ranges::any_of(group.processes, [&](const cluster::Process& process) {
      return process.instrument.empty() || !hosts.contains(process.host);
    });
  });
}

std::set<uint64_t> RackedHosts::blocks_on(Cluster& cluster, const std::string& host) const {
  std::set<uint64_t> blocks;
  for (const cluster::Process& process : facility_.processes()) {
    if (process.host != host) continue;
    if (process.role == "log")
      blocks.merge(pieces::blocks_in_log(cluster.logs().disk(process.index)));
    if (process.role != "archiver") continue;
    blocks.merge(pieces::blocks_in_archive(*cluster.archive_disks().at(process.address()),
                                           cluster.logs().roster()));
  }
  return blocks;
}

size_t RackedHosts::blocks_in_too_few_racks(Cluster& cluster, size_t wanted, const Hosts& lost,
                                            const PulseRanges& pulses) const {
  std::map<uint64_t, size_t> copies;
  for (const Hosts& rack : racks_) {
    std::set<uint64_t> blocks;
    for (const std::string& host : rack) {
      if (!lost.contains(host)) blocks.merge(blocks_on(cluster, host));
    }
    for (const uint64_t block : blocks) ++copies[block];
  }
  size_t count = 0;
  for (size_t source = 0; const Receipts& receipts : cluster.receipts()) {
    for (const TimedBatch& saved :
         std::span(cluster.script().batches[source++]).first(receipts.saved)) {
      if (!contains(pulses, saved.batch.pulse)) continue;
      for (const uint64_t block : pieces::checksums_of(sorted(saved.batch).blocks)) {
        count += copies[block] < wanted ? 1 : 0;
      }
    }
  }
  return count;
}

}  // namespace halvard::system
