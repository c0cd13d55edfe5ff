#pragma once

#include <optional>

#include "model/instrument/instrument.hpp"

namespace halvard::kafka {

/// The instrument whose sources the bridge plays.
struct Played {
  /// It has only the sources that are there now.
  Instrument now;
  /// As the facility describes it, with its earlier makeups.
  Instrument described;

  /// With the present sensors, but the banks and monitors of another makeup, so that events are
  /// dealt as they were then. Nothing if that makeup is the present one, or is not known.
  std::optional<Instrument> formerly(std::optional<uint32_t> makeup) const;
};

}  // namespace halvard::kafka
