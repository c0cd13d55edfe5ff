#pragma once

#include "archive/marks.hpp"
#include "archive/vault.hpp"

namespace halvard::archive {

/// Does this archiver's part of one instrument's `Deletion`s, a chunk at a time so that archiving
/// goes on. A restarted archiver finds the order still open, and does the rest.
class Shredder {
 public:
  Shredder(Env& env, std::shared_ptr<Vault> vault, const Instrument& instrument)
      : env_(env), vault_(std::move(vault)), instrument_(instrument) {}

  /// Takes the value of its `deletion_key`, which may be stale or already under way.
  void consider(const MetaValue& order);

 private:
  struct Job;

  void step(const std::shared_ptr<Job>& job);
  void finish(Job& job, const std::string& error);

  Env& env_;
  std::shared_ptr<Vault> vault_;
  const Instrument& instrument_;
  int64_t answered_revision_ = 0;
  Pending working_;
};

}  // namespace halvard::archive
