#include "log/reader.hpp"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <deque>

#include "base/check.hpp"
#include "log/offers.hpp"
#include "log/slicing.hpp"
#include "log/sources.hpp"
#include "log/timing.hpp"
#include "runtime/hedge.hpp"

namespace halvard::log {
namespace {

/// Only the serving node, which needs credit, may offer entries further ahead than this.
constexpr uint64_t kMaxEntriesAhead = 256;

/// Hears from all of its stream's nodes what they have synced, and takes an entry once two have.
/// One node serves it, and a second sends copies of small entries, so with those no one node is
/// ever waited for. When a committed entry has not come, a hedge turns to another node. `Item` is
/// `Delivery` or `Entry`.
template <class Item>
class QuorumReader final : public Reader, Peers::Listener {
 public:
  QuorumReader(Peers& peers, ReadOptions options, std::function<void(Item)> on_entry)
      : Listener(peers, peers.env().random()),
        options_(std::move(options)),
        on_entry_(std::make_shared<std::function<void(Item)>>(std::move(on_entry))),
        sources_(peers, id(), options_, kVerbatim) {
    HALVARD_CHECK(well_formed(options_.slice));
    if (const auto* offset = std::get_if<Offset>(&options_.from)) next_ = *offset;
    supervise();
  }

  void set_paused(bool paused) override {
    if (std::exchange(paused_, paused) && !paused && !buffer_.empty()) {
      resume_ = env().after({}, [this] { deliver(); });
    }
  }

  void set_lazy(bool lazy) override {
    if (std::exchange(options_.lazy, lazy) == lazy) return;
    for (Source& source : sources_) source.copies.reset();
    if (serving_ != nullptr) serve_from(*serving_);
    supervise();
  }

 private:
  static constexpr bool kVerbatim = std::is_same_v<Item, Entry>;

  /// What the serving node has been asked, and has said.
  struct Turn {
    uint64_t number = 0;
    /// One past the last entry that it has sent.
    Offset sent;
    /// It has announced a batch that will take a while.
    bool announced = false;
    bool stopping = false;
    /// Its link's count of bytes when the present wait began, and whether it was pinged then.
    uint64_t bytes_before_wait = 0;
    bool pinged = false;
  };

  bool in_background() const { return kVerbatim || options_.background; }
  /// While seeking, any committed entry is one that is waited for.
  Offset next() const { return next_.value_or(Offset{}); }
  bool behind() const { return next() < committed_; }
  uint64_t lag() const { return behind() ? committed_ - next() : 0; }

  void on_reply(Peer& peer, Reply reply) override {
    Source* const source = sources_.find(peer);
    if (source == nullptr) return;
    if (const auto* missing = std::get_if<Missing>(&reply)) return on_missing(*source, *missing);
    if (auto* batch = std::get_if<Batch>(&reply)) on_batch(*source, std::move(*batch));
    if (auto* notice = std::get_if<Notice>(&reply)) on_notice(*source, std::move(*notice));
    take_offers();
    deliver();
  }

  void on_missing(Source& source, const Missing& missing) {
    if (&source != serving_ || missing.turn != turn_.number) return;
    // Another node's batch may have moved this reader on since it asked.
    const Lack lack = missing.offset == next_ ? missing.lack : Lack::kForNow;
    if (!turn_.stopping) sources_.note_missing(source, lack);
    serving_ = nullptr;
    find_server();
    // The next node gets a whole wait.
    if (serving_ != nullptr) hedge_.reset();
    supervise();
    if (serving_ == nullptr && sources_.gone()) report_gone();
  }

  void report_gone() {
    if (std::exchange(gone_reported_, true)) return;
    const std::string sentence = fmt::format(
        "{} of stream {} has left the log, and is not in the archive: it was deleted or lost.",
        next_ ? fmt::format("Entry {}", *next_)
              : fmt::format("Pulse {}", std::get<Pulse>(options_.from)),
        options_.stream);
    if (!options_.on_gone) return spdlog::error("{}", sentence);
    std::exchange(options_.on_gone, {})(sentence);
  }

  void on_link_change(Peer& peer) override {
    Source* const source = sources_.find(peer);
    if (source == nullptr) return;
    source->forget();
    if (serving_ == source) serving_ = nullptr;
    supervise();
  }

  void on_tick() override {
    if (serving_ == nullptr) sources_.forgive();
    sources_.review(serving_, behind() && buffer_.empty());
    ranked_ = assigned_ = false;
    supervise();
  }

