#include "storage/log/reader.hpp"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <deque>

#include "base/check.hpp"
#include "formats/log_slicing.hpp"
#include "storage/log/offers.hpp"
#include "storage/log/subscriptions.hpp"

namespace halvard::log {
namespace {

/// Hears from all of its stream's nodes what they have synced, and takes an entry, from whichever
/// sent it, once two have. `Item` is `Delivery` or `Entry`.
template <class Item>
class QuorumReader final : public Reader, Peers::Listener {
 public:
  QuorumReader(Peers& peers, ReadOptions options, std::function<void(Item)> on_entry,
               SharedDisk disk = {})
      : Listener(peers, peers.env().random()),
        on_entry_(std::make_shared<std::function<void(Item)>>(std::move(on_entry))),
        on_gone_(std::exchange(options.on_gone, {})),
        on_gap_(std::exchange(options.on_gap, {})),
        on_whereabouts_(std::move(disk.on_whereabouts)),
        subscriptions_(peers, id(), std::move(options), kVerbatim, std::move(disk.node),
                       [this] { return !buffer_.empty(); }) {
    HALVARD_CHECK(well_formed(subscriptions_.options().slice));
    subscriptions_.supervise();
  }

  void set_paused(bool paused) override {
    if (std::exchange(paused_, paused) && !paused && !buffer_.empty()) {
      resume_ = env().after({}, [this] { deliver(); });
    }
  }

  void set_lazy(bool lazy) override { subscriptions_.set_lazy(lazy); }

 private:
  static constexpr bool kVerbatim = std::is_same_v<Item, Entry>;

  void on_link_change(Peer& peer) override { subscriptions_.on_link_change(peer); }
  void on_tick() override { subscriptions_.on_tick(); }

  void on_reply(Peer& peer, Reply reply) override {
    Source* const source = subscriptions_.sources().find(peer);
    if (source == nullptr) return;
    if (const auto* missing = std::get_if<Missing>(&reply)) {
      if (subscriptions_.on_missing(*source, *missing)) report_gone();
      return;
    }
    if (auto* batch = std::get_if<Batch>(&reply)) on_batch(*source, std::move(*batch));
    if (auto* notice = std::get_if<Notice>(&reply)) {
      subscriptions_.on_notice(*source, std::move(*notice));
    }
    take_offers();
    deliver();
  }

  void report_gone() {
    // The sources are asked again once the entries before the gap are delivered.
    if (!buffer_.empty() || std::exchange(gone_reported_, true)) return;
    if (on_gap_) return std::exchange(on_gap_, {})(subscriptions_.sources().gap());
    const ReadOptions& options = subscriptions_.options();
    const std::string sentence = fmt::format(
        "{} of stream {} has left the log, and is not in the archive: it was deleted or lost.",
        subscriptions_.seeking() ? fmt::format("Pulse {}", std::get<Pulse>(options.from))
                                 : fmt::format("Entry {}", subscriptions_.next()),
        options.stream);
    if (!on_gone_) return spdlog::error("{}", sentence);
    std::exchange(on_gone_, {})(sentence);
  }

  void on_batch(Source& source, Batch batch) {
    std::vector<Item>& items = items_of(batch);
    if (items.empty() ||
        !subscriptions_.on_batch(source, batch, {items.front().offset, items.back().offset + 1})) {
      return;
    }
    for (const auto& [offset, where] : batch.whereabouts) {
      if (on_whereabouts_) on_whereabouts_(offset, where);
    }
    for (Item& item : items) {
      const auto epoch = item.offset < batch.end ? std::nullopt : std::optional(batch.synced.epoch);
      if (item.offset >= subscriptions_.next()) offers_.add(std::move(item), epoch);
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
    Offset next = subscriptions_.next();
    const auto committed_in = [this](Epoch epoch) {
      return subscriptions_.sources().committed_in(epoch);
    };
    for (; std::optional<Item> item = offers_.take(next, committed_in); ++next) {
      HALVARD_CHECK(item->offset == next);
      buffer_.push_back(std::move(*item));
    }
    subscriptions_.advance(next);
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
    subscriptions_.supervise();
  }

  /// Shared, like `life_`, because the callback may destroy the reader.
  std::shared_ptr<std::function<void(Item)>> on_entry_;
  std::shared_ptr<void> life_ = std::make_shared<bool>();
  std::function<void(const std::string&)> on_gone_;
  std::function<void(const Gap&)> on_gap_;
  std::function<void(Offset, const store::Whereabouts&)> on_whereabouts_;
  Subscriptions subscriptions_;
  /// These two are bounded by the credit that the serving node has.
  Offers<Item> offers_;
  std::deque<Item> buffer_;
  bool paused_ = false;
  bool gone_reported_ = false;
  Pending resume_;
};

}  // namespace

std::unique_ptr<Reader> make_reader(Peers& peers, ReadOptions options,
                                    std::function<void(Delivery)> on_entry) {
  return std::make_unique<QuorumReader<Delivery>>(peers, std::move(options), std::move(on_entry));
}

std::unique_ptr<Reader> make_verbatim_reader(Peers& peers, ReadOptions options,
                                             std::function<void(Entry)> on_entry, SharedDisk disk) {
  return std::make_unique<QuorumReader<Entry>>(peers, std::move(options), std::move(on_entry),
                                               std::move(disk));
}

}  // namespace halvard::log
