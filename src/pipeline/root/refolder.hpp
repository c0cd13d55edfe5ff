#pragma once

#include <list>
#include <map>
#include <set>

#include "pipeline/root/counts_check.hpp"
#include "pipeline/root/recent_summaries.hpp"
#include "pipeline/tree/gatherer.hpp"

namespace halvard::root {

/// Has the tree fold the bins of published frames again, when their root was lost before it saved
/// them. A commit names its window and shares, and a share's delta is a pure function of the log.
class Refolder {
 public:
  /// `lost` are the sources whose bins the body lacks, wholly or in part.
  using Done = std::function<void(Offset, const CommitBody&, const std::vector<SourceIndex>& lost)>;

  /// `unsaved` are the summaries that follow `frame_state`, which outlives this. `done` gets the
  /// body of each that has none, once and in any order. It may not destroy the refolder.
  Refolder(Context& context, const FrameState& frame_state, const std::vector<Summary>& unsaved,
           Done done);

  /// Stops waiting for that source in the windows of those pulses.
  void write_off(const WriteOff& order);
  void add_to(Report& report) const;

 private:
  struct Wanted {
    Commit commit;
    CommitBody body;
    /// Each is one share.
    std::set<ShareSet> lacking;
    std::vector<SourceIndex> lost;
  };
  /// Shares that are in just the same commits. The tree sums the shares of a subscription as it
  /// likes, so only then does every delta belong to one commit.
  struct Group {
    Group(tree::Level level, ShareSet shares) : set(std::move(shares)), peers(level) {}

    ShareSet set;
    /// By the first pulse of their windows.
    std::map<Pulse, Offset> commits;
    size_t shares_lacking = 0;
    tree::PeerGroup peers;
    std::optional<tree::Gatherer> gatherer;
  };

  void start();
  void subscribe_to_lacking();
  void subscribe(const ShareSet& set, const std::vector<Offset>& commits);
  void take(Group& group, tree::Delta delta);
  void finish_if_whole(Offset at);

  Context& context_;
  CountsCheck counts_check_;
  Done done_;
  Instant started_;
  std::map<Offset, Wanted> wanted_;
  std::list<Group> groups_;
  Pending closing_;
  Pending restarting_;
};

}  // namespace halvard::root
