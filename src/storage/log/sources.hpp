#pragma once

#include <deque>
#include <functional>
#include <list>
#include <memory>
#include <optional>
#include <set>
#include <vector>

#include "runtime/durations.hpp"
#include "storage/log/peers.hpp"

namespace halvard::log {

/// A log node or an archiver, as one reader sees it.
struct Source {
  Peer* peer = nullptr;
  std::shared_ptr<void> link;
  /// Spreads a stream's readers over its replicas.
  size_t rank = 0;
  /// From its notices.
  bool member = false;
  Offset end;
  Synced synced;
  std::vector<Address> named;
  /// Whether it was last asked for copies or for notices. Nothing if for neither.
  std::optional<bool> copies;
  /// The ends of the batches for which it awaits credit.
  std::deque<Offset> credits_owed;
  /// It has failed to bring the next entry.
  bool tried = false;
  /// What an archiver has said of the next entry, since the log was known to have trimmed it.
  Lack lack = Lack::kForNow;

  /// How far it could serve.
  Offset has() const { return std::max(end, synced.end); }
  /// Its link has changed.
  void forget() { *this = {peer, link, rank, member, {}, {}, std::move(named)}; }
};

/// The few processes that one reader keeps in touch with: the three log nodes that its stream
/// prefers, and those that they name. While these are not enough it also has three scouts, which
/// move on through the other log nodes, and the archivers.
class Sources {
 public:
  /// `id` is the reader's, which is unsubscribed from each source that is let go.
  Sources(Peers& peers, uint64_t id, const ReadOptions& options, bool archiver);
  ~Sources();
  Sources(const Sources&) = delete;
  Sources& operator=(const Sources&) = delete;

  auto begin() { return sources_.begin(); }
  auto end() { return sources_.end(); }
  Source* find(const Peer& peer);
  bool better(const Source& one, const Source& other) const;
  /// The best of those that are connected and `fit`, or null.
  Source* best(const std::function<bool(const Source&)>& fit);
  /// Whether the log has trimmed the next entry, and an archiver has since said that it was
  /// deleted, or all that they lack it and one that it has gone on without it.
  bool gone() const;
  /// Which entries are gone with it.
  Gap gap() const { return deleted_.value_or(Gap{lost_until_}); }
  /// How far the entries that the writer of `epoch` wrote are known to be committed.
  Offset committed_in(Epoch epoch) const;
  /// Whether committed entries have not come for the longest wait.
  bool stuck_long() const { return kTick * stuck_ticks_ > kLongestWait; }

  void learn(Source& from, std::vector<Address> named);
  void add_archivers();
  void note_missing(Source& source, const Missing& missing);
  void note_progress();
  /// Lets all be tried again.
  void forgive();
  /// Call it on each tick. Only this lets sources go, and never the one that is `serving`.
  void review(const Source* serving, bool waiting);

 private:
  void follow_roster();
  size_t rank_of(const Peer& peer) const;
  void add(Peer& peer);
  /// For each archiver that this process has found silent, the next in the stream's order.
  void add_stand_ins();
  std::set<Address> slow() const;
  static bool better(const Source& one, const Source& other, const std::set<Address>& slow);
  bool may_have_archived(const Peer& peer) const;
  bool named(const Peer& peer) const;

  Peers& peers_;
  uint64_t id_;
  std::string stream_;
  /// It reads for its process's archive, which therefore lacks the entries.
  bool archiver_;
  uint64_t roster_changes_ = 0;
  std::vector<Peer*> preferred_;
  std::vector<Peer*> keepers_;
  /// The first `kLikelyArchivers` of the stream's `archiver_order`, once they are needed.
  std::vector<Peer*> archivers_;
  size_t home_;
  std::list<Source> sources_;
  /// What has been said of the next entry.
  bool trimmed_ = false;
  std::set<const Peer*> lacking_;
  std::optional<Gap> deleted_;
  Offset lost_until_ = Offset::max();
  /// Ticks for which committed entries have not come, and ticks spent scouting.
  int64_t stuck_ticks_ = 0;
  size_t scouting_ticks_ = 0;
};

}  // namespace halvard::log
