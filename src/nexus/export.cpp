#include "nexus/export.hpp"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <cmath>
#include <future>
#include <numeric>

#include "base/error.hpp"
#include "fold/bins.hpp"
#include "instrument/histogram.hpp"
#include "instrument/pixels.hpp"
#include "nexus/layout.hpp"
#include "nexus/units.hpp"
#include "shell/files.hpp"

namespace halvard::nexus {
namespace {

namespace fs = std::filesystem;

/// In seconds from the run's start, because Mantid refuses logs in nanoseconds.
double log_time(const recount::Run& run, int64_t time_ns) {
  return static_cast<double>(static_cast<long double>(time_ns) - run.summary.start_ns) / 1e9;
}

Node write_log_times(const Node& log, const recount::Run& run, const std::vector<double>& times) {
  return log.add("time", times).set("units", "s").set("start", format_time(run.summary.start_ns));
}

void write_pulse_logs(const Node& logs, const recount::Run& run) {
  const Node charge = logs.add_group(kChargeLog, "NXlog");
  const Node times =
      write_log_times(charge, run, for_pulses<double>(run, [&](const PulseInfo& pulse) {
                        return log_time(run, pulse.time_ns);
                      }));
  const auto good_charge = [](const PulseInfo& pulse) {
    return pulse.vetoed ? 0 : pulse.charge_uah;
  };
  charge.add("value", for_pulses<double>(run, good_charge)).set("units", "uAh");
  const auto add = [&](const char* name, const auto& values) {
    const Node log = logs.add_group(name, "NXlog");
    log.add_link("time", times);
    return log.add("value", values);
  };
  add(kRawChargeLog, for_pulses<double>(run, &PulseInfo::charge_uah)).set("units", "uAh");
  add(kVetoBitsLog, for_pulses<uint32_t>(run, &PulseInfo::veto_bits));
  add(kVetoedLog, for_pulses<int32_t>(run, &PulseInfo::vetoed));
  add(kPulseIdLog,
      for_pulses<uint64_t>(run, [](const PulseInfo& pulse) { return pulse.pulse.value; }));
}

/// A reading with no time of its own has its pulse's, which is estimated outside the run.
double reading_time(const Instrument& instrument, const recount::Run& run, const Reading& reading) {
  if (reading.time_ns != 0) return log_time(run, reading.time_ns);
  if (reading.pulse >= run.begin()) {
    const Window& window = run.window_of(reading.pulse);
    if (!window.pulses.empty())
      return log_time(run, window.pulses[reading.pulse - window.begin].time_ns);
  }
  return (static_cast<double>(reading.pulse.value) - static_cast<double>(run.begin().value)) /
         instrument.pulse_hz;
}

void write_sensor_logs(const Node& logs, recount::History& history, const recount::Run& run) {
  const Instrument& instrument = history.instrument();
  std::map<std::string, std::vector<std::pair<double, double>>> series;
  const auto keep = [&](const std::vector<Reading>& readings) {
    for (const Reading& reading : readings) {
      series[reading.name].emplace_back(reading_time(instrument, run, reading), reading.value);
    }
  };
  keep(readings_before(history, run));
  for (SourceIndex source = 0; source < instrument.sources.size(); ++source) {
    if (instrument.sources[source].kind != SourceKind::kSensors) continue;
    read_source(history, run, source,
                [&](const Record& record, const Bytes&) { keep(record.readings); });
    for (const Sensor& sensor : instrument.sources[source].sensors) {
      auto& points = series[sensor.name];
      std::ranges::stable_sort(points, {}, &std::pair<double, double>::first);
      std::vector<double> times;
      std::vector<double> values;
      for (const auto& [time, value] : points) {
        times.push_back(time);
        values.push_back(value);
      }
      const Node log = add_named_group(logs, sensor.name, "NXlog");
      write_log_times(log, run, times);
      log.add("value", values).set("units", sensor.unit);
    }
  }
}

void write_exposure(const Node& group, const Exposure& exposure) {
  group.add_scalar("raw_frames", exposure.pulses);
  group.add_scalar("good_frames", exposure.good_pulses);
  group.add_scalar("proton_charge", exposure.charge_uah).set("units", "uAh");
}

void write_axes(const Node& data, const Instrument& instrument, const HistogramSpec& spec) {
  std::vector<std::string> axes;
  if (spec.groups_per_bank > 0) {
    std::vector<int32_t> groups(shape_of(instrument, spec).groups);
    std::iota(groups.begin(), groups.end(), 0);
    data.add(axes.emplace_back("group"), groups);
  }
  if (spec.axis) {
    data.add(axes.emplace_back(quantity_name(spec.axis->quantity)), bin_edges(*spec.axis))
        .set("units", std::string(unit_of(spec.axis->quantity)));
  } else {
    std::vector<uint32_t> ids;
    for (const Bank& bank : instrument.banks)
      std::ranges::copy(pixel_ids(bank), std::back_inserter(ids));
    data.add(axes.emplace_back("detector_number"), ids);
  }
  data.set("signal", "counts").set_texts("axes", axes);
}

void write_histogram(const Node& entry, const Instrument& instrument, const recount::Run& run,
                     const HistogramSpan& span) {
  const HistogramSpec& spec = span.spec;
  const HistogramShape shape = shape_of(instrument, spec);
  std::vector<uint64_t> counts(shape.size());
  for (const HistogramCounts& histogram : run.totals.histograms) {
    if (histogram.id == spec.id &&
        (histogram.size != shape.size() || !bins::add_to(histogram, 0, counts))) {
      throw Error("the totals of histogram '{}' do not fit the instrument's description",
                  spec.name);
    }
  }
  const bool rebinned =
      std::ranges::any_of(run.summary.histograms, [&](const HistogramSpan& other) {
        return other.spec.name == spec.name && other.spec.id > spec.id;
      });
  const Node data = add_named_group(
      entry,
      rebinned ? fmt::format("{}_histogram_{}", spec.name, spec.id) : spec.name + "_histogram",
      "NXdata");
  data.add("counts", counts,
           spec.groups_per_bank > 0 ? Shape{shape.groups, shape.bins} : Shape{shape.bins})
      .set("units", "counts");
  write_axes(data, instrument, spec);
  data.add_scalar("first_pulse", span.begin.value);
  data.add_scalar("end_pulse", span.end.value);
  write_exposure(data, span.exposure);
}

Node write_entry(const Node& root, const recount::Run& run) {
  const RunSummary& summary = run.summary;
  Node entry =
      root.set("NX_class", "NXroot").set("creator", "Halvard").add_group("entry", "NXentry");
  entry.add_text("title", summary.plan.title);
  entry.add_text("entry_identifier", std::to_string(summary.plan.id));
  entry.add_text("run_number", std::to_string(summary.plan.id));
  entry.add_text("start_time", format_time(summary.start_ns));
  entry.add_text("end_time", format_time(summary.end_ns));
  entry.add_scalar("duration", log_time(run, summary.end_ns)).set("units", "s");
  write_exposure(entry, summary.exposure);
  const Node tallies = entry.add_group("event_tallies", "NXcollection");
  tallies.add_scalar("saved", run.totals.tallies.saved);
  tallies.add_scalar("vetoed", run.totals.tallies.vetoed);
  tallies.add_scalar("unknown", run.totals.tallies.unknown);
  tallies.add_scalar("masked", run.totals.tallies.masked);
  return entry;
}

void write_file(recount::History& history, const recount::Run& run, const fs::path& file,
                bool with_events, const ExportProgress& progress) {
  const Instrument& instrument = history.instrument();
  const Node root = Node::create(file);
  const Node entry = write_entry(root, run);
  const std::vector<Node> detectors =
      write_geometry(entry, instrument, lasting_mask(instrument, run));
  const Node logs = entry.add_group("DASlogs", "NXcollection");
  write_pulse_logs(logs, run);
  write_sensor_logs(logs, history, run);
  for (const HistogramSpan& span : run.summary.histograms)
    write_histogram(entry, instrument, run, span);
  std::map<SourceIndex, Node> monitors;
  for (SourceIndex source = 0; source < instrument.sources.size(); ++source) {
    if (instrument.sources[source].kind != SourceKind::kMonitor) continue;
    monitors.emplace(source, write_monitor(entry, instrument, instrument.sources[source],
                                           static_cast<int32_t>(monitors.size() + 1)));
  }
  if (with_events) write_events(entry, detectors, monitors, history, run, progress);
  root.flush();
}

/// Sends a file to the disk as it grows, and out of the page cache. Otherwise a large export would
/// fill the memory, and then hold up every other sync on its disk while it is flushed.
class WriteBehind {
 public:
  explicit WriteBehind(fs::path file) : file_(std::move(file)) {}

