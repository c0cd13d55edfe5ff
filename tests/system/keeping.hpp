#pragma once

#include "log/changing_hosts.hpp"
#include "storage/archive/deletions.hpp"
#include "system/cluster.hpp"

namespace halvard::system {

/// The operator who looks after disks and hosts: deletes runs, drains log nodes, empties etcd, and
/// puts an empty disk or an old copy in place of one log disk and one archive.
class Keeper {
 public:
  /// For the cluster's roster, before any process starts.
  static Cluster::Plan plan(sim::ChangingHosts& hosts);

  /// Schedules its deeds over `length`, by the seed alone, so that changes to the protocols do not
  /// shift them. `done` counts those that took place.
  Keeper(Cluster& cluster, sim::ChangingHosts& hosts, uint64_t seed, Duration length,
         std::map<std::string, uint64_t>& done, bool trace);

  /// Once the cluster has finished. Its storage must come to be clean. Then, whichever archive is
  /// left out, each run must recount, unless it was deleted, and then it must not.
  std::vector<std::string> verdict();

 private:
  void did(const std::string& deed, const std::string& detail = "");
  void change_runs();
  void delete_run();
  void give(const archive::Deletion& order, const Address& archiver);
  void drain();
  void empty_etcd();
  void back_up();
  void swap_log_disk();
  void swap_archive();
  void check_recounts(const Address& left_out, std::vector<std::string>& violations);

  Cluster& cluster_;
  sim::World& world_;
  sim::ChangingHosts& hosts_;
  std::map<std::string, uint64_t>& done_;
  bool trace_;
  Env& env_;
  std::vector<std::unique_ptr<Link>> links_;
  /// The disks that may go back. With two, data could be lost within the promises.
  size_t weak_log_;
  Address weak_archiver_;
  sim::Disk::Contents log_backup_;
  std::shared_ptr<sim::MemoryFileSystem> archive_backup_;
  std::set<RunId> ordered_;
  /// Those that an archiver other than the weak one has confirmed.
  std::set<RunId> deleted_;
};

/// What the log nodes and archivers say is wrong. All must be alive.
std::vector<std::string> storage_problems(Cluster& cluster);

}  // namespace halvard::system
