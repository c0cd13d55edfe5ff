#pragma once

#include <functional>
#include <optional>
#include <set>

#include "storage/log/chain_editor.hpp"
#include "storage/log/peers.hpp"
#include "storage/log/recovery_rule.hpp"

namespace halvard::log {

/// Takes a stream from its last writer: claims it in etcd, fences the open segment, finds that
/// segment's end, and brings its tail to two nodes. The caller then seals it there.
class Takeover {
 public:
  struct Result {
    Offset end;
    std::optional<Entry> last;
  };
  /// Gets nothing if another writer has claimed the stream since. It may destroy the takeover.
  using Done = std::function<void(std::optional<Result>)>;

  /// It gives way to any claim after `latest_displaced`.
  Takeover(Peers& peers, ChainEditor& editor, uint64_t owner, Epoch latest_displaced, Done done);

  void on_reply(Peer& peer, Reply reply);
  void on_link_change(Peer& peer);
  std::string trouble() const;

 private:
  enum class Phase { kAsking, kClaiming, kFindingEnd, kFetchingLast };

  void enter(Phase phase);
  void ask_all();
  void ask(Peer& peer);
  void ask_again();
  void claim_if_ready();
  void on_fetched(const Peer& peer, Fetched fetched);
  void find_end();
  void copy(const std::vector<Entry>& entries);
  void finish(std::optional<Result> result);

  const Chain& chain() const { return editor_.chain(); }

  Peers& peers_;
  ChainEditor& editor_;
  uint64_t owner_;
  Epoch latest_displaced_;
  Done done_;
  Phase phase_ = Phase::kAsking;
  /// The witnesses that have answered.
  std::set<uint64_t> described_;
  bool etcd_asked_ = false;
  Answers answers_;
  /// Every entry before this is committed, or now has two witnesses.
  Offset end_;
  /// The entries before this have been asked for, or are on their way to a second node.
  Offset copying_until_;
  Duration patience_{};
  Pending retry_;
};

}  // namespace halvard::log