  void note(uint64_t events) {
    if (events < flushed_events_ + kFlushEvents) return;
    flushed_events_ = events;
    wait();
    flushing_ = std::async(std::launch::async, [this] {
      shell::sync_path(file_);
      const shell::Descriptor file(::open(file_.c_str(), O_RDONLY | O_CLOEXEC));
      ::posix_fadvise(file.get(), 0, 0, POSIX_FADV_DONTNEED);
    });
  }

  /// Throws if a sync has failed, which a later one might not tell.
  void wait() {
    if (flushing_.valid()) flushing_.get();
  }

 private:
  static constexpr uint64_t kFlushEvents = 8'000'000;

  fs::path file_;
  uint64_t flushed_events_ = 0;
  std::future<void> flushing_;
};

}  // namespace

void export_run(recount::History& history, const recount::Run& run, const fs::path& file,
                bool with_events, const ExportProgress& progress) {
  if (fs::exists(file) && !fs::is_regular_file(file)) {
    throw Error("{} exists and is not a regular file", file.string());
  }
  if (with_events && run.deleted_by) {
    throw Error("the raw events of run {} were deleted by {}; --no-events exports the rest",
                run.summary.plan.id, *run.deleted_by);
  }
  const fs::path partial = fmt::format("{}.{}.partial", file.string(), ::getpid());
  try {
    WriteBehind behind(partial);
    write_file(history, run, partial, with_events, [&](uint64_t events) {
      behind.note(events);
      progress(events);
    });
    behind.wait();
    shell::sync_path(partial);
    fs::rename(partial, file);
  } catch (...) {
    std::error_code ignored;
    fs::remove(partial, ignored);
    throw;
  }
  shell::sync_path(fs::absolute(file).parent_path());
}

}  // namespace halvard::nexus
