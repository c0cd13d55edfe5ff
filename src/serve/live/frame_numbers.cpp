#include "serve/live/frame_numbers.hpp"

#include <algorithm>

namespace halvard::gateway {

void FrameNumbers::note(Offset at, const Commit& commit) {
  note(at.value + 1, commit.leap);
  if (commit.earlier_leap) note(at.value, *commit.earlier_leap);
}

void FrameNumbers::note(uint64_t seq, uint64_t leap) {
  Stretch& stretch = stretches_.try_emplace(leap, seq, seq).first->second;
  stretch = {std::min(stretch.first, seq), std::max(stretch.last, seq)};
}

Numbered FrameNumbers::newest() const {
  const auto& [leap, stretch] = *stretches_.rbegin();
  return {stretch.last, stretch.last + leap};
}

FrameNumbers::Finding FrameNumbers::find(uint64_t number, const log::Ranges& lost) const {
  const auto later = std::ranges::find_if(
      stretches_, [number](const auto& one) { return one.first + one.second.last >= number; });
  const auto& [leap, above] = *later;
  if (number >= leap + above.first) return Numbered{number - leap, number};
  const auto& [earlier_leap, below] = *std::prev(later);

  const log::Ranges unread = log::gaps(lost, {Offset{below.last}, Offset{above.first - 1}});
  for (const uint64_t guess : {number - std::min(number, leap), number - earlier_leap}) {
    for (const store::OffsetRange& range : unread) {
      if (range.begin.value < guess && guess <= range.end.value) return Offset{guess - 1};
    }
  }
  if (!unread.empty()) return unread[0].begin + (unread[0].end - unread[0].begin) / 2;

  // Only lost commits lie between the two, if any do.
  if (number > leap + below.last) return Numbered{number - leap, number};
  const Numbered before{below.last, below.last + earlier_leap};
  if (below.last + 1 == above.first && number + kRunUp < leap + above.first) return Foreign{before};
  return before;
}

}  // namespace halvard::gateway
