#pragma once

#include <span>
#include <vector>

#include "adapters/kafka/config.hpp"
#include "base/bytes.hpp"
#include "base/ids.hpp"
#include "model/instrument/event_distributor.hpp"

namespace halvard::kafka {

/// Packed events of one source, not yet sorted, and few enough for one batch.
struct Piece {
  SourceIndex source = 0;
  Bytes blocks;
  size_t events = 0;
};

/// Appends the events as pieces of `source`.
void pack_pieces(SourceIndex source, std::span<const uint32_t> pixels,
                 std::span<const int32_t> tofs_ns, std::vector<Piece>& pieces);

/// Hands each detector event to the source that has its pixel. An id that no bank has goes to the
/// first detector, which counts it as unknown.
class Splitter {
 public:
  Splitter(const Instrument& instrument, const Config& config);

  /// A producer that has a bank's name and no offset may number its pixels by itself. Its events
  /// with other banks' ids are left out. Returns how many those are.
  size_t split(const std::string& topic, const std::string& producer,
               std::span<const uint32_t> pixels, std::span<const int32_t> tofs_ns,
               std::vector<Piece>& pieces);
  /// The instrument's ids of the first few events that were last split, sorted.
  std::vector<uint32_t> sample() const;
  /// Whether one of the events that were last split has a pixel of this source.
  bool has_pixel_of(SourceIndex source) const;

 private:
  /// Returns false, having done nothing, if all the events surely are this bank's.
  bool keep_own(uint32_t bank, std::span<const uint32_t> pixels, std::span<const int32_t> tofs_ns);

  const Instrument& instrument_;
  const std::map<std::string, int64_t>& offsets_;
  EventDistributor event_distributor_;
  std::vector<EventList> by_source_;
  /// A message's events, if they are not as they came.
  EventList changed_;
  std::span<const uint32_t> last_pixels_;
};

}  // namespace halvard::kafka
