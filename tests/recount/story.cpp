#include "recount/story.hpp"

#include <algorithm>
#include <ranges>

#include "base/check.hpp"
#include "compute/events/blocks.hpp"
#include "compute/fold/folder.hpp"
#include "model/instrument/load.hpp"

namespace halvard::recount {
namespace {

void expose(Exposure& exposure, const Window& window, const std::vector<Tallies>& tallies) {
  exposure.tallies.resize(tallies.size());
  for (size_t source = 0; source < tallies.size(); ++source)
    exposure.tallies[source] += tallies[source];
  for (const PulseInfo& pulse : window.pulses) {
    ++exposure.pulses;
    if (pulse.vetoed) continue;
    ++exposure.good_pulses;
    exposure.charge_uah += pulse.charge_uah;
  }
}

}  // namespace

Instrument story_instrument() {
  Instrument instrument = parse_instrument(R"(
    [[instrument]]
    name = "story"
    pulse_hz = 60
    moderator_distance = 8
    bank = [
      { name = "left", width = 10, height = 7, first_id = 100, distance = 1, two_theta = [40, 85], pixel_height = 0.01 },
      { name = "right", width = 5, height = 9, first_id = 5, distance = 2, two_theta = [-90, -130], pixel_height = 0.01 },
    ]
    monitor = [{ name = "monitor", flight_path = 7 }]
    sensor = [{ name = "temperature", unit = "K" }]
    histogram = [{ name = "image" }]
  )");
  instrument.barrier_pulses = 60;
  instrument.settings.mask = {{10, 12}, {160, 400}};
  instrument.settings.histograms = {
      {.id = 1, .name = "image"},
      {2, "d", Axis{Quantity::kDSpacing, 0.3, 3.1, 333, true}, 3},
      {3, "q", Axis{Quantity::kQ, 1, 20, 100}},
      {4, "spot", Axis{Quantity::kTimeOfFlight, 1000, 9000, 80}, 0, {{40, 120}}},
      {5, "beam", Axis{Quantity::kWavelength, 0, 7, 50}, 0, {}, "monitor"}};
  return instrument;
}

Story::Story(const Instrument& instrument, size_t events_per_pulse)
    : instrument_(instrument),
      events_per_pulse_(events_per_pulse),
      settings_(instrument.settings) {}

void Story::idle(size_t windows) {
  RunSummary none;
  Totals unused;
  for (size_t window = 0; window < windows; ++window) add_window(none, unused);
}

RunId Story::run(size_t windows, const std::function<void(Settings&)>& change,
                 const std::function<void(RunSummary&, Totals&)>& tamper) {
  RunSummary run{{.id = ++last_run_, .begin = next_}};
  run.plan.end = next_ + windows * instrument_.window_pulses;
  Totals totals;
  for (size_t window = 0; window < windows; ++window) {
    if (change && window == windows / 2) {
      change(settings_);
      ++settings_.version;
    }
    add_window(run, totals);
  }
  events[last_run_] = totals.tallies().saved;
  if (tamper) tamper(run, totals);
  append(instrument_.frame_stream(), encode(Commit{.finished = run}),
         encode(CommitBody{{totals.to_counts()}}));
  return last_run_;
}

Window Story::cut_window(const RunSummary& run) {
  const std::string timing = instrument_.stream_of(kTimingSource);
  Record record;
  if (std::exchange(recorded_version_, settings_.version) != settings_.version) {
    settings_at_ = Offset{streams[timing].size()};
    record.settings = settings_;
  }
  Window window{next_,
                next_ + instrument_.window_pulses,
                run.plan.id,
                run.plan.begin,
                settings_.version,
                settings_at_,
                std::vector<uint64_t>(instrument_.sources.size(), 1)};
  for (; next_ < window.end; ++next_) {
    window.pulses.push_back({.pulse = next_, .charge_uah = 0.1, .vetoed = random_() % 7 == 0});
  }
  record.closed = next_;
  record.windows = {window};
  append(timing, encode(record));
  return window;
}

void Story::add_window(RunSummary& run, Totals& totals) {
  const Window window = cut_window(run);
  std::vector<Tallies> tallies(instrument_.sources.size());
  for (SourceIndex source = kTimingSource + 1; source < tallies.size(); ++source) {
    Record watermark{.closed = window.end};
    if (instrument_.sources[source].has_events()) {
      tallies[source] = add_events(source, window, totals);
    } else {
      watermark.readings = {{window.begin, "temperature", 290}};
    }
    append(instrument_.stream_of(source), encode(watermark));
  }
  expose(run.exposure, window, tallies);
  for (const HistogramSpec& spec : settings_.histograms) {
    auto span = std::ranges::find(run.histograms, spec, &HistogramSpan::spec);
    if (span == run.histograms.end()) span = run.histograms.insert(span, {spec, window.begin});
    span->end = window.end;
    expose(span->exposure, window, tallies);
  }
  append(instrument_.frame_stream(),
         encode(Commit{.frame = Frame{.window = window, .complete = true}}));
}

Tallies Story::add_events(SourceIndex source, const Window& window, Totals& totals) {
  std::vector<PulseBlocks> pulses;
  for (const PulseInfo& pulse : std::views::reverse(window.pulses)) {
    std::vector<uint32_t> pixels(events_per_pulse_);
    std::vector<int32_t> tofs_ns(events_per_pulse_);
    std::ranges::generate(pixels, [&] { return random_() % 180; });
    // Half are whole multiples of 100 microseconds, which are bin edges, or 0, or negative.
    std::ranges::generate(tofs_ns, [&] {
      const auto tof = static_cast<int32_t>(random_() % 17000000) - 300000;
      return tof % 2 == 0 ? tof : tof / 100000 * 100000;
    });
    if (instrument_.sources[source].kind == SourceKind::kMonitor) pixels.clear();
    pulses.push_back({events::pack(pixels, tofs_ns), pulse.vetoed});
    append(instrument_.stream_of(source),
           encode(Record{.closed = window.begin, .pulse = pulse.pulse, .events = tofs_ns.size()}),
           pulses.back().blocks);
  }
  const std::optional<Counts> counts = Folder(instrument_, source, settings_).fold(pulses);
  HALVARD_CHECK(counts && totals.add(*counts));
  return counts->tallies;
}

void Story::append(const std::string& stream, Bytes head, Bytes body) {
  std::vector<log::Entry>& entries = streams[stream];
  log::Entry& entry = entries.emplace_back(
      log::Entry{Offset{entries.size()}, next_, true, std::move(head), {}, std::move(body)});
  if (!entry.body.empty()) entry.block_ends = {static_cast<uint32_t>(entry.body.size())};
}

}  // namespace halvard::recount
