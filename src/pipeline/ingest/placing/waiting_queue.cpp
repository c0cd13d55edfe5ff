#include "pipeline/ingest/placing/waiting_queue.hpp"

#include <algorithm>
#include <utility>

namespace halvard::ingest {
namespace {

/// About 10 MB.
constexpr size_t kMaxHeldReadings = size_t{1} << 16;

}  // namespace

WaitingQueue::WaitingQueue(log::Client& log, std::string stream, WaitingEntries entries,
                           std::function<void()> on_progress)
    : log_(log),
      stream_(std::move(stream)),
      on_progress_(std::move(on_progress)),
      unread_(entries) {
  read_on();
}

WaitingEntries WaitingQueue::entries() const {
  const auto first = std::ranges::find_if(held_, [](const Item& item) { return !!item.entry; });
  return {first == held_.end() ? unread_.begin : *first->entry, unread_.end};
}

bool WaitingQueue::push(Item item) {
  const bool fits = !has_unread() && held_readings_ < kMaxHeldReadings;
  if (item.entry) {
    if (!has_unread()) unread_.begin = *item.entry + (fits ? 1 : 0);
    unread_.end = *item.entry + 1;
  }
  if (!fits) return false;
  // A later batch says all that a watermark does, unless the source was away between them.
  if (!held_.empty() && !held_.back().entry && !item.batch.interrupted) {
    held_.pop_back();
    --held_readings_;
  }
  hold(std::move(item));
  return true;
}

void WaitingQueue::hold(Item item) {
  held_readings_ += item.batch.readings.size() + 1;
  held_.push_back(std::move(item));
}

WaitingBatch WaitingQueue::pop() {
  WaitingBatch batch = std::move(held_.front().batch);
  held_.pop_front();
  held_readings_ -= batch.readings.size() + 1;
  read_on();
  return batch;
}

void WaitingQueue::read_on() {
  if (reader_ || !has_unread() || held_readings_ > kMaxHeldReadings / 2) return;
  const auto on_gap = [this](const log::Gap& gap) {
    // What is only missing may yet be restored.
    if (!gap.deleted) return;
    has_loss_ = true;
    const std::unique_ptr<log::Reader> stuck = std::move(reader_);
    skip_to(gap.end);
    read_on();
  };
  reader_ = log_.read({.stream = stream_, .from = unread_.begin, .on_gap = on_gap},
                      [this](const log::Delivery& entry) {
                        std::optional<Record> record = decode<Record>(entry.head);
                        if (record && record->waiting) {
                          hold({std::move(*record->waiting), entry.offset});
                        }
                        skip_to(entry.offset + 1);
                      });
}

void WaitingQueue::skip_to(Offset next) {
  unread_.begin = std::min(next, unread_.end);
  on_progress_();
  if (!has_unread() || held_readings_ >= kMaxHeldReadings) reader_.reset();
}

}  // namespace halvard::ingest
