#include "log/reader.hpp"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <deque>

#include "base/check.hpp"
#include "log/slicing.hpp"
#include "log/sources.hpp"
#include "runtime/back_off.hpp"
#include "runtime/patience.hpp"

namespace halvard::log {
namespace {

/// Notices trail the entries, so that a node first serves its own readers. One node's are prompt.
/// The others' matter only when two nodes fail together, and come seldom.
constexpr uint16_t kPromptNoticeMs = 8;
constexpr uint16_t kSeldomNoticeMs = 400;
/// By then the window's frame is usually committed, and the disk has the most time until the next.
constexpr uint16_t kArchiverDelayMs = 20;
/// How long entries that are known to be committed may take before another node is asked. The wait
/// doubles with each node that is asked in vain.
constexpr Duration kLeastPatience = 20ms;
/// The archiver is in no hurry, and its batches are the largest.
constexpr Duration kLeastArchiverPatience = 200ms;
constexpr Duration kMostPatience = 1s;
/// Turning away cancels a read, so an overloaded log must be given long enough to finish one.
constexpr Duration kLongestWait = 8s;
/// A reader that has deserted one node, and not caught up since, deserts the next only after this
/// long a silence. TCP stalls for 200 ms over a lost packet.
constexpr Duration kLongSilence = 250ms;
constexpr int kMostStrikes = 9;
constexpr int kMostStrikesWithNoNode = 5;
/// What an announced batch is allowed on top: the pace of a busy gigabit network.
constexpr Duration kTimePerMegabyte = 20ms;

/// Takes entries from one node, and notices of the commit point from the stream's others. When the
/// notices run ahead of the entries for too long, it turns to another node. It deserts a silent one
/// at once. One that is still sending is asked to stop first, so that a busy network never carries
/// the same bytes twice. A node that lacks an entry says so at once. `Item` is `Delivery` or
/// `Entry`.
template <class Item>
class SwitchingReader final : public Reader, Peers::Listener {
 public:
  SwitchingReader(Peers& peers, ReadOptions options, std::function<void(Item)> on_entry)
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
    for (Source& source : sources_) source.notice_delay_ms.reset();
    if (serving_ != nullptr) serve_from(*serving_);
    supervise();
  }

 private:
  static constexpr bool kVerbatim = std::is_same_v<Item, Entry>;

  bool in_background() const { return kVerbatim || options_.background; }
  /// While seeking, any committed entry is one that is waited for.
  Offset next() const { return next_.value_or(Offset{}); }
  bool behind() const { return next() < committed_; }
  uint64_t lag() const { return behind() ? committed_ - next() : 0; }

  void on_reply(Peer& peer, Reply reply) override {
    Source* const source = sources_.find(peer);
    if (source == nullptr) return;
    if (auto* batch = std::get_if<Batch>(&reply)) {
      on_batch(*source, std::move(*batch));
      return;
    }
    if (auto* notice = std::get_if<Notice>(&reply)) on_notice(*source, std::move(*notice));
    const auto* missing = std::get_if<Missing>(&reply);
    if (missing != nullptr && source == serving_ && missing->turn == turn_) {
      // Another node's batch may have moved this reader on since it asked.
      const Lack lack = missing->offset == next_ ? missing->lack : Lack::kForNow;
      if (!stopping_) sources_.note_missing(*source, lack);
      serving_ = nullptr;
    }
    supervise();
    if (missing != nullptr && serving_ == nullptr && sources_.gone()) report_gone();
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
    source->end = {};
    source->tried = false;
    source->lack = Lack::kForNow;
    source->notice_delay_ms.reset();
    if (serving_ == source) serving_ = nullptr;
    supervise();
  }

  void on_tick() override {
    // Each newcomer that is asked restarts the deadline, so that alone might never do this.
    if (serving_ == nullptr) sources_.forgive();
    sources_.review(serving_, behind() && buffer_.empty());
    supervise();
  }

  void on_notice(Source& source, Notice notice) {
    source.end = notice.end;
    source.member = notice.member;
    if (!notice.nodes.empty()) sources_.learn(source, std::move(notice.nodes));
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
    source.end = std::max(source.end, batch.end);
    committed_ = std::max(committed_, batch.end);
    if (next_ != before) {
      // A node that keeps sending but trails its peers is late. One that is catching us up is not.
      if (!deadline_.waiting() || next() >= awaited_ || lag() < lag_before_wait_) {
        const Instant since = current ? waiting_since_ : first_waiting_since_;
        patience_.observe(deadline_.waiting() ? env().now() - since : Duration{});
        strikes_ = 0;
        deadline_.cancel();
      }
      sources_.note_progress();
    }
    // Two nodes may seek to different offsets.
    if (current && !items_of(batch).empty() && items_of(batch).back().offset >= next()) {
      serve_from(source);
    }
    deliver();
  }

