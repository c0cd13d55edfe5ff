#pragma once

#include "serve/pictures/unheeded_doubts.hpp"

namespace halvard::gateway {

/// What a run's counts may lack, though its sources were live.
struct Shortfall {
  /// Nothing if the run's late news cannot be had. It may then have more omissions too.
  std::optional<uint64_t> late_events;
  /// The sources that have omissions.
  std::vector<SourceIndex> omitting;
};
using Shortfalls = std::map<RunId, Shortfall>;

/// What the records of a sum's runs say against it, or the `monitor` that divides it, in sentences.
/// The late events of a whole run are left to the caller.
std::vector<std::string> notes_from_run(const Instrument& instrument, const Summed& summed,
                                        const Span& span, std::optional<SourceIndex> monitor,
                                        const KnownDoubts& known, const Shortfalls& shortfalls);

}  // namespace halvard::gateway
