#include "sdk/source/joiner.hpp"

#include <algorithm>
#include <utility>

#include "compute/events/blocks.hpp"

namespace halvard::source {
namespace {

/// More than the most events of a packet can take.
constexpr size_t kMostPacketBytes = 9 * kMaxPacketEvents;

/// Whether it tells of nothing but events, a watermark and a cursor.
bool is_plain(const Batch& batch) {
  return batch.readings.empty() && batch.pulses.empty() && !batch.jump && !batch.sign_off &&
         batch.lost.empty() && batch.left_out == 0 && batch.omission.empty() && !batch.continued &&
         !batch.interrupted && !batch.shut_out && !batch.presumed && !check_size(batch);
}

bool are_judged_alike(const Batch& one, const Batch& other) {
  return one.late == other.late && one.unplaced == other.unplaced &&
         one.without_ids == other.without_ids && one.kept_if_refused == other.kept_if_refused;
}

}  // namespace

std::vector<Joined> Joiner::add(Batch batch) {
  // It comes first because it brings the blocks into the cache faster than a walk over them.
  const bool is_intact = (batch.unsorted || batch.blocks.size() <= kMostPacketBytes) &&
                         batch.checksum == checksum_of(batch);
  const uint64_t events =
      events::index_blocks(batch.blocks.span()).value_or(events::BlockIndex{}).events;
  const bool may_join = events <= kMaxPacketEvents && is_plain(batch) &&
                        batch.pulse < kPulseLimit - 1 && batch.closed <= batch.pulse + 1;
  // A damaged batch goes as it is, for ingest to refuse.
  const bool is_sound =
      events > 0 && (may_join || (batch.unsorted && !check_size(batch))) && is_intact;
  const bool is_packet = may_join && is_sound;
  batch.unsorted = batch.unsorted && is_sound;

  std::vector<Joined> ready;
  if (held_batches() > 0 && !is_ended_by(batch)) {
    const bool alike = is_packet && are_judged_alike(batch, held_.batch);
    if (alike && batch.pulse == held_.batch.pulse + 1) take_watermark_of(batch);
    if (!alike || batch.pulse != held_.batch.pulse) ready.push_back(take());
  }
  most_closed_ = std::max(most_closed_, batch.closed);
  // Some readouts repeat their watermark in every packet.
  const bool moves_watermark =
      batch.closed != Pulse{} && batch.closed != std::exchange(closed_, batch.closed);
  // Ingest waits only briefly for events that show a watermark to be wrong.
  const bool is_closed = batch.pulse < (batch.late ? batch.closed : closed_);
  const bool is_last = !is_packet || moves_watermark || is_closed;
  hold(std::move(batch), events);
  if (is_last || held_.all_events >= kEnoughEvents) ready.push_back(take());
  return ready;
}

/// A bare watermark would be saved though the events before it were refused. So it joins them only
/// if earlier outcomes show that nothing but a wild pulse, which it shares, can have them refused.
bool Joiner::is_ended_by(const Batch& watermark) const {
  const Batch& held = held_.batch;
  return watermark.blocks.empty() && is_plain(watermark) && watermark.closed == held.pulse + 1 &&
         !held.late && !held.kept_if_refused && held.without_ids == saved_without_ids_ &&
         held.pulse >= std::max(most_closed_, saved_pulse_.value_or(Pulse::max()));
}

/// Where a pulse's first packet closes earlier ones, that goes ahead, and the packet can be held.
void Joiner::take_watermark_of(const Batch& packet) {
  Batch& held = held_.batch;
  // Closing a pulse without a cursor says that the source does not resume.
  const bool lacks_cursor = packet.cursor && !held.cursor;
  if (packet.closed <= closed_ || packet.closed > packet.pulse || lacks_cursor || held.late ||
      held.kept_if_refused) {
    return;
  }
  closed_ = held.closed = packet.closed;
}

void Joiner::hold(Batch batch, uint64_t events) {
  held_.events.push_back(events);
  held_.all_events += events;
  held_.weight += weight_of(batch);
  if (!batch.blocks.empty()) held_.parts.push_back(batch.blocks);
  Batch& whole = held_.batch;
  if (held_batches() == 1) {
    whole = std::move(batch);
    return;
  }
  whole.closed = std::max(whole.closed, batch.closed);
  if (batch.cursor) whole.cursor = std::move(batch.cursor);
  if (batch.cursor_if_refused) whole.cursor_if_refused = std::move(batch.cursor_if_refused);
}

Joined Joiner::take() {
  if (held_.parts.size() == 1 && !held_.batch.unsorted) held_.parts.clear();
  return std::exchange(held_, {});
}

void Joiner::note_saved(const Batch& batch) {
  if (batch.blocks.empty() || batch.late) return;
  saved_pulse_ = batch.pulse;
  saved_without_ids_ = batch.without_ids;
}

}  // namespace halvard::source
