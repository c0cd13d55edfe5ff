#pragma once

#include <functional>
#include <map>
#include <set>
#include <span>
#include <vector>

#include "model/racks/rack_rule.hpp"
#include "model/shares/stripe_layout.hpp"
#include "runtime/patience.hpp"
#include "runtime/peer_delays.hpp"

namespace halvard::pieces {

/// What one host has had to do with one piece.
struct Attempt {
  uint64_t signature = 0;
  bool refused = false;
  /// A relay that had the piece has passed it on to this host.
  bool passed_to = false;
  /// How often it was the relay itself.
  uint32_t relayed = 0;

  bool answered() const { return signature != 0 || refused; }
};
using Attempts = std::map<Address, Attempt>;

bool has_answered(const Attempts& attempts, const Address& host);

/// Each stripe's hosts, the quickest first. Delays count in steps of a little over a quick
/// keeper's, and the first stays first until it is a step worse than another.
class Ranking {
 public:
  Ranking(const PeerDelays& delays, const Patience& usual) : delays_(delays), usual_(usual) {}

  void set_layout(const Layout& layout);

  racks::Site site(const Address& host) const;
  /// The sites of the hosts that have given a receipt.
  std::vector<racks::Site> signers(const Attempts& attempts) const;
  /// Whether a piece is stored once hosts at these sites have signed for it.
  bool is_enough(std::span<const racks::Site> sites) const;

  /// Where a piece goes next, the relay first. The receipts that it needs are asked of the best
  /// hosts. A third copy is not waited for, so it goes to a keeper, however slow, unless that is
  /// behind: the node and the archiver beside it would have to fetch the piece otherwise. Before
  /// all that, each copy goes to a rack that has fewest, unless its hosts are behind or doubted.
  /// But no second copy goes where it would not be enough. `keepers` are this piece's.
  std::vector<Address> route(uint32_t stripe, std::span<const Address> keepers,
                             const Attempts& attempts,
                             const std::function<bool(const Address&)>& reachable);

  /// Whether it has owed a receipt for so long that more pieces would only queue for it.
  bool is_behind(const Address& host) const;
  /// A host that may not hear the source ranks last.
  void doubt(const Address& host) { doubted_.insert(host); }
  void trust(const Address& host) { doubted_.erase(host); }

 private:
  struct Host {
    Address address;
    racks::Site site;
    /// In the order of preference, where delays are equal.
    size_t place = 0;
    bool keeper = false;
    bool doubted = false;
    int64_t steps = 0;
  };

  Duration delay(const Address& host) const {
    return std::max(delays_.delay(host), delays_.owing_for(host));
  }
  Duration step() const;
  void sort(std::vector<Host>& hosts) const;

  const PeerDelays& delays_;
  const Patience& usual_;
  std::vector<std::vector<Host>> stripes_;
  size_t copies_ = kCopies;
  std::set<Address> keepers_;
  std::map<Address, racks::Site> sites_;
  racks::Rule rule_;
  std::set<Address> doubted_;
};

}  // namespace halvard::pieces
