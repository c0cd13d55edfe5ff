#include "sdk/source/joiner.hpp"

#include <algorithm>
#include <utility>

#include "compute/events/blocks.hpp"
#include "compute/events/sorting.hpp"

namespace halvard::source {
namespace {

/// About 3,000 events. Packing a larger batch again would cost more than its own entry does.
constexpr size_t kSmallBytes = size_t{12} << 10;
/// Enough to go as pieces, and packed in a tenth of a millisecond when a pulse closes.
constexpr size_t kEnoughEvents = 32'768;

bool can_be_joined(const Batch& batch) {
  const bool tells_more = !batch.readings.empty() || !batch.pulses.empty() || batch.jump ||
                          batch.sign_off || !batch.lost.empty() || batch.left_out > 0 ||
                          !batch.omission.empty() || batch.continued;
  return !batch.blocks.empty() && batch.blocks.size() <= kSmallBytes && !tells_more &&
         batch.pulse < kPulseLimit - 1 && batch.closed <= batch.pulse + 1 && !check_size(batch) &&
         batch.checksum == checksum_of(batch);
}

}  // namespace

bool Joiner::finished() const {
  return moves_watermark_ || joined_.batch.closed > joined_.batch.pulse ||
         tofs_ns_.size() >= kEnoughEvents;
}

bool Joiner::add(const Batch& batch) {
  Batch& whole = joined_.batch;
  if (!can_be_joined(batch)) return false;
  if (!empty() && (finished() || batch.pulse != whole.pulse || batch.late != whole.late ||
                   batch.without_ids != whole.without_ids)) {
    return false;
  }
  const size_t before = tofs_ns_.size();
  if (!events::unpack(batch.blocks.span(), pixels_, tofs_ns_)) {
    pixels_.resize(before);
    tofs_ns_.resize(before);
    return false;
  }
  if (empty()) whole = batch;
  // Some readouts repeat their watermark in every packet.
  moves_watermark_ =
      batch.closed != Pulse{} && batch.closed != std::exchange(closed_, batch.closed);
  whole.closed = std::max(whole.closed, batch.closed);
  if (batch.cursor) whole.cursor = batch.cursor;
  if (batch.cursor_if_refused) whole.cursor_if_refused = batch.cursor_if_refused;
  joined_.events.push_back(tofs_ns_.size() - before);
  weight_ += weight_of(batch);
  return true;
}

Joiner::Joined Joiner::take() {
  if (joined_.events.size() > 1) {
    joined_.batch.blocks = events::sort_and_pack(pixels_, tofs_ns_);
    joined_.batch.checksum = checksum_of(joined_.batch);
  }
  pixels_.clear();
  tofs_ns_.clear();
  weight_ = 0;
  moves_watermark_ = false;
  return std::exchange(joined_, {});
}

}  // namespace halvard::source
