#include "storage/archive/partners.hpp"

#include <algorithm>

namespace halvard::archive {
namespace {

constexpr Duration kSearchPace = 1s;

}  // namespace

Partners::Partners(const Address& own, Succession succession, Instant now)
    : succession_(std::move(succession)),
      own_(succession_.rank_of(own).value()),
      awake_since_(now) {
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
  safest_elsewhere_.reset();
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
  const Holding& before = heard->second.holding;
  if (holding.held != before.held || holding.unsound != before.unsound) safest_elsewhere_.reset();
  const bool hands_other = holding.hands != before.hands;
  heard->second = {std::move(holding), now, rank};
  if (hands_other) gather_handed();
}

const Holding* Partners::word_of(const Address& archiver) const {
  const auto heard = heard_.find(archiver);
  return heard == heard_.end() ? nullptr : &heard->second.holding;
}

void Partners::note_running(Instant now) {
  if (now - std::exchange(ran_at_, now).value_or(now) > kAwayAfter / 2)
    started_ = awake_since_ = now;
}

void Partners::review(Instant now, Room room, bool knows_log) {
  const auto long_ago = [now](Instant then) { return now - then > kAwayAfter; };
  if (std::erase_if(heard_, [&](const auto& one) { return long_ago(one.second.at); }) > 0) {
    safest_elsewhere_.reset();
    gather_handed();
  }
  std::erase_if(worked_, [&](const auto& one) { return long_ago(one.second); });
  waited_ = long_ago(started_);
  has_listened_ = long_ago(awake_since_);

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
  return is_planned() || on_duty_ || !waited_ || std::ranges::count(chosen_, own_) > 0 ||
         !handed().empty();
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

// So an heir that restarts does not wait afresh for a host that has been lost for a while.
bool Partners::is_excused(const Address& archiver) const {
  bool has_witness = false;
  for (const auto& [other, heard] : heard_) {
    if (!heard.holding.holders) continue;
    if (std::ranges::count(*heard.holding.holders, archiver) > 0) return false;
    has_witness = true;
  }
  return has_witness;
}

bool Partners::heard_all() const {
  const size_t expected = has_closed_term_ ? std::min(succession_.size(), log::kLikelyArchivers)
                                           : succession_.planned();
  for (size_t rank = 0; rank < expected && !waited_; ++rank) {
    if (rank != own_ && word_of(rank) == nullptr && !is_excused(succession_.address(rank)))
      return false;
  }
  return true;
}

std::optional<std::vector<Address>> Partners::holders() const {
  if (!waited_ || !has_closed_term_ || own_ >= log::kLikelyArchivers) return std::nullopt;
  std::vector<Address> found;
  for (const auto& [archiver, heard] : heard_) {
    if (!heard.holding.held.empty() || heard.holding.hides) found.push_back(archiver);
  }
  return found;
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

std::vector<std::pair<Address, bool>> Partners::audience(size_t first) const {
  std::set<size_t> ranks = asked_;
  for (size_t rank = 0; rank < std::clamp(first, succession_.planned(), succession_.size());
       ++rank) {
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

bool Partners::counts(const Heard& heard) const {
  return heard.rank && !heard.holding.unsound && !succession_.is_retired(*heard.rank);
}

void Partners::add_fills(std::map<Address, Fill>& fills) const {
  for (const auto& [archiver, heard] : heard_) {
    if (counts(heard)) fills[archiver] = heard.holding.fill;
  }
}

CopyCount Partners::copies(const log::Ranges& own, Offset from) const {
  const log::Ranges wanted{{from, Offset::max()}};
  CopyCount count(succession_.rule());
  if (!succession_.is_retired(own_)) count.add(succession_.site(own_), log::in_both(wanted, own));
  for (const auto& [archiver, heard] : heard_) {
    if (counts(heard))
      count.add(succession_.site(*heard.rank), log::in_both(wanted, heard.holding.held));
  }
  return count;
}

const log::Ranges& Partners::safest_elsewhere() const {
  if (!safest_elsewhere_) safest_elsewhere_ = copies({}).safest();
  return *safest_elsewhere_;
}

log::Ranges Partners::exposed(const log::Ranges& own) const {
  log::Ranges left = own;
  for (const auto& [archiver, heard] : heard_) {
    if (counts(heard) && succession_.are_safest(own_, *heard.rank))
      left = log::without(left, heard.holding.held);
  }
  return left.empty() ? left : log::without(left, safest_elsewhere());
}

std::map<size_t, log::Ranges> Partners::pairs_in(const log::Ranges& own) const {
  std::map<size_t, log::Ranges> pairs;
  log::Ranges seen;
  log::Ranges twice;
  for (const auto& [archiver, heard] : heard_) {
    if (!counts(heard)) continue;
    const log::Ranges& part = pairs[*heard.rank] = log::in_both(own, heard.holding.held);
    twice = log::in_either(twice, log::in_both(seen, part));
    seen = log::in_either(seen, part);
  }
  for (auto& [rank, part] : pairs) part = log::without(part, twice);
  std::erase_if(pairs, [](const auto& one) { return one.second.empty(); });
  return pairs;
}

// The first two holders of an entry never give it up. While hosts disagree on the facility file,
// each of two might take the other to come first, so the place that each gives itself counts too.
log::Ranges Partners::surplus(const log::Ranges& own) const {
  log::Ranges found;
  if (succession_.is_resting(own_) || own.empty()) return found;
  terms().split(log::in_both(own, safest_elsewhere()), [&](const log::Ranges& part) {
    const uint64_t term = terms().number_of(part.front().begin);
    CopyCount count(succession_.rule());
    for (const auto& [archiver, heard] : heard_) {
      const Holding& word = heard.holding;
      if (!counts(heard) || !word.rank || word.term_entries != terms().entries()) continue;
      if (std::max(succession_.precedence(*heard.rank, term), succession_.precedence(word, term)) <
              succession_.precedence(own_, term) ||
          planted(Bug::kDroppedOutOfTurn)) {
        count.add(succession_.site(*heard.rank), log::in_both(part, word.held));
      }
    }
    found = log::in_either(found, count.safest());
  });
  return found;
}

void Partners::gather_handed() {
  handed_.clear();
  for (const auto& [archiver, heard] : heard_)
    handed_ = log::in_either(handed_, heard.holding.hands);
}

log::Ranges Partners::mended() const {
  log::Ranges all;
  for (const auto& [archiver, heard] : heard_) {
    if (heard.holding.mends) all = log::in_either(all, heard.holding.held);
  }
  return all;
}

}  // namespace halvard::archive
