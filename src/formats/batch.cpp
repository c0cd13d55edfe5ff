#include "formats/batch.hpp"

#include "base/error.hpp"
#include "compute/events/blocks.hpp"
#include "compute/events/sorting.hpp"
#include "formats/unsorted_batches.hpp"

namespace halvard {
namespace {

Batch packed_batch(Pulse pulse, std::span<const uint32_t> pixels, std::span<const int32_t> tofs_ns,
                   size_t most_unsorted) {
  if (!pixels.empty() && pixels.size() != tofs_ns.size()) {
    throw Error("pulse {} has {} pixel ids but {} times of flight", pulse, pixels.size(),
                tofs_ns.size());
  }
  if (tofs_ns.size() > kMaxBatchEvents) {
    throw Error("a batch holds at most {} events, not {}", kMaxBatchEvents, tofs_ns.size());
  }
  Batch batch;
  batch.pulse = pulse;
  batch.unsorted = tofs_ns.size() >= events::kBlockEvents && tofs_ns.size() <= most_unsorted;
  batch.blocks = batch.unsorted ? events::pack_plainly(pixels, tofs_ns)
                                : events::sort_and_pack(pixels, tofs_ns);
  batch.without_ids = pixels.empty();
  batch.checksum = checksum_of(batch);
  return batch;
}

std::vector<Batch> packed_batches(Pulse pulse, std::span<const uint32_t> pixels,
                                  std::span<const int32_t> tofs_ns, size_t most_unsorted) {
  std::vector<Batch> batches;
  while (tofs_ns.size() > kMaxBatchEvents && (pixels.empty() || pixels.size() == tofs_ns.size())) {
    const size_t pixel_count = pixels.empty() ? 0 : kMaxBatchEvents;
    batches.push_back(packed_batch(pulse, pixels.first(pixel_count), tofs_ns.first(kMaxBatchEvents),
                                   most_unsorted));
    batches.back().continued = true;
    pixels = pixels.subspan(pixel_count);
    tofs_ns = tofs_ns.subspan(kMaxBatchEvents);
  }
  batches.push_back(packed_batch(pulse, pixels, tofs_ns, most_unsorted));
  return batches;
}

}  // namespace

Batch event_batch(Pulse pulse, std::span<const uint32_t> pixels, std::span<const int32_t> tofs_ns) {
  return packed_batch(pulse, pixels, tofs_ns, kMaxPacketEvents);
}

std::vector<Batch> event_batches(Pulse pulse, std::span<const uint32_t> pixels,
                                 std::span<const int32_t> tofs_ns) {
  return packed_batches(pulse, pixels, tofs_ns, kMaxPacketEvents);
}

Batch unsorted_batch(Pulse pulse, std::span<const uint32_t> pixels,
                     std::span<const int32_t> tofs_ns) {
  return packed_batch(pulse, pixels, tofs_ns, kMaxBatchEvents);
}

std::vector<Batch> unsorted_batches(Pulse pulse, std::span<const uint32_t> pixels,
                                    std::span<const int32_t> tofs_ns) {
  return packed_batches(pulse, pixels, tofs_ns, kMaxBatchEvents);
}

void sort_events(Batch& batch, std::span<const Bytes> parts) {
  batch.blocks = events::sort_blocks(parts);
  batch.checksum = checksum_of(batch);
  batch.unsorted = false;
}

Batch sorted(Batch batch) {
  if (batch.unsorted && batch.checksum == checksum_of(batch) &&
      events::index_blocks(batch.blocks.span())) {
    sort_events(batch, {&batch.blocks, 1});
  }
  return batch;
}

uint64_t checksum_of(const Batch& batch) {
  return checksum(batch.blocks.span(), batch.pulse.value);
}

size_t weight_of(const Batch& batch) {
  constexpr size_t kOverhead = 256;
  constexpr size_t kItemBytes = 64;
  size_t weight =
      kOverhead + batch.blocks.size() +
      kItemBytes * (batch.pulses.size() + batch.lost.size() + batch.manifest.pieces.size());
  for (const Reading& reading : batch.readings) weight += kItemBytes + reading.text_bytes();
  return weight + batch.omission.size() + (batch.cursor ? batch.cursor->size() : 0);
}

std::optional<std::string> check_size(const Batch& batch) {
  if (weight_of(batch) > kMaxBatchBytes) {
    return fmt::format("a batch holds at most {} bytes, not {}", kMaxBatchBytes, weight_of(batch));
  }
  if (batch.readings.size() > kMaxBatchItems || batch.pulses.size() > kMaxBatchItems) {
    return fmt::format("a batch holds at most {} readings or pulses", kMaxBatchItems);
  }
  if (batch.lost.size() > kMaxOpenLosses) {
    return fmt::format("a batch declares at most {} losses", kMaxOpenLosses);
  }
  if (batch.omission.size() > kMaxOmissionBytes) {
    return fmt::format("an omission is told in at most {} bytes", kMaxOmissionBytes);
  }
  if (batch.cursor && batch.cursor->size() > kMaxCursorBytes) {
    return fmt::format("a cursor holds at most {} bytes", kMaxCursorBytes);
  }
  return std::nullopt;
}

}  // namespace halvard
