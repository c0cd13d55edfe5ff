#include "system/script.hpp"

#include "compute/events/blocks.hpp"
#include "model/instrument/load.hpp"
#include "pipeline/ingest/stream/width_chooser.hpp"

namespace halvard::system {
namespace {

constexpr std::string_view kDescription = R"(
[[instrument]]
name = "sim"
pulse_hz = 60
window_pulses = 6
moderator_distance = 8
processes = {{ workers = 6, nodes = 3, mergers = {} }}
bank = [
  {{ name = "left", width = 8, height = 8, first_id = 1, distance = 1, two_theta = [40, 80] }},
  {{ name = "right", width = 8, height = 8, first_id = 101, distance = 1, two_theta = [90, 130] }},
]
monitor = [{{ name = "monitor", flight_path = 7 }}]
sensor = [{{ name = "temperature", unit = "K" }}]
histogram = [{{ name = "image" }}, {{ name = "tof", axis = "tof", range = [0, 16000], bins = 16 }}]
)";

std::vector<Event> draw_events(std::mt19937_64& random, const SourceSpec& source) {
  const uint64_t most = std::array<uint64_t, 8>{1, 1, 20, 20, 20, 20, 20, 700}.at(random() % 8);
  std::vector<Event> events(random() % most);
  for (Event& event : events) {
    // One id in 65 lies past the bank's end.
    if (!source.banks.empty()) event.pixel = 1 + 100 * source.banks.front() + random() % 65;
    event.tof_ns = static_cast<int32_t>(random() % 17'000'000);
  }
  return events;
}

Batch batch_of(Pulse pulse, const SourceSpec& source, const std::vector<Event>& events) {
  std::vector<uint32_t> pixels;
  std::vector<int32_t> tofs;
  for (const Event& event : events) {
    if (!source.banks.empty()) pixels.push_back(event.pixel);
    tofs.push_back(event.tof_ns);
  }
  return sorted(event_batch(pulse, pixels, tofs));
}

/// One source's batches for a pulse. `previous` is the pulse before, unless there was a jump.
std::vector<Batch> draw_batches(const SourceSpec& spec, SourceIndex source, Pulse pulse,
                                bool continues, std::mt19937_64& random, Script& script) {
  PulseTruth& truth = script.pulses[pulse];
  if (spec.kind == SourceKind::kTiming) {
    truth.vetoed = random() % 10 == 0;
    return {{.pulses = {{pulse, static_cast<int64_t>(pulse.value), 0.25, truth.vetoed ? 1U : 0U}},
             .closed = pulse + 1}};
  }
  if (spec.kind == SourceKind::kSensors) {
    if (random() % 4 == 0) {
      truth.readings.push_back({pulse, "temperature", static_cast<double>(random() % 300)});
    }
    return {{.readings = truth.readings, .closed = pulse + 1}};
  }
  truth.events[source] = draw_events(random, spec);
  std::vector<Batch> batches{batch_of(pulse, spec, truth.events[source])};
  if (continues) {
    const std::vector<Event> stragglers = draw_events(random, spec);
    std::ranges::copy(stragglers, std::back_inserter(script.pulses[pulse - 1].events[source]));
    batches.push_back(batch_of(pulse - 1, spec, stragglers));
  }
  batches.back().closed = pulse;
  return batches;
}

}  // namespace

Instrument make_instrument(std::mt19937_64& random) {
  Instrument instrument = parse_instrument(fmt::format(kDescription, random() % 4 == 0 ? 0 : 2));
  instrument.barrier_pulses = 30;
  instrument.stand_in = random() % 8 != 0;
  return instrument;
}

Script make_script(const Instrument& instrument, std::mt19937_64& random, size_t pulse_count,
                   Pulse first) {
  Script script;
  script.batches.resize(instrument.sources.size());
  const auto flight_pulses =
      static_cast<uint64_t>(to_seconds(instrument.close_delay) * instrument.pulse_hz);
  const size_t jump_at = random() % (2 * pulse_count);
  Pulse pulse = first + random() % 1000;
  for (size_t i = 0; i < pulse_count; ++i, ++pulse) {
    const bool jumps = i == 0 || i == jump_at;
    if (jumps) pulse = pulse + random() % 1'000'000;
    const Duration due = instrument.window_period() * (i + 1) / instrument.window_pulses;
    for (SourceIndex source = 0; source < instrument.sources.size(); ++source) {
      std::vector<TimedBatch>& batches = script.batches[source];
      if (jumps) batches.push_back({due, {.closed = pulse, .jump = true}});
      const SourceSpec& spec = instrument.sources[source];
      for (Batch& batch : draw_batches(spec, source, pulse, !jumps, random, script)) {
        if (spec.kind == SourceKind::kDetector && batch.closed != Pulse{}) {
          batch.closed = batch.closed - flight_pulses;
        }
        batches.push_back({due, std::move(batch)});
      }
      if (i + 1 == pulse_count) batches.push_back({due, {.closed = pulse + 1, .sign_off = true}});
    }
  }
  for (std::vector<TimedBatch>& batches : script.batches) {
    for (size_t i = 0; i < batches.size(); ++i) batches[i].batch.cursor = encode(i + 1);
  }
  return script;
}

