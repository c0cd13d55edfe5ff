#include "ops/bench/waits.hpp"

#include <algorithm>
#include <array>
#include <cmath>
#include <limits>
#include <span>
#include <utility>

#include "base/error.hpp"

namespace halvard::bench {
namespace {

constexpr double kNever = std::numeric_limits<double>::infinity();
constexpr double kLateMs = 250;

/// Each stage's name, and the stamp that ends it. The last ends at the viewer.
constexpr std::array<std::pair<const char*, const char*>, 6> kStages = {{
    {"source to ingest", "ingested_ns"},
    {"log", "read_ns"},
    {"fold", "folded_ns"},
    {"merge", "gathered_ns"},
    {"commit", "served_ns"},
    {"gateway to viewer", ""},
}};

double to_ms(int64_t nanoseconds) {
  return static_cast<double>(nanoseconds) / 1e6;
}

/// One part of a window's wait.
struct Step {
  double ms = 0;
  const char* name = "";
};

/// A window as the ledger tells of it.
struct DueWindow {
  uint64_t first_pulse = 0;
  uint64_t last_pulse = 0;
  int64_t start_ns = 0;
  int64_t close_ns = 0;
  uint64_t events = 0;
};

std::vector<DueWindow> due_windows(const Records& records, const Instrument& instrument) {
  const auto closing_ns = std::llround(1e9 / instrument.pulse_hz) + instrument.close_delay.count();
  std::vector<DueWindow> windows;
  for (const LedgerLine& line : records.ledger) {
    if (windows.empty() || windows.back().first_pulse / instrument.window_pulses !=
                               line.pulse / instrument.window_pulses) {
      windows.push_back({.first_pulse = line.pulse, .start_ns = line.time_ns});
    }
    windows.back().last_pulse = line.pulse;
    windows.back().close_ns = line.time_ns + closing_ns;
    windows.back().events += line.events;
  }
  return windows;
}

class Tally {
 public:
  Tally(const Records& records, std::span<const DueWindow> windows, Waits& waits)
      : records_(records), windows_(windows), waits_(waits) {}

  void add(const ViewerLog& viewer) {
    std::map<uint64_t, std::pair<const SeenFrame*, int64_t>> completed;
    int64_t last_ns = waits_.begin_ns;
    for (const auto& [seq, received_ns] : viewer.arrivals) {
      const auto found = records_.frames.find(seq);
      if (found == records_.frames.end()) throw Error("the records lack frame {}", seq);
      const SeenFrame& frame = found->second;
      if (frame.complete) completed.try_emplace(frame.last_pulse, &frame, received_ns);
      if (frame.correction || received_ns < last_ns || last_ns >= waits_.end_ns) continue;
      add_gap(std::exchange(last_ns, received_ns), received_ns);
    }
    add_gap(last_ns, std::max(last_ns, waits_.end_ns));

    for (const DueWindow& window : windows_) {
      const auto found = completed.lower_bound(window.last_pulse);
      if (found == completed.end() || found->second.first->first_pulse > window.last_pulse) {
        add_wait(window, kNever);
        if (window.start_ns >= waits_.begin_ns) ++waits_.late["never complete"];
        continue;
      }
      const auto [frame, received_ns] = found->second;
      const double wait = to_ms(received_ns - window.close_ns);
      add_wait(window, wait);
      if (window.start_ns < waits_.begin_ns) continue;
      const Step stage = add_stages(window, *frame, received_ns);
      const double picture = add_picture(window, viewer, frame->seq, received_ns);
      if (wait + picture > kLateMs) ++waits_.late[picture > stage.ms ? "picture" : stage.name];
    }
  }

  void finish() {
    waits_.complete = spread_of(std::move(measured_));
    waits_.picture = spread_of(std::move(pictures_));
    waits_.close_to_picture = spread_of(std::move(pictured_));
    waits_.warm_up = spread_of(std::move(warming_));
    for (size_t stage = 0; stage < kStages.size(); ++stage) {
      waits_.stages.emplace_back(kStages[stage].first, spread_of(std::move(stages_[stage])));
    }
  }

 private:
  /// The last fault before this moment, or null.
  FaultCost* blame(int64_t time_ns) {
    const auto later = std::ranges::upper_bound(
        waits_.faults, time_ns, {}, [](const FaultCost& cost) { return cost.fault.time_ns; });
    return later == waits_.faults.begin() ? nullptr : &*std::prev(later);
  }

