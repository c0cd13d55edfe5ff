#include "formats/exposure.hpp"

#include "formats/frame_commit.hpp"

namespace halvard {

void Live::add(const PulseInfo& pulse) {
  ++pulses;
  skipped += pulse.skipped;
  if (pulse.held != 0) held += 1 + pulse.skipped;
  if (pulse.vetoed) return;
  ++good_pulses;
  charge_uah += pulse.charge_uah;
}

Live& Live::operator+=(const Live& more) {
  pulses += more.pulses;
  good_pulses += more.good_pulses;
  charge_uah += more.charge_uah;
  skipped += more.skipped;
  left_out += more.left_out;
  held += more.held;
  return *this;
}

Live Exposure::of(SourceIndex source) const {
  if (live.empty()) return whole();
  return source < live.size() ? live[source] : Live{};
}

Tallies Exposure::tallies_of(SourceIndex source) const {
  return source < tallies.size() ? tallies[source] : Tallies{};
}

Exposure& Exposure::operator+=(const Exposure& more) {
  const size_t sources =
      std::max({tallies.size(), live.size(), more.tallies.size(), more.live.size()});
  live.resize(sources, live.empty() ? whole() : Live{});
  tallies.resize(sources);
  for (SourceIndex source = 0; source < sources; ++source) {
    live[source] += more.of(source);
    tallies[source] += more.tallies_of(source);
  }
  if (more.pulses > 0) {
    first_revision = std::min(pulses > 0 ? first_revision : UINT64_MAX, more.first_revision);
    last_revision = std::max(pulses > 0 ? last_revision : 0, more.last_revision);
  }
  pulses += more.pulses;
  good_pulses += more.good_pulses;
  charge_uah += more.charge_uah;
  held += more.held;
  skipped += more.skipped;
  return *this;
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
  return {whole.pulses,          whole.good_pulses,     whole.charge_uah,
          frame.tallies,         whole.skipped,         std::move(live),
          frame.window.revision, frame.window.revision, whole.held};
}

}  // namespace halvard
