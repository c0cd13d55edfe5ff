#include "adapters/kafka/batches.hpp"

#include <algorithm>
#include <ranges>

#include "adapters/kafka/decode.hpp"
#include "compute/events/blocks.hpp"

namespace halvard::kafka {
namespace {

std::vector<const Piece*> pieces_of(SourceIndex source, const std::vector<Piece>& pieces) {
  std::vector<const Piece*> own;
  for (const Piece& piece : pieces) {
    if (piece.source == source) own.push_back(&piece);
  }
  return own;
}

void add_events(Pulse pulse, const std::vector<const Piece*>& pieces, bool late,
                std::vector<Batch>& batches) {
  std::vector<Bytes> blocks;
  size_t events = 0;
  const auto cut = [&] {
    if (blocks.empty()) return;
    Batch& batch = batches.emplace_back();
    batch.pulse = pulse;
    batch.blocks = Bytes::join(blocks);
    batch.checksum = checksum_of(batch);
    batch.late = late;
    batch.unsorted = true;
    blocks.clear();
    events = 0;
  };
  for (const Piece* piece : pieces) {
    if (events + piece->events > kMaxBatchEvents || blocks.size() == kMaxBatchItems) cut();
    blocks.push_back(piece->blocks);
    events += piece->events;
  }
  cut();
}

void add_readings(const SourceSpec& spec, const NumberedPulse& pulse, std::vector<Batch>& batches) {
  for (const Reading& reading : pulse.readings) {
    if (std::ranges::find(spec.sensors, reading.name, &Sensor::name) == spec.sensors.end())
      continue;
    if (batches.empty() || batches.back().readings.size() == kMaxBatchItems) batches.emplace_back();
    batches.back().readings.push_back(reading);
  }
}

void close_before(Pulse pulse, std::vector<Batch>& batches) {
  if (batches.empty()) batches.emplace_back();
  batches.back().closed = pulse;
  // A backlog moves faster than time does, and that must not be taken for a wild pulse.
  batches.back().jump = true;
}

Batch batch_of(const Omission& omission) {
  return {.left_out = omission.events,
          .omission = shortened(omission.cause),
          .omitted_at = omission.noted_at};
}

/// They follow from the step alone, so that a count of them says how much is saved.
std::vector<Batch> all_batches(const SourceSpec& spec, SourceIndex source, const Yield& yield) {
  std::vector<Batch> batches;
  const Closing closing = yield.closings.contains(source) ? yield.closings.at(source) : Closing{};
  // No omission is tallied before the source's watermark, so each goes just before its pulse.
  auto omission = yield.omissions.begin();
  const auto add_omissions = [&](Pulse last) {
    for (; omission != yield.omissions.end() && omission->pulse <= last; ++omission) {
      if (omission->source == source) batches.push_back(batch_of(*omission));
    }
  };
  // Only so many pulses may be open, so each is closed as soon as it has all its events.
  const auto close_through = [&](Pulse last) {
    close_before(std::min(last + 1, closing.open), batches);
    batches.back().presumed = closing.is_presumed;
  };
  PulseRanges lost = closing.lost;
  add_range(lost, for_kind(spec.kind, yield.lost_open, {}));
  if (!lost.empty()) batches.push_back({.lost = lost});
  std::map<std::pair<Pulse, bool>, std::vector<const Piece*>> additions;
  for (const auto& [pulse, piece, late] : yield.additions) {
    if (piece.source == source) additions[{pulse, late}].push_back(&piece);
  }
  for (const auto& [key, pieces] : additions) {
    const auto [pulse, late] = key;
    if (!late) add_omissions(pulse);
    add_events(pulse, pieces, late, batches);
    if (!late) close_through(pulse);
  }
  for (const NumberedPulse& pulse : yield.pulses) {
    add_omissions(pulse.info.pulse);
    if (for_kind(spec.kind, pulse.lost, false)) {
      batches.push_back({.lost = {{pulse.info.pulse, pulse.info.pulse + 1}}});
    }
    add_events(pulse.info.pulse, pieces_of(source, pulse.pieces), false, batches);
    add_readings(spec, pulse, batches);
    close_through(pulse.info.pulse);
  }
  if (yield.pulses.empty() && closing.open != closing.was_open) {
    add_omissions(closing.open - 1);
    close_through(closing.open - 1);
  }
  add_omissions(Pulse::max());
  const size_t placed = batches.size();
  add_events({}, pieces_of(source, yield.unplaced), true, batches);
  for (Batch& batch : std::span(batches).subspan(placed)) batch.unplaced = true;
  return batches;
}

uint64_t digest_of(const std::vector<Batch>& batches) {
  std::vector<uint64_t> facts;
  for (const Batch& batch : batches)
    facts.insert(facts.end(), {batch.pulse.value, batch.checksum, batch.closed.value});
  return checksum(encode(facts).span());
}

/// Nothing tells which of these events an earlier bridge saved, in batches that it cut otherwise.
void give_up_events(std::vector<Batch>& batches) {
  for (Batch& batch : batches) {
    Batch bare{
        .closed = batch.closed, .jump = batch.jump, .lost = batch.lost, .presumed = batch.presumed};
    if (batch.late) {
      bare.omission = "the banks changed while late events were being saved, so some may not be";
    } else if (!batch.blocks.empty()) {
      bare.lost.push_back({batch.pulse, batch.pulse + 1});
    }
    batch = std::move(bare);
  }
}

}  // namespace

std::vector<Batch> batches_for(const Instrument& instrument, SourceIndex source,
                               const Standing& standing, const Step& step, const Yield& yield) {
  std::vector<Batch> batches = all_batches(instrument.sources[source], source, yield);
  const SourceCursor saved = decode<SourceCursor>(standing.cursor).value_or(SourceCursor());
  const bool is_begun = saved.step == step.id;
  std::optional<uint64_t> digest;
  if (instrument.sources[source].has_events()) digest = digest_of(batches);
  const bool differs = is_begun && saved.digest && saved.digest != digest;
  if (differs && saved.is_whole) return {};
  if (differs) give_up_events(batches);
  for (size_t index = 0; index < batches.size(); ++index) {
    Batch& batch = batches[index];
    batch.cursor = encode(SourceCursor{.step = step.id,
                                       .batches = index + 1,
                                       .digest = differs ? 0 : digest,
                                       .is_whole = index + 1 == batches.size()});
    // An operator may have closed the source while the bridge was away.
    batch.late = batch.late || (!batch.blocks.empty() && batch.pulse < standing.closed);
    for (PulseRange& lost : batch.lost) lost.begin = std::max(lost.begin, standing.closed);
    std::erase_if(batch.lost, [](const PulseRange& lost) { return lost.end <= lost.begin; });
    std::erase_if(batch.readings, [&](const Reading& one) { return one.pulse < standing.closed; });
  }
  if (is_begun && !differs) {
    // A bridge that knew other sensors may have cut their batches elsewhere.
    const auto is_new = [&](const Batch& batch) { return batch.closed > standing.closed; };
    const auto counted = batches.begin() + std::min(saved.batches, batches.size());
    batches.erase(batches.begin(), std::find_if(batches.begin(), counted, is_new));
  }
  return batches;
}

std::optional<Batch> remainder_for(const Instrument& instrument, SourceIndex source,
                                   const Standing& standing, const Step& step, const Yield& yield,
                                   Pulse next) {
  const std::vector<Batch> batches = all_batches(instrument.sources[source], source, yield);
  const auto saved = decode<SourceCursor>(standing.cursor);
  const size_t sent = saved && saved->step == step.id ? saved->batches : 0;
  Batch rest{.cursor = encode(SourceCursor{step.id, batches.size()})};
  std::map<std::string, Reading> last;
  for (const Batch& batch : batches | std::views::drop(sent)) {
    rest.left_out +=
        batch.left_out +
        events::index_blocks(batch.blocks.span()).value_or(events::BlockIndex{}).events;
    for (const Reading& reading : batch.readings) last[reading.name] = reading;
  }
  for (const Reading& reading : last | std::views::values) {
    rest.readings.emplace_back(reading).pulse = next;
  }
  if (rest.left_out > 0) rest.omission = "timing was restarted before these events were saved";
  return rest.left_out > 0 || !last.empty() ? std::optional(rest) : std::nullopt;
}

std::vector<Batch> timing_batches(const Yield& yield, Pulse begin, Pulse end) {
  std::vector<Batch> batches;
  for (const NumberedPulse& pulse : yield.pulses) {
    if (pulse.info.pulse < begin || pulse.info.pulse >= end) continue;
    if (batches.empty() || batches.back().pulses.size() == kMaxBatchItems) batches.emplace_back();
    if (pulse.declared) batches.back().pulses.push_back(pulse.info);
    close_before(pulse.info.pulse + 1, batches);
    const bool is_last = &pulse == &yield.pulses.back();
    batches.back().closed_ns = is_last ? yield.passed_ns : std::next(&pulse)->info.time_ns;
  }
  return batches;
}

}  // namespace halvard::kafka
