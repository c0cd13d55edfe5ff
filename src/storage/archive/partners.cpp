#include "storage/archive/partners.hpp"

#include <algorithm>

namespace halvard::archive {
namespace {

/// Longer than a restart, and far shorter than the log takes to fill.
constexpr Duration kAwayAfter = 10s;
constexpr Duration kSearchPace = 1s;

}  // namespace

Partners::Partners(const Address& own, Succession succession, Instant now)
    : succession_(std::move(succession)), own_(succession_.rank_of(own).value()) {
  presume_planned(now);
}

// So a start brings no others in. Those that are called in search at once.
void Partners::presume_planned(Instant now) {
  started_ = searched_at_ = now;
  for (size_t rank = 0; rank < succession_.planned() && is_planned(); ++rank) worked_[rank] = now;
  review(now, Room::kPlenty, false);
}

void Partners::follow(Succession succession, Instant now) {
  const std::optional<size_t> own = succession.rank_of(succession_.address(own_));
  if (!own) return;
  own_ = *own;
  const Succession before = std::exchange(succession_, std::move(succession));
  for (auto& [archiver, heard] : heard_) heard.rank = succession_.rank_of(archiver);
  for (const auto& [former, when] : std::exchange(worked_, {})) {
    if (const auto rank = succession_.rank_of(before.address(former))) worked_[*rank] = when;
  }
  chosen_.clear();
  asked_.clear();
  for (size_t rank = 0; rank < succession_.planned(); ++rank) {
    if (before.rank_of(succession_.address(rank)) != rank) return presume_planned(now);
  }
}

void Partners::hear(Holding holding, Instant now) {
  const auto [heard, is_new] = heard_.try_emplace(holding.from);
  const std::optional<size_t> rank =
      is_new ? succession_.rank_of(holding.from) : heard->second.rank;
  if (holding.working && rank) worked_[*rank] = now;
  heard->second = {std::move(holding), now, rank};
}

const Holding* Partners::word_of(size_t rank) const {
  const auto heard = heard_.find(succession_.address(rank));
  return heard == heard_.end() ? nullptr : &heard->second.holding;
}

void Partners::review(Instant now, Room room, bool knows_log) {
  const auto long_ago = [now](Instant then) { return now - then > kAwayAfter; };
  std::erase_if(heard_, [&](const auto& one) { return long_ago(one.second.at); });
  std::erase_if(worked_, [&](const auto& one) { return long_ago(one.second); });
  waited_ = long_ago(started_);

  // It keeps trying though it fails or lags. The others then choose another as well.
  Succession::Able able{{own_, room}};
  for (const auto& [rank, when] : worked_) {
    const Holding* const word = word_of(rank);
    able.emplace(rank, word != nullptr ? word->room : Room::kPlenty);
  }
  const std::vector<size_t> chosen = succession_.choose(able);
  if (std::exchange(chosen_, chosen) != chosen) next_to_ask_ = 0;
  has_standby_ = chosen.size() > log::kArchiveCopies && able.at(chosen.back()) != Room::kNone;
  // Two that do not hear each other each need a partner, though a third hears both.
  const auto names_it = [this](const std::vector<Address>& takers) {
    return std::ranges::count(takers, succession_.address(own_)) > 0;
  };
  const auto counts_on_it = [&](const auto& one) { return names_it(one.second.holding.takers); };
  on_duty_ = !succession_.is_retired(own_) &&
             (names_it(counted_on()) || std::ranges::any_of(heard_, counts_on_it));

  if (now - searched_at_ < kSearchPace) return;
  searched_at_ = now;
  // If the log is away, further archivers would do no better.
  for (const auto& [archiver, heard] : heard_) {
    const Holding& word = heard.holding;
    if (heard.rank && word.rank && !word.knows_log && !knows_log)
      able.emplace(*heard.rank, word.room);
  }
  search(able);
}

bool Partners::would_be_chosen(size_t rank, Succession::Able able) const {
  const Holding* const word = word_of(rank);
  if (word != nullptr && word->unsound) return false;
  able.emplace(rank, word != nullptr ? word->room : Room::kPlenty);
  return std::ranges::count(succession_.choose(able), rank) > 0;
}

// It goes round, so that those which lack room are asked again, and keep it from none that has.
void Partners::search(const Succession::Able& able) {
  for (const auto& [archiver, heard] : heard_) {
    for (const Address& taker : heard.holding.takers) {
      if (const auto rank = succession_.rank_of(taker)) asked_.insert(*rank);
    }
  }
  std::erase_if(asked_, [&](size_t rank) { return !would_be_chosen(rank, able); });
  for (size_t left = succession_.size(); left > 0; --left) {
    const size_t rank = next_to_ask_++ % succession_.size();
    if (!able.contains(rank) && would_be_chosen(rank, able) && asked_.insert(rank).second) return;
  }
}

bool Partners::has_part() const {
  return is_planned() || on_duty_ || !waited_ || std::ranges::count(chosen_, own_) > 0;
}

std::vector<Address> Partners::takers() const {
  std::vector<Address> found;
  for (const size_t rank : chosen_) {
    if (found.size() < log::kArchiveCopies) found.push_back(succession_.address(rank));
  }
  return found;
}

std::vector<Address> Partners::counted_on() const {
  return is_planned() || waited_ ? takers() : std::vector<Address>();
}

bool Partners::heard_all() const {
  for (size_t rank = 0; rank < succession_.planned() && !waited_; ++rank) {
    if (rank != own_ && word_of(rank) == nullptr) return false;
  }
  return true;
}

bool Partners::settled() const {
  const auto checks = [](const auto& one) { return one.second.holding.checking; };
  return waited_ || (heard_all() && std::ranges::none_of(heard_, checks));
}

std::vector<Address> Partners::all_but(const std::function<bool(const Holding&)>& test) const {
  std::vector<Address> found;
  for (size_t rank = 0; rank < succession_.size(); ++rank) {
    const Holding* const word = word_of(rank);
    if (rank != own_ && (word == nullptr || !test(*word)))
      found.push_back(succession_.address(rank));
  }
  return found;
}

std::vector<std::pair<Address, bool>> Partners::audience(bool everyone) const {
  std::set<size_t> ranks = asked_;
  for (size_t rank = 0; rank < (everyone ? succession_.size() : succession_.planned()); ++rank) {
    ranks.insert(rank);
  }
  for (const auto& [archiver, heard] : heard_) {
    if (heard.rank && heard.holding.rank) ranks.insert(*heard.rank);
  }
  ranks.erase(own_);
  std::vector<std::pair<Address, bool>> all;
  all.reserve(ranks.size());
  for (const size_t rank : ranks) {
    // Only its answer shows whether it has room.
    all.emplace_back(succession_.address(rank), asked_.contains(rank) && word_of(rank) != nullptr);
  }
  return all;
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

CopyCount Partners::copies(const log::Ranges& own) const {
  CopyCount count(succession_.rule());
  if (!succession_.is_retired(own_)) count.add(succession_.site(own_), own);
  for (const auto& [archiver, heard] : heard_) {
    if (!heard.rank || heard.holding.unsound || succession_.is_retired(*heard.rank)) continue;
    count.add(succession_.site(*heard.rank), heard.holding.held);
  }
  return count;
}

// The first two holders of an entry never give it up. While hosts disagree on the facility file,
// each of two might take the other to come first, so the rank that each gives itself counts too.
log::Ranges Partners::surplus() const {
  if (succession_.is_resting(own_)) return {};
  CopyCount count(succession_.rule());
  for (const auto& [archiver, heard] : heard_) {
    const Holding& word = heard.holding;
    if (!heard.rank || !word.rank || word.unsound || succession_.is_retired(*heard.rank)) continue;
    if (std::max(*heard.rank, *word.rank) < own_)
      count.add(succession_.site(*heard.rank), word.held);
  }
  return count.safest();
}

}  // namespace halvard::archive