  void on_notice(Source& source, Notice notice) {
    if (std::exchange(source.member, notice.member) != notice.member) assigned_ = false;
    if (!notice.nodes.empty()) sources_.learn(source, std::move(notice.nodes));
    if (notice.coming_bytes != 0 && &source == serving_) turn_.announced = true;
    note_progress_of(source, notice.end, notice.synced);
  }

  void note_progress_of(Source& source, Offset end, const Synced& synced) {
    const bool replaced = source.synced.epoch != synced.epoch;
    source.end = end;
    source.synced = synced;
    committed_ = std::max({committed_, end, sources_.committed_in(synced.epoch)});
    // What the serving node sent for the last writer may not have survived the takeover.
    if (replaced && &source == serving_ && turn_.sent > next()) serve_from(source);
  }

  // A node that was given up on may still be first with the next entry, and is then welcome.
  void on_batch(Source& source, Batch batch) {
    note_progress_of(source, batch.end, batch.synced);
    std::vector<Item>& items = items_of(batch);
    if (items.empty()) return;
    const bool current = &source == serving_ && batch.turn == turn_.number;
    if (batch.wants_credit && (current || (batch.turn == 0 && &source != serving_))) {
      source.credits_owed.push_back(items.back().offset + 1);
    }
    if (!next_ && batch.turn == 0) return;
    const Offset first = items.front().offset;
    if (!next_) {
      next_ = first;
      // Two nodes may seek to different offsets.
      if (!current && serving_ != nullptr) serve_from(*serving_);
    }
    if (current) {
      turn_.sent = items.back().offset + 1;
      turn_.announced = false;
    } else if (!buffer_.empty() || first > next() + kMaxEntriesAhead) {
      return;
    }
    for (Item& item : items) {
      const auto epoch = item.offset < batch.end ? std::nullopt : std::optional(batch.synced.epoch);
      if (item.offset >= next()) offers_.add(std::move(item), epoch);
    }
  }

  static std::vector<Item>& items_of(Batch& batch) {
    if constexpr (kVerbatim) {
      return batch.entries;
    } else {
      return batch.deliveries;
    }
  }

  void take_offers() {
    const Offset before = next();
    const auto committed_in = [this](Epoch epoch) { return sources_.committed_in(epoch); };
    while (std::optional<Item> item = offers_.take(next(), committed_in)) {
      buffer_.push_back(std::move(*item));
      ++*next_;
    }
    if (next() == before) return;
    sources_.note_progress();
    if (!behind()) on_caught_up();
    if (!hedge_) {
      patience_.observe({});
    } else if (next() >= awaited_ || lag() < lag_before_wait_) {
      // A node that keeps sending but trails its peers is late. One that is catching us up is not.
      hedge_->finish();
      hedge_.reset();
    }
  }

  // Nothing is on its way now, so it can go back to its own node. Faults then leave no imbalance.
  void on_caught_up() {
    turned_away_ = false;
    if (serving_ == nullptr || turn_.stopping || ranked_) return;
    Source* const best = sources_.best([](const Source& /*source*/) { return true; });
    ranked_ = best == serving_;
    if (!ranked_ && best->has() >= next()) serve_from(*best);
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
    for (Source& source : sources_) {
      auto& owed = source.credits_owed;
      for (; buffer_.empty() && !owed.empty() && owed.front() <= next(); owed.pop_front()) {
        source.peer->send(Credit{id(), &source == serving_ ? turn_.number : 0});
      }
    }
    supervise();
  }

  /// Makes sure that some node is serving, and that a hedge runs while entries are due.
  void supervise() {
    if (!buffer_.empty()) return hedge_.reset();
    find_server();
    if (hedge_ || !behind()) return;
    awaited_ = committed_;
    lag_before_wait_ = lag();
    begin_wait(false);
    hedge_.emplace(env(), patience_, peers().hedge_budget(),
                   Hedge::Work{.ask_another = [this] { on_late(); },
                               .unattended = [this] { return serving_ == nullptr; }});
  }

  void begin_wait(bool ping) {
    if (serving_ == nullptr) return;
    turn_.bytes_before_wait = serving_->peer->received_bytes();
    turn_.pinged = ping;
    if (ping) serving_->peer->send(Ping{});
  }

  void on_late() {
    serving_ != nullptr ? turn_away() : sources_.forgive();
    find_server();
  }

