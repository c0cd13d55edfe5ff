// Closing pulses and passing run boundaries, in order of time.

#include <algorithm>
#include <limits>
#include <utility>

#include "kafka/assembler.hpp"

namespace halvard::kafka {
namespace {

/// With no timing topic, a silence up to this long is taken for pulses with no events.
constexpr int64_t kMaxEmptyNs = Duration(60s).count();
/// While there are no pulses, each sensor keeps only this many of its newest readings.
constexpr size_t kMaxWaitingReadings = 64;

template <class Map>
int64_t first_time(const Map& held) {
  return held.empty() ? std::numeric_limits<int64_t>::max() : std::get<0>(held.begin()->first);
}

}  // namespace

Yield Assembler::close(const Step& step) {
  for (size_t partition = 0; partition < places_.size(); ++partition) {
    places_[partition].next = step.ends[partition];
  }
  while (true) {
    const auto pulse_ns = next_pulse_time(step.horizon_ns);
    const int64_t boundary_ns = first_time(boundaries_);
    const int64_t due_ns = std::min(step.horizon_ns, pulse_ns.value_or(step.horizon_ns));
    if (boundary_ns <= std::max(due_ns, progress_.closed_ns)) {
      pass_boundary();
    } else if (pulse_ns && *pulse_ns <= step.horizon_ns) {
      close_pulse(*pulse_ns);
    } else {
      break;
    }
  }
  thin_readings(step.horizon_ns);
  return std::exchange(yield_, {});
}

/// Empty pulses are counted from the last real one, so that the period's drift never adds up.
std::optional<int64_t> Assembler::next_pulse_time(int64_t horizon_ns) const {
  const int64_t last_ns = progress_.last_pulse_ns;
  const bool fills = last_ns != 0 && !config_.uses(&TopicUse::timing);
  const int64_t real_ns = first_time(parts_);
  if (fills && real_ns - last_ns <= kMaxEmptyNs) {
    const int64_t periods = (real_ns - last_ns + (period_ns_ / 2)) / period_ns_;
    return last_ns + ((real_ns - last_ns) / std::max<int64_t>(periods, 1));
  }
  const int64_t boundary_ns = first_time(boundaries_);
  if (fills && boundary_ns <= horizon_ns && boundary_ns - last_ns <= kMaxEmptyNs) {
    return last_ns + period_ns_;
  }
  return parts_.empty() ? std::nullopt : std::optional(real_ns);
}

/// Producers' times for one pulse may differ, so it takes all within half a period.
void Assembler::close_pulse(int64_t time_ns) {
  ClosedPulse pulse{.info = {.pulse = progress_.next_pulse, .time_ns = time_ns}};
  ++progress_.next_pulse;
  progress_.last_pulse_ns = time_ns;
  progress_.closed_ns = std::max(progress_.closed_ns, time_ns + (period_ns_ / 2));
  std::optional<Origin> first;
  bool has_header = false;
  while (first_time(parts_) < progress_.closed_ns) {
    auto entry = parts_.extract(parts_.begin());
    if (!first) first = std::get<Origin>(entry.key());
    if (const auto& header = entry.mapped().header) {
      // A repeated header must not add its charge again.
      pulse.info.charge_uah = std::max(pulse.info.charge_uah, header->charge_uah);
      pulse.info.veto_bits |= header->veto_bits;
      has_header = true;
    }
    for (Piece& piece : entry.mapped().pieces) {
      event_bytes_ -= piece.blocks.size();
      pulse.pieces.push_back(std::move(piece));
    }
  }
  if (first && !has_header && config_.uses(&TopicUse::timing)) {
    report({*first, "no_timing", "its pulse has no pu00, and counts with no charge", time_ns});
  }
  release_readings(std::min(time_ns + period_ns_, first_time(parts_)), pulse);
  yield_.pulses.push_back(std::move(pulse));
}

void Assembler::pass_boundary() {
  const auto entry = boundaries_.extract(boundaries_.begin());
  const auto& [time_ns, origin, index] = entry.key();
  const auto& [starts, planned, run] = entry.mapped();
  progress_.closed_ns = std::max(progress_.closed_ns, time_ns);
  const std::optional<RunIdentity>& open = progress_.run;
  const bool by_job = open && !open->job.empty() && !run.job.empty();
  const bool same = by_job ? open->job == run.job : open && open->name == run.name;
  if (starts && same && by_job) return;
  if (!starts && !same) {
    if (!planned) report({origin, "run", fmt::format("'{}' is not running", run.name), time_ns});
    return;
  }
  if (time_ns <= progress_.last_pulse_ns) {
    report({origin, "late",
            fmt::format("the run {} at pulse {}, since earlier ones were closed",
                        starts ? "starts" : "stops", progress_.next_pulse),
            time_ns});
  }
  if (open) order(Command::Kind::kStopRun, entry.key(), "");
  progress_.run.reset();
  if (!starts) return;
  order(Command::Kind::kStartRun, entry.key(), run.name);
  progress_.run = run;
}

/// The id follows from the message, so an order that is given again has no second effect.
void Assembler::order(Command::Kind kind, const Key& key, const std::string& title) {
  const auto& [time_ns, origin, index] = key;
  const Partition& partition = places_[origin.partition].partition;
  const Bytes identity =
      Bytes::copy_of(fmt::format("{} {} {} {} {}", partition.topic, partition.number, origin.offset,
                                 time_ns, static_cast<int>(kind)));
  const uint64_t id = checksum(identity.span()) | 1U;
  yield_.orders.push_back(
      {origin, {.kind = kind, .id = id, .by = "kafka", .at = progress_.next_pulse, .name = title}});
}

void Assembler::release_readings(int64_t before_ns, ClosedPulse& pulse) {
  for (auto& [sensor, held] : readings_) {
    for (; !held.empty() && held.begin()->first < before_ns; held.erase(held.begin())) {
      const auto& [time_ns, reading] = *held.begin();
      pulse.readings.push_back({pulse.info.pulse, sensor, reading.value, time_ns});
      progress_.readings[sensor] = {time_ns, reading.value};
    }
  }
}

void Assembler::thin_readings(int64_t horizon_ns) {
  for (auto& [sensor, held] : readings_) {
    auto waiting = static_cast<size_t>(std::distance(held.begin(), held.lower_bound(horizon_ns)));
    for (; waiting > kMaxWaitingReadings; --waiting) {
      progress_.readings[sensor] = {held.begin()->first, held.begin()->second.value};
      held.erase(held.begin());
    }
  }
}

}  // namespace halvard::kafka
