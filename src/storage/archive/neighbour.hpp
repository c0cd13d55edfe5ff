#pragma once

#include <span>

#include "compute/events/blocks.hpp"
#include "runtime/env.hpp"
#include "storage/archive/origin.hpp"
#include "storage/pieces/messages.hpp"

namespace halvard::archive {

/// As `Env::offload`, but work waits only for earlier work on the thread of the same name.
using OffloadIn = std::function<Pending(const std::string& thread, std::function<void()> work,
                                        std::function<void()> done)>;

/// Reads pieces from the files of the log node that shares an archiver's disk. This is the read by
/// which the archive knows that the disk has them, so each is checked against its name.
/// It is most of an archiver's work, and each instrument has a few threads for it.
class Neighbour {
 public:
  struct Found {
    Bytes blocks;
    events::BlockIndex index;
    Origin origin;
  };
  /// Gets nothing if the file is gone, or does not have that piece intact.
  using OnRead = std::function<void(std::optional<Found>)>;

  /// Without `offload_in`, all reads share the one background thread.
  Neighbour(Env& env, std::shared_ptr<store::FileSystem> files, LogBeside log,
            OffloadIn offload_in = {})
      : env_(env),
        files_(std::move(files)),
        log_(std::move(log)),
        offload_in_(std::move(offload_in)) {}

  /// Empty if there is no such log node.
  const Address& address() const { return log_.address; }
  /// The caller bounds the reads under way.
  Pending read(const pieces::Name& name, const store::Whereabouts& where, OnRead done);

 private:
  struct Read {
    pieces::Name name;
    store::Whereabouts where;
    std::optional<Found> found;
  };

  struct Line {
    /// The reads that have not begun, and what each is to call.
    std::vector<Read> waiting;
    std::vector<OnRead> callers;
    Pending reading;
  };

  static void read_all(store::FileSystem& files, const store::Path& directory,
                       std::span<Read> reads);
  static void read_together(store::FileSystem& files, const store::Path& directory,
                            std::span<Read> reads);
  void start(const std::string& thread);

  Env& env_;
  std::shared_ptr<store::FileSystem> files_;
  LogBeside log_;
  OffloadIn offload_in_;
  /// By thread.
  std::map<std::string, Line> lines_;
};

}  // namespace halvard::archive
