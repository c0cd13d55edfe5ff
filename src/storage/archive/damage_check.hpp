#pragma once

#include "storage/archive/directory.hpp"

namespace halvard::archive {

/// Reads the archive's entries in the files that the log node beside it has found damaged, which
/// the scrubber might take a week to reach. What fails to read leaves a hole for `Repair`.
class DamageCheck {
 public:
  DamageCheck(Env& env, std::shared_ptr<Directory> directory)
      : env_(env), directory_(std::move(directory)) {}

  /// The notes in a log node's directory, which may be none. Blocks, and does not throw.
  static std::vector<Path> list_notes(FileSystem& files, const Path& logs_directory);
  /// Call it with each list. It removes the notes when it is done.
  void hear(std::vector<Path> notes);
  bool has_notes() const { return has_notes_; }

 private:
  struct Job;

  void step(const std::shared_ptr<Job>& job);

  Env& env_;
  std::shared_ptr<Directory> directory_;
  bool has_notes_ = false;
  Pending step_;
};

}  // namespace halvard::archive
