#include <algorithm>
#include <atomic>
#include <future>
#include <thread>

#include "recount/recount.hpp"

namespace halvard::recount {
namespace {

/// Each thread has its own bins. With very many bins, fewer threads are used.
constexpr uint64_t kMaxSumsBytes = uint64_t{2} << 30;
/// More threads than cores, since each also waits for the disk.
constexpr uint64_t kExtraThreads = 2;

}  // namespace

Sums count_run(History& history, const Run& run, const std::function<void(uint64_t)>& progress) {
  const Instrument& instrument = history.instrument();
  refuse_if_lost(instrument, run);
  std::vector<Piece> pieces;
  for (SourceIndex source = 0; source < instrument.sources.size(); ++source) {
    if (!instrument.sources[source].has_events()) continue;
    std::ranges::copy(pieces_of(run, source), std::back_inserter(pieces));
  }

  const Counter counter(instrument, run);
  std::atomic<size_t> next = 0;
  std::atomic<uint64_t> counted = 0;
  const auto work = [&] {
    Sums sums = counter.zero();
    try {
      for (size_t index = next++; index < pieces.size(); index = next++) {
        const SourceIndex source = pieces[index].source;
        const auto count = [&](const Record& record, const Bytes& blocks) {
          counter.count(source, record, blocks, sums);
          counted += record.events;
        };
        read_piece(history, run, pieces[index], count, [&](const Record& record, const Bytes&) {
          sums.add_gaps(source, record.gaps_at, record.gaps);
        });
      }
    } catch (...) {
      next = pieces.size();
      throw;
    }
    return sums;
  };

  const uint64_t threads =
      std::min({std::thread::hardware_concurrency() + kExtraThreads, uint64_t{pieces.size()},
                1 + kMaxSumsBytes / (1 + counter.bin_count() * sizeof(uint64_t))});
  std::vector<std::future<Sums>> parts;
  while (parts.size() < threads) parts.push_back(std::async(std::launch::async, work));
  Sums total = counter.zero();
  for (SourceIndex source = 0; source < run.not_live.size(); ++source) {
    total.add_gaps(source, {}, {run.not_live[source]});
  }
  for (std::future<Sums>& part : parts) {
    while (part.wait_for(100ms) != std::future_status::ready) progress(counted);
    total.add(part.get());
  }
  progress(counted);
  return total;
}

}  // namespace halvard::recount
