#pragma once

#include <deque>
#include <functional>
#include <future>
#include <optional>
#include <vector>

#include "adapters/generator/emitter.hpp"
#include "base/thread_pool.hpp"
#include "formats/batch.hpp"

namespace halvard::generator {

/// Makes one source's pulses, in order. A real source has its backlog at hand, so one that is late
/// here draws and packs several pulses at once. So does one whose pulses are large.
class PulseMaker {
 public:
  struct Piece {
    size_t events = 0;
    std::vector<Batch> batches;
    /// For each batch, the part of the period that has passed when it is sent.
    std::vector<double> dues;
    /// The last events that were packed.
    Events scratch;
  };
  /// Fills a piece for the pulse numbered `index`. Several threads may call it at once.
  using Make = std::function<void(uint64_t index, Piece& piece)>;

  PulseMaker(uint64_t first_index, Make make) : make_(std::move(make)), next_index_(first_index) {}

  /// The piece lasts until the next call.
  Piece& next(bool late);

 private:
  Make make_;
  /// Of the first pulse that has not been begun.
  uint64_t next_index_;
  Piece current_;
  std::deque<std::future<Piece>> ahead_;
  std::optional<ThreadPool> pool_;
};

}  // namespace halvard::generator
