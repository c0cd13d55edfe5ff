#pragma once

#include <functional>
#include <memory>
#include <string>

#include "storage/log/client.hpp"
#include "storage/store/store.hpp"

namespace halvard::log {

/// Where an archive's store keeps a stream: committed entries only.
inline store::SegmentId archive_segment(const std::string& stream) {
  return {stream, Epoch{0}};
}

/// Gets consecutive entries from the start of the range that was asked for, and perhaps not all.
/// It gets none if the first is not there, and nothing if no answer came.
using OnFetched = std::function<void(std::optional<std::vector<Entry>>)>;

/// The log node on an archiver's disk, if there is one. It keeps a stream's large entries in files
/// of their own, and says where each lies before it is delivered.
struct SharedDisk {
  Address node;
  std::function<void(Offset, const store::Whereabouts&)> on_whereabouts;
};

/// The archiver's side of the log's protocol. It outlives the readers and calls that it makes, and
/// links only to the processes that its streams need.
class ArchivePort {
 public:
  virtual ~ArchivePort() = default;

  /// Like `Client::read`, but paced, and with each entry as its writer made it.
  virtual std::unique_ptr<Reader> follow(const std::string& stream, Offset from,
                                         std::function<void(Entry)> on_entry, SharedDisk disk) = 0;
  /// Lets the stream's log nodes trim the entries before `end`, and asks them what they keep. It
  /// needs no etcd. Call it about once a second, as a message may be lost.
  virtual void release(const std::string& stream, Offset end) = 0;
  /// The committed entries that the log keeps, as it last answered a `release`.
  virtual std::optional<store::OffsetRange> in_log(const std::string& stream) const = 0;
  /// Whether some live log node of the released streams has only its reserve left.
  virtual bool log_is_full() = 0;
  /// `range` lies within `in_log`.
  virtual Pending fetch_from_log(const std::string& stream, store::OffsetRange range,
                                 OnFetched done) = 0;

  virtual Pending fetch_from(const Address& archiver, const std::string& stream,
                             store::OffsetRange range, OnFetched done) = 0;
  /// It arrives at the other's `on_other`, unless the link is not up.
  virtual void send(const Address& archiver, const Packet& packet) = 0;

  /// Serves the store's `archive_segment`s to the readers on a link that the archiver accepted.
  virtual void accept(std::unique_ptr<Link> link) = 0;

  /// Takes a message of another protocol from such a link. False closes the link.
  std::function<bool(Link&, const Message&)> on_other;
  /// As `ServedStreams::filling`.
  std::function<bool(const std::string& stream)> is_filling;
};

std::unique_ptr<ArchivePort> make_archive_port(Env& env, store::Store& archive, Roster roster);

}  // namespace halvard::log
