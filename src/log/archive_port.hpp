#pragma once

#include <functional>
#include <memory>
#include <string>

#include "log/client.hpp"
#include "store/store.hpp"

namespace halvard::log {

/// Where an archive's store keeps a stream: committed entries only, from offset 0, with no gaps.
inline store::SegmentId archive_segment(const std::string& stream) {
  return {stream, Epoch{0}};
}

/// The archiver's side of the log's protocol. It outlives the readers that it makes.
class ArchivePort {
 public:
  virtual ~ArchivePort() = default;

  /// Like `Client::read`, but lazy, and with each entry as its writer made it.
  virtual std::unique_ptr<Reader> follow(const std::string& stream, Offset from,
                                         std::function<void(Entry)> on_entry) = 0;
  /// Lets the log nodes trim the entries before `end`, which the archive holds durably. Each call
  /// costs a swap in etcd, which is retried until it succeeds, so call it every few seconds.
  virtual void release(const std::string& stream, Offset end) = 0;
  /// Whether some live log node has only its reserve left.
  virtual bool log_is_full() = 0;
  /// Serves the store's `archive_segment`s to the readers on a link that the archiver accepted.
  virtual void accept(std::unique_ptr<Link> link) = 0;
};

std::unique_ptr<ArchivePort> make_archive_port(Env& env, store::Store& archive, Roster roster);

}  // namespace halvard::log
