#include "storage/store/journal_reader.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "storage/store/damage_notes.hpp"

namespace halvard::store {

JournalReader::JournalReader(const DiskOptions& options, Catalog& catalog, Post post)
    : options_(options),
      catalog_(catalog),
      post_(std::move(post)),
      written_(options.cache_bytes / 5 * 4),
      loaded_(options.cache_bytes / 5) {}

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
  Waiter waiter{segment, from, max_bytes, std::move(guarded), handle.watch()};
  if (!needs_no_load(line, waiter)) {
    line.queue.push(std::move(waiter));
    start_rounds(line);
  }
  return std::move(handle);
}

bool JournalReader::SharedLoad::brings(const SegmentId& of, Offset offset) const {
  return places.front().offset <= offset && offset <= places.back().offset && segment == of;
}

bool JournalReader::needs_no_load(Line& line, Waiter& waiter) {
  std::vector<log::Entry> entries;
  size_t bytes = 0;
  while (const Slot* slot = catalog_.find(waiter.segment, waiter.from + entries.size())) {
    const log::Entry* const entry = cached(*slot);
    if (entry == nullptr && entries.empty()) {
      const auto load = std::ranges::find_if(line.loads, [&](const SharedLoad& one) {
        return one.brings(waiter.segment, waiter.from);
      });
      if (load != line.loads.end()) load->waiters.push_back(std::move(waiter));
      return load != line.loads.end();
    }
    bytes += slot->length;
    if (entry == nullptr || (!entries.empty() && bytes > waiter.max_bytes)) break;
    entries.push_back(*entry);
    if (entries.size() == kMaxReadEntries) break;
  }
  post_([answer = std::move(waiter.answer), entries = std::move(entries)]() mutable {
    answer(std::move(entries));
  });
  return true;
}

void JournalReader::start_rounds(Line& line) {
  for (; line.rounds < kThreads; ++line.rounds) {
    std::vector<Job> round;
    for (const uint64_t before = read_bytes_;
         read_bytes_ - before < kRoundBytes && round.size() < kRoundLoads;) {
      std::optional<Waiter> next = line.queue.take_first();
      if (!next) break;
      if (!needs_no_load(line, *next)) round.push_back(plan_shared_load(line, std::move(*next)));
    }
    if (round.empty()) return;
    line.job_threads.run([this, &line, round = std::move(round)] {
      for (const Job& job : round) job();
      post_([this, &line] {
        --line.rounds;
        start_rounds(line);
      });
    });
  }
}

JournalReader::Job JournalReader::plan_shared_load(Line& line, Waiter waiter) {
  const SegmentId segment = waiter.segment;
  const JournalFile file = catalog_.file_of(*catalog_.find(segment, waiter.from));
  std::vector<Place> places = catalog_.places(segment, waiter.from, waiter.max_bytes);
  const auto is_in_hand = [&](const Place& place) {
    return cached(slot_of(file, place)) != nullptr ||
           std::ranges::any_of(
               line.loads, [&](const auto& load) { return load.brings(segment, place.offset); });
  };
  places.erase(std::ranges::find_if(places, is_in_hand), places.end());
  const auto shared =
      line.loads.insert(line.loads.end(), {segment, std::move(places), {std::move(waiter)}});
  return plan_load(segment, shared->places,
                   [this, &line, shared, file](const std::vector<log::Entry>& entries) {
                     SharedLoad finished = std::move(*shared);
                     line.loads.erase(shared);
                     share(line, std::move(finished), file, entries);
                   });
}

void JournalReader::share(Line& line, SharedLoad load, const JournalFile& file,
                          std::span<const log::Entry> entries) {
  const Instant now = std::chrono::steady_clock::now();
  for (size_t index = 0; index < entries.size(); ++index) {
    loaded_.add(slot_of(file, load.places[index]), entries[index], now);
  }
  const Offset first = load.places.front().offset;
  std::ranges::move(line.queue.take_within(load.segment, {first, first + entries.size()}),
                    std::back_inserter(load.waiters));
  for (Waiter& waiter : load.waiters) {
    std::vector<log::Entry> wanted;
    size_t bytes = 0;
    for (size_t index = waiter.from - first; index < entries.size(); ++index) {
      bytes += load.places[index].length;
      if (!wanted.empty() && bytes > waiter.max_bytes) break;
      wanted.push_back(entries[index]);
    }
    if (wanted.empty()) {
      if (!needs_no_load(line, waiter)) line.queue.push(std::move(waiter));
    } else {
      post_([answer = waiter.answer, wanted = std::move(wanted)]() mutable {
        answer(std::move(wanted));
      });
    }
  }
}

void JournalReader::load(const SegmentId& segment, const std::vector<Place>& places,
                         const Answer& answer) {
  readers_.job_threads.run(plan_load(segment, places, answer));
}

JournalReader::Job JournalReader::plan_load(const SegmentId& segment,
                                            const std::vector<Place>& places,
                                            const Answer& answer) {
  ++reads_;
  for (const Place& place : places) read_bytes_ += place.length;
  const JournalFile file = catalog_.file_of(*catalog_.find(segment, places.front().offset));
  return [=, this] {
    auto read = read_entries(*options_.file_system, options_.directory, file, segment, places);
    if (read.size() < places.size()) note_damage(*options_.file_system, options_.directory, file);
    post_([=, this, entries = std::move(read)]() mutable {
      const Place* const bad = entries.size() < places.size() ? &places[entries.size()] : nullptr;
      if (bad != nullptr && catalog_.lies_at(segment, bad->offset, slot_of(file, *bad))) {
        spdlog::error("entry {} of {} is damaged in {}", bad->offset, segment.stream, file.name());
        ++damaged_;
        catalog_.erase(segment, bad->offset);
      }
      answer(std::move(entries));
    });
  };
}

void JournalReader::add_to(Report& report) const {
  report.metrics["disk_cache_bytes"] = static_cast<double>(written_.bytes() + loaded_.bytes());
  report.metrics["disk_reads_total"] = static_cast<double>(reads_);
  report.metrics["disk_read_bytes_total"] = static_cast<double>(read_bytes_);
  report.metrics["disk_corrupt_total"] += static_cast<double>(damaged_);
}

}  // namespace halvard::store
