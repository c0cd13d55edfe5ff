#pragma once

#include <span>

#include "runtime/env.hpp"
#include "storage/archive/origin.hpp"
#include "storage/pieces/messages.hpp"

namespace halvard::archive {

/// Reads pieces from the files of the log node that shares an archiver's disk. This is the read by
/// which the archive knows that the disk has them, so each is checked against its name.
class Neighbour {
 public:
  struct Found {
    Bytes blocks;
    Origin origin;
  };
  /// Gets nothing if the file is gone, or does not have that piece intact.
  using OnRead = std::function<void(std::optional<Found>)>;

  Neighbour(Env& env, std::shared_ptr<store::FileSystem> files, LogBeside log)
      : env_(env), files_(std::move(files)), log_(std::move(log)) {}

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

  static void read_together(store::FileSystem& files, const store::Path& directory,
                            std::span<Read> reads);
  void start();

  Env& env_;
  std::shared_ptr<store::FileSystem> files_;
  LogBeside log_;
  /// Those that have not begun, and what each is to call.
  std::vector<Read> waiting_;
  std::vector<OnRead> callers_;
  Pending reading_;
};

}  // namespace halvard::archive
