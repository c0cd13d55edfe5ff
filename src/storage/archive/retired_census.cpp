#include "storage/archive/retired_census.hpp"

#include <algorithm>

#include "storage/log/client.hpp"

namespace halvard::archive {

RetiredCensus::RetiredCensus(std::vector<const RetiredHolding*> holdings, const std::string& stream)
    : stream_(stream), holdings_(std::move(holdings)) {
  // Of three, the first may be the one that is backed up. Of more, each gets its share.
  if (holdings_.size() > log::kArchiveCopies + 1) {
    const uint64_t name = checksum(Bytes::copy_of(stream).span());
    std::ranges::sort(holdings_, {}, [name](const RetiredHolding* one) {
      return checksum(Bytes::copy_of(one->from).span(), name);
    });
  }
  log::Ranges any;
  for (const RetiredHolding* holding : holdings_) {
    any = log::in_either(any, held_by(*holding));
    log::Ranges& there = by_machine_[holding->machine];
    if (holding->counts) there = log::in_either(there, held_by(*holding));
  }
  log::Ranges once;
  log::Ranges twice;
  for (const auto& [machine, held] : by_machine_) {
    twice = log::in_either(twice, log::in_both(once, held));
    once = log::in_either(once, held);
  }
  scarce_ = log::without(any, twice);
}

log::Ranges RetiredCensus::held_by(const RetiredHolding& holding) const {
  const auto found = holding.held.find(stream_);
  return found == holding.held.end() ? log::Ranges() : found->second;
}

log::Ranges RetiredCensus::due_from(const Address& archiver) const {
  log::Ranges left = scarce_;
  for (const RetiredHolding* holding : holdings_) {
    if (!holding->counts || !holding->has_room) continue;
    log::Ranges due = log::without(left, by_machine_.at(holding->machine));
    if (holding->from == archiver) return due;
    left = log::without(left, due);
  }
  return {};
}

std::vector<Address> RetiredCensus::holders_of(Offset offset) const {
  std::vector<Address> holders;
  for (const RetiredHolding* holding : holdings_) {
    if (log::contains(held_by(*holding), offset)) holders.push_back(holding->from);
  }
  return holders;
}

}  // namespace halvard::archive
