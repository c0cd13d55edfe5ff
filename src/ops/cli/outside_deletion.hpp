#pragma once

#include <vector>

#include "ops/cli/deletion_sender.hpp"

namespace halvard::cli {

/// Deletes the events that are in no run.
class OutsideDeletion {
 public:
  /// Finds out what would go, and deletes nothing. Throws `Error` unless every run is known.
  OutsideDeletion(DeletionSession& session, DeletionSender& sender);

  void carry_out();

 private:
  void require_every_run();
  std::vector<archive::Deletion> orders_within(const deletion::Stretches& counted);
  void clear_backlogs();

  DeletionSession& session_;
  DeletionSender& sender_;
  /// These are as of when the order was given.
  PulseRange past_;
  deletion::Stretches counted_;
  /// Every run that begins before the end of either.
  std::vector<RunPlan> plans_;
};

}  // namespace halvard::cli
