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
  /// The sums of so many runs, which together last at most so many windows, are asked for at once.
  /// A node then replays them in one pass. A pass for each short run would never catch up.
  static constexpr size_t kMaxRunsAsked = 32;
  static constexpr uint64_t kMaxWindowsAsked = 128;

  Auditor(Context& context, Appender& appender, const Follower& follower,
          catalogue::Editor& editor);

  /// Call it whenever the follower has applied a commit.
  void advance();
  /// Whether the catalogue is held up, and etcd does not answer this root.
  bool lacks_etcd() const { return lacks_etcd_; }
  void add_to(Report& report) const;

 private:
  struct Sum {
    /// Null once it is answered.
    std::unique_ptr<tree::SumQuery> query;
    std::optional<tree::SumReply> reply;
  };

  bool awaits_audit(const RunSummary& run) const;
  void ask_for_sum(const RunSummary& run);
  void audit(const RunSummary& run);
  void compare_if_summed();
  void save(const RunSummary& run);
  void retire(const RunSummary& run);
  void save_late();
  void watch_etcd();

  Context& context_;
  Appender& appender_;
  const Follower& follower_;
  catalogue::Editor& editor_;
  catalogue::Importer importer_;
  /// The run whose turn it is, if any.
  RunId run_ = kNoRun;
  Instant progressed_at_;
  /// That run, while it waits for its sum.
  std::optional<RunSummary> summing_;
  std::map<RunId, Sum> sums_;
  Pending step_;
  std::optional<catalogue::LateWriter> saving_late_;
  uint64_t audits_failed_ = 0;
  bool lacks_etcd_ = false;
  Pending watching_;
};

}  // namespace halvard::root
