#include "pipeline/frames/run_totals.hpp"

#include <algorithm>

#include "base/check.hpp"

namespace halvard {
namespace {

using UnpackedRun = std::pair<RunId, Totals>;

size_t room_taken_by(const Counts& packed) {
  size_t bytes = 0;
  for (const HistogramCounts& histogram : packed.histograms) bytes += histogram.bins.size();
  return std::max(bytes, RunTotals::kLeastRunBytes);
}

}  // namespace

bool RunTotals::add(RunId run, const Counts& counts) {
  const auto found = std::ranges::find(unpacked_, run, &UnpackedRun::first);
  if (found != unpacked_.end()) {
    std::rotate(found, std::next(found), unpacked_.end());
  } else {
    unpacked_.emplace_back(run, copy_of(run));
    erase_packed(run);
  }
  if (unpacked_.size() > kMaxUnpacked) {
    const Counts& packed = packed_[unpacked_.front().first] = unpacked_.front().second.to_counts();
    packed_bytes_ += room_taken_by(packed);
    unpacked_.pop_front();
  }
  return unpacked_.back().second.add(counts);
}

bool RunTotals::add(const Instrument& instrument, std::span<const HistogramSpec* const> sorted,
                    const Frame& frame, std::span<const Counts> counts) {
  const RunId run = frame.window.run;
  for (const HistogramSpec* spec : sorted) {
    const std::optional<Counts> placed =
        sorters[run][spec->id].take(instrument, *spec, frame, counts);
    if (!placed || !add(run, *placed)) return false;
  }
  return std::ranges::all_of(counts, [&](Counts part) {
    std::erase_if(part.histograms, [&](const HistogramCounts& one) {
      return std::ranges::count(sorted, one.id, &HistogramSpec::id) > 0;
    });
    return add(run, part);
  });
}

void RunTotals::erase(RunId run) {
  sorters.erase(run);
  std::erase_if(unpacked_, [run](const UnpackedRun& one) { return one.first == run; });
  erase_packed(run);
}

void RunTotals::erase_packed(RunId run) {
  if (const auto packed = packed_.extract(run)) packed_bytes_ -= room_taken_by(packed.mapped());
}

bool RunTotals::contains(RunId run) const {
  return packed_.contains(run) || std::ranges::count(unpacked_, run, &UnpackedRun::first) > 0;
}

const Totals* RunTotals::find_unpacked(RunId run) const {
  const auto found = std::ranges::find(unpacked_, run, &UnpackedRun::first);
  return found == unpacked_.end() ? nullptr : &found->second;
}

Totals RunTotals::copy_of(RunId run) const {
  if (const Totals* found = find_unpacked(run)) return *found;
  Totals totals;
  if (const auto packed = packed_.find(run); packed != packed_.end()) {
    const bool well_formed = totals.add(packed->second);
    HALVARD_CHECK(well_formed);
  }
  return totals;
}

std::map<RunId, Counts> RunTotals::to_counts() const {
  std::map<RunId, Counts> all = packed_;
  for (const auto& [run, totals] : unpacked_) all[run] = totals.to_counts();
  return all;
}

}  // namespace halvard
