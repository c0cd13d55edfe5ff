#pragma once

#include "compute/fold/folder.hpp"
#include "formats/source_record.hpp"

namespace halvard {

/// All that a fold must know about a source's events of one of the window's pulses, but for the
/// blocks themselves.
inline PulseBlocks facts_of(const Window& window, Pulse pulse, bool not_live) {
  const auto info = std::ranges::find(window.pulses, pulse, &PulseInfo::pulse);
  const bool declared = info != window.pulses.end();
  return {.vetoed = declared && info->vetoed,
          .undeclared = !declared && window.records_gaps,
          .not_live = not_live && window.records_gaps,
          .pulse = pulse,
          .recent = window.recent_at(pulse)};
}

}  // namespace halvard
