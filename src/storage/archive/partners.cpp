#include "storage/archive/partners.hpp"

#include <algorithm>
#include <set>

namespace halvard::archive {
namespace {

/// Longer than a restart, and far shorter than the log takes to fill.
constexpr Duration kAwayAfter = 10s;

}  // namespace

Partners::Partners(Address own, std::vector<Address> archivers, Instant now)
    : own_(std::move(own)), archivers_(std::move(archivers)), started_(now) {
  for (const Address& archiver : archivers_) {
    if (is_keeper(archiver)) worked_[archiver] = now;
  }
}

bool Partners::is_keeper(const Address& archiver) const {
  const auto place = std::ranges::find(archivers_, archiver);
  return place != archivers_.end() &&
         static_cast<size_t>(place - archivers_.begin()) < log::kArchiveCopies;
}

void Partners::hear(Holding holding, Instant now) {
  if (holding.working && is_keeper(holding.from)) worked_[holding.from] = now;
  Heard& heard = heard_[holding.from];
  heard = {std::move(holding), now};
}

void Partners::review(Instant now) {
  const auto long_ago = [now](Instant then) { return now - then > kAwayAfter; };
  std::erase_if(heard_, [&](const auto& one) { return long_ago(one.second.at); });
  waited_ = long_ago(started_);
  standing_in_ =
      !is_keeper() && std::ranges::count(archivers_, own_) > 0 &&
      std::ranges::any_of(worked_, [&](const auto& one) { return long_ago(one.second); });
}

bool Partners::heard_all() const {
  return waited_ || std::ranges::all_of(archivers_, [this](const Address& archiver) {
           return archiver == own_ || heard_.contains(archiver);
         });
}

bool Partners::all_shown() const {
  return std::ranges::all_of(archivers_, [this](const Address& archiver) {
    const auto heard = heard_.find(archiver);
    return archiver == own_ || (heard != heard_.end() && !heard->second.holding.checking);
  });
}

bool Partners::hears_keepers(Instant now) const {
  return std::ranges::all_of(worked_, [&](const auto& keeper) {
    const auto heard = heard_.find(keeper.first);
    return keeper.first == own_ ||
           (heard != heard_.end() && now - heard->second.at < kAwayAfter / 4);
  });
}

std::vector<Address> Partners::audience() const {
  std::set<Address> all(archivers_.begin(), archivers_.end());
  for (const auto& [archiver, heard] : heard_) all.insert(archiver);
  all.erase(own_);
  return {all.begin(), all.end()};
}

std::optional<Address> Partners::holder_of(Offset offset, uint64_t choice) const {
  std::vector<Address> holders;
  for (const auto& [archiver, heard] : heard_) {
    if (log::contains(heard.holding.held, offset)) holders.push_back(archiver);
  }
  if (holders.empty()) return std::nullopt;
  const auto unsound = [this](const Address& holder) { return heard_.at(holder).holding.unsound; };
  if (!std::ranges::all_of(holders, unsound)) std::erase_if(holders, unsound);
  return holders[choice % holders.size()];
}

log::Ranges Partners::held_by_any() const {
  log::Ranges any;
  for (const auto& [archiver, heard] : heard_) any = log::in_either(any, heard.holding.held);
  return any;
}

// Only the stream's own archivers are known to be on different machines.
log::Ranges Partners::held_twice(const log::Ranges& own) const {
  log::Ranges once;
  log::Ranges twice;
  for (const Address& archiver : archivers_) {
    const auto heard = heard_.find(archiver);
    if (archiver != own_ && (heard == heard_.end() || heard->second.holding.unsound)) continue;
    const log::Ranges& held = archiver == own_ ? own : heard->second.holding.held;
    twice = log::in_either(twice, log::in_both(once, held));
    once = log::in_either(once, held);
  }
  return twice;
}

// While hosts disagree on the facility file, each of two might otherwise leave it to the other.
log::Ranges Partners::held_by_both_keepers() const {
  if (worked_.size() < log::kArchiveCopies) return {};
  log::Ranges both{{Offset{}, Offset::max()}};
  for (const auto& [keeper, when] : worked_) {
    const auto heard = heard_.find(keeper);
    if (heard == heard_.end() || !heard->second.holding.keeps || heard->second.holding.unsound) {
      return {};
    }
    both = log::in_both(both, heard->second.holding.held);
  }
  return both;
}

}  // namespace halvard::archive
