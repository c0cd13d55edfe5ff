#pragma once

#include "storage/archive/directory.hpp"
#include "storage/archive/messages.hpp"

namespace halvard::archive {

/// Keeps one instrument's `Deletions` on the disk and carries them out, a chunk at a time so that
/// archiving goes on. It frees space before it needs any.
class Deleter {
 public:
  /// `streams` are those of the directory that have the instrument's events.
  Deleter(Env& env, std::shared_ptr<Directory> directory, std::string instrument,
          std::vector<std::string> streams);

  void add(const std::vector<Deletion>& deletions);
  /// Forgets those that end after `pulse`, which belong to another history.
  void forget_after(Pulse pulse);

  const Deletions& deletions() const { return deletions_; }
  uint64_t digest() const { return digest_; }
  /// While it is, holes in the streams may be its own.
  bool busy() const { return working_.waiting(); }
  DeleteReply progress() const { return {!busy(), freed_bytes_, failure_}; }

 private:
  struct Job;

  void on_change();
  void start();
  void step(const std::shared_ptr<Job>& job);

  Env& env_;
  std::shared_ptr<Directory> directory_;
  std::string instrument_;
  std::vector<std::string> streams_;
  Deletions deletions_;
  uint64_t digest_ = 0;
  uint64_t freed_bytes_ = 0;
  std::string failure_;
  Pending working_;
};

}  // namespace halvard::archive
