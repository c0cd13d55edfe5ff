#include "formats/exposure.hpp"

#include <algorithm>
#include <cmath>
#include <ranges>

#include "formats/frame_commit.hpp"

namespace halvard {
namespace {

constexpr uint64_t kSeveralMasks = 2;

double own_beam(const Live& live) {
  return std::max({live.charge_uah * kBeamUnitsPerUah, static_cast<double>(live.good_pulses), 1.0});
}

/// The beam that made its events, over its own.
std::ranges::minmax_result<double> made_over_own(const Live& live) {
  const auto [least, most] = live.surplus.range();
  const double own = own_beam(live);
  const auto [below, above] = live.leeway.value_or(Leeway());
  return {1 + (static_cast<double>(least) - below - live.lost_beam) / own,
          1 + (static_cast<double>(most) + above) / own};
}

/// A missed pulse takes events from a stretch that begins with it, and gives them to one that ends
/// before it.
void allow_for_misses(const Live& live, const Tallies& tallies, double arriving, Ends& ends,
                      Upsets& upsets) {
  const auto at_each_end = [&](uint64_t pulses) {
    return static_cast<double>(ends.stretches * pulses) * arriving;
  };
  const std::optional<PulseRange> ids = live.spells.only_stretch();
  const Trail& trail = tallies.trail;
  if (!ids || live.misses.from <= ids->begin) ends.skipped += at_each_end(live.misses.longest);
  if (!ids || trail.begin >= ids->end || trail.at(trail.reached, ids->end) > 0)
    upsets.held = at_each_end(std::max(live.misses.longest, tallies.overruns.at_ends.size()));
  upsets.misplaced = live.misses.misplaced;
}

}  // namespace

void Live::add(const PulseInfo& pulse) {
  ++pulses;
  skipped += pulse.skipped;
  if (pulse.held != 0) held += 1 + pulse.skipped;
  if (pulse.vetoed) return;
  ++good_pulses;
  charge_uah += pulse.charge_uah;
}

double Live::doubt_by(const Live& monitor) const {
  const auto [least, most] = made_over_own(*this);
  const auto [monitors_least, monitors_most] = made_over_own(monitor);
  if (monitors_least <= 0) return 1;
  return std::min(std::max(most / monitors_least - 1, 1 - least / monitors_most), 1.0);
}

Live& Live::operator+=(const Live& more) {
  surplus += more.surplus;
  spells += more.spells;
  leeway.reset();
  pulses += more.pulses;
  good_pulses += more.good_pulses;
  charge_uah += more.charge_uah;
  skipped += more.skipped;
  left_out += more.left_out;
  held += more.held;
  lost_beam += more.lost_beam;
  misses += more.misses;
  return *this;
}

std::optional<uint64_t> Exposure::one_mask() const {
  return mask % 2 == 1 ? std::optional(mask) : std::nullopt;
}

Live Exposure::of(SourceIndex source) const {
  if (live.empty()) return whole();
  if (source >= live.size()) return {};
  Live one = live[source];
  if (!one.leeway && unrest.geometry) {
    Ends ends = ends_of(source);
    Upsets upsets{.moved = unrest.moved, .misjudged = ends.stretches > 0 ? unrest.misjudged : 0};
    const Overruns overruns = tallies_of(source).overruns;
    if (overruns.show_hold() && !one.spells.end_holds_up_to(overruns.latest))
      upsets.held = static_cast<double>(ends.stretches * overruns.at_ends.size()) * unrest.arriving;
    if (one.misses.pulses > 0)
      allow_for_misses(one, tallies_of(source), unrest.arriving, ends, upsets);
    upsets.misjudged += beam_of_events(source, ends.stretches * one.misses.unjudged);
    upsets.misplaced += beam_of_events(
        source,
        std::min(one.misses.unjudged_misplaced, overruns.slow_at_ends + overruns.slow_elsewhere));
    upsets.premature = premature_beam(source, overruns.premature(), one, ends.stretches);
    one.leeway = tallies_of(source).stamps_ahead() ? Leeway{INFINITY, 0}
                                                   : leeway_of(one.surplus, ends, upsets);
  }
  return one;
}

Ends Exposure::ends_of(SourceIndex source) const {
  const std::optional<Pulse> renewed = tallies_of(source).overruns.first_renewed;
  Ends ends = source < live.size() ? live[source].spells.ends(renewed) : Ends();
  const double strayed = static_cast<double>(ends.stretches) * unrest.strayed;
  return ends += {.flying_in = strayed, .flying_out = strayed};
}

double Exposure::beam_of_events(SourceIndex source, uint64_t events) const {
  if (events == 0 || source >= live.size()) return 0;
  return static_cast<double>(events) * own_beam(live[source]) /
         static_cast<double>(std::max<uint64_t>(tallies_of(source).counted(), 1));
}

double Exposure::premature_beam(SourceIndex source, uint64_t events, const Live& part,
                                uint64_t stretches) const {
  if (events == 0 || source >= live.size()) return 0;
  const Tallies all = tallies_of(source);
  const uint64_t rightly = all.counted() - std::min(all.counted(), all.overruns.premature());
  if (rightly == 0) return INFINITY;
  // Their pulses' charge is in no sum, so the other events tell how much beam makes one.
  const double made = own_beam(live[source]) + ends_of(source).flying_in +
                      static_cast<double>(live[source].surplus.range().max);
  const double by_events = static_cast<double>(events) * made / static_cast<double>(rightly);
  if (all.overruns.premature() <= all.saved / kEventsForEachStraggler) return by_events;
  // They may all be in a few pixels, which then have whole pulses too many.
  const uint64_t pulses = part.pulses - part.good_pulses + stretches * all.overruns.at_ends.size();
  return std::max(by_events, static_cast<double>(std::min(pulses, events)) * unrest.arriving);
}

Tallies Exposure::tallies_of(SourceIndex source) const {
  return source < tallies.size() ? tallies[source] : Tallies{};
}

double Exposure::beam_doubt() const {
  double most = 0;
  for (SourceIndex source = 0; source < live.size(); ++source)
    most = std::max(most, of(source).beam_doubt());
  return most;
}

double Exposure::monitor_doubt(const Instrument& instrument) const {
  const size_t sources = std::min(live.size(), instrument.sources.size());
  double most = 0;
  for (SourceIndex monitor = 0; monitor < sources; ++monitor) {
    if (!instrument.sources[monitor].is_monitor()) continue;
    const Live its = of(monitor);
    for (SourceIndex source = 0; source < sources; ++source) {
      if (instrument.sources[source].has_events()) most = std::max(most, of(source).doubt_by(its));
    }
  }
  return most;
}

Exposure& Exposure::operator+=(const Exposure& more) {
  const size_t sources =
      std::max({tallies.size(), live.size(), more.tallies.size(), more.live.size()});
  live.resize(sources, live.empty() ? whole() : Live{});
  tallies.resize(sources);
  for (SourceIndex source = 0; source < sources; ++source) {
    if (source < more.live.size()) live[source] += more.live[source];
    if (more.live.empty()) live[source] += more.whole();
    tallies[source] += more.tallies_of(source);
  }
  if (more.good_pulses > 0 || more.mask != 0)
    mask = (good_pulses == 0 && mask == 0) || mask == more.mask ? more.mask : kSeveralMasks;
  if (more.pulses > 0) {
    first_revision = std::min(pulses > 0 ? first_revision : UINT64_MAX, more.first_revision);
    last_revision = std::max(pulses > 0 ? last_revision : 0, more.last_revision);
  }
  pulses += more.pulses;
  good_pulses += more.good_pulses;
  charge_uah += more.charge_uah;
  held += more.held;
  doubtful_pulses += more.doubtful_pulses;
  skipped += more.skipped;
  unrest += more.unrest;
  return *this;
}

void add_flights(const Window& window, const Frame& frame, Exposure& exposure) {
  Unrest unrest = unrest_of(window, frame.strays);
  if (!unrest.geometry) return;
  if (!frame.waited.empty() ||
      !std::ranges::all_of(frame.motors | std::views::values, std::identity()))
    unrest.unplaced = {{window.begin, window.end}};
  exposure.unrest += unrest;
  if (unrest.arriving > 0) exposure.mask = frame.mask;
  window.follow_flight([&](Pulse pulse, const Flight& flight) {
    const Surplus surplus = flight.surplus_at(pulse);
    const Passage passage = flight.passage_at(pulse);
    const Spells::Spell spell{
        {pulse, pulse + 1},
        passage.anchors ? std::optional(pulse) : std::nullopt,
        {1, static_cast<double>(passage.flying_in), static_cast<double>(passage.flying_out),
         static_cast<double>(passage.skipped)}};
    for (SourceIndex source = 0; source < exposure.live.size(); ++source) {
      const auto gaps = frame.gaps.find(source);
      if (gaps == frame.gaps.end() ? std::ranges::count(frame.unheard, source) > 0
                                   : contains(gaps->second.not_live, pulse)) {
        continue;
      }
      exposure.live[source].surplus += surplus;
      exposure.live[source].spells.add(spell);
    }
  });
}

Exposure exposure_of(const Frame& frame) {
  Live whole{.skipped = frame.window.skipped};
  for (const PulseInfo& pulse : frame.window.pulses) whole.add(pulse);
  std::vector<Live> live(frame.tallies.size(), whole);
  for (const SourceIndex source : frame.unheard) {
    if (source < live.size()) live[source] = {};
  }
  for (const auto& [source, gaps] : frame.gaps) {
    if (source >= live.size()) continue;
    live[source] = {.left_out = gaps.left_out};
    if (!contains(gaps.not_live, frame.window.end - 1)) live[source].skipped = frame.window.skipped;
    for (const PulseInfo& pulse : frame.window.pulses) {
      if (!contains(gaps.not_live, pulse.pulse)) live[source].add(pulse);
    }
  }
  // Slow neutrons also arrive in a window of skipped IDs.
  const uint64_t doubtful = frame.doubted_by ? std::max<uint64_t>(whole.pulses, 1) : 0;
  Exposure exposure{whole.pulses,  whole.good_pulses, whole.charge_uah,      frame.tallies,
                    whole.skipped, std::move(live),   frame.window.revision, frame.window.revision,
                    whole.held,    doubtful};
  // The mask of a window that can count nothing, as in a pause, bears on no rate.
  if (whole.good_pulses > 0) exposure.mask = frame.mask;
  add_flights(frame.window, frame, exposure);
  for (const auto& [source, misses] : frame.misses) {
    if (source < exposure.live.size()) exposure.live[source].misses = misses;
  }
  for (const SourceIndex source : frame.lost) {
    if (source >= exposure.live.size()) continue;
    Live& part = exposure.live[source];
    if (part.pulses + part.skipped == 0) continue;
    part.lost_beam = (part.good_pulses > 0 ? own_beam(part) : 0) +
                     static_cast<double>(std::max<int64_t>(part.surplus.range().max, 0));
  }
  return exposure;
}

}  // namespace halvard
