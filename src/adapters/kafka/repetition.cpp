#include "adapters/kafka/repetition.hpp"

#include <algorithm>

namespace halvard::kafka {
namespace {

uint64_t numbering_of(const Yield& yield) {
  std::vector<uint64_t> facts;
  for (const NumberedPulse& pulse : yield.pulses)
    facts.insert(facts.end(), {pulse.info.pulse.value, pulse.declared ? 1U : 0U});
  for (const RunOrder& order : yield.orders) facts.push_back(order.command.id);
  return checksum(encode(facts).span());
}

}  // namespace

StepResult result_of(const Instrument& instrument, const Config& config, const Yield& yield,
                     const Progress& after) {
  std::vector<uint64_t> facts;
  const auto add = [&](auto... numbers) { (facts.push_back(static_cast<uint64_t>(numbers)), ...); };
  for (const NumberedPulse& pulse : yield.pulses) {
    add(pulse.info.pulse.value, pulse.info.time_ns, pulse.declared, pulse.lost.detectors,
        pulse.lost.monitors);
    for (const Piece& piece : pulse.pieces) add(piece.source, piece.events);
  }
  for (const auto& [pulse, piece, late] : yield.additions) {
    add(pulse.value, piece.source, piece.events, late);
  }
  for (const auto& [source, closing] : yield.closings) {
    add(source, closing.open.value);
    for (const PulseRange& lost : closing.lost) add(lost.begin.value, lost.end.value);
  }
  for (const Piece& piece : yield.unplaced) add(piece.source, piece.events);
  add(yield.lost_open.detectors.end.value, yield.lost_open.monitors.end.value);
  for (const RunOrder& order : yield.orders) add(order.command.id);
  for (const Omission& omission : yield.omissions) {
    if (!instrument.sources[omission.source].has_events()) continue;
    add(omission.source, omission.pulse.value, omission.events);
  }
  const Bytes all = encode(std::pair(facts, config.topics));
  return {checksum(all.span()), yield.orders.size(), after.last_pulse_ns,
          after.closed_ns,      after.run,           numbering_of(yield)};
}

bool is_repeated(const Config& config, const Resumed& resumed, const StepResult& result) {
  const Step step = resumed.cursor.step.value_or(Step{});
  if (step.result.digest == result.digest) return true;
  if (step.result.numbering != result.numbering) return false;
  return !resumed.other_settings && std::ranges::none_of(resumed.losses, [&](const Loss& loss) {
    const Place& place = resumed.cursor.checkpoint.places[loss.place];
    const TopicUse& use = config.topics.at(place.partition.topic);
    return (use.has_pulses() || use.runs) && place.first() < step.ends[loss.place];
  });
}

void give_up_step(const Step& step, Pulse declared, Yield& yield, Progress& after) {
  const StepResult& first = step.result;
  // They are known by their places in the list.
  if (first.orders != yield.orders.size()) yield.orders.clear();
  for (auto& [origin, command] : yield.orders) {
    command.at = std::max(command.at.value_or(declared), declared);
  }
  after.run = first.run;
  after.last_pulse_ns = first.last_pulse_ns;
  after.closed_ns = std::max(after.closed_ns, first.closed_ns);
  after.next_pulse = std::max(after.next_pulse, declared);
  after.forgotten_ns = after.closed_ns;
  for (auto& [key, producer] : after.producers) producer.tally.doubt_through(after.closed_ns);
  after.close_all();
}

}  // namespace halvard::kafka
