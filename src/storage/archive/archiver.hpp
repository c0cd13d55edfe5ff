#pragma once

#include <memory>
#include <set>
#include <vector>

#include "runtime/role.hpp"
#include "storage/archive/deletions.hpp"
#include "storage/archive/feed.hpp"
#include "storage/archive/neighbour.hpp"
#include "storage/archive/offline_service.hpp"
#include "storage/archive/stream_files.hpp"
#include "storage/blobs/client.hpp"
#include "storage/log/client.hpp"

namespace halvard::archive {

/// Is given all of an instrument's deletions, at the start and after each change.
using DeletionsListener = std::function<void(const std::vector<Deletion>&)>;

/// What changes for an archiver when instruments join the facility.
struct Growth {
  std::vector<Instrument> instruments;
  /// As in `Options`.
  uint64_t kept_in_log_bytes = 0;
};

struct Options {
  Path directory;
  std::vector<Instrument> instruments;
  /// Its `keepers` name the streams to archive. Each name begins with its instrument's. A stream
  /// has events if it is that of a source with events, or is named as that and a slash and more.
  log::Roster roster;
  /// The most that the archive may take. With 0, what its disk has.
  uint64_t limit_bytes = 0;
  /// Whether another archiver uses its file system. It may be empty.
  std::function<bool(const Address&)> shares_disk;
  /// How much of what is archived the log nodes are left to keep, at most, over all its streams.
  uint64_t kept_in_log_bytes = uint64_t{4} << 30;
  /// Gives the named instruments, which a newer roster has, as far as they are known. It may be
  /// empty.
  std::function<Growth(const std::set<std::string>&)> grow;
  StreamFiles::Limits chunk_limits;
  /// If null, the local one, with the switch of `storage/store/faults.hpp`.
  std::shared_ptr<FileSystem> file_system;
  /// If it is given, the archive takes over that node's files of pieces instead of copying them.
  LogBeside log_beside;
  /// It may be empty.
  OffloadIn offload_in;
  /// Is called in the background now and then, to return freed memory. It may be empty.
  std::function<void()> trim_heap;
  /// It may be empty.
  MakeOfflineService make_offline_service;
  /// For each instrument whose catalogue it archives. It may be empty. The references outlive the
  /// result.
  std::function<DeletionsListener(Env&, log::Client&, const Instrument&)> make_deletions_listener;
  /// Names the blob whose version is the first entry of the frame stream that a root needs to
  /// start. If it is given, the log is left the entries from there on.
  std::function<std::string(const Instrument&)> checkpoint_of;
  /// Given with that. It writes that blob until the result is dropped, which the references
  /// outlive.
  std::function<std::shared_ptr<void>(Env&, log::Client&, blobs::Client&, const Instrument&)>
      keep_checkpointing;
};

/// The role that copies committed entries to the archive, lets the log trim those that two archives
/// have, serves them to readers from then on, and makes lost copies again. Throws `Error` if the
/// directory cannot be used.
std::unique_ptr<Role> make_archiver(Env& env, Options options);

}  // namespace halvard::archive
