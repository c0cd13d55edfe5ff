#pragma once

// The changes to a run's published results.

#include "pipeline/catalogue/entry.hpp"

namespace halvard::catalogue {

inline constexpr size_t kMaxResults = 64;
/// The catalogue is kept for good, with every version that was replaced. So each run may add only
/// this much to it, of which the last quarter is kept for when the run has finished.
inline constexpr uint64_t kMaxResultBytes = uint64_t{256} << 20;

struct ResultChange {
  /// Random. A repeat has no second effect.
  uint64_t id = 0;
  std::string name;
  /// Nothing withdraws it.
  std::optional<Result> result;
  /// The size of its encoded values.
  uint64_t body_bytes = 0;
  /// It is passed over unless this is the name's version, which is 0 if there is no such result.
  /// So a copy that was held up on its way cannot replace a newer one.
  std::optional<uint64_t> if_version;
  bool is_run_finished = false;
};

uint64_t version_of(const RunResults& results, const std::string& name);
/// The version that the change with this id has made, if it is one of the last few.
std::optional<uint64_t> version_made_by(const RunResults& results, uint64_t id);

/// Returns whether it changed the record. `at` is the entry whose body has its values. Throws
/// `Error` with why it is refused.
bool change_result(Record& record, const ResultChange& change, Offset at);

}  // namespace halvard::catalogue
