#pragma once

#include "frames/follower.hpp"
#include "ingest/commands.hpp"
#include "root/appender.hpp"
#include "runtime/role.hpp"
#include "tree/sum.hpp"
#include "windows/context.hpp"

namespace halvard::root {

/// Sees runs through, beside the frames: stops one at its count preset, backfills histograms,
/// commits final totals, audits them against the workers' own, and catalogues the run.
/// Every step is decided from the book, so a new root carries on where the old one stopped.
class RunSteward {
 public:
  RunSteward(Context& context, Appender& appender, const Follower& follower);

  /// Call it whenever the follower has applied a commit.
  void advance();
  void add_to(Report& report) const;

 private:
  void enforce_presets();
  void backfill();
  void commit_backfill(const Backfill& order, tree::SumReply sum);
  void finish();
  void retire_next();
  void audit(const RunSummary& run);
  void catalogue(const RunSummary& run);
  void retire(const RunSummary& run);
  std::unique_ptr<tree::SumQuery> sum(tree::SumRequest request,
                                      std::function<void(std::optional<tree::SumReply>)> done);

  Context& context_;
  Appender& appender_;
  const Follower& follower_;
  std::unique_ptr<CommandClient> commands_;
  Pending stopping_;
  std::unique_ptr<tree::SumQuery> backfilling_;
  Pending finishing_;
  std::unique_ptr<tree::SumQuery> auditing_;
  /// The steps before and after a run's audit.
  Pending retiring_;
  uint64_t audits_failed_ = 0;
};

}  // namespace halvard::root
