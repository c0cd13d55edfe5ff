#include "pipeline/late/batch_reader.hpp"

namespace halvard::late {
namespace {

/// With room for its window, which is looked up next, so that many tiny batches count too.
size_t held_bytes(const SavedBatch& batch) {
  return batch.blocks.size() + 256;
}

}  // namespace

BatchReader::BatchReader(Context& context, SourceIndex source, PulseRange pulses, ReadingRoom& room,
                         std::function<void()> on_change)
    : context_(context),
      source_(source),
      pulses_(pulses),
      room_(room),
      on_change_(std::move(on_change)),
      passed_(pulses.begin) {
  read(pulses.begin);
}

void BatchReader::read(std::variant<Offset, Pulse> from) {
  const auto skip = [this](const log::Gap& gap) {
    skipping_ = context_.env.after({}, [this, gap] {
      read(next_ = gap.end);
      note_progress();
    });
  };
  reader_ = read_records(*context_.log,
                         {.stream = context_.instrument.stream_of(source_),
                          .from = from,
                          .slice = {.whole = with_bodies_},
                          .background = true,
                          .on_gap = skip},
                         std::bind_front(&BatchReader::absorb, this));
  throttle();
}

void BatchReader::absorb(Offset entry, const Record& record, const std::vector<Bytes>& body) {
  skipping_.cancel();
  if (record.gaps.late > 0 && record.gaps_at >= pulses_.begin) {
    if (!std::exchange(with_bodies_, true)) return read(entry);
    if (!body.empty() && !body.front().empty()) {
      // A copy, because a slice would keep the whole message alive.
      held_.push_back({source_, entry, record.pulse, record.gaps_at, record.unplaced,
                       Bytes::copy_of(body.front().span())});
      held_.back().received_ns = record.received_ns;
      bytes_ += held_bytes(held_.back());
      room_.taken += held_bytes(held_.back());
      on_change_();
    }
  }
  next_ = entry + 1;
  passed_ = std::max(passed_, record.closed);
  note_progress();
}

void BatchReader::note_progress() {
  if (next_ >= stream_end_) passed_ = std::max(passed_, surveyed_for_);
  throttle();
  if (passed_ >= pulses_.end) on_change_();
}

void BatchReader::read_until(Pulse end) {
  pulses_.end = end;
  throttle();
}

void BatchReader::look_for_end() {
  if (passed_ >= surveyed_for_) survey_.reset();
  if (survey_ || passed_ >= pulses_.end || pulses_.end == Pulse::max()) return;
  surveyed_for_ = pulses_.end;
  stream_end_ = Offset::max();
  survey_ = context_.log->survey(context_.instrument.stream_of(source_), [this](Offset end) {
    stream_end_ = end;
    note_progress();
  });
}

std::vector<SavedBatch> BatchReader::take(Pulse known, Pulse settled) {
  std::vector<SavedBatch> taken;
  for (SavedBatch& batch : std::exchange(held_, {})) {
    const bool goes = batch.pulse < (held_.empty() ? known : settled);
    const size_t freed = goes ? held_bytes(batch) : 0;
    bytes_ -= freed;
    room_.taken -= freed;
    (goes ? taken : held_).push_back(std::move(batch));
  }
  throttle();
  return taken;
}

void BatchReader::throttle() {
  reader_->set_paused(is_full() || passed_ >= pulses_.end);
}

}  // namespace halvard::late
