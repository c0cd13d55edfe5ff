#pragma once

// The JSON forms of published results, as in docs/reference/results.md.

#include "pipeline/catalogue/results.hpp"
#include "serve/api/fields.hpp"

namespace halvard::gateway {

/// Of one result: its values, errors, places and texts.
inline constexpr size_t kMaxResultNumbers = size_t{1} << 20;

/// As its author says it.
struct StatedUse {
  RunId run = kNoRun;
  /// By default it has all the run's pulses.
  std::optional<uint64_t> last_pulse;
  RunUse use;
};

struct Publication {
  catalogue::ResultChange change;
  /// Its encoded `ResultValues`, if it has any.
  Bytes body;
  /// Each has yet to be given to `add_use`.
  std::vector<StatedUse> uses;
};

/// It is stamped with the pulses of `run`, but has no author or time yet. Throws a `Refusal`.
Publication parse_publication(const Json& json, const RunReach& run, const Preset& preset);

/// Adds a use to the result of a change for the run `own`. `used` is how far the used run has come.
void add_use(const StatedUse& stated, const RunReach& used, RunId own,
             catalogue::ResultChange& change);

Json describe(const StatedUse& stated);
/// All that something which is made from this result uses through it.
std::vector<StatedUse> uses_through(RunId run, const std::string& name, const Result& result);
/// Without the values of an array or a table.
Json describe(const RunResults& results, const std::string& name, const RunReach& run,
              double pulse_hz);
Json describe(const RunResults& results, const RunReach& run, double pulse_hz);
void add_values(const Result& result, const ResultValues& values, Json& described);

}  // namespace halvard::gateway
