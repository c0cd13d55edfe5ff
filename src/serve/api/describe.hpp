#pragma once

// The JSON forms that docs/reference/api.md gives to the cluster's own structures.

#include "formats/frame_commit.hpp"
#include "model/instrument/instrument.hpp"
#include "runtime/role.hpp"
#include "serve/api/fields.hpp"

namespace halvard::gateway {

/// As it is under the revision.
Json describe(const Instrument& first, const Revision& revision);
Json describe(const Instrument& instrument, const Frame& frame, bool provisional,
              int64_t served_ns);
Json describe(const Window& window, const std::vector<Reading>& readings);
Json describe(const Instrument& instrument, const HistogramSpec& spec);
Json describe(const Instrument& instrument, const Exposure& exposure);
/// `published` is the end of the newest window. The recount's verdict is left null.
Json describe(const Instrument& newest, const RunSummary& run, Pulse published);
Json describe(const std::vector<PixelRange>& ranges);
Json describe(const Report& report);
Json describe_sensor_gaps(const std::map<std::string, PulseRanges>& by_sensor);

/// A run's id, or null for `kNoRun`.
Json run_or_null(RunId run);

}  // namespace halvard::gateway
