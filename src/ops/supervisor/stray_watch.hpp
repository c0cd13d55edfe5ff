#pragma once

#include <set>

#include "cluster/access/host_record.hpp"

namespace halvard::cluster {

/// Whether that host of the same cluster has this one in its file, or had until a change of its
/// own.
bool counts_on(const HostRecord& other, const Cluster& cluster);

/// Whether hosts of its cluster have answered, and none counts on it.
bool is_left_out(const Cluster& cluster, const HostRecords& others);

/// Whether it is a log node or an archiver that those places leave on its host.
bool keeps_disk_in_place(const HostRecord& other, const Process& process);

/// Tells from the other hosts' records whether this one has been replaced while it was off or hung.
/// It would run doubles of its successor's processes. It does no I/O.
class StrayWatch {
 public:
  /// The host has been off, and has the file that it had before. So it heeds each other's first
  /// word.
  void note_return() { returned_ = true; }
  /// A reload has named it. If it had been dropped, its file is the one that adds it again.
  void note_reload();

  /// `own` is the record of the cluster's own host, and `other` that of `host`.
  bool is_replaced(const Cluster& cluster, const HostRecord& own, const std::string& host,
                   const HostRecord& other);

 private:
  bool returned_ = false;
  std::set<std::string> met_;
  /// The hosts whose files have named this one, and those whose files no longer do.
  std::set<std::string> named_by_;
  std::set<std::string> dropped_by_;
};

}  // namespace halvard::cluster
