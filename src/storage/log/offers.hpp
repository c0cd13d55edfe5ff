#pragma once

#include <map>
#include <optional>

#include "storage/log/messages.hpp"

namespace halvard::log {

/// The entries that a reader has been sent and has not taken yet. Some came before they were known
/// to be committed, and a takeover may yet put others in their place. `Item` has an `offset`.
template <class Item>
class Offers {
 public:
  /// `epoch` is its writer's. It is nothing if the sender knew the entry to be committed.
  void add(Item item, std::optional<Epoch> epoch) {
    const Offset offset = item.offset;
    const auto held = offers_.find(offset);
    if (held == offers_.end() || (held->second.epoch && (!epoch || epoch > held->second.epoch))) {
      offers_[offset] = {std::move(item), epoch};
    }
  }

  /// The entry at `offset`, if it is here and committed. `committed_in` says how far an epoch's
  /// entries are. Nothing before `offset` may be added later.
  template <class CommittedIn>
  std::optional<Item> take(Offset offset, const CommittedIn& committed_in) {
    const auto held = offers_.find(offset);
    if (held == offers_.end()) return std::nullopt;
    if (held->second.epoch && committed_in(*held->second.epoch) <= offset) return std::nullopt;
    return std::move(offers_.extract(held).mapped().item);
  }

 private:
  struct Offer {
    Item item;
    std::optional<Epoch> epoch;
  };

  std::map<Offset, Offer> offers_;
};

}  // namespace halvard::log
