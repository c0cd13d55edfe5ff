#pragma once

#include "serve/curves/ingredients.hpp"
#include "serve/curves/past_geometry.hpp"
#include "serve/pictures/run_notes.hpp"

namespace halvard::gateway {

/// Null means not yet. The result lasts until the next call.
using FindSum = std::function<const Summed*(const View&)>;
/// What has come late for a run, as far as that is known.
struct LateNews {
  std::optional<uint64_t> events;
  KnownDoubts doubts;
  Shortfalls shortfalls;
};
/// For a sum that was just found. One of windows has no `events`.
using CountLate = std::function<LateNews(const View&)>;

/// The sample of a view that is of a scan.
struct StackedScan {
  std::shared_ptr<const Stack> stack;
  uint32_t runs_to_come = 0;
  uint64_t version = 0;
};

/// For a view with a curve. Nothing means not yet, or still `known_version`. Throws a `Refusal` if
/// its runs cannot rightly be put together.
std::optional<Ingredients> gather(const Instrument& instrument, const View& view,
                                  const FindSum& find_sum, const CountLate& count_late,
                                  PastGeometry& geometry, uint64_t known_version,
                                  const StackedScan& scan = {});

/// The same for one run of a scan, which must be like the scan's `first`, if there is one yet.
std::optional<Ingredients> gather_for_stack(const Instrument& instrument, const View& view,
                                            const FindSum& find_sum, PastGeometry& geometry,
                                            const std::optional<Measurement>& first);

/// Does what `gather` leaves for another thread. Throws a `Refusal`.
void finish_gathering(const Instrument& instrument, Ingredients& all);

}  // namespace halvard::gateway
