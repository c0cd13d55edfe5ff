#pragma once

#include "pipeline/tree/parent_services.hpp"
#include "pipeline/tree/peer_group.hpp"
#include "pipeline/windows/context.hpp"
#include "runtime/new_links.hpp"
#include "runtime/role.hpp"

namespace halvard::tree {

/// Sums the nodes' deltas for whatever shares a root asks for.
class Merger : public Role {
 public:
  Merger(Env& env, const Instrument& instrument, const log::Roster& roster, uint32_t index);
  Report report() const override;

 private:
  Context context_;
  uint32_t index_;
  PeerGroup peers_;
  ParentServices services_;
  NewLinks new_links_;
};

}  // namespace halvard::tree