  static std::vector<Item>& items_of(Batch& batch) {
    if constexpr (kVerbatim) {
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
    if (Source* const best = serving_ == nullptr ? candidate() : nullptr) serve_from(*best);
    if (!behind()) rest();
    ask_for_notices();
    if (deadline_.waiting() || (!behind() && serving_ != nullptr)) return;
    start_deadline({});
  }

  /// A reader that has caught up goes back to its own replica, so that faults leave no imbalance.
  void rest() {
    deserted_ = false;
    if (serving_ == nullptr || stopping_) return;
    Source* const best =
        sources_.best([this](const Source& source) { return source.end >= next(); });
    if (best != nullptr && sources_.better(*best, *serving_)) serve_from(*best);
  }

  void start_deadline(Duration extra) {
    const Duration limit = doubled(patience_.value() + extra, strikes_,
                                   serving_ != nullptr ? kLongestWait + extra : kMostPatience);
    awaited_ = committed_;
    lag_before_wait_ = lag();
    if (serving_ != nullptr) bytes_before_wait_ = serving_->peer->received_bytes();
    waiting_since_ = env().now();
    if (strikes_ == 0) first_waiting_since_ = waiting_since_;
    deadline_ = env().after(limit, [this] { on_deadline(); });
  }

  void on_deadline() {
    if (strikes_ < (serving_ != nullptr ? kMostStrikes : kMostStrikesWithNoNode)) ++strikes_;
    if (serving_ == nullptr) {
      sources_.forgive();
    } else if (behind()) {
      turn_away();
    }
    supervise();
  }

  void turn_away() {
    // Another archiver would read its disk and send it all again, on a network that may be full.
    // One that has gone silent loses its link sooner.
    const bool keep_archiver =
        serving_->peer->archiver() && env().now() - first_waiting_since_ < kLongestWait;
    serving_->tried = true;
    if (!keep_archiver) serving_->peer->late_at = env().now();
    Source* other = candidate();
    if (keep_archiver && other != nullptr && other->peer->archiver()) other = nullptr;
    const bool silent = serving_->peer->received_bytes() == bytes_before_wait_ &&
                        (!deserted_ || env().now() - waiting_since_ >= kLongSilence);
    if (other != nullptr && silent) {
      deserted_ = true;
      serve_from(*other);
    } else if (other != nullptr && sources_.better(*other, *serving_)) {
      if (!std::exchange(stopping_, true)) serving_->peer->send(Stop{id(), turn_});
    } else {
      for (Source& source : sources_) source.tried = &source == serving_;
    }
  }

  /// Whom to ask next. It turns to the archivers if no log node is left.
  Source* candidate() {
    const auto fit = [this](const Source& source) {
      if (source.tried) return false;
      return source.peer->archiver() ? behind() : !behind() || source.end > next();
    };
    if (behind() && sources_.best(fit) == nullptr) sources_.add_archivers();
    return sources_.best(fit);
  }

  void serve_from(Source& source) {
    if (serving_ != nullptr && serving_ != &source && serving_->peer->archiver()) {
      serving_->peer->send(Unsubscribe{id()});
    }
    serving_ = &source;
    stopping_ = false;
    source.notice_delay_ms.reset();
    credits_owed_ = 0;
    deadline_.cancel();
    Subscribe request = subscription(0);
    request.turn = ++turn_;
    request.from = next();
    request.slice = options_.slice;
    if (!next_) request.seek = std::get<Pulse>(options_.from);
    source.peer->send(request);
  }

  /// While in trouble, it wants to hear promptly from all.
  void ask_for_notices() {
    const auto watches = [this](const Source& source) {
      return &source != serving_ && !source.peer->archiver();
    };
    const bool troubled = serving_ == nullptr || strikes_ > 0;
    const Source* const second = sources_.best(watches);
    for (Source& source : sources_) {
      if (!watches(source)) continue;
      const uint16_t delay_ms = troubled || &source == second ? kPromptNoticeMs : kSeldomNoticeMs;
      if (std::exchange(source.notice_delay_ms, delay_ms) == delay_ms) continue;
      source.peer->send(subscription(delay_ms));
    }
  }

  Subscribe subscription(uint16_t delay_ms) const {
    return {.id = id(),
            .stream = options_.stream,
            .lazy = options_.lazy,
            .verbatim = kVerbatim,
            .delay_ms = static_cast<uint16_t>((in_background() ? kArchiverDelayMs : 0) + delay_ms)};
  }

  ReadOptions options_;
  /// Shared, like `life_`, because the callback may destroy the reader.
  std::shared_ptr<std::function<void(Item)>> on_entry_;
  std::shared_ptr<void> life_ = std::make_shared<bool>();
  Sources sources_;
  Source* serving_ = nullptr;
  uint64_t turn_ = 0;
  /// The serving node has been asked to end its turn.
  bool stopping_ = false;
  /// It has left a node without asking, and has not caught up since.
  bool deserted_ = false;
  /// The offset after the last one received. Nothing, until a node has found the first.
  std::optional<Offset> next_;
  Offset committed_;
  /// Bounded by the credit that the serving node has.
  std::deque<Item> buffer_;
  uint32_t credits_owed_ = 0;
  bool paused_ = false;
  bool gone_reported_ = false;
  Pending resume_;

  Patience patience_{in_background() ? kLeastArchiverPatience : kLeastPatience, kMostPatience};
  int strikes_ = 0;
  Offset awaited_;
  uint64_t lag_before_wait_ = 0;
  uint64_t bytes_before_wait_ = 0;
  /// For the serving node, and for the first that was asked.
  Instant waiting_since_;
  Instant first_waiting_since_;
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
