#pragma once

#include <set>

#include "model/instrument/instrument.hpp"
// This must follow the codec, which that brings in.
#include <msgpack/adaptor/set.hpp>

namespace halvard {

/// What any of several versions of a description has lacked.
struct MissingGeometry {
  /// Banks, and monitors without a flight path. They are only read.
  std::set<uint32_t> flight_paths;
  std::set<uint32_t> difcs;
  std::set<SourceIndex> monitors;
  /// Every `Need` that was lacked, by bank and by source. 14da856 kept only the sets above.
  std::vector<uint32_t> by_bank;
  std::vector<uint32_t> by_source;

  void add(const Instrument& version);
  /// For versions that are not known.
  void add_all(const Instrument& instrument);
  /// Whether some of them cannot bin the events of this checked histogram.
  bool hinders(const Instrument& instrument, const HistogramSpec& spec) const;
  MSGPACK_DEFINE(flight_paths, difcs, monitors, by_bank, by_source)
};

}  // namespace halvard
