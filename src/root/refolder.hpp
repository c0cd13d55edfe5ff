#pragma once

#include <list>
#include <map>

#include "root/inspector.hpp"
#include "root/recent_summaries.hpp"
#include "tree/gatherer.hpp"

namespace halvard::root {

/// Has the tree fold the bins of published frames again, when their root was lost before it saved
/// them. A commit names its window and shares, and a share's delta is a pure function of the log.
class Refolder {
 public:
  /// `unsaved` are the summaries that follow `book`, which outlives this. `done` gets the body of
  /// each that has none, once and in any order. It may not destroy the refolder.
  Refolder(Context& context, const Book& book, const std::vector<Summary>& unsaved,
           std::function<void(Offset, const CommitBody&)> done);

  void add_to(Report& report) const;

 private:
  struct Wanted {
    Commit commit;
    CommitBody body;
    size_t shares_lacking = 0;
  };
  /// Shares that are in just the same commits. The tree sums the shares of a subscription as it
  /// likes, so only then does every delta belong to one commit.
  struct Group {
    explicit Group(tree::Level level) : peers(level) {}

    /// By the first pulse of their windows.
    std::map<Pulse, Offset> commits;
    size_t shares_lacking = 0;
    tree::PeerGroup peers;
    std::optional<tree::Gatherer> gatherer;
  };

  void start();
  void subscribe(const ShareSet& set, const std::vector<Offset>& commits);
  void take(Group& group, tree::Delta delta);

  Context& context_;
  Inspector inspector_;
  std::function<void(Offset, const CommitBody&)> done_;
  Instant started_;
  std::map<Offset, Wanted> wanted_;
  std::list<Group> groups_;
  Pending closing_;
  Pending restarting_;
};

}  // namespace halvard::root
