#include "adapters/kafka/sealing.hpp"

#include <algorithm>
#include <numeric>
#include <ranges>
#include <set>
#include <utility>

#include "formats/batch.hpp"

namespace halvard::kafka {
namespace {

constexpr uint64_t kBlockPulses = 256;
/// Each has two numbers in `Progress::earlier_anchors`.
constexpr size_t kMostEarlierAnchors = kMaxOpenPulses;

Pulse first_after(int64_t complete_ns, const PulseTimes& times, const Progress& progress) {
  if (complete_ns >= progress.last_pulse_ns) return progress.next_pulse;
  return times.find_or_earlier(complete_ns).value_or(Pulse{});
}

/// For each source, the pulses that the step tells Halvard of.
std::map<SourceIndex, std::set<Pulse>> told_by(const Yield& yield) {
  std::map<SourceIndex, std::set<Pulse>> told;
  for (const Addition& one : yield.additions) told[one.piece.source].insert(one.pulse);
  for (const Omission& one : yield.omissions) told[one.source].insert(one.noted_at);
  for (const NumberedPulse& pulse : yield.pulses) {
    for (const Piece& piece : pulse.pieces) told[piece.source].insert(pulse.info.pulse);
  }
  return told;
}

/// The first pulse that can stay open.
Pulse make_room(SourceProgress& source, const std::set<Pulse>& told) {
  for (auto pulse = told.lower_bound(source.open); pulse != told.end(); ++pulse) {
    uint64_t& count = source.told[pulse->value / kBlockPulses];
    count = std::min(count + 1, kBlockPulses);
  }
  auto& blocks = source.told;
  blocks.erase(blocks.begin(), blocks.lower_bound(source.open.value / kBlockPulses));
  const auto counts = blocks | std::views::values;
  Pulse first;
  for (uint64_t all = std::reduce(counts.begin(), counts.end()); all > kMaxOpenPulses;) {
    first = Pulse{(blocks.begin()->first + 1) * kBlockPulses};
    all -= blocks.extract(blocks.begin()).mapped();
  }
  return first;
}

/// Those of the closing pulses that lack messages. The stretches that end among them are done with.
PulseRanges take_lost(SourceProgress& source, PulseRange closing, const PulseTimes& times,
                      int64_t closed_ns) {
  PulseRanges lost;
  std::erase_if(source.lost, [&](const TimeRange& range) {
    if (range.from_ns >= closed_ns) return false;
    const Pulse first = times.find_or_earlier(range.from_ns).value_or(Pulse{});
    const auto last = times.find_or_earlier(std::min(range.until_ns, closed_ns));
    const Pulse end = last ? *last + 1 : Pulse{};
    add_range(lost, {std::max(first, closing.begin), std::min(end, closing.end)});
    return range.until_ns < closed_ns && end <= closing.end;
  });
  if (!source.is_fed) add_range(lost, closing);
  return lost;
}

/// A pulse that may lack a veto is not declared. Such a stretch lasts for over a second, since the
/// ingest takes fewer IDs for skipped ones, which count as time and leave no gap.
void seal_timing(SourceProgress& timing, const Progress& progress, int64_t period_ns,
                 Yield& yield) {
  for (NumberedPulse& pulse : yield.pulses) {
    const auto covers = [&](const TimeRange& range) {
      return range.from_ns - (period_ns / 2) < pulse.info.time_ns &&
             pulse.info.time_ns <= range.until_ns + (period_ns / 2);
    };
    if (const auto lost = std::ranges::find_if(timing.lost, covers); lost != timing.lost.end()) {
      pulse.declared = false;
      // A stretch that has begun is kept as one from time 0.
      if (std::exchange(lost->from_ns, 0) != 0)
        lost->until_ns = std::max(lost->until_ns, pulse.info.time_ns + Duration(1s).count());
    }
    // A replaced partition's pulses cannot wait for the others' pu00s.
    pulse.info.presumed = timing.is_presumed || pulse.info.time_ns > timing.complete_ns;
  }
  std::erase_if(timing.lost,
                [&](const TimeRange& one) { return one.until_ns < progress.last_pulse_ns; });
}

}  // namespace

void seal(const Sealing& sealing, Progress& progress, Yield& yield) {
  const auto& [instrument, config, times, step, limits_ns] = sealing;
  auto told = told_by(yield);
  const bool forgets = progress.earlier_anchors.size() > 2 * kMostEarlierAnchors;
  const Pulse remembered =
      forgets ? std::min(progress.open.detectors, progress.open.monitors) + kBlockPulses : Pulse{};
  std::map<std::string, SourceProgress> sources;
  ByKind<Pulse> least{progress.next_pulse, progress.next_pulse};
  for (SourceIndex index = 0; index < instrument.sources.size(); ++index) {
    const SourceSpec& spec = instrument.sources[index];
    if (!has_producers(config, spec)) continue;
    SourceProgress& source = sources[spec.name] = std::move(progress.of(spec));
    if (index == kTimingSource) {
      seal_timing(source, progress, times.period_ns(), yield);
      continue;
    }
    const int64_t complete_ns = std::min(
        {source.complete_ns, for_kind(spec.kind, step.complete_ns, kNeverNs), limits_ns[index]});
    const Pulse was_open = source.open;
    source.open = std::max(was_open, first_after(complete_ns, times, progress));
    const PulseRange crowded{source.open, std::max(remembered, make_room(source, told[index]))};
    source.open = std::max(source.open, crowded.end);
    Closing& closing = yield.closings[index] = {was_open, source.open, {}, source.is_presumed};
    closing.lost = take_lost(source, {was_open, source.open}, times, progress.closed_ns);
    add_range(closing.lost, crowded);
    if (!crowded.empty()) {
      const auto cause = fmt::format(
          "{} has too many pulses open for a silent producer, and is not live for the oldest",
          spec.name);
      yield.incidents.push_back({{0, -1}, "given_up", cause, source.complete_ns});
    }
    Pulse& first = spec.kind == SourceKind::kDetector ? least.detectors : least.monitors;
    first = std::min(first, source.open);
  }
  progress.sources = std::move(sources);
  progress.open = least;
}

}  // namespace halvard::kafka
