#pragma once

#include <memory>
#include <vector>

#include "blobs/memory_blob_store.hpp"
#include "log/memory_store.hpp"
#include "sim/world.hpp"
#include "storage/archive/origin.hpp"
#include "storage/blobs/blob_store.hpp"
#include "storage/log/client.hpp"

namespace halvard::sim {

/// Adds the log nodes `log-0`, `log-1`, ... to a world, each with a disk and a blob store for
/// blobs. Kill, pause and cut them through the world. The two may be destroyed in either order.
class LogNodes {
 public:
  /// `plan` may add to the roster before any node starts.
  explicit LogNodes(World& world, size_t count = 3, std::vector<Address> archivers = {},
                    const std::function<void(log::Roster&)>& plan = {});

  /// Ingests that start from now on have their sources send every piece as part of a backlog.
  void always_backlog() {
    for (auto& [stream, layout] : roster_.layouts) layout.backlog_batches = 0;
  }

  const log::Roster& roster() const { return roster_; }
  size_t size() const { return roster_.logs.size(); }
  const Address& address(size_t node) const { return roster_.logs[node]; }
  /// For slowing, filling, failing and damaging it.
  Disk& disk(size_t node) { return storage_[node]->disk; }
  /// Puts the node on an archiver's disk, which `files` gives as it is at each moment. The result
  /// is for that archiver's options.
  archive::LogBeside share_disk(size_t node,
                                std::function<std::shared_ptr<store::FileSystem>()> files) {
    disk(node).shared_files = std::move(files);
    return {address(node), Disk::kSharedDirectory};
  }
  blobs::MemoryBlobStore& blob_store(size_t node) { return *storage_[node]->blob_store; }
  /// The node must be alive. Empty while it checks its disk.
  Report report(size_t node);

  /// Kills the node and swaps its disk, by default for an empty one. It stays dead until restarted.
  void replace_disk(size_t node, Disk::Contents contents = {});
  /// From now on each node starts as on a host that has just booted: it checks its disk's history.
  void check_disks();
  /// Why the node's last start left its disk alone. Empty if it did not.
  const std::string& objection(size_t node) const { return storage_[node]->objection; }

 private:
  struct Storage {
    Disk disk;
    std::shared_ptr<blobs::MemoryBlobStore> blob_store = std::make_shared<blobs::MemoryBlobStore>();
    bool checked = false;
    std::string objection;
  };
  struct Process;

  World& world_;
  log::Roster roster_;
  std::vector<std::shared_ptr<Storage>> storage_;
};

}  // namespace halvard::sim
