#include "sdk/source/spool_queue.hpp"

#include <algorithm>
#include <utility>

#include "base/error.hpp"

namespace halvard::source {
namespace {

/// Space comes back a segment at a time, so a small spool has small ones.
constexpr uint64_t kLeastSegments = 16;
constexpr uint64_t kLargestSegmentBytes = uint64_t{16} << 20;
constexpr uint64_t kReservedPart = 64;
constexpr uint64_t kMostReservedBytes = uint64_t{64} << 10;

}  // namespace

/// Records on their way to the disk. It owns all that the disk's thread touches.
struct SpoolQueue::Write {
  struct Part {
    uint64_t segment = 0;
    uint64_t offset = 0;
    std::vector<SpoolRecord> records;
    /// Once it is written.
    uint64_t bytes = 0;
  };

  /// Stops at the first part that fails.
  void perform(SpoolDisk& disk) {
    try {
      for (Part& part : parts) {
        Rope frames;
        uint64_t bytes = 0;
        for (SpoolRecord record : part.records) {
          // That saves a quarter of a packet's room. The plan allows for no more than it had.
          if (Batch batch = sorted(record.batch); batch.blocks.size() < record.batch.blocks.size())
            record.batch = std::move(batch);
          for (const Bytes& piece : spool_frame(encode(record), disk.at_opening().identity.id)) {
            bytes += frames.emplace_back(piece).size();
          }
        }
        disk.write(part.segment, part.offset, frames);
        part.bytes = bytes;
      }
    } catch (const Error& failure) {
      error = failure.what();
    }
  }

