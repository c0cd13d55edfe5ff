#pragma once

// The JSON forms of published results, as in docs/reference/results.md.

#include "pipeline/catalogue/results.hpp"
#include "serve/api/fields.hpp"

namespace halvard::gateway {

/// Of one result: its values, errors, places and texts.
inline constexpr size_t kMaxResultNumbers = size_t{1} << 20;

struct Publication {
  catalogue::ResultChange change;
  /// Its encoded `ResultValues`, if it has any.
  Bytes body;
};

/// It is stamped with the pulses of `run`, but has no author or time yet. Throws a `Refusal`.
Publication parse_publication(const Json& json, const RunReach& run, const Preset& preset);

/// Without the values of an array or a table.
Json describe(const Result& result, const RunReach& run, double pulse_hz);
Json describe(const RunResults& results, const RunReach& run, double pulse_hz);
void add_values(const Result& result, const ResultValues& values, Json& described);

}  // namespace halvard::gateway
