#pragma once

#include "pipeline/supply/follower.hpp"
#include "pipeline/tree/fold_stream.hpp"
#include "pipeline/tree/parent_services.hpp"
#include "pipeline/windows/context.hpp"
#include "runtime/new_links.hpp"
#include "runtime/role.hpp"

namespace halvard::tree {

/// Reads the log for whatever shares a parent asks for, has its workers fold them window by window,
/// and sums their deltas.
class Node : public Role {
 public:
  Node(Env& env, const Instrument& instrument, const log::Roster& roster, uint32_t index,
       size_t part_bytes = kWindowPartBytes,
       size_t least_nodes_to_follow = supply::kLeastNodesToFollow);
  Report report() const override;

  /// A draining node refuses all work, so its parents move its shares to other nodes.
  void set_draining(bool draining);

 private:
  void admit(std::unique_ptr<Link> link, const Message& first);

  Context context_;
  uint32_t index_;
  bool draining_ = false;
  supply::Neighbours neighbours_;
  supply::Follower follower_;
  Replayer replayer_;
  WorkerGroup worker_group_;
  FoldStreams streams_;
  ParentServices services_;
  NewLinks new_links_;
};

}  // namespace halvard::tree