void add_era(Script& script, const Instrument& instrument, uint64_t seed, size_t pulse_count) {
  std::mt19937_64 random(~seed);
  Script next = make_script(instrument, random, pulse_count, Pulse{1000});
  for (auto& [pulse, truth] : next.pulses) {
    for (Reading& reading : truth.readings) reading.pulse = in_era(1, reading.pulse);
    script.pulses[in_era(1, pulse)] = std::move(truth);
  }
  for (SourceIndex source = 0; source < script.batches.size(); ++source) {
    std::vector<TimedBatch>& batches = script.batches[source];
    batches.back().batch.sign_off = false;
    const Duration begun = batches.back().due;
    for (TimedBatch& timed : next.batches[source]) {
      timed.batch.cursor = encode(batches.size() + 1);
      batches.push_back({begun + timed.due, std::move(timed.batch), 1});
    }
  }
}

void add_gaps(Script& script, const Instrument& instrument, uint64_t seed,
              std::map<std::string, uint64_t>& faults) {
  std::mt19937_64 random(seed);
  for (uint64_t left = random() % 6; left > 0; --left) {
    const auto source =
        static_cast<SourceIndex>(random() % 2 == 0 ? kTimingSource : 1 + random() % 3);
    const Pulse begin =
        std::next(script.pulses.begin(), static_cast<ptrdiff_t>(random() % script.pulses.size()))
            ->first;
    const PulseRange gap{begin, begin + 1 + random() % (random() % 2 == 0 ? 3 : 90)};
    std::vector<TimedBatch>& batches = script.batches[source];
    const bool silent = random() % 2 == 0;
    if (instrument.sources[source].has_events()) {
      const auto first =
          std::ranges::find(batches, begin, [](const TimedBatch& one) { return one.batch.pulse; });
      first->batch.lost.push_back(gap);
    }
    for (auto& [due, batch, era] : batches) {
      if (batch.pulses.empty() || !gap.contains(batch.pulses.front().pulse)) continue;
      batch.pulses.clear();
      if (silent) batch.closed = {};
    }
    for (auto& [pulse, truth] : script.pulses) {
      if (!gap.contains(pulse)) continue;
      truth.lost.insert(source);
      if (source == kTimingSource) truth.declared = truth.vetoed = false;
    }
    ++faults[source == kTimingSource ? "timing gap" : "declared loss"];
  }
}

// Whenever a pulse's first batch is left out, so are its stragglers, which come last in its events.
void cut_finely(Instrument& instrument, uint64_t seed) {
  for (SourceSpec& source : instrument.sources) {
    if (source.kind == SourceKind::kDetector) source.shares = 9;
  }
  if (seed % 2 == 1) instrument.processes.mergers = 0;
}

size_t add_bursts(Script& script, const Instrument& instrument, uint64_t seed) {
  std::mt19937_64 random(seed ^ 0xb0057);
  const uint64_t one_in = 8U << (random() % 4);
  size_t bursts = 0;
  for (SourceIndex source = 0; source < script.batches.size(); ++source) {
    const SourceSpec& spec = instrument.sources[source];
    if (spec.kind != SourceKind::kDetector) continue;
    Pulse newest;
    for (auto& [due, batch, era] : script.batches[source]) {
      if (!batch.has_events() ||
          batch.pulse <= std::exchange(newest, std::max(newest, batch.pulse)) ||
          random() % one_in != 0) {
        continue;
      }
      // The batch has the first of its pulse's events.
      std::vector<Event>& all = script.pulses.at(batch.pulse).events.at(source);
      const auto had = static_cast<ptrdiff_t>(events::index_blocks(batch.blocks.span())->events);
      std::vector<Event> events(all.begin(), all.begin() + had);
      while (events.size() < ingest::WidthChooser::kBusyEventsPerShare * spec.shares)
        std::ranges::copy(draw_events(random, spec), std::back_inserter(events));
      all.insert(all.begin() + had, events.begin() + had, events.end());
      Batch burst = batch_of(batch.pulse, spec, events);
      burst.closed = batch.closed;
      burst.cursor = batch.cursor;
      batch = std::move(burst);
      ++bursts;
    }
  }
  return bursts;
}

void leave_out(Script& script, SourceIndex source, size_t batch) {
  const Batch& unsent = script.batches[source][batch].batch;
  for (const Reading& reading : unsent.readings) script.pulses.at(reading.pulse).readings.clear();
  if (unsent.blocks.empty()) return;
  script.pulses.at(unsent.pulse).lost.insert(source);
  std::vector<Event>& events = script.pulses.at(unsent.pulse).events.at(source);
  events.resize(events.size() - events::index_blocks(unsent.blocks.span()).value().events);
}

}  // namespace halvard::system
