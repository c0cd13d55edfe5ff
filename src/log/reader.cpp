#include "log/reader.hpp"

#include <algorithm>
#include <deque>
#include <tuple>

#include "base/check.hpp"
#include "log/placement.hpp"
#include "log/slicing.hpp"
#include "runtime/back_off.hpp"
#include "runtime/patience.hpp"

namespace halvard::log {
namespace {

/// How long a node that was late, or lacked an entry, is passed over.
constexpr Duration kShunFor = 3s;
/// How long entries that are known to be committed may take before another node is asked. The wait
/// doubles with each node that is asked in vain.
constexpr Duration kLeastPatience = 25ms;
constexpr Duration kMostPatience = 1s;
/// Turning away cancels a read, so an overloaded log must be given long enough to finish one.
constexpr Duration kLongestWait = 8s;
constexpr int kMostStrikes = 9;
constexpr int kMostStrikesWithNoNode = 5;
/// What an announced batch is allowed on top: the pace of a busy gigabit network.
constexpr Duration kTimePerMegabyte = 20ms;

/// Takes entries from one node, and notices of the commit point from all the others. When the
/// notices run ahead of the entries for too long, it turns to another node. It needs no chain: a
/// node that lacks an entry says so at once. `Item` is `Delivery` or `Entry`.
template <class Item>
class SwitchingReader final : public Reader, Peers::Listener {
 public:
  SwitchingReader(Peers& peers, ReadOptions options, std::function<void(Item)> on_entry)
      : Listener(peers, peers.env().random()),
        options_(std::move(options)),
        on_entry_(std::make_shared<std::function<void(Item)>>(std::move(on_entry))) {
    HALVARD_CHECK(well_formed(options_.slice));
    if (const auto* offset = std::get_if<Offset>(&options_.from)) next_ = *offset;
    const uint64_t seed = spread(options_.stream, spread(env().address()));
    const std::vector<Address> preferred = preferred_nodes(peers.roster(), options_.stream);
    for (Peer& peer : peers.all()) {
      const auto place = std::ranges::find(preferred, peer.address()) - preferred.begin();
      sources_.push_back({.peer = &peer,
                          .rank = spread(peer.address(), seed),
                          .member = std::cmp_less(place, kCopies) && !peer.archiver()});
    }
    choose();
    for (Source& source : sources_) {
      if (&source != serving_) watch(source);
    }
  }

  ~SwitchingReader() override {
    const Packet packet = Packet::of(Unsubscribe{id()});
    for (Source& source : sources_) source.peer->send_packet(packet);
  }

  SwitchingReader(const SwitchingReader&) = delete;
  SwitchingReader& operator=(const SwitchingReader&) = delete;

  void set_paused(bool paused) override {
    if (std::exchange(paused_, paused) && !paused && !buffer_.empty()) {
      resume_ = env().after({}, [this] { deliver(); });
    }
  }

  void set_lazy(bool lazy) override {
    if (std::exchange(options_.lazy, lazy) == lazy) return;
    for (Source& source : sources_) &source == serving_ ? serve_from(source) : watch(source);
    supervise();
  }

 private:
  struct Source {
    Peer* peer = nullptr;
    /// Spreads a stream's readers over its replicas.
    uint64_t rank = 0;
    bool member = false;
    /// From its last notice.
    Offset end;
    /// It has failed to bring the next entry.
    bool tried = false;
    std::optional<Instant> lacked_at;
  };

  /// While seeking, any committed entry is one that is waited for.
  Offset next() const { return next_.value_or(Offset{}); }
  bool behind() const { return next() < committed_; }

  void on_reply(Peer& peer, Reply reply) override {
    Source& source = sources_[peer.index()];
    if (auto* batch = std::get_if<Batch>(&reply)) {
      on_batch(source, std::move(*batch));
      return;
    }
    if (const auto* notice = std::get_if<Notice>(&reply)) on_notice(source, *notice);
    if (const auto* missing = std::get_if<Missing>(&reply); missing && missing->turn == turn_) {
      source.tried = true;
      source.lacked_at = env().now();
      serving_ = nullptr;
    }
    supervise();
  }

  void on_link_change(Peer& peer) override {
    Source& source = sources_[peer.index()];
    source.end = {};
    source.tried = false;
    if (serving_ == &source) serving_ = nullptr;
    watch(source);
    supervise();
  }

  // A reader that has caught up goes back to its own replica, so that faults leave no imbalance.
  void on_notice(Source& source, const Notice& notice) {
    source.end = notice.end;
    source.member = notice.member;
    const bool at_rest = serving_ != nullptr && !behind() && buffer_.empty();
    if (at_rest && source.end >= next() && order(source) < order(*serving_)) serve_from(source);
    committed_ = std::max(committed_, notice.end);
    if (notice.coming_bytes != 0 && &source == serving_) {
      const auto megabytes =
          static_cast<int64_t>(std::min(notice.coming_bytes, kMaxMessageBytes) >> 20);
      start_deadline(megabytes * kTimePerMegabyte);
    }
  }

