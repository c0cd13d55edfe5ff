#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>

#include "runtime/background_credit.hpp"
#include "storage/log/bearings.hpp"
#include "storage/log/chain_editor.hpp"
#include "storage/log/holder.hpp"
#include "storage/log/peers.hpp"

namespace halvard::log {

/// A log node's upkeep, which brings every committed entry back to three good copies. It keeps the
/// node's views fresh, fills its holes from its peers, rereads its disk to find damage, and gives
/// the place of a node that is lost for good to another.
class Repair final : Peers::Listener {
 public:
  Repair(Peers& peers, Holder& holder);

  /// How many entries that belong here are not here.
  uint64_t missing_entries(const std::string& stream) const;
  /// Whether it has learnt, since it started, how far its streams go. Until then it may lack more.
  bool knows_holes() const { return (listed_ || !etcd_answers()) && unheard_.empty(); }
  /// Whether all but one of the nodes that may commit have fallen silent.
  bool lacks_quorum(const Chain& chain) const;
  uint64_t repaired_entries() const { return repaired_entries_; }
  /// An election, or a start before etcd's, does not count as an outage.
  bool etcd_answers() const { return failed_polls_ < 3; }
  const Bearings& bearings() const { return bearings_; }

 private:
  struct Job {
    store::SegmentId segment;
    store::OffsetRange range;
    /// Those still to be asked, the next one last.
    std::vector<Peer*> sources;
    Peer* asked = nullptr;
  };

  void on_reply(Peer& peer, Reply reply) override;
  void on_link_change(Peer& peer) override;

  void tick();
  bool follows(const Chain& chain, const Address& node) const;
  void link_to_followers();
  void poll_etcd();
  void on_listed(const View& view);
  void restore_chains(const std::vector<MetaValue>& listed);
  void note_whom_to_hear();
  void ask_unheard();
  void hear(const Peer& peer, const View& view);
  void share_views();
  void request_step();
  /// Returns false if there is nothing to fetch.
  bool start_job();
  void ask_next();
  void store_all(const Fetched& fetched);
  void scrub(size_t budget_bytes);
  void replace_lost_nodes();
  bool replace_lost_nodes(Chain& chain);
  Ranges holes(const std::string& stream) const;

  Holder& holder_;
  Bearings bearings_{env()};
  /// The commit points at the last two ticks. Newer entries may still come from their writer.
  std::map<std::string, Offset> ripe_;
  std::map<std::string, Offset> ripening_;
  /// Whether etcd has said which streams there are.
  bool listed_ = false;
  /// Each of those streams, with each other node that has yet to say how far it goes.
  std::set<std::pair<std::string, Address>> unheard_;
  /// Where to look next, so that a hole that nobody can fill does not hold up the others.
  std::pair<std::string, Offset> cursor_;
  std::optional<Job> job_;
  Instant job_began_;
  size_t copies_unsynced_ = 0;
  Duration job_patience_;
  std::pair<store::SegmentId, Offset> scrubbed_;
  std::optional<ChainEditor> editor_;
  uint64_t ticks_ = 0;
  uint64_t repaired_entries_ = 0;
  uint64_t failed_polls_ = 0;
  Pending tick_;
  Pending poll_;
  std::vector<Pending> restoring_;
  /// A step may be megabytes, so it rests for at least as long as it worked.
  BackgroundCredit credit_{env(), 0.5, 0.5};
  /// One job, until its copies are synced.
  BackgroundCredit::Step step_;
  Pending next_source_;
  Pending scrub_;
};

}  // namespace halvard::log
