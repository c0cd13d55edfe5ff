#include "storage/archive/evener.hpp"

#include <algorithm>

namespace halvard::archive {
namespace {

/// After a look that finds nothing to do, it rests this long, and this many times as long as the
/// look took.
constexpr Duration kLeastEveningRest = 2s;
constexpr int kRestsPerLook = 100;
constexpr Duration kMostEveningRest = 60s;
/// A term with less than this part of the archive's bytes, as one that has expired, stays.
constexpr uint64_t kNegligiblePart = 100'000;

}  // namespace

bool Evener::is_at_rest() const {
  return std::ranges::none_of(keepers_, [](const auto& one) { return one.second.is_moving(); });
}

void Evener::advance() {
  if (!weighing_.waiting() && context_.env.now() >= next_at_ && is_at_rest()) weigh_terms();
}

void Evener::weigh_terms() {
  const Instant began = context_.env.now();
  next_at_ = began + kLeastEveningRest;
  const auto terms = std::make_shared<std::vector<Weighed>>();
  for (const auto& [name, keeper] : keepers_) {
    const Stream& stream = keeper.stream();
    if (!keeper.giver().mends()) continue;
    stream.partners.terms().split(log::in_both(stream.files.held(), stream.closed()),
                                  [&](log::Ranges entries) {
                                    terms->push_back({stream.name, std::move(entries)});
                                  });
  }
  if (terms->empty()) return;
  // A large archive has some hundred thousand chunks.
  weighing_ = context_.env.offload(
      [terms, directory = context_.directory] {
        for (Weighed& term : *terms) {
          term.bytes = directory->streams.now()
                           .at(term.stream)
                           ->bytes_in({term.entries.front().begin, term.entries.back().end});
        }
      },
      [this, terms, began] {
        const Instant now = context_.env.now();
        const Duration rest =
            std::clamp(kRestsPerLook * (now - began), kLeastEveningRest, kMostEveningRest);
        next_at_ = is_at_rest() && choose(*terms) ? now : now + rest;
      });
}

bool Evener::choose(const std::vector<Weighed>& terms) {
  const Fill own = context_.fill;
  std::vector<Parcel> parcels;
  std::map<Address, Fill> fills;
  size_t archivers = 0;
  for (const auto& [name, entries, bytes] : terms) {
    const auto keeper = keepers_.find(name);
    if (keeper != keepers_.end() && bytes > own.used_bytes / kNegligiblePart)
      keeper->second.giver().add_parcels(entries, bytes, parcels);
  }
  for (const auto& [name, keeper] : keepers_) {
    keeper.stream().partners.add_fills(fills);
    archivers = keeper.stream().partners.succession().size();
  }
  Fill others;
  for (const auto& [archiver, fill] : fills) {
    others = {others.used_bytes + fill.used_bytes, others.size_bytes + fill.size_bytes};
  }
  std::optional<HandOver> order =
      choose_hand_over(own, others, most_shared_part(archivers), parcels);
  if (!order) return false;
  handed_on_entries_ += log::size_of(order->entries);
  Giver& giver = keepers_.at(order->stream).giver();
  giver.give(std::move(*order));
  return true;
}

}  // namespace halvard::archive
