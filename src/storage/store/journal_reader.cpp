#include "storage/store/journal_reader.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace halvard::store {

JournalReader::JournalReader(const DiskOptions& options, Catalog& catalog, Post post,
                             std::function<void()> give_way)
    : options_(options),
      catalog_(catalog),
      post_(std::move(post)),
      written_(options.cache_bytes / 5 * 4),
      loaded_(options.cache_bytes / 5),
      readers_{.give_way = std::move(give_way)},
      archiver_{.give_way = [] {}} {}

void JournalReader::remember(const Slot& slot, log::Entry entry, Instant now) {
  written_.add(slot, std::move(entry), now);
  loaded_.expire(now);
}

const log::Entry* JournalReader::cached(const Slot& slot) const {
  const log::Entry* const entry = written_.find(slot);
  return entry != nullptr ? entry : loaded_.find(slot);
}

Pending JournalReader::read(const SegmentId& segment, Offset from, size_t max_bytes,
                            Answer answer) {
  return join(readers_, segment, from, max_bytes, std::move(answer));
}

Pending JournalReader::read_to_archive(const SegmentId& segment, Offset from, size_t max_bytes,
                                       Answer answer) {
  return join(archiver_, segment, from, max_bytes, std::move(answer));
}

Pending JournalReader::join(Line& line, const SegmentId& segment, Offset from, size_t max_bytes,
                            Answer answer) {
  auto [handle, guarded] = Pending::guard(std::move(answer));
  if (line.queue.size() >= line.sweep_at_size) {
    std::erase_if(line.queue, [](const Waiter& queued) { return queued.wanted.expired(); });
    line.sweep_at_size = 2 * line.queue.size();
  }
  fetch(line, {segment, from, max_bytes, std::move(guarded), handle.watch()});
  return std::move(handle);
}

void JournalReader::fetch(Line& line, Waiter waiter) {
  if (waiter.wanted.expired()) return;
  std::vector<log::Entry> entries;
  size_t bytes = 0;
  while (const Slot* slot = catalog_.find(waiter.segment, waiter.from + entries.size())) {
    const log::Entry* const entry = cached(*slot);
    if (entry == nullptr && entries.empty()) {
      return wait_for_disk(line, std::move(waiter));
    }
    bytes += slot->length;
    if (entry == nullptr || (!entries.empty() && bytes > waiter.max_bytes)) break;
    entries.push_back(*entry);
    if (entries.size() == kMaxReadEntries) break;
  }
  post_([answer = std::move(waiter.answer), entries = std::move(entries)]() mutable {
    answer(std::move(entries));
  });
}

void JournalReader::wait_for_disk(Line& line, Waiter waiter) {
  const SegmentId segment = waiter.segment;
  const auto under_way = [&](Offset offset) {
    return std::ranges::find_if(line.loads, [&](const SharedLoad& load) {
      return load.places.front().offset <= offset && offset <= load.places.back().offset &&
             load.segment == segment;
    });
  };
  if (const auto load = under_way(waiter.from); load != line.loads.end()) {
    load->waiters.push_back(std::move(waiter));
    return;
  }
  if (line.loads.size() >= kThreads) {
    line.queue.push_back(std::move(waiter));
    return;
  }
  const JournalFile file = catalog_.file_of(*catalog_.find(segment, waiter.from));
  std::vector<Place> places = catalog_.places(segment, waiter.from, waiter.max_bytes);
  places.erase(std::ranges::find_if(places,
                                    [&](const Place& place) {
                                      return cached(slot_of(file, place)) != nullptr ||
                                             under_way(place.offset) != line.loads.end();
                                    }),
               places.end());
  const auto shared =
      line.loads.insert(line.loads.end(), {segment, std::move(places), {std::move(waiter)}});
  load(line, segment, shared->places,
       [this, &line, shared, file](const std::vector<log::Entry>& entries) {
         const SharedLoad finished = std::move(*shared);
         line.loads.erase(shared);
         share(line, finished, file, entries);
         move_up(line);
       });
}

void JournalReader::move_up(Line& line) {
  std::list<Waiter> rest = std::exchange(line.queue, {});
  for (; !rest.empty() && line.queue.size() < kLookedAhead; rest.pop_front()) {
    fetch(line, std::move(rest.front()));
  }
  line.queue.splice(line.queue.end(), rest);
}

void JournalReader::share(Line& line, const SharedLoad& load, const JournalFile& file,
                          std::span<const log::Entry> entries) {
  const Instant now = std::chrono::steady_clock::now();
  for (size_t index = 0; index < entries.size(); ++index) {
    loaded_.add(slot_of(file, load.places[index]), entries[index], now);
  }
  for (const Waiter& waiter : load.waiters) {
    std::vector<log::Entry> wanted;
    size_t bytes = 0;
    for (size_t index = waiter.from - load.places.front().offset; index < entries.size(); ++index) {
      bytes += load.places[index].length;
      if (!wanted.empty() && bytes > waiter.max_bytes) break;
      wanted.push_back(entries[index]);
    }
    if (wanted.empty()) {
      fetch(line, waiter);
    } else {
      post_([answer = waiter.answer, wanted = std::move(wanted)]() mutable {
        answer(std::move(wanted));
      });
    }
  }
}

void JournalReader::load(const SegmentId& segment, const std::vector<Place>& places,
                         const Answer& answer) {
  load(readers_, segment, places, answer);
}

void JournalReader::load(Line& line, const SegmentId& segment, const std::vector<Place>& places,
                         const Answer& answer) {
  ++reads_;
  for (const Place& place : places) read_bytes_ += place.length;
  const JournalFile file = catalog_.file_of(*catalog_.find(segment, places.front().offset));
  line.job_threads.run([=, this, &line] {
    line.give_way();
    post_([=, this,
           entries = read_entries(*options_.file_system, options_.directory, file, segment,
                                  places)]() mutable {
      const Place* const bad = entries.size() < places.size() ? &places[entries.size()] : nullptr;
      if (bad != nullptr && catalog_.lies_at(segment, bad->offset, slot_of(file, *bad))) {
        spdlog::error("entry {} of {} is damaged in {}", bad->offset, segment.stream, file.name());
        ++damaged_;
        catalog_.erase(segment, bad->offset);
      }
      answer(std::move(entries));
    });
  });
}

void JournalReader::add_to(Report& report) const {
  report.metrics["disk_cache_bytes"] = static_cast<double>(written_.bytes() + loaded_.bytes());
  report.metrics["disk_reads_total"] = static_cast<double>(reads_);
  report.metrics["disk_read_bytes_total"] = static_cast<double>(read_bytes_);
  report.metrics["disk_corrupt_total"] += static_cast<double>(damaged_);
}

}  // namespace halvard::store
