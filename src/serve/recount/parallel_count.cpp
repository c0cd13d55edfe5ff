#include "serve/recount/parallel_count.hpp"

#include <algorithm>
#include <future>

#include "platform/cores.hpp"
#include "storage/store/host_budgets.hpp"

namespace halvard::recount {
namespace {

/// More threads than cores, since each also waits for the disk.
constexpr uint64_t kExtraThreads = 2;
/// One read from the disk, of which a request has several for each thread.
constexpr uint64_t kTaskEvents = 500'000;

}  // namespace

std::vector<PieceList> cut_up(const std::vector<PieceList>& lists, uint64_t events) {
  std::multimap<size_t, PieceList> by_turn;
  for (const PieceList& list : lists) {
    size_t turn = 0;
    for (auto next = list.pieces.begin(); next != list.pieces.end();) {
      const auto first = next;
      for (uint64_t taken = 0; next != list.pieces.end() && taken < events; ++next) {
        taken += next->blocks * events::kBlockEvents;
      }
      by_turn.emplace(turn++, PieceList{list.source, list.stripe, {first, next}});
    }
  }
  std::vector<PieceList> parts;
  for (auto& [turn, part] : by_turn) parts.push_back(std::move(part));
  return parts;
}

ParallelCount::ParallelCount(const Counter& counter, uint64_t max_bytes,
                             std::function<void()> on_wait)
    : counter_(counter),
      on_wait_(std::move(on_wait)),
      sums_(std::min(shell::usable_cores() + kExtraThreads,
                     1 + max_bytes / (1 + counter.bin_count() * sizeof(uint64_t)))) {}

void ParallelCount::for_each(size_t tasks, const std::function<void(size_t, Sums&)>& work) {
  std::atomic<size_t> next = 0;
  const auto stop_on_error = [&](const std::function<void()>& step) {
    try {
      step();
    } catch (...) {
      next = tasks;
      throw;
    }
  };
  std::vector<std::future<void>> threads;
  for (std::optional<Sums>& sums : std::span(sums_).first(std::min(tasks, sums_.size()))) {
    threads.push_back(std::async(std::launch::async, stop_on_error, [&] {
      if (!sums) sums = counter_.blank();
      for (size_t task = next++; task < tasks; task = next++) {
        const store::SpareWork spare;
        work(task, *sums);
      }
    }));
  }
  for (std::future<void>& thread : threads) {
    while (thread.wait_for(1ms) != std::future_status::ready) stop_on_error(on_wait_);
    thread.get();
  }
}

std::vector<PieceList> ParallelCount::count(const std::vector<PieceList>& lists, const Read& read) {
  std::vector<PieceList> tasks = cut_up(lists, kTaskEvents);
  for_each(tasks.size(), [&](size_t task, Sums& sums) {
    PieceList& list = tasks[task];
    const Offset end = list.pieces.back().number + 1;
    std::vector<log::Entry> entries;
    Offset first;
    for (const ListedPiece& piece : std::exchange(list.pieces, {})) {
      if (piece.number - first >= entries.size()) {
        entries = read(list.stripe, piece, end);
        first = piece.number;
      }
      const Bytes blocks = entries.empty() ? Bytes() : entries[piece.number - first].body;
      // A batch with fewer blocks than stripes has empty pieces.
      if (checksum(blocks.span()) != piece.hash) {
        list.pieces.push_back(piece);
      } else if (!blocks.empty()) {
        events_ += counter_.count(list.source, piece.facts, blocks, sums);
      }
    }
  });
  std::erase_if(tasks, [](const PieceList& list) { return list.pieces.empty(); });
  return tasks;
}

Sums ParallelCount::total() {
  Sums total = sums_.front() ? std::move(*sums_.front()) : counter_.blank();
  for (const std::optional<Sums>& part : std::span(sums_).subspan(1)) {
    if (part) total.add(*part);
  }
  return total;
}

}  // namespace halvard::recount
