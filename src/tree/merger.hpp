#pragma once

#include "runtime/lobby.hpp"
#include "runtime/role.hpp"
#include "tree/peer_group.hpp"
#include "tree/sessions.hpp"
#include "windows/context.hpp"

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
  Sessions sessions_;
  Lobby lobby_;
};

}  // namespace halvard::tree
