#pragma once

#include <deque>
#include <list>
#include <set>

#include "pipeline/supply/messages.hpp"

namespace halvard::supply {

/// Reads one source for all the shares of a machine, and sends each node its own. It goes as fast
/// as the quickest node that has work, so none holds up another.
class Feed {
 public:
  /// So many are kept for a node that asks a little late, and one may ask that much early.
  static constexpr size_t kNearWindows = 8;
  /// A node is left behind once this much waits for it.
  static constexpr uint64_t kMaxKeptWeight = uint64_t{256} << 20;

  /// `on_idle` is called when the last node has gone, and may destroy this.
  Feed(Context& context, ShareSet set, Pulse from, std::function<void()> on_idle);
  Feed(const Feed&) = delete;
  Feed& operator=(const Feed&) = delete;

  bool has_shares(const ShareSet& set) const {
    return std::ranges::includes(set_.shares, set.shares);
  }
  bool is_far_behind(Pulse pulse) const;
  /// It has the request's shares.
  void add(std::unique_ptr<Link> link, const Follow& request);
  /// Call it just before another feed takes this one's place.
  void leave_all_behind();
  size_t nodes() const { return takers_.size(); }

 private:
  struct Kept {
    /// Without its `shares`.
    CutWindow window;
    std::vector<ShareCut> shares;
    std::shared_ptr<const Settings> settings;
    uint64_t weight = 0;
  };

  struct Taker {
    bool has_room() const { return owed_weight < 4 * Taken::kStep; }

    std::unique_ptr<Link> link;
    /// Where its shares are among the feed's.
    std::vector<size_t> shares;
    Pulse from;
    /// The number of the next one to send it.
    uint64_t next = 0;
    uint64_t owed_weight = 0;
    std::optional<uint64_t> settings_version;
    Share first_share;
    bool may_postpone = false;
    std::vector<CutWindow> postponed;
    /// When it last said what it has taken.
    Instant taken_at;
  };

  uint64_t end() const { return first_ + kept_.size(); }
  bool is_wanted();
  void pump();
  static void send_postponed(Taker& taker);
  void send_kept(Taker& taker);
  void wake_for_audit();
  void forget_oldest();
  void drop(const Taker& taker);

  Context& context_;
  ShareSet set_;
  /// No window that begins here or later has come out, whole or in part.
  Pulse unbegun_;
  std::function<void()> on_idle_;
  /// Windows and their parts, numbered from `first_`.
  std::deque<Kept> kept_;
  uint64_t first_ = 0;
  uint64_t kept_weight_ = 0;
  /// That of the last whole window.
  uint32_t width_ = UINT32_MAX;
  /// Those that it has not reached.
  std::set<Pulse> run_ends_;
  std::list<Taker> takers_;
  Pending idling_;
  Pending waiting_for_busy_;
  Assembler assembler_;
};

}  // namespace halvard::supply
