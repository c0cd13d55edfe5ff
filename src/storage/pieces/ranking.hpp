#pragma once

#include <functional>
#include <map>
#include <set>
#include <vector>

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

size_t receipts(const Attempts& attempts);
bool has_answered(const Attempts& attempts, const Address& host);

/// Each stripe's hosts, the quickest first. Delays count in steps of a little over a quick
/// keeper's, and the first stays first until it is a step worse than another.
class Ranking {
 public:
  Ranking(const PeerDelays& delays, const Patience& usual) : delays_(delays), usual_(usual) {}

  void set_layout(const Layout& layout);

  /// Where a piece goes next, the relay first. The receipts that it needs are asked of the best
  /// hosts. The last copy is not waited for, so it goes to a keeper, however slow, unless that is
  /// behind: the node and the archiver beside it would have to fetch the piece otherwise. Before
  /// all that, each copy goes to a rack that has fewest, unless its hosts are behind or doubted.
  std::vector<Address> route(uint32_t stripe, const Attempts& attempts,
                             const std::function<bool(const Address&)>& reachable);

  /// Whether it has owed a receipt for so long that more pieces would only queue for it.
  bool is_behind(const Address& host) const;
  /// A host that may not hear the source ranks last.
  void doubt(const Address& host) { doubted_.insert(host); }
  void trust(const Address& host) { doubted_.erase(host); }

 private:
  struct Host {
    Address address;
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
  size_t sharing_a_rack(const Address& host, const std::vector<Address>& others) const;
  void sort(std::vector<Host>& hosts) const;

  const PeerDelays& delays_;
  const Patience& usual_;
  std::vector<std::vector<Host>> stripes_;
  std::set<Address> keepers_;
  std::map<Address, uint64_t> racks_;
  std::set<Address> doubted_;
};

}  // namespace halvard::pieces
