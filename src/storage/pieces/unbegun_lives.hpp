#pragma once

#include <map>

#include "storage/log/client.hpp"
#include "storage/pieces/journal.hpp"

namespace halvard::pieces {

/// Drops the pieces of lives that their stream has not begun, which it would never settle. They
/// come from a faulty sender, or from a future that a restore undid.
///
/// A source learns of its life only once the record that begins it is committed. So if a piece came
/// before a survey of the log, and the records up to the survey's bound are of earlier lives, no
/// source will ever list it.
class UnbegunLives {
 public:
  /// The references outlive it.
  UnbegunLives(Env& env, const log::Roster& roster, Journal& journal)
      : env_(env), roster_(roster), journal_(journal) {}

  /// No record before `records` is of a later life than `life`.
  void hear_archiver(const std::string& stripe, uint64_t life, Offset records);

 private:
  struct Check {
    /// `Journal::puts` when the survey began.
    uint64_t puts = 0;
    Offset records = Offset::max();
    std::shared_ptr<void> survey;
  };

  Env& env_;
  const log::Roster& roster_;
  Journal& journal_;
  std::unique_ptr<log::Client> log_;
  /// By stripe.
  std::map<std::string, Check> checks_;
};

}  // namespace halvard::pieces
