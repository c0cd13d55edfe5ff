#include "storage/archive/follower.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <map>
#include <ranges>

#include "formats/log_slicing.hpp"

namespace halvard::archive {
namespace {

/// Entries are written when they are secured, or sooner once there are this many bytes.
constexpr size_t kWriteBytes = size_t{2} << 20;
constexpr Duration kStalledAfter = 5s;

auto has_events_from(Pulse reach) {
  return [reach](const log::Entry& entry) { return !entry.body.empty() && entry.reach >= reach; };
}

}  // namespace

void Follower::follow(Offset kept_from) {
  if (resting_ || writing_.waiting() || (reader_ && next_ >= kept_from)) return;
  stop();
  const log::Ranges written = stream_.files.written();
  next_ = written_ = std::max(kept_from, written.empty() ? Offset{} : written.back().end);
  reader_ = stream_.feed->follow(next_, [this](log::Entry entry) { take(std::move(entry)); });
}

void Follower::stop() {
  reader_.reset();
  waiting_.clear();
  waiting_bytes_ = 0;
  starved_ = false;
}

void Follower::take(log::Entry entry) {
  next_ = entry.end();
  waymarks_.note(entry);
  if (stream_.has_events) stream_.context.idleness.note_events(entry.body.size());
  waiting_bytes_ += log::weight(entry);
  waiting_.push_back(std::move(entry));
  if (waiting_bytes_ >= kWriteBytes && !starved_) write();
  if (waiting_bytes_ >= kMaxWaitingBytes) reader_->set_paused(true);
}

void Follower::secure() {
  const bool idle =
      waiting_.empty() && !writing_.waiting() && stream_.files.written() == stream_.files.held();
  if (!std::exchange(resting_, false) && idle) failure_.clear();
  securing_ = true;
  write();
}

void Follower::write() {
  if (writing_.waiting()) return;
  // As many as there is room for, so that deleted events pass a full archive.
  starved_ = !stream_.admit(waiting_) ||
             (held_from_ && std::ranges::any_of(waiting_, has_events_from(*held_from_)));
  // No more events come while these wait, but it must notice room at once.
  if (starved_) stream_.context.idleness.end();
  const auto end = waiting_.begin() + (starved_ ? admitted_when_starved() : std::ssize(waiting_));
  std::vector<log::Entry> entries(std::move_iterator(waiting_.begin()), std::move_iterator{end});
  waiting_.erase(waiting_.begin(), end);
  waiting_bytes_ = 0;
  for (const log::Entry& entry : waiting_) waiting_bytes_ += log::weight(entry);
  if (reader_) reader_->set_paused(waiting_bytes_ >= kMaxWaitingBytes);

  const bool secure = std::exchange(securing_, false);
  if (entries.empty() && (!secure || stream_.files.written() == stream_.files.held())) return;
  const Offset written = entries.empty() ? written_ : entries.back().end();
  writing_since_ = stream_.context.env.now();
  writing_ = stream_.write(std::move(entries), secure, [=, this](const std::string& failure) {
    written_ = written;
    // Only a sync shows that the disk works again.
    if (secure && failure.empty()) failure_.clear();
    on_written(failure);
  });
}

ptrdiff_t Follower::admitted_when_starved() {
  const auto first = waiting_.begin();
  const auto last = std::ranges::find_if(waiting_, has_events_from(held_from_.value_or(Pulse{})));
  const auto counts = std::views::iota(ptrdiff_t{1}, last - first + 1);
  const auto fit = [&](ptrdiff_t count) { return stream_.admit({first, first + count}); };
  return std::ranges::partition_point(counts, fit) - counts.begin();
}

void Follower::on_written(const std::string& failure) {
  if (failure.empty()) {
    if (securing_ || (waiting_bytes_ >= kWriteBytes && !starved_)) write();
    return;
  }
  if (failure != std::exchange(failure_, failure)) spdlog::error("{}", failure);
  stop();
  resting_ = true;
}

bool Follower::stalled() const {
  return writing_.waiting() && stream_.context.env.now() - writing_since_ > kStalledAfter;
}

void share_room(std::span<Follower* const> followers, uint64_t room_bytes) {
  std::map<Pulse, uint64_t> wanted;
  if (std::ranges::any_of(followers, &Follower::starved)) {
    for (const Follower* follower : followers) {
      for (const log::Entry& entry : follower->waiting()) {
        if (!entry.body.empty()) wanted[entry.reach] += log::weight(entry);
      }
    }
  }
  std::optional<Pulse> first_without;
  for (uint64_t sum = 0; const auto& [reach, bytes] : wanted) {
    sum += bytes;
    if (sum > room_bytes && !first_without) first_without = reach;
  }
  for (Follower* follower : followers) follower->hold_back_from(first_without);
}

}  // namespace halvard::archive
