#include "adapters/kafka/splitter.hpp"

#include <algorithm>

#include "compute/events/sorting.hpp"
#include "formats/batch.hpp"

namespace halvard::kafka {

void pack_pieces(SourceIndex source, std::span<const uint32_t> pixels,
                 std::span<const int32_t> tofs_ns, std::vector<Piece>& pieces) {
  for (size_t first = 0; first < tofs_ns.size(); first += kMaxBatchEvents) {
    const size_t count = std::min(kMaxBatchEvents, tofs_ns.size() - first);
    const auto ids = pixels.empty() ? pixels : pixels.subspan(first, count);
    pieces.push_back({source, events::sort_and_pack(ids, tofs_ns.subspan(first, count)), count});
  }
}

Splitter::Splitter(const Instrument& instrument)
    : event_distributor_(instrument), by_source_(instrument.sources.size()) {}

void Splitter::split(std::span<const uint32_t> pixels, std::span<const int32_t> tofs_ns,
                     std::vector<Piece>& pieces) {
  event_distributor_.deal(pixels, tofs_ns, event_distributor_.first_source(), by_source_);
  for (SourceIndex source = 0; source < by_source_.size(); ++source) {
    auto& [ids, tofs] = by_source_[source];
    pack_pieces(source, ids, tofs, pieces);
    ids.clear();
    tofs.clear();
  }
}

}  // namespace halvard::kafka