  // A node that was given up on may still be first with the next entry, and is then welcome.
  void on_batch(Source& source, Batch batch) {
    const bool current = &source == serving_ && batch.turn == turn_;
    if (!current && !buffer_.empty()) return;
    const std::optional<Offset> before = next_;
    for (Item& item : items_of(batch)) {
      if (next_ && item.offset != *next_) continue;
      next_ = item.offset + 1;
      buffer_.push_back(std::move(item));
    }
    if (current && batch.wants_credit) ++credits_owed_;
    if (next_ != before) {
      // A node that keeps sending but trails its peers is late. One that is catching us up is not.
      if (next() >= awaited_ || next() < batch.end) {
        patience_.observe(deadline_.waiting() ? env().now() - waiting_since_ : Duration{});
        strikes_ = 0;
        deadline_.cancel();
      }
      for (Source& other : sources_) other.tried = false;
    }
    // Two nodes may seek to different offsets.
    if (current && !items_of(batch).empty() && items_of(batch).back().offset >= next()) {
      serve_from(source);
    }
    source.end = std::max(source.end, batch.end);
    committed_ = std::max(committed_, batch.end);
    deliver();
  }

  static std::vector<Item>& items_of(Batch& batch) {
    if constexpr (std::is_same_v<Item, Entry>) {
      return batch.entries;
    } else {
      return batch.deliveries;
    }
  }

  void deliver() {
    const std::weak_ptr<void> alive = life_;
    const auto on_entry = on_entry_;
    while (!paused_ && !buffer_.empty()) {
      Item item = std::move(buffer_.front());
      buffer_.pop_front();
      (*on_entry)(std::move(item));
      if (alive.expired()) return;
    }
    for (; buffer_.empty() && credits_owed_ > 0; --credits_owed_) {
      if (serving_ != nullptr) serving_->peer->send(Credit{id(), turn_});
    }
    supervise();
  }

  /// Makes sure that some node is serving, and that a deadline runs while entries are due.
  void supervise() {
    if (!buffer_.empty()) {
      deadline_.cancel();
      return;
    }
    if (serving_ == nullptr) choose();
    if (deadline_.waiting() || (!behind() && serving_ != nullptr)) return;
    start_deadline({});
  }

  void start_deadline(Duration extra) {
    const Duration limit = doubled(patience_.value() + extra, strikes_,
                                   serving_ != nullptr ? kLongestWait + extra : kMostPatience);
    awaited_ = committed_;
    waiting_since_ = env().now();
    deadline_ = env().after(limit, [this] { on_deadline(); });
  }

  void on_deadline() {
    if (strikes_ < (serving_ != nullptr ? kMostStrikes : kMostStrikesWithNoNode)) ++strikes_;
    if (serving_ == nullptr) {
      for (Source& source : sources_) source.tried = false;
    } else if (behind()) {
      serving_->tried = true;
      serving_->peer->late_at = env().now();
      if (!choose()) {
        for (Source& source : sources_) source.tried = &source == serving_;
      }
    }
    supervise();
  }

  /// Lower is better.
  auto order(const Source& source) const {
    const auto lately = [&](std::optional<Instant> at) {
      return at && env().now() < *at + kShunFor;
    };
    return std::tuple(source.peer->archiver(), lately(source.peer->late_at), !source.member,
                      lately(source.lacked_at), source.rank);
  }

  bool choose() {
    Source* best = nullptr;
    for (Source& source : sources_) {
      if (source.tried || !source.peer->connected()) continue;
      const bool may_have_it =
          source.peer->archiver() ? behind() : !behind() || source.end > next();
      if (may_have_it && (best == nullptr || order(source) < order(*best))) best = &source;
    }
    if (best != nullptr) {
      serve_from(*best);
    } else if (behind()) {
      peers().dial_archivers();
    }
    return best != nullptr;
  }

  void serve_from(Source& source) {
    if (serving_ != nullptr && serving_ != &source) watch(*serving_);
    serving_ = &source;
    credits_owed_ = 0;
    deadline_.cancel();
    Subscribe request{.id = id(),
                      .stream = options_.stream,
                      .lazy = options_.lazy,
                      .turn = ++turn_,
                      .from = next(),
                      .slice = options_.slice,
                      .verbatim = std::is_same_v<Item, Entry>};
    if (!next_) request.seek = std::get<Pulse>(options_.from);
    source.peer->send(request);
  }

  void watch(Source& source) {
    if (source.peer->archiver()) {
      source.peer->send(Unsubscribe{id()});
    } else {
      source.peer->send(Subscribe{.id = id(),
                                  .stream = options_.stream,
                                  .lazy = options_.lazy,
                                  .verbatim = std::is_same_v<Item, Entry>});
    }
  }

  ReadOptions options_;
  /// Shared, like `life_`, because the callback may destroy the reader.
  std::shared_ptr<std::function<void(Item)>> on_entry_;
  std::shared_ptr<void> life_ = std::make_shared<bool>();
  std::vector<Source> sources_;
  Source* serving_ = nullptr;
  uint64_t turn_ = 0;
  /// The offset after the last one received. Nothing, until a node has found the first.
  std::optional<Offset> next_;
  Offset committed_;
  /// Bounded by the credit that the serving node has.
  std::deque<Item> buffer_;
  uint32_t credits_owed_ = 0;
  bool paused_ = false;
  Pending resume_;

  Patience patience_{kLeastPatience, kMostPatience};
  int strikes_ = 0;
  Offset awaited_;
  Instant waiting_since_;
  Pending deadline_;
};

}  // namespace

std::unique_ptr<Reader> make_reader(Peers& peers, ReadOptions options,
                                    std::function<void(Delivery)> on_entry) {
  return std::make_unique<SwitchingReader<Delivery>>(peers, std::move(options),
                                                     std::move(on_entry));
}

std::unique_ptr<Reader> make_verbatim_reader(Peers& peers, ReadOptions options,
                                             std::function<void(Entry)> on_entry) {
  return std::make_unique<SwitchingReader<Entry>>(peers, std::move(options), std::move(on_entry));
}

}  // namespace halvard::log
