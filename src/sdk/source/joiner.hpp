#pragma once

#include <cstdint>
#include <vector>

#include "formats/batch.hpp"

namespace halvard::source {

/// Makes one batch of consecutive small batches of events, since each batch costs a log entry and
/// few events pack badly. It joins only batches that an ingest must judge alike: sound ones of one
/// pulse that tell nothing else, apart from a cursor, and of which only the last closes that pulse.
/// So the outcome of the whole is the outcome of each.
class Joiner {
 public:
  struct Joined {
    Batch batch;
    /// How many events each of the batches had, in order.
    std::vector<uint64_t> events;
  };

  bool empty() const { return joined_.events.empty(); }
  /// Whether it takes no more: a frame may be waiting for it, or more events would gain little.
  bool finished() const;
  /// The sum of `weight_of` the batches.
  size_t weight() const { return weight_; }

  /// Returns false, and changes nothing, if `batch` cannot follow the ones so far.
  [[nodiscard]] bool add(const Batch& batch);
  /// Leaves it empty, which it must not be before.
  Joined take();

 private:
  /// Its blocks are the first batch's.
  Joined joined_;
  size_t weight_ = 0;
  /// The last watermark that it was given, and whether the last batch brought it.
  Pulse closed_;
  bool moves_watermark_ = false;
  std::vector<uint32_t> pixels_;
  std::vector<int32_t> tofs_ns_;
};

}  // namespace halvard::source
