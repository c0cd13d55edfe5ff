#include "adapters/nexus/export.hpp"

#include <spdlog/spdlog.h>
#include <unistd.h>

#include <algorithm>
#include <climits>
#include <numeric>
#include <ranges>

#include "adapters/nexus/export_motors.hpp"
#include "adapters/nexus/layout.hpp"
#include "adapters/nexus/units.hpp"
#include "adapters/nexus/write_behind.hpp"
#include "base/error.hpp"
#include "compute/fold/bins.hpp"
#include "formats/slices.hpp"
#include "model/instrument/axis_unit.hpp"
#include "model/instrument/histogram.hpp"
#include "model/instrument/pixels.hpp"
#include "model/instrument/revision.hpp"
#include "model/instrument/tzero.hpp"
#include "pipeline/frames/late_events.hpp"
#include "platform/files.hpp"
#include "serve/offline/entries.hpp"
#include "serve/offline/every_gap.hpp"
#include "serve/pictures/unheeded_doubts.hpp"

namespace halvard::nexus {
namespace {

namespace fs = std::filesystem;

constexpr const char* kSliceExposures = "slice_exposures";
constexpr const char* kReductions = "reductions";

void write_axes(const Node& data, const Instrument& instrument, const HistogramSpec& spec) {
  std::vector<std::string> axes;
  if (spec.groups_per_bank > 0) {
    std::vector<int32_t> groups(shape_of(instrument, spec).groups);
    std::iota(groups.begin(), groups.end(), 0);
    data.add(axes.emplace_back("group"), groups);
  }
  for (const Axis& axis : spec.axes()) {
    const Node edges = data.add(axes.emplace_back(quantity_name(axis.quantity)), bin_edges(axis));
    if (const std::string unit(unit_of(axis)); !unit.empty()) edges.set("units", unit);
    if (!axis.sensor.empty()) edges.set("long_name", axis.sensor);
    if (axis.gravity) edges.set("note", "it allows for gravity");
    if (!axis.vector.empty()) edges.set_numbers("along", axis.vector);
  }
  std::vector<std::string> cuts;
  std::ranges::transform(spec.cuts, std::back_inserter(cuts), cut_in_words);
  if (!cuts.empty()) data.set_texts("where", cuts);
  if (!spec.axis) {
    std::vector<uint32_t> ids;
    for (const Bank& bank : instrument.banks)
      std::ranges::copy(pixel_ids(bank), std::back_inserter(ids));
    data.add_compressed(axes.emplace_back("detector_number"), ids, {ids.size()},
                        id_type_of(instrument));
  }
  data.set("signal", "counts").set_texts("axes", axes);
}

void write_slices(const Node& group, const Instrument& instrument, const HistogramSpec& spec,
                  const std::vector<Exposure>& slices) {
  Shape shape;
  for (const Axis& axis : spec.axes()) {
    if (is_of_pulse(axis)) shape.push_back(axis.bins);
  }
  for (SourceIndex source = 0; source < instrument.sources.size(); ++source) {
    if (!instrument.sources[source].has_events() || instrument.sources[source].absent) continue;
    const Node own = add_named_group(group, instrument.sources[source].name, "NXcollection");
    const auto add = [&](const char* name, auto amount) {
      std::vector<decltype(amount(slices.front()))> values;
      std::ranges::transform(slices, std::back_inserter(values), amount);
      return own.add(name, values, shape);
    };
    add("pulses", [&](const Exposure& one) { return one.of(source).pulses; });
    add("good_pulses", [&](const Exposure& one) { return one.of(source).good_pulses; });
    add("proton_charge", [&](const Exposure& one) {
      return one.of(source).charge_uah;
    }).set("units", "uAh");
    add("beam_doubt", [&](const Exposure& one) { return one.of(source).beam_doubt(); });
    if (instrument.sources[source].kind == SourceKind::kMonitor)
      add("counts", [&](const Exposure& one) { return one.tallies_of(source).counted(); });
  }
}

/// Adds its stored bins from `first` on to `counts`.
void read_bins(const Instrument& instrument, const HistogramSpec& spec, const Counts& totals,
               uint32_t first, std::span<uint64_t> counts) {
  for (const HistogramCounts& histogram : totals.histograms) {
    if (histogram.id == spec.id && (!is_stored_size(instrument, spec, histogram.size) ||
                                    !bins::add_to(histogram, first, counts))) {
      throw Error("the totals of histogram '{}' do not fit the instrument's description",
                  spec.name);
    }
  }
}

/// Writes its slices' exposures, and returns it with only the pulses that are in any of them.
HistogramSpan write_ledger(const Node& entry, const Instrument& instrument, HistogramSpan span,
                           const Counts& totals, const std::string& name) {
  if (slice_count(span.spec) == 0) return span;
  const std::vector<Exposure> slices = slices_of(
      instrument, span.spec, span.exposure, [&](uint32_t first, std::span<uint64_t> bins) {
        read_bins(instrument, span.spec, totals, first, bins);
      });
  if (has_pulse_axis(span.spec))
    write_slices(add_named_group(entry.child(kSliceExposures), name, "NXcollection"), instrument,
                 span.spec, slices);
  keep_only_sliced(instrument, slices, span.exposure);
  return span;
}

std::string group_name(const offline::Run& run, const HistogramSpec& spec) {
  const bool rebinned =
      std::ranges::any_of(run.summary.histograms, [&](const HistogramSpan& other) {
        return other.spec.name == spec.name && other.spec.id > spec.id;
      });
  return rebinned ? fmt::format("{}_histogram_{}", spec.name, spec.id) : spec.name + "_histogram";
}

/// Returns the name of its group.
std::string write_histogram(const Node& parent, const Instrument& instrument,
                            const offline::Run& run, const HistogramSpan& span,
                            const Counts& totals, const ReductionOrder* order = nullptr) {
  const HistogramSpec& spec = span.spec;
  const HistogramShape shape = shape_of(instrument, spec);
  std::vector<uint64_t> counts(shape.size());
  read_bins(instrument, spec, totals, 0, counts);
  const Node data = add_named_group(parent, group_name(run, spec), "NXdata");
  Shape dimensions;
  if (spec.groups_per_bank > 0) dimensions.push_back(shape.groups);
  for (const Axis& axis : spec.outer_axes.value_or(std::vector<Axis>()))
    dimensions.push_back(axis.bins);
  dimensions.push_back(shape.bins);
  data.add_compressed("counts", counts, dimensions).set("units", "counts");
  write_axes(data, instrument, spec);
  data.add_scalar("first_pulse", id_of(span.begin));
  data.add_scalar("end_pulse", id_of(span.end));
  if (span.exposure.doubtful_pulses > 0 && spec.motors.empty())
    data.add_scalar("doubtful_pulses", span.exposure.doubtful_pulses);
  data.add_scalar("first_description", span.exposure.first_revision);
  data.add_scalar("last_description", span.exposure.last_revision);
  write_divisor(data, instrument, run, span, order);
  return data.name();
}

void note_doubts(const Node& data, const offline::Run& run, const gateway::Summed& summed) {
  gateway::KnownDoubts known;
  known.add(run.summary);
  const SensorDoubts doubts = known.unheeded_by(summed);
  const auto names = doubts | std::views::keys;
  if (!doubts.empty())
    data.set_texts("doubted_sensors", std::vector<std::string>(names.begin(), names.end()));
}

/// `trial` has a reduction's own parts.
std::optional<std::string> note_on_axes(const Instrument& first, const offline::Run& run,
                                        const HistogramSpan& span, const Parts& trial = {}) {
  if (!may_pass_over_calibration(span.spec)) return std::nullopt;
  const std::vector<Period> periods = periods_of(run);
  std::optional<Parts> seen;
  for (const auto& [begin, end, settings] : periods | std::views::reverse) {
    if (end <= span.begin || begin >= span.end) continue;
    const Parts parts = with_trial(first, settings->revision.parts, trial);
    if (std::exchange(seen, at_rest(parts)) == at_rest(parts)) continue;
    if (auto note = note_on_tzero(revised(first, parts), span.spec)) return note;
  }
  return std::nullopt;
}

void write_histograms(const Node& entry, const Instrument& first, const Instrument& instrument,
                      const offline::Run& run) {
  const Node late = entry.child(kLatePart);
  if (run.late.at) {
    write_tallies(late.add_group("event_tallies", "NXcollection"), run.late_totals.tallies);
    const Node sources = late.add_group(kSources, "NXcollection");
    for (const auto& [source, counted] : run.late.sources) {
      write_tallies(sources.add_group(instrument.sources.at(source).name, "NXcollection"),
                    counted.tallies);
    }
  }
  for (const HistogramSpan& whole : run.summary.histograms) {
    const HistogramSpan span =
        write_ledger(entry, instrument, whole, run.totals, group_name(run, whole.spec));
    const std::string name = write_histogram(entry, instrument, run, span, run.totals);
    note_doubts(entry.child(name), run, {span.spec, gateway::DenseBins(), {span.begin, span.end}});
    const std::optional<std::string> note = note_on_axes(first, run, span);
    if (note) entry.child(name).set("note", *note);
    if (run.late.at && !awaits_sensors(span.spec) && late_lacking(whole, run.late) == 0) {
      write_histogram(late, instrument, run, span, run.late_totals);
      if (note) late.child(name).set("note", *note);
    }
    // scippnexus cannot load an NXdata that holds a group.
    if (!span.spec.monitor.empty()) continue;
    write_bank_exposures(entry.child(kBankExposures).add_group(name, "NXcollection"), instrument,
                         span.exposure);
  }
}

/// `group` gets the same layout as the entry has for its own histograms.
void write_reduction(const Node& group, const Instrument& first, const Instrument& instrument,
                     const offline::Run& run, const ReductionOrder& order,
                     const ReductionResult& result) {
  for (const char* name : {kSources, kBankExposures, kSliceExposures, kLatePart})
    group.add_group(name, "NXcollection");
  for (SourceIndex source = 0; source < instrument.sources.size(); ++source) {
    if (!instrument.sources[source].has_events() || !run.summary.has_source(instrument, source))
      continue;
    const Node own =
        group.child(kSources).add_group(instrument.sources[source].name, "NXcollection");
    write_live(own, result.exposure.of(source));
    write_tallies(own, result.exposure.tallies_of(source));
  }
  const HistogramSpan span =
      write_ledger(group, instrument,
                   {order.histogram, result.covered().begin, result.covered().end, result.exposure},
                   result.counts, group_name(run, order.histogram));
  const std::string name = write_histogram(group, instrument, run, span, result.counts, &order);
  const std::optional<std::string> note = note_on_axes(first, run, span, order.parts);
  if (note) group.child(name).set("note", *note);
  note_doubts(group.child(name), run,
              {.spec = span.spec,
               .bins = gateway::DenseBins(),
               .extent = {span.begin, span.end},
               .order = std::make_shared<const ReductionOrder>(order),
               .extremes = result.motors,
               .heeded = result.heeded});
  if (span.spec.monitor.empty()) {
    write_bank_exposures(group.child(kBankExposures).add_group(name, "NXcollection"), instrument,
                         span.exposure);
  }
  if (!result.late.at) return;
  const Node late = group.child(kLatePart);
  write_histogram(late, instrument, run, span, result.late_counts, &order);
  if (note) late.child(name).set("note", *note);
  if (result.lacks_late || result.late.at != run.late.at)
    late.add_text("note", "it lacks some of the run's late events");
}

void write_reductions(const Node& entry, const Instrument& instrument, offline::History& history,
                      const offline::Run& run) {
  std::optional<Node> all;
  for (const Reduction& reduction : run.reductions) {
    if (!reduction.result_at) continue;
    if (!all) all = entry.add_group(kReductions, "NXcollection");
    const Node group = add_named_group(*all, reduction.spec.name, "NXcollection");
    group.add_text("options", reduction.options);
    group.add_text("ordered_by", reduction.by);
    ReductionOrder order;
    ReductionResult result;
    try {
      order = offline::catalogued_body<ReductionOrder>(history, reduction.order_at);
      result = offline::catalogued_body<ReductionResult>(history, *reduction.result_at);
    } catch (const Error& error) {
      // It can be made again, and must not keep the events from their file.
      spdlog::warn("the reduction '{}' is left out: {}", reduction.spec.name, error.what());
      group.add_text("error", error.what());
      continue;
    }
    if (const Axis* axis = sensor_axis(reduction.spec)) fill_axis_unit(order.histogram, axis->unit);
    write_reduction(group, history.instrument(), instrument, run, order, result);
  }
}

/// An outage of timing is no part of the exposure. It counts here as far as both the IDs and the
/// times passed, since either may leap.
double duration_of(const offline::Run& run, double hz) {
  const RunSummary& summary = run.summary;
  const double exposed = static_cast<double>(summary.exposure.periods()) / hz;
  const std::vector<Pulse> pulses = for_pulses<Pulse>(run, &PulseInfo::pulse);
  if (pulses.empty()) return exposed;
  const double by_ids = static_cast<double>(pulses.back() - pulses.front() + 1) / hz;
  return std::max(exposed, std::min(by_ids, log_time(run, summary.end_ns) + 1 / hz));
}

Node write_entry(const Node& root, const Instrument& instrument, const offline::Run& run) {
  const RunSummary& summary = run.summary;
  Node entry =
      root.set("NX_class", "NXroot").set("creator", "Halvard").add_group("entry", "NXentry");
  entry.add_text("title", summary.plan.title);
  entry.add_text("entry_identifier", std::to_string(summary.plan.id));
  entry.add_text("run_number", std::to_string(summary.plan.id));
  entry.add_text("start_time", format_time(summary.start_ns));
  entry.add_text("end_time", format_time(summary.end_ns));
  const double hz = instrument.pulse_hz;
  entry.add_scalar("duration", duration_of(run, hz))
      .set("units", "s")
      .set_numbers(kCountedPeriods, {static_cast<double>(summary.exposure.periods())},
                   Number::kInt64);
  entry.add_scalar("collection_time", summary.exposure.seconds(hz)).set("units", "s");
  write_live(entry, summary.exposure.whole());
  if (const double doubt = summary.exposure.beam_doubt(); doubt > 0)
    entry.add_scalar("beam_doubt", doubt);
  if (const double doubt = summary.exposure.monitor_doubt(instrument); doubt > 0)
    entry.add_scalar("monitor_doubt", doubt);
  write_tallies(entry.add_group("event_tallies", "NXcollection"), run.totals.tallies);
  return entry;
}

WrittenEvents write_file(offline::History& history, const offline::Run& run, const Node& root,
                         ExportedEvents which, const ExportProgress& progress) {
  Instrument instrument = described_for(history.instrument(), run);
  const MotorLogs motors(history, run, instrument);
  const Node entry = write_entry(root, instrument, run);
  const std::vector<Node> detectors =
      write_geometry(entry, instrument, motors, lasting_mask(instrument, run));
  write_history(entry.add_group(kHistory, "NXcollection"), history.instrument(), run, motors);
  write_logs(entry, instrument, history, run);
  write_run_record(entry, run);
  // These come before the monitors, which may have any name.
  for (const char* name :
       {kSources, kBankExposures, kSliceExposures, kRejectedEvents, kMaskedEvents,
        kUndeclaredEvents, kLateEvents, kUnplacedEvents, kMovedEvents, kLatePart})
    entry.add_group(name, "NXcollection");
  write_results(entry, history, run);
  write_histograms(entry, history.instrument(), instrument, run);
  write_reductions(entry, instrument, history, run);
  std::map<SourceIndex, Node> monitors;
  for (SourceIndex source = 0; source < instrument.sources.size(); ++source) {
    if (instrument.sources[source].kind != SourceKind::kMonitor ||
        !run.summary.has_source(instrument, source))
      continue;
    monitors.emplace(source, write_monitor(entry, instrument, instrument.sources[source],
                                           static_cast<int32_t>(monitors.size() + 1)));
  }
  write_sources(entry, detectors, monitors, instrument, run, offline::every_gap(history, run));
  if (which == ExportedEvents::kNone) return {};
  return write_events(entry, detectors, monitors, history, run, which == ExportedEvents::kOnlyLate,
                      progress);
}

}  // namespace

catalogue::Manifest export_run(offline::History& history, const offline::Run& run,
                               const fs::path& file, ExportedEvents which,
                               const ExportProgress& progress) {
  if (fs::exists(file) && !fs::is_regular_file(file)) {
    throw Error("{} exists and is not a regular file", file.string());
  }
  const fs::path partial = fmt::format("{}.{}.partial", file.string(), ::getpid());
  catalogue::Manifest manifest = export_partial(history, run, partial, which, progress);
  try {
    fs::rename(partial, file);
  } catch (const fs::filesystem_error&) {
    fs::remove(partial);
    throw;
  }
  shell::sync_path(fs::absolute(file).parent_path());
  manifest.path = fs::absolute(file).lexically_normal();
  return manifest;
}

catalogue::Manifest export_partial(offline::History& history, const offline::Run& run,
                                   const fs::path& partial, ExportedEvents which,
                                   const ExportProgress& progress) {
  const bool with_events = which == ExportedEvents::kAll;
  if (with_events && run.deleted_by && !run.remainder) {
    throw Error(
        "the raw events of run {} were deleted by {}; --no-events exports the rest, "
        "and --only-late adds any late events that came since",
        run.summary.plan.id, *run.deleted_by);
  }
  if (with_events) offline::refuse_if_lost(history.instrument(), run);
  catalogue::Manifest manifest;
  try {
    std::optional<WriteBehind> behind;
    WrittenEvents written;
    Node::create(partial, [&](const Node& root) {
      behind.emplace(partial);
      written = write_file(history, run, root, which, [&](uint64_t events) {
        behind->keep_up();
        progress(events);
      });
      write_label(root, history.instrument(), run, written);
    });
    behind.value().finish();
    manifest = read_back(partial, history.instrument(), written);
  } catch (...) {
    std::error_code ignored;
    fs::remove(partial, ignored);
    throw;
  }
  manifest.landmark = run.landmark;
  manifest.doubts = amount_of_late_doubt(run.summary);
  manifest.results = run.results.changes;
  manifest.host = name_of_this_host();
  return manifest;
}

std::string name_of_this_host() {
  std::array<char, HOST_NAME_MAX + 1> host{};
  ::gethostname(host.data(), host.size() - 1);
  return host.data();
}

}  // namespace halvard::nexus
