#pragma once

#include <map>
#include <vector>

#include "ops/cli/deletion_session.hpp"
#include "storage/archive/messages.hpp"

namespace halvard::cli {

/// Has the archivers carry out one command's deletions, and records that they have.
class DeletionSender {
 public:
  explicit DeletionSender(DeletionSession& session)
      : session_(session), roster_(session.cluster.facility.roster()) {}

  bool an_archive_is_full();
  /// Ends the archivers' idleness.
  void wake_archivers() { ask(roster_.archivers, {}); }
  /// The deletions are of a run that the catalogue can take a note on.
  void note_in_catalogue() { has_record_ = true; }
  /// Adds the order by which the archivers go on with those of `pulses` that have passed, should
  /// the command end before the run has all its events.
  std::vector<archive::Deletion> with_standing(std::vector<archive::Deletion> orders,
                                               const PulseRanges& pulses);
  /// Throws `Error` unless it is done for each stream by some archiver. Those that are away learn
  /// of it from their partners.
  void carry_out(std::vector<archive::Deletion> deletions);
  double freed_mb() const { return freed_mb_; }

 private:
  using Replies = std::map<Address, archive::DeleteReply>;

  Replies ask(const std::vector<Address>& archivers,
              const std::vector<archive::Deletion>& deletions);
  void require_a_taker_of_each(const Replies& replies, const char* deed,
                               const std::string& outcome) const;

  DeletionSession& session_;
  log::Roster roster_;
  bool is_standing_ = false;
  /// Whether the history of orders has been told.
  bool in_history_ = false;
  bool has_record_ = false;
  double freed_mb_ = 0;
};

}  // namespace halvard::cli
