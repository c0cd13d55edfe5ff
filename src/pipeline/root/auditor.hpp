#pragma once

#include "pipeline/catalogue/importer.hpp"
#include "pipeline/catalogue/late_writer.hpp"
#include "pipeline/frames/follower.hpp"
#include "pipeline/root/appender.hpp"
#include "pipeline/tree/sum.hpp"
#include "pipeline/windows/context.hpp"
#include "runtime/role.hpp"

namespace halvard::root {

/// Asks the tree for a sum over every share of every source.
std::unique_ptr<tree::SumQuery> sum_all_shares(
    Context& context, tree::SumRequest request,
    std::function<void(std::optional<tree::SumReply>)> done);

/// Takes each finished run in turn: compares its totals with the workers' own, saves it in the
/// catalogue with the verdict, and then retires it from the frame state. Late events that come
/// after that are added to its record.
class Auditor {
 public:
  Auditor(Context& context, Appender& appender, const Follower& follower);

  /// Call it whenever the follower has applied a commit.
  void advance();
  void add_to(Report& report) const;

 private:
  void audit(const RunSummary& run);
  void save(const RunSummary& run);
  void retire(const RunSummary& run);
  void save_late();

  Context& context_;
  Appender& appender_;
  const Follower& follower_;
  catalogue::Editor editor_;
  catalogue::Importer importer_;
  /// The run whose turn it is, if any.
  RunId run_ = kNoRun;
  Instant progressed_at_;
  std::unique_ptr<tree::SumQuery> summing_;
  Pending step_;
  std::optional<catalogue::LateWriter> saving_late_;
  uint64_t audits_failed_ = 0;
};

}  // namespace halvard::root
