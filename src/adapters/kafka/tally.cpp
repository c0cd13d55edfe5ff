#include "adapters/kafka/tally.hpp"

#include <algorithm>
#include <ranges>
#include <utility>

namespace halvard::kafka {
namespace {

/// A producer that does not count gives all its messages 0 or 1, and two of those may be alike.
constexpr int64_t kMostUncountedId = 1;
/// After so many lives of one message each, it has stopped counting, and is not just crashing.
constexpr int64_t kMostSameIds = 16;

/// Any id can then be added to and subtracted from.
int64_t bounded(int64_t id) {
  return std::max<int64_t>(id, 0) % (int64_t{1} << 62);
}

}  // namespace

void Reach::add(int64_t time_ns) {
  sure_ns = std::max(sure_ns, std::min(last_ns, time_ns));
  last_ns = std::max(last_ns, time_ns);
}

void Reach::add(const Reach& other) {
  add(other.last_ns);
  sure_ns = std::max(sure_ns, other.sure_ns);
}

Tally::Verdict Tally::add(int64_t id, int64_t time_ns, const Terms& terms) {
  counts_ = !ignores_ids_ && (counts_ || terms.is_stated);
  if (!ignores_ids_ && headers_ == kUnknown) learn_from_headers(bounded(id));
  const Verdict verdict = ignores_ids_ ? kNew : judge(bounded(id), time_ns, terms);
  if (verdict != kNew) return verdict;
  absorb_blanks();
  heard_.add(time_ns);
  first_ns_ = first_ns_ == 0 ? time_ns : std::min(first_ns_, time_ns);
  return kNew;
}

std::pair<Tally::Position, int64_t> Tally::locate(int64_t id, int64_t time_ns) {
  const auto later = std::ranges::lower_bound(stretches_, time_ns, {}, &Stretch::life_ns);
  if (stretches_.empty()) return {later, 0};
  const int64_t life_ns = (later == stretches_.begin() ? later : std::prev(later))->life_ns;
  const auto key_of = [](const Stretch& one) { return std::pair(one.life_ns, one.first_id); };
  return {std::ranges::upper_bound(stretches_, std::pair(life_ns, id), {}, key_of), life_ns};
}

/// | the id is                | and its time is                       | so it          |
/// | in a stretch             | among that stretch's times            | is a repeat    |
/// | in a stretch             | after every message                   | begins a life  |
/// | in a stretch             | any other                             | is in doubt    |
/// | before a stretch         | after every message, and too late for | begins a life  |
/// |                          | that stretch by the disorder          |                |
/// | anywhere else            | any                                   | is new         |
Tally::Verdict Tally::judge(int64_t id, int64_t time_ns, const Terms& terms) {
  if (!counts_ && id <= kMostUncountedId) {
    add_uncounted(time_ns);
    return kNew;
  }
  const auto [next, life_ns] = locate(id, time_ns);
  const Stretch* own = next == stretches_.begin() ? nullptr : &*std::prev(next);
  if (own != nullptr && (own->life_ns != life_ns || id >= own->end_id)) own = nullptr;
  if (own != nullptr && own->first_ns <= time_ns && time_ns <= own->reach.last_ns) return kRepeat;
  const bool is_lower = own != nullptr || (next != stretches_.end() && next->life_ns == life_ns &&
                                           time_ns > next->first_ns + terms.disorder_ns);
  if (is_lower && time_ns > heard_.last_ns) {
    const Stretch& last = stretches_.back();
    const bool is_same = last.first_id == id && last.end_id == id + 1;
    const Verdict verdict =
        insert(stretches_.end(), {heard_.last_ns, id, id + 1, time_ns, {time_ns}}, terms);
    if (verdict == kNew) same_ids_ = is_same ? same_ids_ + 1 : 0;
    if (!terms.is_stated && same_ids_ >= kMostSameIds) counts_ = false;
    return verdict;
  }
  if (own != nullptr || time_ns <= forgotten_ns_) return kInDoubt;
  return insert(next, {life_ns, id, id + 1, time_ns, {time_ns}}, terms);
}

/// It may yet prove to be the first of a count.
void Tally::add_uncounted(int64_t time_ns) {
  if (stretches_.empty() || stretches_.back().end_id > kMostUncountedId + 1) {
    stretches_.push_back({heard_.last_ns, 0, 0, time_ns, {}, true});
  }
  Stretch& stretch = stretches_.back();
  stretch.first_id = 0;
  stretch.end_id = kMostUncountedId + 1;
  stretch.first_ns = std::min(stretch.first_ns, time_ns);
  stretch.reach.add(time_ns);
}

void Tally::join(Stretch& one, const Stretch& other) {
  one.first_id = std::min(one.first_id, other.first_id);
  one.end_id = std::max(one.end_id, other.end_id);
  one.first_ns = std::min(one.first_ns, other.first_ns);
  one.reach.add(other.reach);
  counts_ = true;
}

Tally::Verdict Tally::insert(Position next, Stretch stretch, const Terms& terms) {
  const auto touch = [](const Stretch& one, const Stretch& other) {
    return one.life_ns == other.life_ns && one.end_id == other.first_id;
  };
  const bool touches_next = next != stretches_.end() && touch(stretch, *next);
  if (next != stretches_.begin() && touch(*std::prev(next), stretch)) {
    join(*std::prev(next), stretch);
    if (touches_next) {
      join(*std::prev(next), *next);
      stretches_.erase(next);
    }
    return kNew;
  }
  if (touches_next) {
    join(*next, stretch);
    return kNew;
  }
  const bool is_last = next == stretches_.end();
  if (counts_ && is_last && stretches_.size() >= terms.room && !stretches_[1].is_settled)
    return kNoRoom;
  stretch.is_settled = next == stretches_.begin() || (!is_last && next->is_settled);
  if (next == stretches_.begin() && !is_last) next->is_settled = false;
  stretches_.insert(next, stretch);
  forget(terms.room);
  return kNew;
}

void Tally::forget(size_t room) {
  while (stretches_.size() > room && (stretches_[1].is_settled || !counts_)) {
    forgotten_ns_ = std::max(forgotten_ns_, stretches_[0].reach.last_ns);
    stretches_.erase(stretches_.begin());
    stretches_[0].is_settled = true;
  }
}

void Tally::extend(int64_t id, int64_t first_ns, int64_t time_ns) {
  heard_.add(time_ns);
  const auto [next, life_ns] = locate(bounded(id), first_ns);
  if (next != stretches_.begin() && bounded(id) < std::prev(next)->end_id)
    std::prev(next)->reach.add(time_ns);
}

void Tally::add_blank(int64_t id) {
  id = bounded(id);
  if (!ignores_ids_ && (counts_ || id > kMostUncountedId)) blanks_.try_emplace(id, Blanks{id + 1});
}

void Tally::keep_blanks(size_t ranges, int64_t until_ns) {
  for (auto one = blanks_.begin(); one != blanks_.end(); ++one) {
    Blanks& own = one->second;
    for (auto next = std::next(one); next != blanks_.end() && next->first <= own.end_id;) {
      own = {std::max(own.end_id, next->second.end_id), own.until_ns};
      next = blanks_.erase(next);
    }
    if (own.until_ns == INT64_MAX) own.until_ns = until_ns;
  }
  absorb_blanks();
  while (blanks_.size() > ranges) blanks_.erase(std::prev(blanks_.end()));
}

/// They only fill holes of the last life, so they never make a later message a repeat. One that
/// came before a message with a lower id was sent is of another life.
void Tally::absorb_blanks() {
  for (auto blank = blanks_.begin(); blank != blanks_.end() && !stretches_.empty();) {
    const auto next = locate(blank->first, INT64_MAX).first;
    const bool has_own =
        next != stretches_.begin() && std::prev(next)->life_ns == stretches_.back().life_ns;
    if (has_own && std::prev(next)->reach.last_ns <= blank->second.until_ns) {
      Stretch& own = *std::prev(next);
      if (next == stretches_.end() && blank->first >= own.end_id) return;
      if (blank->first > own.end_id) {
        ++blank;
        continue;
      }
      if (next != stretches_.end()) own.end_id = std::max(own.end_id, blank->second.end_id);
      if (next != stretches_.end() && own.end_id >= next->first_id) {
        join(own, *next);
        stretches_.erase(next);
      }
    }
    blank = blanks_.erase(blank);
  }
}

/// They share the count if their ids exactly fill what the events' leave out, and if no id has been
/// seen on both before that.
void Tally::learn_from_headers(int64_t id) {
  if (first_header_ <= id && id < end_header_) {
    headers_ = kCountApart;
  } else if (id == end_header_ && !stretches_.empty() &&
             stretches_.back().end_id == first_header_) {
    headers_ = kShareTheCount;
    stretches_.back().end_id = id;
  }
}

void Tally::add_header(int64_t id, int64_t time_ns, const Terms& terms) {
  id = bounded(id);
  // Or the events' ids exactly fill what theirs leave out.
  if (headers_ == kUnknown && !stretches_.empty() && end_header_ > kMostUncountedId &&
      stretches_.back().first_id == end_header_ && stretches_.back().end_id == id) {
    headers_ = kShareTheCount;
  }
  if (headers_ == kShareTheCount) {
    // It is saved whatever the verdict, so it cannot wait for room, and may leave a hole.
    std::ignore = add(id, time_ns, terms);
  } else if (headers_ == kUnknown && id > kMostUncountedId) {
    if (!stretches_.empty() && stretches_.back().first_id <= id && id < stretches_.back().end_id)
      headers_ = kCountApart;
    if (first_header_ <= id && id < end_header_) return;
    if (id != end_header_) first_header_ = id;
    end_header_ = id + 1;
  }
}

void Tally::ignore_ids() {
  ignores_ids_ = true;
  counts_ = false;
  stretches_.clear();
  blanks_.clear();
}

std::vector<Hole> Tally::settle(int64_t passed_ns, int64_t lives_ns, const Terms& terms) {
  std::vector<Hole> holes;
  for (size_t index = 1; index < stretches_.size(); ++index) {
    const Stretch& before = stretches_[index - 1];
    Stretch& after = stretches_[index];
    const bool is_one_life = before.life_ns == after.life_ns;
    const int64_t limit_ns =
        after.life_ns == stretches_.back().life_ns && is_one_life ? passed_ns : lives_ns;
    if (after.is_settled || after.first_ns + terms.disorder_ns >= limit_ns) continue;
    after.is_settled = true;
    if (!counts_) continue;
    const auto [from_ns, until_ns] = std::minmax(before.reach.last_ns, after.first_ns);
    Hole& hole = holes.emplace_back(Hole{from_ns, until_ns});
    if (is_one_life) hole.messages = after.first_id - before.end_id;
  }
  return holes;
}

Reach Tally::reached() const {
  if (!counts_) return heard_;
  Reach reach;
  for (const Stretch& stretch : stretches_ | std::views::take_while(&Stretch::is_settled))
    reach.add(stretch.reach);
  return reach;
}

}  // namespace halvard::kafka
