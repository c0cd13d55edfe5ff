#pragma once

#include "pipeline/supply/feed.hpp"
#include "pipeline/supply/neighbours.hpp"
#include "runtime/role.hpp"

namespace halvard::supply {

/// Reads the log for the nodes of this machine that ask, with one feed for each source and for
/// each stand-in. Every node has one, and it does nothing until it is asked. Nothing in it needs to
/// survive.
class Follower {
 public:
  Follower(Context& context, Neighbours& neighbours) : context_(context), neighbours_(neighbours) {}

  /// Closes the link if it cannot serve the request.
  void admit(std::unique_ptr<Link> link, const Follow& request);
  void add_to(Report& report) const;

 private:
  Context& context_;
  Neighbours& neighbours_;
  /// By source and count of shares, and a stand-in's by its shares too.
  std::map<ShareSet, Feed> feeds_;
};

}  // namespace halvard::supply
