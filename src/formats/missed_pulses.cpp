#include "formats/missed_pulses.hpp"

#include <algorithm>
#include <numeric>
#include <utility>

namespace halvard {
namespace {

/// One event that overruns may be of a pulse that is slightly off its time.
constexpr uint64_t kFewEvents = 2;
/// A source of which so many overrun is not silent by chance, nor free of overruns by chance.
constexpr uint64_t kManyEvents = 32;
/// A habit does not move so many times more events in one pulse than in the one before.
constexpr uint64_t kMostGrowth = 4;

}  // namespace

Misses& Misses::operator+=(const Misses& more) {
  pulses += more.pulses;
  longest = std::max(longest, more.longest);
  if (more.from && more.from < from.value_or(Pulse::max())) from = more.from;
  misplaced += more.misplaced;
  unjudged = std::max(unjudged, more.unjudged);
  unjudged_misplaced += more.unjudged_misplaced;
  return *this;
}

bool MissFinder::is_held(uint64_t stamped, uint64_t reached) const {
  if (stamped == 0) return reached >= (habit_ < kHabitual ? kFewEvents : kManyEvents);
  // A part of a source may miss what the rest does not. That shows once a habit is ruled out.
  return reached >= kManyEvents && habit_ < kHabitual - kOverlap / 2;
}

void MissFinder::learn(bool overlaps, uint32_t stride) {
  habit_ = overlaps ? std::min(habit_ + kOverlap, 8 * kHabitual)
                    : habit_ - std::min(habit_, Band::kMaxStride / stride);
}

Misses MissFinder::take(const Window& window, const Tallies& tallies) {
  const Trail& trail = tallies.trail;
  const auto reached_at = [&](Pulse id) {
    return trail.at(trail.reached, id) + ahead_.at(ahead_.reached, id);
  };
  const auto memory = static_cast<uint32_t>(trail.stamped.size()) + RecentPulses::kLags;
  if (tallies.overruns.slow_at_ends + tallies.overruns.slow_elsewhere > 0)
    slow_ = by_arrival_ = memory;
  if (tallies.overruns.not_own) by_arrival_ = memory;
  Misses misses;
  window.follow_flight([&](Pulse id, const Flight& flight) {
    const uint64_t stamped = trail.at(trail.stamped, id);
    const uint64_t reached = reached_at(id);
    const uint32_t stride = std::clamp(flight.plan().stride, 1U, Band::kMaxStride);
    const Passage passage = flight.passage_at(id);
    // When a shutter closes, the last events of a readout with a habit overrun into silence too.
    const bool is_usual = reached <= kMostGrowth * std::exchange(last_reached_, reached);
    const bool fades = habit_ >= kHabitual && is_usual && !held_from_ && reached_at(id + 1) == 0 &&
                       trail.at(trail.stamped, id + 1) < kManyEvents;
    held_from_ =
        is_held(stamped, reached) && !fades ? std::optional(held_from_.value_or(id)) : std::nullopt;
    const bool is_due = by_arrival_ > 0 && (passage.anchors || (passage.renews && unused_ > 0));
    const bool misplaces = passage.anchors && slow_ > 0;
    if (is_due && held_from_) {
      misses += {1, (id - *held_from_) / stride + 1, held_from_,
                 misplaces ? static_cast<double>(passage.arriving) : 0};
    } else if (is_due && !fades && is_held(stamped, kManyEvents)) {
      misses += {.unjudged = reached, .unjudged_misplaced = misplaces ? reached : 0};
    }
    if (stamped == 0) return;
    // Few events can leave a habit in doubt, but only many that do not overrun can rule it out.
    const bool tells =
        reached > 0 || habit_ >= kHabitual || (stamped >= kManyEvents && reached_at(id + 1) == 0);
    const bool is_one_hold = held_from_ && id - *held_from_ < RecentPulses::kLags;
    if (passage.arriving > 0 && tells && !is_one_hold) learn(reached > 0, stride);
    for (uint32_t* left : {&by_arrival_, &slow_, &unused_}) *left -= std::min(*left, 1U);
    if (flight.offset_of(id) != 0) unused_ = RecentPulses::kLags;
  });
  Trail ahead{window.end};
  for (Pulse id = window.end; reached_at(id) > 0; ++id)
    ahead.add(ahead.reached, id, reached_at(id));
  ahead_ = std::move(ahead);
  return misses;
}

Misses possible_misses(const Tallies& tallies, Pulse begin, uint32_t stride) {
  const Overruns& seen = tallies.overruns;
  if (!seen.not_own) return {};
  Misses misses;
  if (seen.first_renewed.value_or(Pulse::max()) >= begin + stride) misses = {1, 1, begin};
  if (!seen.not_latest_used || seen.elsewhere.empty()) return misses;
  const uint64_t events = std::reduce(seen.elsewhere.begin(), seen.elsewhere.end()) +
                          std::reduce(seen.at_ends.begin(), seen.at_ends.end());
  return misses += {events, std::max(seen.elsewhere.size(), seen.at_ends.size()), begin};
}

}  // namespace halvard
