#pragma once

// The changes to a run's reductions. Each returns whether it changed the record, and does nothing
// when it is repeated.

#include "pipeline/catalogue/entry.hpp"

namespace halvard::catalogue {

inline constexpr size_t kMaxReductions = 64;
inline constexpr size_t kMaxPastReductions = 1024;

/// The id of the reduction that this command has made, even if that is gone.
std::optional<HistogramId> made_by(const Record& record, uint64_t command);

/// `at` is the entry whose body is its order. `replaces` is the id of the reduction that has its
/// name, or 0 if none may. Throws `Error` with why it is refused.
bool order(Record& record, Reduction reduction, HistogramId replaces, Offset at);
bool note_progress(Record& record, HistogramId id, uint64_t events);
/// Without a failure, `at` has its result, and only then does the one that it replaces go.
bool conclude(Record& record, HistogramId id, uint64_t events, const std::string& failure,
              Offset at, const std::string& axis_unit);
bool remove_reduction(Record& record, HistogramId id);

}  // namespace halvard::catalogue
