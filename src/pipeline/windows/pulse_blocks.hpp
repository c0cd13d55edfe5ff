#pragma once

#include "compute/fold/folder.hpp"
#include "formats/slices.hpp"

namespace halvard {

/// Whether a readout may hold the stamp of that declared pulse, for all that its window knows.
inline bool may_be_held(const Window& window, Pulse stamp) {
  const Pulse last = stamp + window.flight.plan().stride;
  return last >= window.end || std::ranges::any_of(window.pulses, [&](const PulseInfo& next) {
           return stamp < next.pulse && next.pulse <= last && !window.flight.renews_stamps(next);
         });
}

/// All that a fold must know about a source's events of one of the window's pulses, but for the
/// blocks themselves.
inline PulseBlocks facts_of(const Window& window, Pulse pulse, bool not_live) {
  const auto info = std::ranges::find(window.pulses, pulse, &PulseInfo::pulse);
  const bool declared = info != window.pulses.end();
  return {.vetoed = declared && info->vetoed,
          .undeclared = !declared && window.records_gaps,
          .not_live = not_live && window.records_gaps,
          .pulse = pulse,
          .recent = window.recent_at(pulse),
          .into_run = window.run == kNoRun ? std::nullopt : std::optional(pulse - window.run_begin),
          .spacing = window.counts_out_of_band ? window.flight.spacing(window.pulses) : 0,
          .at_end = declared && may_be_held(window, pulse),
          .counts_out_of_band = window.counts_out_of_band,
          .window_begin = window.begin};
}

/// One for each of the window's pulses that a source was live for, without events. Folding them
/// once for each source fills the ledgers.
inline std::vector<PulseBlocks> exposure_marks(const Window& window, const PulseRanges& not_live) {
  std::vector<PulseBlocks> marks;
  for (const PulseInfo& pulse : window.pulses) {
    if (contains(not_live, pulse.pulse)) continue;
    Live live;
    live.add(pulse);
    marks.emplace_back(facts_of(window, pulse.pulse, false)).exposure = ledger_entry(live);
  }
  window.follow_flight([&](Pulse pulse, const Flight& flight) {
    if (contains(not_live, pulse)) return;
    const PulseBlocks facts = facts_of(window, pulse, false);
    marks.emplace_back(facts).exposure = ledger_entry(flight, pulse);
    for (const auto& [period, surplus] : flight.passing_at(pulse, facts.recent)) {
      PulseBlocks& mark = marks.emplace_back(facts);
      mark.recent = {.declared = 1, .periods = {period}};
      mark.exposure = ledger_entry(surplus);
    }
  });
  return marks;
}

}  // namespace halvard
