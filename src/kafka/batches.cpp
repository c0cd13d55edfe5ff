#include "kafka/batches.hpp"

#include <algorithm>

namespace halvard::kafka {
namespace {

void add_events(SourceIndex source, const ClosedPulse& pulse, uint64_t saved,
                std::vector<Batch>& batches) {
  std::vector<Bytes> blocks;
  size_t events = 0;
  const auto cut = [&] {
    if (blocks.empty()) return;
    Batch& batch = batches.emplace_back();
    batch.pulse = pulse.info.pulse;
    batch.blocks = Bytes::join(blocks);
    batch.checksum = checksum_of(batch);
    blocks.clear();
    events = 0;
  };
  for (const Piece& piece : pulse.pieces) {
    if (piece.source != source) continue;
    if (saved >= piece.events) {
      saved -= piece.events;
      continue;
    }
    if (events + piece.events > kMaxBatchEvents || blocks.size() == kMaxBatchItems) cut();
    blocks.push_back(piece.blocks);
    events += piece.events;
  }
  cut();
}

void add_readings(const SourceSpec& spec, const ClosedPulse& pulse, uint64_t saved,
                  std::vector<Batch>& batches) {
  for (const Reading& reading : pulse.readings) {
    if (std::ranges::find(spec.sensors, reading.name, &Sensor::name) == spec.sensors.end())
      continue;
    if (saved > 0) {
      --saved;
      continue;
    }
    if (batches.empty() || batches.back().readings.size() == kMaxBatchItems) batches.emplace_back();
    batches.back().readings.push_back(reading);
  }
}

}  // namespace

std::vector<Batch> batches_for(const Instrument& instrument, SourceIndex source,
                               const Standing& standing, std::span<const ClosedPulse> pulses) {
  std::vector<Batch> batches;
  for (const ClosedPulse& pulse : pulses) {
    const Pulse id = pulse.info.pulse;
    if (id < standing.closed) continue;
    const auto open = std::ranges::find(standing.open, id, &OpenPulse::pulse);
    const OpenPulse saved = open == standing.open.end() ? OpenPulse{} : *open;
    if (source == kTimingSource) {
      if (batches.empty() || batches.back().pulses.size() == kMaxBatchItems) batches.emplace_back();
      batches.back().pulses.push_back(pulse.info);
    }
    add_events(source, pulse, saved.events, batches);
    add_readings(instrument.sources[source], pulse, saved.items, batches);
    if (batches.empty()) batches.emplace_back();
    batches.back().closed = id + 1;
    // A backlog moves faster than time does, and that must not be taken for a wild pulse.
    batches.back().jump = true;
  }
  return batches;
}

}  // namespace halvard::kafka
