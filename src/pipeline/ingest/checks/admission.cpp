#include "pipeline/ingest/checks/admission.hpp"

#include <algorithm>
#include <cmath>
#include <map>

#include "pipeline/ingest/checks/reading_sensors.hpp"

namespace halvard::ingest {
namespace {

using Cause = std::optional<std::string>;

Cause check_kind(const SourceSpec& spec, const Batch& batch) {
  if (batch.has_events() && !spec.has_events()) {
    return fmt::format("'{}' is not a detector or a monitor, so it cannot send events", spec.name);
  }
  if (batch.interrupted && spec.kind != SourceKind::kSensors) {
    return fmt::format("'{}' has no sensors, so it cannot be interrupted", spec.name);
  }
  if ((!batch.lost.empty() && spec.kind == SourceKind::kTiming) ||
      (batch.left_out > 0 && !spec.has_events())) {
    return fmt::format("'{}' is not a detector or a monitor, so it cannot lose events", spec.name);
  }
  if (batch.has_events() && batch.without_ids && spec.kind == SourceKind::kDetector) {
    return fmt::format("'{}' is a detector, so its events need pixel ids", spec.name);
  }
  if (!batch.omission.empty() && spec.kind == SourceKind::kTiming) {
    return "the timing system cannot tell of an omission: pulses that it leaves out show as a gap";
  }
  if ((!batch.pulses.empty() || batch.present) && spec.kind != SourceKind::kTiming) {
    return fmt::format("'{}' is not the timing system, so it cannot declare pulses", spec.name);
  }
  if (!batch.readings.empty() && spec.kind != SourceKind::kSensors) {
    return fmt::format("'{}' has no sensors, so it cannot send readings", spec.name);
  }
  return std::nullopt;
}

Cause name_sensors(const SourceSpec& spec, Era era, const Batch& batch, Admission& verdict) {
  verdict.readings = batch.readings;
  for (Reading& reading : verdict.readings) {
    const Taking taking{era, !batch.lacks_pulse(reading), verdict.least_version};
    if (Cause cause = name_sensor(spec, taking, reading)) return cause;
  }
  return std::nullopt;
}

Cause check_values(const Batch& batch) {
  for (const Reading& reading : batch.readings) {
    if (reading.placement > Placing::kUnplaced ||
        (reading.has_range() &&
         (reading.earliest > reading.latest || reading.latest >= kPulseLimit))) {
      return fmt::format("the reading of '{}' has an impossible placement", reading.name);
    }
    if (reading.alarm > (reading.valid ? Alarm::kMajor : Alarm::kDisconnected)) {
      return fmt::format("the reading of '{}' has an alarm that does not go with a value",
                         reading.name);
    }
    if (reading.text && (reading.text->size() > kMaxReadingTextBytes ||
                         reading.text->find('\0') != std::string::npos)) {
      return fmt::format("the text of '{}' has over {} bytes, or a NUL", reading.name,
                         kMaxReadingTextBytes);
    }
    if (reading.valid &&
        (reading.text ? std::isinf(reading.value) : !std::isfinite(reading.value))) {
      return fmt::format("the reading of '{}' is not a finite number", reading.name);
    }
  }
  for (const PulseInfo& info : batch.pulses) {
    if (!std::isfinite(info.charge_uah) || info.charge_uah < 0) {
      return fmt::format("pulse {} has a proton charge of {}", info.pulse, info.charge_uah);
    }
  }
  return std::nullopt;
}

Cause check_losses(const StreamState& state, const Batch& batch) {
  if (batch.left_out > UINT32_MAX) {
    return fmt::format("a batch declares at most {} events left out", UINT32_MAX);
  }
  size_t open_losses = state.liveness.open_losses();
  for (const PulseRange& lost : batch.lost) {
    if (lost.empty()) return fmt::format("the loss from pulse {} holds no pulse", lost.begin);
    if (lost.end > kPulseLimit) return fmt::format("pulse IDs are below {}", kPulseLimit.value);
    if (lost.begin < state.closed && !state.was_closed_for_it(lost.begin)) {
      return fmt::format("pulse {} is closed, so it can no longer be declared lost", lost.begin);
    }
    if (lost.end > batch.closed && ++open_losses > kMaxOpenLosses) {
      return fmt::format("over {} losses would be open: close the earlier ones", kMaxOpenLosses);
    }
  }
  return std::nullopt;
}

Cause check_pulses(const StreamState& state, const Batch& batch) {
  std::map<Pulse, uint64_t> items;
  if (batch.has_events() && !is_late(state, batch)) items[batch.pulse];
  for (const Reading& reading : batch.readings) {
    const bool comes_late =
        state.was_closed_for_it(reading.pulse) || (batch.late && reading.pulse < state.closed);
    if (!batch.lacks_pulse(reading) && !comes_late) ++items[reading.pulse];
  }
  for (const PulseInfo& info : batch.pulses) ++items[info.pulse];

  const Pulse highest = std::max({batch.closed, batch.present.value_or(Present()).pulse,
                                  items.empty() ? Pulse{} : items.rbegin()->first});
  if (highest >= kPulseLimit) {
    return fmt::format("pulse {} is wild: pulse IDs are below {}", highest.value,
                       kPulseLimit.value);
  }
  if (!items.empty() && items.begin()->first < state.closed) {
    return fmt::format("pulse {} is closed: this source's first open pulse is {}",
                       items.begin()->first, state.closed);
  }
  for (const OpenEntry& open : state.open) {
    // Placing may have put any number into a pulse that this batch does not add to.
    if (uint64_t& count = items[open.saved.pulse]; count > 0) count += open.saved.items;
  }
  for (const auto& [pulse, count] : items) {
    if (state.timing && count > 1) return fmt::format("pulse {} is declared twice", pulse);
    if (count > kMaxPulseReadings) {
      return fmt::format("pulse {} would have over {} readings", pulse, kMaxPulseReadings);
    }
  }
  if (std::cmp_greater(std::distance(items.lower_bound(batch.closed), items.end()),
                       kMaxOpenPulses)) {
    return fmt::format("over {} pulses would be open: close the earlier ones", kMaxOpenPulses);
  }
  return std::nullopt;
}

/// The timing system's first pulse ever may be anything. After that it must announce a jump.
Cause check_jump(const Instrument& instrument, const StreamState& state, const Batch& batch) {
  if (!state.timing || batch.jump) return std::nullopt;
  std::vector<Pulse> steps{batch.closed};
  for (const PulseInfo& info : batch.pulses) steps.push_back(info.pulse);
  std::ranges::sort(steps);
  Pulse known = state.open.empty() ? state.closed : state.open.back().saved.pulse;
  for (const Pulse step : steps) {
    if (known != Pulse{} && step > known + allowed_lead(instrument)) {
      return fmt::format("pulse {} is wild: timing is at pulse {}, and announced no jump", step,
                         known);
    }
    known = std::max(known, step);
  }
  return std::nullopt;
}

}  // namespace

Admission judge(const Instrument& instrument, SourceIndex source, const StreamState& state,
                const Batch& batch, uint64_t least_version) {
  Admission verdict{.least_version = least_version};
  Cause cause;
  if (!batch.manifest.pieces.empty()) {
    for (const pieces::Stored& piece : batch.manifest.pieces) verdict.index.events += piece.events;
    if (!batch.blocks.empty() || batch.late || verdict.index.events == 0) {
      cause = fmt::format("the events of pulse {} cannot go as pieces", batch.pulse);
    }
  } else if (!batch.blocks.empty()) {
    if (auto index = events::index_blocks(batch.blocks.span())) verdict.index = std::move(*index);
    if (batch.checksum != checksum_of(batch)) {
      cause = fmt::format("the events of pulse {} do not match their checksum", batch.pulse);
    } else if (verdict.index.ends.empty()) {
      cause = fmt::format("the events of pulse {} are not whole blocks", batch.pulse);
    }
  }
  if (verdict.index.events > kMaxBatchEvents) {
    cause = fmt::format("a batch holds at most {} events", kMaxBatchEvents);
  }
  if (!state.session.ended.empty()) cause = state.session.ended;
  if (!cause) cause = check_size(batch);
  if (!cause) cause = check_kind(instrument.sources[source], batch);
  if (!cause) cause = name_sensors(instrument.sources[source], state.era, batch, verdict);
  if (!cause) cause = check_values(batch);
  if (!cause) cause = check_pulses(state, batch);
  if (!cause) cause = check_losses(state, batch);
  if (!cause) cause = check_jump(instrument, state, batch);
  verdict.refusal = cause.value_or("");
  return verdict;
}

bool is_late(const StreamState& state, const Batch& batch) {
  return batch.late && (batch.unplaced || batch.pulse < state.closed);
}

Pulse reach_of(const Batch& batch) {
  Pulse reach = batch.closed;
  if (batch.has_events()) reach = std::max(reach, batch.pulse + 1);
  for (const Reading& reading : batch.readings) {
    if (!batch.lacks_pulse(reading)) reach = std::max(reach, reading.pulse + 1);
  }
  for (const PulseInfo& info : batch.pulses) reach = std::max(reach, info.pulse + 1);
  for (const PulseRange& lost : batch.lost) reach = std::max(reach, lost.end);
  return reach;
}

uint64_t allowed_lead(const Instrument& instrument) {
  return std::max(uint64_t{64}, static_cast<uint64_t>(10 * instrument.pulse_hz));
}

}  // namespace halvard::ingest