  std::vector<Part> parts;
  std::string error;
};

SpoolQueue::SpoolQueue(Env& env, std::shared_ptr<SpoolDisk> disk, Limits limits,
                       std::function<void()> on_change)
    : env_(env), disk_(std::move(disk)), limits_(limits), on_change_(std::move(on_change)) {
  for (const auto& [number, size] : disk_->at_opening().segments) {
    segments_[number].size = size;
    disk_bytes_ += size;
    newest_ = number + 1;
  }
}

uint64_t SpoolQueue::usable_bytes() const {
  return limits_.disk_bytes - std::min(limits_.disk_bytes / kReservedPart, kMostReservedBytes);
}

bool SpoolQueue::has_room(size_t weight) const {
  const uint64_t wanted = memory_bytes_ + weight;
  return in_memory_.empty() || wanted <= limits_.memory_bytes ||
         (write_error_.empty() && disk_bytes_ + wanted <= usable_bytes());
}

void SpoolQueue::push(SpoolRecord record) {
  memory_bytes_ += weight_of(record.batch);
  in_memory_.push_back(std::move(record));
  schedule();
}

void SpoolQueue::schedule() {
  if (in_memory_.empty() || std::exchange(write_planned_, true)) return;
  due_ = in_memory_.back().place;
  write_step_ = env_.after(kSpoolInterval, [this] { write_waiting(); });
}

/// A record's weight is more than its size on disk, so the limit holds.
std::shared_ptr<SpoolQueue::Write> SpoolQueue::plan_write(SpoolPlace through,
                                                          uint64_t first_segment) const {
  const uint64_t full = std::min(limits_.disk_bytes / kLeastSegments, kLargestSegmentBytes);
  auto write = std::make_shared<Write>();
  const auto growing = segments_.find(first_segment);
  uint64_t segment = first_segment;
  uint64_t size = growing == segments_.end() ? 0 : growing->second.size;
  uint64_t total = disk_bytes_;
  for (const SpoolRecord& record : in_memory_) {
    const size_t weight = weight_of(record.batch);
    total += weight;
    if (record.place > through || total > usable_bytes()) break;
    const bool starts_segment = size > 0 && size + weight > full;
    if (starts_segment) {
      ++segment;
      size = 0;
    }
    if (starts_segment || write->parts.empty()) write->parts.push_back({segment, size});
    write->parts.back().records.push_back(record);
    size += weight;
  }
  return write;
}

void SpoolQueue::write_waiting() {
  // Those that come behind an overdue record will be overdue too.
  const bool overdue = !in_memory_.empty() && in_memory_.front().place <= due_;
  const auto write = plan_write(overdue ? in_memory_.back().place : due_, newest_);
  if (write->parts.empty()) {
    write_planned_ = false;
    return schedule();
  }
  writing_ = true;
  newest_ = write->parts.back().segment;
  write_step_ = env_.offload([write, disk = disk_] { write->perform(*disk); },
                             [this, write] {
                               writing_ = write_planned_ = false;
                               finish(*write);
                               forget_through(forgotten_);
                               schedule();
                               on_change_();
                             });
}

void SpoolQueue::finish(const Write& write) {
  write_error_ = write.error;
  for (const Write::Part& part : write.parts) {
    if (part.bytes == 0) {
      newest_ = part.segment;
      break;
    }
    Segment& segment = segments_[part.segment];
    if (!is_unread(segment)) segment.read = segment.size;
    segment.size += part.bytes;
    disk_bytes_ += part.bytes;
    segment.last = written_ = part.records.back().place;
  }
  release_through(written_);
}

void SpoolQueue::release_through(SpoolPlace place) {
  while (!in_memory_.empty() && in_memory_.front().place <= place) {
    memory_bytes_ -= weight_of(in_memory_.front().batch);
    in_memory_.pop_front();
  }
}

bool SpoolQueue::is_unread(const Segment& segment) const {
  return !segment.last || (segment.read<segment.size&& * segment.last> taken_);
}

bool SpoolQueue::has_unread() const {
  return std::ranges::any_of(segments_, [&](const auto& entry) { return is_unread(entry.second); });
}

bool SpoolQueue::exhausted() const {
  return (in_memory_.empty() || in_memory_.back().place <= taken_) &&
         (read_back_.empty() || read_back_.back().place <= taken_) && !has_unread();
}

SpoolRecord* SpoolQueue::next() {
  while (!read_back_.empty() && read_back_.front().place <= taken_) read_back_.pop_front();
  if (!read_back_.empty()) return &read_back_.front();
  if (has_unread()) {
    read_ahead();
    return nullptr;
  }
  const auto found = std::ranges::upper_bound(in_memory_, taken_, {}, &SpoolRecord::place);
  if (found == in_memory_.end()) return nullptr;
  offered_ = *found;
  return &offered_;
}

void SpoolQueue::read_ahead() {
  if (std::exchange(reading_, true)) return;
  struct Stretch {
    uint64_t segment = 0;
    uint64_t begin = 0;
    uint64_t end = 0;
    std::vector<SpoolRecord> records;
    std::string error;
  };
  const auto stretches = std::make_shared<std::vector<Stretch>>();
  uint64_t bytes = 0;
  for (const auto& [number, segment] : segments_) {
    if (!is_unread(segment)) continue;
    stretches->push_back({number, segment.read, segment.size});
    bytes += segment.size - segment.read;
    if (bytes >= limits_.memory_bytes / 2) break;
  }
  const auto read = [stretches, disk = disk_] {
    for (Stretch& stretch : *stretches) {
      try {
        stretch.records = read_spool_records(
            disk->read(stretch.segment, stretch.begin, stretch.end - stretch.begin),
            disk->at_opening().identity.id);
      } catch (const Error& error) {
        stretch.error = error.what();
      }
    }
  };
  read_step_ = env_.offload(read, [this, stretches] {
    for (Stretch& stretch : *stretches) {
      // What cannot be read now may be later, and cannot be replaced. So it is tried again.
      read_error_ = stretch.error;
      if (read_error_.empty()) {
        unreadable_since_.reset();
      } else {
        if (!unreadable_since_) unreadable_since_ = env_.now();
        if (env_.now() - *unreadable_since_ < kSpoolReadPatience) break;
      }
      Segment& segment = segments_.at(stretch.segment);
      segment.read = stretch.end;
      if (!segment.last)
        segment.last = stretch.records.empty() ? SpoolPlace{} : stretch.records.back().place;
      std::ranges::move(stretch.records, std::back_inserter(read_back_));
      // It has grown meanwhile, and its rest comes before the next segment.
      if (segment.read < segment.size) break;
    }
    read_step_ = env_.after(read_error_.empty() ? Duration{} : kSpoolInterval, [this] {
      reading_ = false;
      if (!has_unread()) read_error_.clear();
      forget_through(forgotten_);
      on_change_();
    });
  });
}

void SpoolQueue::forget_through(SpoolPlace place) {
  forgotten_ = std::max(forgotten_, place);
  take_through(place);
  release_through(place);
  std::vector<uint64_t> spent;
  while (!segments_.empty()) {
    const auto& [number, segment] = *segments_.begin();
    if (!segment.last || *segment.last > forgotten_) break;
    if (reading_ || (writing_ && segments_.size() == 1)) break;
    if (number == newest_) ++newest_;
    disk_bytes_ -= segment.size;
    spent.push_back(number);
    segments_.erase(segments_.begin());
  }
  if (spent.empty()) return;
  removal_ = env_.offload(
      [spent, disk = disk_] {
        for (const uint64_t segment : spent) disk->remove(segment);
      },
      [] {});
}

void SpoolQueue::stop() {
  write_step_.cancel();
  read_step_.cancel();
  write_planned_ = reading_ = true;
}

SpoolPlace SpoolQueue::close() {
  stop();
  if (in_memory_.empty()) return written_;
  // In segments of its own, since a write may be under way. A reader skips what is there twice.
  const auto write = plan_write(in_memory_.back().place, newest_ + 1);
  write->perform(*disk_);
  finish(*write);
  write_declarations();
  return written_;
}

/// The next life finds batches missing there, and declares their pulses lost. So those that were
/// never sent can be joined, keeping only the number of their events.
void SpoolQueue::write_declarations() {
  std::vector<SpoolRecord> records;
  for (SpoolRecord record : in_memory_) {
    if (record.dropped == 0) continue;
    if (!records.empty() && records.back().place > taken_ &&
        records.back().batch.left_out + record.batch.left_out <= UINT32_MAX) {
      record.batch.left_out += records.back().batch.left_out;
      records.pop_back();
    }
    records.push_back(std::move(record));
  }
  if (records.empty()) return;
  const uint64_t last = segments_.empty() ? newest_ : std::max(newest_, segments_.rbegin()->first);
  Write{{{last + 1, 0, std::move(records)}}}.perform(*disk_);
}

}  // namespace halvard::source
