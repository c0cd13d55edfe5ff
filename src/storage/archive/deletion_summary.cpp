#include "storage/archive/deletion_summary.hpp"

#include <algorithm>

namespace halvard::archive {
namespace {

/// A summary is of the orders that end within one stretch of so many pulses, which is 19 hours at
/// 60 Hz. It has one landmark, so theirs must all be of one writer, or a restore could part them.
constexpr uint64_t kPulsesPerSummary = uint64_t{1} << 22;

Deletion summary_of(const Deletion& one) {
  if (one.summary) return one;
  // It spares all late events, since the orders' bounds for those are not kept.
  Deletion summary{.begin = one.end,
                   .end = one.end,
                   .by = one.by,
                   .entries = one.entries,
                   .landmark = one.landmark,
                   .only = one.only,
                   .late = LateBound(),
                   .summary = Summary(),
                   .writer_from = one.writer_from};
  add_range(summary.summary->pulses, {one.begin, one.end});
  if (one.run != kNoRun) summary.summary->runs = {{Offset{one.run}, Offset{one.run} + 1}};
  return summary;
}

bool belong_together(const Deletion& one, const Deletion& other) {
  return one.summary && one.only == other.only && one.by == other.by &&
         one.writer_from == other.writer_from &&
         one.end.value / kPulsesPerSummary == other.end.value / kPulsesPerSummary &&
         one.entries.begin <= other.entries.end && other.entries.begin <= one.entries.end;
}

void merge(Deletion& into, const Deletion& other) {
  into.begin = into.end = std::max(into.end, other.end);
  into.entries = {std::min(into.entries.begin, other.entries.begin),
                  std::max(into.entries.end, other.entries.end)};
  into.landmark = std::max(into.landmark, other.landmark);
  Summary& sum = into.summary.value();
  for (const PulseRange& range : other.summary.value().pulses) add_range(sum.pulses, range);
  sum.runs = log::in_either(sum.runs, other.summary.value().runs);
}

}  // namespace

bool fold(const Deletion& one, std::vector<Deletion>& all) {
  Deletion summary = summary_of(one);
  std::vector<Deletion> before;
  for (auto known = all.begin(); known != all.end();) {
    if (!belong_together(*known, summary)) {
      ++known;
      continue;
    }
    merge(summary, before.emplace_back(std::move(*known)));
    known = all.erase(known);
  }
  const bool is_new = before.size() != 1 || before.front().key() != summary.key() ||
                      before.front().summary != summary.summary;
  const auto place = std::ranges::lower_bound(all, summary.key(), {}, &Deletion::key);
  all.insert(place, std::move(summary));
  return is_new;
}

std::vector<Deletion> unfolded(const Deletion& one) {
  if (!one.summary || one.takes_bins()) return {one};
  std::vector<Deletion> orders;
  for (const auto& [begin, end] : one.summary->pulses) {
    orders.push_back(
        {.begin = begin, .end = end, .landmark = one.landmark, .only = one.only, .late = one.late});
  }
  return orders;
}

}  // namespace halvard::archive
