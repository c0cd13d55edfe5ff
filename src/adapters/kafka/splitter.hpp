#pragma once

#include <span>
#include <vector>

#include "base/bytes.hpp"
#include "base/ids.hpp"
#include "model/instrument/event_distributor.hpp"

namespace halvard::kafka {

/// Packed events of one source, few enough for one batch.
struct Piece {
  SourceIndex source = 0;
  Bytes blocks;
  size_t events = 0;
};

/// Appends the events as pieces of `source`.
void pack_pieces(SourceIndex source, std::span<const uint32_t> pixels,
                 std::span<const int32_t> tofs_ns, std::vector<Piece>& pieces);

/// Hands each detector event to the source that has its pixel, whichever producer sent it.
/// An id that no bank has goes to the first detector, which counts it as unknown.
class Splitter {
 public:
  explicit Splitter(const Instrument& instrument);

  void split(std::span<const uint32_t> pixels, std::span<const int32_t> tofs_ns,
             std::vector<Piece>& pieces);

 private:
  EventDistributor event_distributor_;
  std::vector<EventList> by_source_;
};

}  // namespace halvard::kafka