  void add_gap(int64_t from_ns, int64_t to_ns) {
    const double gap = to_ms(to_ns - from_ns);
    waits_.longest_gap_ms = std::max(waits_.longest_gap_ms, gap);
    if (FaultCost* cost = blame(to_ns)) cost->gap_ms = std::max(cost->gap_ms, gap);
  }

  void add_wait(const DueWindow& window, double wait) {
    (window.start_ns < waits_.begin_ns ? warming_ : measured_).push_back(wait);
    // A window that closed just before a fault may still be on its way when the fault comes.
    const int64_t exposed_ns = window.close_ns + std::llround(std::min(wait, 100.0) * 1e6);
    if (FaultCost* cost = blame(exposed_ns)) cost->wait_ms = std::max(cost->wait_ms, wait);
  }

  /// Gives the wait from the frame to its picture.
  double add_picture(const DueWindow& window, const ViewerLog& viewer, uint64_t seq,
                     int64_t frame_ns) {
    const auto& pictures = viewer.picture_arrivals;
    if (pictures.empty()) return 0;
    const auto first =
        std::ranges::lower_bound(pictures, seq, {}, &std::pair<uint64_t, int64_t>::first);
    pictures_.push_back(first == pictures.end() ? kNever : to_ms(first->second - frame_ns));
    pictured_.push_back(first == pictures.end() ? kNever : to_ms(first->second - window.close_ns));
    return pictures_.back();
  }

  /// Gives the longest.
  Step add_stages(const DueWindow& window, const SeenFrame& frame, int64_t received_ns) {
    Step longest;
    int64_t reached_ns = window.close_ns;
    for (size_t stage = 0; stage < kStages.size(); ++stage) {
      const auto stamp = frame.stamps.find(kStages[stage].second);
      const int64_t next_ns =
          std::max(reached_ns, stamp == frame.stamps.end() ? received_ns : stamp->second);
      const double took = stages_[stage].emplace_back(to_ms(next_ns - reached_ns));
      if (took > longest.ms) longest = {took, kStages[stage].first};
      reached_ns = next_ns;
    }
    return longest;
  }

  const Records& records_;
  std::span<const DueWindow> windows_;
  Waits& waits_;
  std::vector<double> measured_;
  std::vector<double> warming_;
  std::vector<double> pictures_;
  std::vector<double> pictured_;
  std::array<std::vector<double>, kStages.size()> stages_;
};

}  // namespace

Spread spread_of(std::vector<double> samples) {
  if (samples.empty()) return {};
  std::ranges::sort(samples);
  const auto rank = [&](size_t percent) {
    return samples[((samples.size() * percent) + 99) / 100 - 1];
  };
  return {samples.size(), rank(50), rank(99), samples.back()};
}

Waits measure_waits(const Records& records, const Instrument& instrument, Duration warm_up) {
  const std::vector<DueWindow> windows = due_windows(records, instrument);
  const auto first = std::ranges::lower_bound(windows, windows.front().start_ns + warm_up.count(),
                                              {}, &DueWindow::start_ns);
  if (first == windows.end()) throw Error("the ledger ends within the warm-up");

  Waits waits{.begin_ns = first->start_ns, .end_ns = windows.back().close_ns};
  waits.windows = windows.end() - first;
  const double seconds =
      to_seconds(Duration(waits.end_ns - waits.begin_ns) - instrument.close_delay);
  for (const DueWindow& window : std::span(first, windows.end())) {
    waits.events_per_s += static_cast<double>(window.events) / seconds;
  }
  for (const auto& [seq, frame] : records.frames) {
    waits.partial_frames += !frame.complete && frame.first_pulse >= first->first_pulse &&
                            frame.first_pulse <= windows.back().last_pulse;
  }
  for (const Fault& fault : records.faults) waits.faults.push_back({fault});
  if (records.run) waits.final_totals_ms = to_ms(records.run->finished_ns - waits.end_ns);

  std::vector<double> acknowledged;
  for (const LedgerLine& line : records.ledger) {
    if (!line.acked_ns || line.time_ns < waits.begin_ns) continue;
    acknowledged.push_back(to_ms(*line.acked_ns - line.time_ns) - (1e3 / instrument.pulse_hz));
  }
  waits.acknowledged = spread_of(std::move(acknowledged));

  Tally tally(records, windows, waits);
  for (const ViewerLog& viewer : records.viewers) {
    if (!viewer.prompt) continue;
    tally.add(viewer);
    ++waits.timed_viewers;
  }
  tally.finish();
  return waits;
}

}  // namespace halvard::bench
