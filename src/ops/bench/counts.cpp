#include "ops/bench/counts.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <set>
#include <span>
#include <utility>

namespace halvard::bench {
namespace {

using Problems = std::vector<std::string>;

std::span<const LedgerLine> lines_of(const Records& records, const SeenFrame& frame) {
  return {std::ranges::lower_bound(records.ledger, frame.first_pulse, {}, &LedgerLine::pulse),
          std::ranges::upper_bound(records.ledger, frame.last_pulse, {}, &LedgerLine::pulse)};
}

uint64_t events_of(std::span<const LedgerLine> lines) {
  uint64_t events = 0;
  for (const LedgerLine& line : lines) events += line.events;
  return events;
}

void compare(const SeenFrame& frame, std::span<const LedgerLine> lines, Problems& problems) {
  const uint64_t sent = events_of(lines);
  if (frame.complete ? frame.events != sent : frame.events > sent) {
    problems.push_back(
        fmt::format("frame {} has {} events, and the ledger {}", frame.seq, frame.events, sent));
  }
  std::multiset<SeenReading> readings;
  for (const LedgerLine& line : lines) readings.insert(line.readings.begin(), line.readings.end());
  if (frame.complete && readings != std::multiset(frame.readings.begin(), frame.readings.end())) {
    problems.push_back(fmt::format("frame {} has other readings than the ledger", frame.seq));
  }
}

void check_frames(const Records& records, Problems& problems) {
  std::map<uint64_t, const SeenFrame*> last_of_window;
  std::map<uint64_t, uint64_t> run_events;
  std::set<uint64_t> completed;
  for (const auto& [seq, frame] : records.frames) {
    const auto lines = lines_of(records, frame);
    if (lines.empty()) continue;
    compare(frame, lines, problems);

    const SeenFrame* before = std::exchange(last_of_window[frame.first_pulse], &frame);
    if (before && (frame.events < before->events || (before->complete && !frame.complete))) {
      problems.push_back(fmt::format("frame {} goes back on frame {}", seq, before->seq));
    }
    if (frame.run && std::exchange(run_events[*frame.run], frame.run_events) > frame.run_events) {
      problems.push_back(fmt::format("the run's total falls in frame {}", seq));
    }
    for (const LedgerLine& line : lines) {
      if (frame.complete) completed.insert(line.pulse);
    }
  }
  if (const size_t open = records.ledger.size() - completed.size(); open > 0) {
    problems.push_back(fmt::format("{} pulses are in no complete frame", open));
  }
}

void check_run(const Records& records, Problems& problems) {
  if (!records.run) {
    problems.emplace_back("the viewers did not see the run finish");
    return;
  }
  if (const uint64_t sent = events_of(records.ledger); records.run->events != sent) {
    problems.push_back(
        fmt::format("the run has {} events, and the ledger {}", records.run->events, sent));
  }
  if (records.run->audit != "equal") {
    problems.push_back(fmt::format("the workers' audit of the run is {}", records.run->audit));
  }
}

}  // namespace

std::vector<std::string> check_counts(const Records& records) {
  Problems problems;
  check_run(records, problems);
  check_frames(records, problems);
  for (const ViewerLog& viewer : records.viewers) {
    const auto goes_back = [](const auto& one, const auto& next) {
      return next.first <= one.first;
    };
    if (std::ranges::adjacent_find(viewer.arrivals, goes_back) != viewer.arrivals.end()) {
      problems.emplace_back("a viewer got frames out of order");
    }
  }
  return problems;
}

}  // namespace halvard::bench
