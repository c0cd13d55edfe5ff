#pragma once

#include <set>

#include "model/instrument/instrument.hpp"
// This must follow the codec, which that brings in.
#include <msgpack/adaptor/set.hpp>

namespace halvard {

/// What any of several versions of a description has lacked.
struct MissingGeometry {
  /// Banks.
  std::set<uint32_t> flight_paths;
  std::set<uint32_t> difcs;
  /// Monitors without a flight path.
  std::set<SourceIndex> monitors;

  void add(const Instrument& version);
  /// For versions that are not known.
  void add_all(const Instrument& instrument);
  /// Whether some of them cannot bin the events of this checked histogram.
  bool hinders(const Instrument& instrument, const HistogramSpec& spec) const;
  MSGPACK_DEFINE(flight_paths, difcs, monitors)
};

}  // namespace halvard
