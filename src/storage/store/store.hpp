#pragma once

#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "formats/log_entry.hpp"
#include "runtime/pending.hpp"
#include "runtime/role.hpp"
#include "storage/store/whereabouts.hpp"

namespace halvard::store {

struct SegmentId {
  std::string stream;
  Epoch epoch;
  auto operator<=>(const SegmentId&) const = default;
  MSGPACK_DEFINE(stream, epoch)
};

/// The offsets from `begin` up to, but not including, `end`.
struct OffsetRange {
  Offset begin;
  Offset end;
  bool operator==(const OffsetRange&) const = default;
  MSGPACK_DEFINE(begin, end)
};

enum class WriteStatus { kSynced, kFull, kFailed };

enum class Space {
  kPlenty,
  /// Only the reserve is left, which is not for events.
  kReserve,
  kFull,
};

/// A log node's disk: entries by segment and offset, and a few small notes. It knows nothing of
/// quorums. Callbacks come on the process's thread, never from inside a call. After one failed
/// write or sync, every later write fails.
class Store {
 public:
  virtual ~Store() = default;

  /// Entries may come in any order, and again. A stream's appends finish in the order of calling,
  /// but for those of a stripe that is to be shared. The caller bounds
  /// `unsynced_bytes`.
  virtual void append(const SegmentId& segment, log::Entry entry,
                      std::function<void(WriteStatus)> done) = 0;
  /// Consecutive entries from `from`: at least one, and then up to about `max_bytes`. Recent ones
  /// come from memory. Empty if that entry is not held or turns out to be damaged, and in that case
  /// it leaves `held`.
  virtual Pending read(const SegmentId& segment, Offset from, size_t max_bytes,
                       std::function<void(std::vector<log::Entry>)> done) = 0;
  /// The same for the archiver. Only its reads free the disk, so they wait for no others.
  virtual Pending read_to_archive(const SegmentId& segment, Offset from, size_t max_bytes,
                                  std::function<void(std::vector<log::Entry>)> done) {
    return read(segment, from, max_bytes, std::move(done));
  }

  /// For an archiver on the same disk. A stripe's next entries, or another stream's large ones, go
  /// into files of their own, in which nothing is ever overwritten. If this entry is in such a
  /// file, it says where.
  virtual std::optional<Whereabouts> share(const SegmentId& /*segment*/, Offset /*offset*/) {
    return std::nullopt;
  }

  virtual std::vector<SegmentId> segments() const = 0;
  /// What is synced, in order, as far as is known without reading it again. An entry that is not
  /// listed may have been here and been lost: only the caller can know that it never was.
  virtual std::vector<OffsetRange> held(const SegmentId& segment) const = 0;
  /// The first held entry whose reach passes `pulse`.
  virtual std::optional<Offset> seek(const SegmentId& segment, Pulse pulse) const = 0;
  /// Gives up the entries before `end`. After a restart some may be held again, and all are if
  /// a note that was set before this call has been lost.
  virtual void trim(const SegmentId& segment, Offset end) = 0;

  /// Notes are saved in the background, and the last save may be lost.
  virtual void set_note(const std::string& key, Bytes value) = 0;
  /// Makes those that are set durable. A store that keeps none fails, from inside the call.
  virtual void sync_notes(const std::function<void(WriteStatus)>& done) {
    done(WriteStatus::kFailed);
  }
  virtual const std::map<std::string, Bytes>& notes() const = 0;

  virtual size_t unsynced_bytes() const = 0;
  virtual Space space() const = 0;
  virtual uint64_t used_bytes() const = 0;
  virtual uint64_t free_bytes() const = 0;
  /// Adds the disk's own problems and metrics to the log node's.
  virtual void add_to(Report& /*report*/) const {}
};

}  // namespace halvard::store
