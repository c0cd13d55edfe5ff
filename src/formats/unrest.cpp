#include "formats/unrest.hpp"

#include <algorithm>
#include <utility>

#include "formats/source_record.hpp"

namespace halvard {
namespace {

/// One that is forgotten may be counted as two, which only widens a doubt.
constexpr size_t kMostJoinable = 3;

Unrest passages_of(const Window& window, Flight flight, std::vector<double>& flying) {
  Unrest unrest;
  flight.follow({window.begin, window.end}, window.pulses, [&](Pulse id, const Flight& now) {
    const Passage passage = now.passage_at(id);
    if (passage.moved && !std::exchange(unrest.moved, true)) {
      for (uint32_t lag = 1; lag < now.most_lag(); ++lag)
        unrest.flips.moving +=
            window.earlier.period_in_force(lag) != window.earlier.period_in_force(lag - 1) ? 1 : 0;
    }
    unrest.geometry = now.plan().geometry;
    unrest.arriving = std::max(unrest.arriving, static_cast<double>(passage.arriving));
    unrest.misjudged += static_cast<double>(passage.misjudged);
    for (const int64_t beam : {passage.flying_in, passage.flying_out})
      unrest.flying = std::max(unrest.flying, flying.emplace_back(static_cast<double>(beam)));
  });
  return unrest;
}

}  // namespace

Ends& Ends::operator+=(const Ends& more) {
  stretches += more.stretches;
  flying_in += more.flying_in;
  flying_out += more.flying_out;
  skipped += more.skipped;
  return *this;
}

void Spells::add(const Spell& spell) {
  const auto begin_of = [](const Spell& one) { return one.ids.begin; };
  latest_.insert(std::ranges::upper_bound(latest_, spell.ids.begin, {}, begin_of), spell);
  for (auto next = std::next(latest_.begin()); next != latest_.end();) {
    Spell& before = *std::prev(next);
    if (before.ids.end != next->ids.begin) {
      ++next;
      continue;
    }
    before.ids.end = next->ids.end;
    before.ends.flying_out = next->ends.flying_out;
    if (!before.anchor) before.ends.skipped += next->ends.skipped;
    before.anchor = std::max(before.anchor, next->anchor);
    next = latest_.erase(next);
  }
  if (latest_.size() <= kMostJoinable) return;
  older_ += latest_.front().ends;
  latest_.erase(latest_.begin());
}

Spells& Spells::operator+=(const Spells& more) {
  older_ += more.older_;
  for (const Spell& spell : more.latest_) add(spell);
  return *this;
}

Ends Spells::ends(std::optional<Pulse> renewed) const {
  Ends all = older_;
  for (Spell spell : latest_) {
    if (spell.ids.begin == renewed) spell.ends.skipped = 0;
    all += spell.ends;
  }
  return all;
}

bool Spells::end_holds_up_to(Pulse stamp) const {
  return older_.stretches == 0 && !latest_.empty() && latest_.front().anchor > stamp;
}

std::optional<PulseRange> Spells::only_stretch() const {
  if (older_.stretches > 0 || latest_.size() != 1) return std::nullopt;
  return latest_.front().ids;
}

Unrest& Unrest::operator+=(const Unrest& more) {
  if (!more.geometry) return *this;
  moved = moved || more.moved || (geometry && geometry != more.geometry);
  flips.all += more.flips.all;
  flips.latest = (geometry == more.geometry ? flips.latest : 0) + more.flips.latest;
  flips.most = std::max({flips.most, more.flips.most, flips.latest});
  flips.moving += more.flips.moving;
  geometry = more.geometry;
  flying = std::max(flying, more.flying);
  strayed = std::max(strayed, more.strayed);
  arriving = std::max(arriving, more.arriving);
  misjudged += more.misjudged;
  if (more.first_run != kNoRun)
    first_run = first_run == kNoRun ? more.first_run : std::min(first_run, more.first_run);
  last_run = std::max(last_run, more.last_run);
  older_unplaced += more.older_unplaced;
  for (const PulseRange& range : more.unplaced) add_range(unplaced, range);
  for (; unplaced.size() > kMostJoinable; ++older_unplaced) unplaced.erase(unplaced.begin());
  return *this;
}

Leeway leeway_of(const Surplus& surplus, const Ends& ends, const Upsets& upsets) {
  const auto [least, most] = surplus.range();
  const double own = surplus.steps.empty() ? 0 : static_cast<double>(surplus.steps.front());
  const double below = std::max(static_cast<double>(least) - (own - ends.flying_out), 0.0);
  const double above = std::max(own + ends.flying_in - static_cast<double>(most), 0.0);
  return {
      upsets.misjudged + upsets.misplaced + (upsets.moved ? below : std::min(below, ends.skipped)),
      upsets.misjudged + upsets.premature + (upsets.moved ? above : std::min(above, upsets.held))};
}

Unrest unrest_of(const Window& window, const Strays& strays) {
  std::vector<double> described;
  Unrest unrest = passages_of(window, window.flight, described);
  if (!unrest.geometry) return unrest;
  if (Flight flight = window.flight; flight.allow_for(strays, window.begin, /*placed=*/false)) {
    std::vector<double> read;
    unrest = passages_of(window, flight, read);
    for (size_t index = 0; index < std::min(read.size(), described.size()); ++index)
      unrest.strayed = std::max(unrest.strayed, read[index] - described[index]);
  }
  unrest.first_run = unrest.last_run = window.run;
  uint32_t period = window.earlier.period_in_force(0);
  uint64_t flips = 0;
  for (const PulseInfo& pulse : window.pulses)
    flips += std::exchange(period, pulse.period) != pulse.period ? 1 : 0;
  unrest.flips = {flips, flips, flips, unrest.moved ? flips + unrest.flips.moving : 0};
  return unrest;
}

}  // namespace halvard