  // A silent node is left at once. One that is still sending is asked to stop first, so that a busy
  // network never carries the same bytes twice.
  void turn_away() {
    Source& late = *serving_;
    late.tried = true;
    // Another archiver would read its disk and send it all again, on a network that may be full.
    const bool keep_archiver = late.peer->archiver() && !sources_.stuck_long();
    if (!keep_archiver) peers().read_delays().failed(late.peer->address());
    Source* const other = candidate();
    if (other == nullptr || (keep_archiver && other->peer->archiver())) {
      if (sources_.stuck_long()) sources_.forgive();
      return begin_wait(false);
    }
    const bool silent = late.peer->received_bytes() == turn_.bytes_before_wait;
    // Where silence may only mean a busy disk or network, a ping tells.
    if (silent && (turn_.pinged || !(turn_.announced || turned_away_))) {
      turned_away_ = true;
      return serve_from(*other);
    }
    if (!silent && sources_.better(*other, late) && !std::exchange(turn_.stopping, true)) {
      late.peer->send(Stop{id(), turn_.number});
    }
    begin_wait(true);
  }

  /// Whom to ask next. It turns to the archivers if no log node is left.
  Source* candidate() {
    const auto fit = [this](const Source& source) {
      if (source.tried) return false;
      return source.peer->archiver() ? behind() : !behind() || source.has() > next();
    };
    if (behind() && sources_.best(fit) == nullptr) sources_.add_archivers();
    return sources_.best(fit);
  }

  void find_server() {
    if (Source* const best = serving_ == nullptr ? candidate() : nullptr) serve_from(*best);
    const auto watches = [this](const Source& source) {
      return &source != serving_ && !source.peer->archiver() && source.peer->connected();
    };
    const auto unasked = [&](const Source& source) { return watches(source) && !source.copies; };
    if (std::exchange(assigned_, true) && std::ranges::none_of(sources_, unasked)) return;
    const Source* const second = in_background() ? nullptr : sources_.best(watches);
    for (Source& source : sources_) {
      const bool copies = &source == second;
      if (!watches(source) || std::exchange(source.copies, copies) == copies) continue;
      Subscribe request = subscription();
      request.copies = copies;
      source.credits_owed.clear();
      source.peer->send(request);
    }
  }

  void serve_from(Source& source) {
    if (serving_ != nullptr && serving_ != &source && serving_->peer->archiver()) {
      serving_->peer->send(Unsubscribe{id()});
    }
    serving_ = &source;
    source.copies.reset();
    source.credits_owed.clear();
    assigned_ = false;
    turn_ = {.number = turn_.number + 1};
    begin_wait(false);
    Subscribe request = subscription();
    request.turn = turn_.number;
    request.from = next();
    if (!next_) request.seek = std::get<Pulse>(options_.from);
    source.peer->send(request);
  }

  Subscribe subscription() const {
    return {.id = id(),
            .stream = options_.stream,
            .lazy = options_.lazy,
            .slice = options_.slice,
            .verbatim = kVerbatim,
            .background = in_background()};
  }

  ReadOptions options_;
  /// Shared, like `life_`, because the callback may destroy the reader.
  std::shared_ptr<std::function<void(Item)>> on_entry_;
  std::shared_ptr<void> life_ = std::make_shared<bool>();
  Sources sources_;
  Source* serving_ = nullptr;
  Turn turn_;
  /// Whether the serving node, and the one that sends copies, have been chosen since the last tick.
  bool ranked_ = false;
  bool assigned_ = false;
  /// The offset after the last one taken. Nothing, until a node has found the first.
  std::optional<Offset> next_;
  Offset committed_;
  /// These two are bounded by the credit that the serving node has.
  Offers<Item> offers_;
  std::deque<Item> buffer_;
  bool paused_ = false;
  bool gone_reported_ = false;
  Pending resume_;

  Patience patience_{in_background() ? kRetryPause : kLeastWait, kLongestWait};
  std::optional<Hedge> hedge_;
  Offset awaited_;
  uint64_t lag_before_wait_ = 0;
  /// It has left a node without asking, and has not caught up since.
  bool turned_away_ = false;
};

}  // namespace

std::unique_ptr<Reader> make_reader(Peers& peers, ReadOptions options,
                                    std::function<void(Delivery)> on_entry) {
  return std::make_unique<QuorumReader<Delivery>>(peers, std::move(options), std::move(on_entry));
}

std::unique_ptr<Reader> make_verbatim_reader(Peers& peers, ReadOptions options,
                                             std::function<void(Entry)> on_entry) {
  return std::make_unique<QuorumReader<Entry>>(peers, std::move(options), std::move(on_entry));
}

}  // namespace halvard::log
