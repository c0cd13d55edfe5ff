#include "serve/api/describe.hpp"

#include <array>
#include <cmath>

#include "model/instrument/histogram.hpp"
#include "model/instrument/revision.hpp"
#include "pipeline/frames/late_events.hpp"
#include "serve/api/json_object.hpp"
#include "serve/api/run_plans.hpp"

namespace halvard::gateway {
namespace {

template <class T>
Json or_null(const std::optional<T>& value) {
  return value ? Json(*value) : Json();
}

Tallies sum_of(const std::vector<Tallies>& tallies) {
  Tallies sum;
  for (const Tallies& source : tallies) sum += source;
  return sum;
}

Json monitor_counts(const Instrument& instrument, const std::vector<Tallies>& tallies) {
  Json counts = Json::object();
  for (size_t source = 0; source < instrument.sources.size(); ++source) {
    if (!instrument.sources[source].is_monitor()) continue;
    const Tallies its = source < tallies.size() ? tallies[source] : Tallies{};
    counts[instrument.sources[source].name] = its.counted();
  }
  return counts;
}

Json value_of(const Reading& reading) {
  return reading.valid ? Json(reading.value) : Json();
}

/// Adds any text and alarm, and what is not known of its pulse.
void add_remarks(const Reading& reading, Json& described) {
  if (reading.valid && reading.text) described["text"] = *reading.text;
  if (reading.alarm != Alarm::kNone)
    described["alarm"] = kAlarmNames.at(static_cast<size_t>(reading.alarm));
  if (reading.placement == Placing::kExact) return;
  described["placement"] = kPlacingNames.at(static_cast<size_t>(reading.placement));
  if (!reading.has_range()) return;
  described["earliest_pulse"] = or_null(reading.earliest_id());
  described["latest_pulse"] = or_null(reading.latest_id());
}

/// Where each value that is in force comes from.
Json origins_in(const Frame& frame) {
  Json origins = Json::object();
  const std::vector<PulseInfo>& pulses = frame.window.pulses;
  for (const Reading& reading : frame.in_force) {
    if (!reading.valid) continue;
    const double age_ns = pulses.empty() || reading.read_ns == 0
                              ? -1
                              : ns_between(reading.read_ns, pulses.front().time_ns);
    Json& origin = origins[reading.name] =
        json_object({{"pulse", id_of(reading.pulse)},
                     {"age_s", age_ns < 0 ? Json() : Json(std::round(age_ns / 1e6) / 1e3)}});
    add_remarks(reading, origin);
  }
  return origins;
}

Json lagging_in(const Frame& frame) {
  Json names = Json::array();
  for (const auto& [name, in_step] : frame.motors) {
    if (!in_step && !frame.window.pulses.empty()) names.push_back(name);
  }
  return names;
}

Json rivals_in(const Frame& frame) {
  Json all = Json::object();
  for (const auto& [name, rivals] : frame.rivals) {
    const ValueRange values =
        rivals.values_in({frame.window.begin, frame.window.end}).value_or(kAnyValue);
    all[name] = values == kAnyValue ? Json() : Json::array({values.low, values.high});
  }
  return all;
}

/// The sources that are known not to be live for one of the frame's pulses.
Json absent_from(const Instrument& instrument, const Frame& frame, const Exposure& exposure) {
  Json absent = Json::array();
  for (const auto& [source, gaps] : frame.gaps) {
    if (source < instrument.sources.size() && !instrument.sources[source].absent &&
        exposure.of(source).pulses < exposure.pulses) {
      absent.push_back(instrument.sources[source].name);
    }
  }
  return absent;
}

Json describe_sources(const Instrument& instrument, const RunSummary& run) {
  const Exposure& exposure = run.exposure;
  Json sources = Json::object();
  for (SourceIndex source = 0; source < instrument.sources.size(); ++source) {
    if (!instrument.sources[source].has_events() || !run.has_source(instrument, source)) continue;
    const Live live = exposure.of(source);
    const Tallies tallies = exposure.tallies_of(source);
    sources[instrument.sources[source].name] =
        json_object({{"pulses", live.pulses},
                     {"good_pulses", live.good_pulses},
                     {"seconds", live.seconds(instrument.pulse_hz)},
                     {"charge_uah", live.charge_uah},
                     {"beam_doubt", live.beam_doubt()},
                     {"events", tallies.saved},
                     {"counts", tallies.counted()},
                     {"vetoed", tallies.vetoed},
                     {"masked", tallies.masked},
                     {"unknown", tallies.unknown},
                     {"undeclared", tallies.undeclared},
                     {"not_live", tallies.not_live},
                     {"out_of_band", tallies.all_out_of_band()},
                     {"late", run.late_of(source)},
                     {"left_out", live.left_out}});
  }
  return sources;
}

std::vector<RunGap> in_one_list(const std::map<SourceIndex, PulseRanges>& by_source) {
  std::vector<RunGap> all;
  for (const auto& [source, ranges] : by_source) {
    for (const PulseRange& pulses : ranges) all.push_back({source, pulses});
  }
  return all;
}

Json describe_gaps(const Instrument& instrument, const std::vector<RunGap>& stretches) {
  Json gaps = Json::array();
  for (const auto& [source, pulses] : stretches) {
    if (source >= instrument.sources.size() || instrument.sources[source].absent) continue;
    gaps.push_back({{"source", instrument.sources[source].name},
                    {"first_pulse", id_of(pulses.begin)},
                    {"last_pulse", id_of(pulses.end - 1)}});
  }
  return gaps;
}

Json describe_omissions(const Instrument& instrument, const RunSummary& run) {
  Json omissions = Json::array();
  for (const auto& [source, its] : omissions_of(run)) {
    if (source >= instrument.sources.size()) continue;
    omissions.push_back({{"source", instrument.sources[source].name},
                         {"count", its.count},
                         {"latest", its.latest}});
  }
  return omissions;
}

Json describe_banks(const Instrument& instrument) {
  Json banks = Json::array();
  for (const Bank& bank : instrument.banks) {
    banks.push_back({{"name", bank.name},
                     {"width", bank.width},
                     {"height", bank.height},
                     {"source", nullptr},
                     {"ids", describe(bank.ids.ranges())},
                     {"id_order", bank.id_order.words()},
                     {"alternating", bank.id_order.alternating}});
  }
  for (const SourceSpec& source : instrument.sources) {
    for (const uint32_t bank : source.banks) banks[bank]["source"] = source.name;
  }
  return banks;
}

/// By number.
Json describe_earlier_makeups(const Instrument& instrument) {
  Json makeups = Json::array();
  for (uint32_t number = 0; number < instrument.makeup; ++number) {
    const Instrument& earlier = instrument.under(number);
    Json monitors = Json::array();
    for (const SourceSpec& source : earlier.sources) {
      if (source.is_monitor()) monitors.push_back(source.name);
    }
    makeups.push_back({{"banks", describe_banks(earlier)}, {"monitors", std::move(monitors)}});
  }
  return makeups;
}

const char* state_of(const RunSummary& run, Pulse published) {
  if (run.totals_at) return "finished";
  if (run.plan.end && *run.plan.end <= published) return "stopping";
  // Beside a timing source that lags, a stop is saved before its pulse is known.
  if (!run.plan.end && !run.plan.stopped_by.empty()) return "stopping";
  return run.plan.begin < published ? "running" : "planned";
}

/// That of an empty run is one before its first, and so -1 at the start of an era.
Json last_pulse_of(const RunPlan& plan) {
  if (!plan.end) return {};
  if (*plan.end > plan.begin) return id_of(*plan.end - 1);
  return static_cast<int64_t>(id_of(plan.begin)) - 1;
}

/// When the window was due to close, on the timing system's clock.
std::optional<int64_t> close_ns(const Instrument& instrument, const Frame& frame) {
  const Window& window = frame.window;
  // Skipped IDs have no such time, so it is when they were closed.
  if (const int64_t closed_ns = frame.stamps.ingested_ns; window.pulses.empty())
    return closed_ns != 0 ? std::optional(closed_ns) : std::nullopt;
  // Unsigned, because a source may state any time at all.
  return static_cast<int64_t>(static_cast<uint64_t>(window.pulses.back().time_ns) +
                              static_cast<uint64_t>(1e9 / instrument.pulse_hz) +
                              static_cast<uint64_t>(instrument.close_delay.count()));
}

/// That of all the window's pulses, whether they count or not.
double beam_uah(const Window& window) {
  double sum = 0;
  for (const PulseInfo& pulse : window.pulses) sum += pulse.charge_uah;
  return sum;
}

Json describe_band(const Band& band) {
  return {{"wavelength_start", band.start},
          {"wavelength_end", or_null(band.end)},
          {"pulse_stride", band.stride},
          {"pulse_phase", band.phase},
          {"period_distance", or_null(band.period_distance_m)}};
}

}  // namespace

Json describe_sensor_gaps(const std::map<std::string, PulseRanges>& by_sensor) {
  Json gaps = Json::array();
  for (const auto& [name, ranges] : by_sensor) {
    for (const PulseRange& pulses : ranges) {
      gaps.push_back(json_object({{"sensor", name},
                                  {"first_pulse", id_of(pulses.begin)},
                                  {"last_pulse", id_of(pulses.end - 1)}}));
    }
  }
  return gaps;
}

Json run_or_null(RunId run) {
  return run == kNoRun ? Json() : Json(run);
}

Json describe(const Instrument& first, const Revision& revision) {
  const Instrument instrument = revised(first, revision.parts);
  std::map<std::string, Pulse> since;
  for (const FormerSensor& former : revision.former_sensors)
    since[former.name] = std::max(since[former.name], former.until);
  constexpr std::array kKinds{"timing", "detector", "monitor", "sensors"};
  Json sources = Json::array();
  Json monitors = Json::array();
  Json sensors = Json::array();
  for (const SourceSpec& source : instrument.sources) {
    if (source.absent) continue;
    sources.push_back(
        {{"name", source.name}, {"kind", kKinds.at(static_cast<size_t>(source.kind))}});
    if (source.kind == SourceKind::kMonitor) monitors.push_back(source.name);
    for (const Sensor& sensor : source.sensors) {
      sensors.push_back({{"name", sensor.name}, {"unit", sensor.unit}, {"source", source.name}});
      if (!sensor.pv.empty()) sensors.back()["pv"] = sensor.pv;
      if (sensor.stale_after_s > 0) sensors.back()["stale_after_s"] = sensor.stale_after_s;
      if (const auto from = since.find(sensor.name); from != since.end())
        sensors.back()["since"] = {{"era", era_of(from->second)}, {"pulse", id_of(from->second)}};
    }
  }
  return {{"name", instrument.name},
          {"description_version", revision.version},
          {"pulse_hz", instrument.pulse_hz},
          {"window_pulses", instrument.window_pulses},
          {"close_delay_ns", instrument.close_delay.count()},
          {"exports", !instrument.export_pattern.empty()},
          {"band", instrument.band ? describe_band(*instrument.band) : Json()},
          {"makeup", instrument.makeup},
          {"banks", describe_banks(instrument)},
          {"earlier_makeups", describe_earlier_makeups(instrument)},
          {"sources", std::move(sources)},
          {"monitors", std::move(monitors)},
          {"sensors", std::move(sensors)}};
}

Json describe(const Window& window, const std::vector<Reading>& readings) {
  Json described = Json::array();
  for (const Reading& reading : readings) {
    int64_t time_ns = reading.time_ns;
    const auto pulse = std::ranges::find(window.pulses, reading.pulse, &PulseInfo::pulse);
    if (time_ns == 0 && pulse != window.pulses.end()) time_ns = pulse->time_ns;
    described.push_back({{"pulse", id_of(reading.pulse)},
                         {"name", reading.name},
                         {"value", value_of(reading)},
                         {"time_ns", time_ns}});
    add_remarks(reading, described.back());
    if (!reading.of_other_sensor) continue;
    described.back()["other_sensor"] = true;
    described.back()["unit"] = or_null(reading.unit);
  }
  return described;
}

Json describe(const Instrument& instrument, const Frame& frame, bool provisional,
              int64_t served_ns) {
  const Window& window = frame.window;
  const Exposure exposure = exposure_of(frame);
  const Tallies all = sum_of(frame.tallies);
  Gaps uncounted;
  for (const auto& [source, gaps] : frame.gaps) uncounted.add(gaps);
  Json incomplete = Json::array();
  for (const SourceIndex source : frame.incomplete_sources) {
    if (source < instrument.sources.size()) incomplete.push_back(instrument.sources[source].name);
  }
  Json in_force = Json::object();
  for (const Reading& reading : frame.in_force) in_force[reading.name] = value_of(reading);
  // The viewer client finds a frame's number by the order of the first two keys.
  return {{"type", "frame"},
          {"seq", frame.seq},
          {"run", run_or_null(window.run)},
          {"era", era_of(window.begin)},
          {"first_pulse", id_of(window.begin)},
          {"last_pulse", id_of(window.end - 1)},
          {"complete", frame.complete},
          {"correction", frame.correction},
          {"provisional", provisional},
          {"written_off", frame.given_up},
          {"missing", frame.missing},
          {"incomplete_sources", std::move(incomplete)},
          {"events", all.saved},
          {"run_events", frame.run_events},
          {"vetoed", all.vetoed},
          {"masked", all.masked},
          {"unknown", all.unknown},
          {"undeclared", all.undeclared},
          {"not_live", all.not_live},
          {"out_of_band", all.all_out_of_band()},
          {"late", uncounted.late},
          {"left_out", uncounted.left_out},
          {"absent", absent_from(instrument, frame, exposure)},
          {"seconds", static_cast<double>(exposure.periods()) / instrument.pulse_hz},
          {"counting_seconds", exposure.seconds(instrument.pulse_hz)},
          {"time_ns", window.pulses.empty() ? Json() : Json(window.pulses.front().time_ns)},
          {"close_ns", or_null(close_ns(instrument, frame))},
          {"description_version", window.revision},
          {"pulses", exposure.pulses},
          {"good_pulses", exposure.good_pulses},
          {"charge_uah", exposure.charge_uah},
          {"beam_uah", beam_uah(window)},
          {"beam_doubt", exposure.beam_doubt()},
          {"monitor_doubt", exposure.monitor_doubt(instrument)},
          {"monitors", monitor_counts(instrument, frame.tallies)},
          {"readings", describe(window, frame.readings)},
          {"unlisted_readings", uncounted.unlisted},
          {"in_force", std::move(in_force)},
          {"in_force_from", origins_in(frame)},
          {"sensor_gaps", describe_sensor_gaps(frame.sensor_gaps)},
          {"sensor_doubts", describe_sensor_gaps(frame.sensor_doubts)},
          {"rivals", rivals_in(frame)},
          {"lagging", lagging_in(frame)},
          {"stamps",
           {{"ingested_ns", frame.stamps.ingested_ns},
            {"read_ns", frame.stamps.read_ns},
            {"folded_ns", frame.stamps.folded_ns},
            {"gathered_ns", frame.stamps.gathered_ns},
            {"served_ns", served_ns}}}};
}

Json describe(const Instrument& instrument, const HistogramSpec& spec) {
  Json axes = Json::array();
  for (const Axis& axis : spec.axes()) {
    axes.push_back({{"quantity", quantity_name(axis.quantity)},
                    {"unit", unit_of(axis)},
                    {"low", axis.low},
                    {"high", axis.high},
                    {"bins", axis.bins},
                    {"logarithmic", axis.logarithmic}});
    if (!axis.sensor.empty()) axes.back()["sensor"] = axis.sensor;
    if (axis.gravity || has_gravity_by_default(axis.quantity))
      axes.back()["gravity"] = axis.gravity;
    if (!axis.vector.empty()) axes.back()["vector"] = axis.vector;
  }
  uint64_t region_pixels = 0;
  for (const PixelRange& range : spec.region) region_pixels += 1ULL + range.last - range.first;
  Json json = json_object({{"id", spec.id},
                           {"name", spec.name},
                           {"makeup", spec.makeup},
                           {"groups", shape_of(instrument, spec).groups},
                           {"groups_per_bank", spec.groups_per_bank},
                           {"monitor", spec.monitor.empty() ? Json() : Json(spec.monitor)},
                           {"region_pixels", region_pixels},
                           {"banks", spec.banks},
                           {"axis", axes.empty() ? Json() : axes.back()},
                           {"axes", spec.outer_axes ? axes : Json()}});
  for (const Axis& cut : spec.cuts) {
    Json& its = json["where"][std::string(axis_name(cut))] = {{"range", {cut.low, cut.high}},
                                                              {"unit", unit_of(cut)}};
    if (cut.gravity || has_gravity_by_default(cut.quantity)) its["gravity"] = cut.gravity;
    if (!cut.vector.empty()) its["vector"] = cut.vector;
  }
  return json;
}

Json describe(const Instrument& instrument, const Exposure& exposure) {
  const Tallies all = sum_of(exposure.tallies);
  uint64_t counts = 0;
  for (SourceIndex source = 0; source < instrument.sources.size(); ++source) {
    if (instrument.sources[source].kind != SourceKind::kDetector) continue;
    counts += exposure.tallies_of(source).counted();
  }
  return json_object({{"pulses", exposure.pulses},
                      {"good_pulses", exposure.good_pulses},
                      {"seconds", exposure.seconds(instrument.pulse_hz)},
                      {"charge_uah", exposure.charge_uah},
                      {"beam_doubt", exposure.beam_doubt()},
                      {"monitor_doubt", exposure.monitor_doubt(instrument)},
                      {"events", all.saved},
                      {"counts", counts},
                      {"masked", all.masked},
                      {"unknown", all.unknown},
                      {"undeclared", all.undeclared},
                      {"monitors", monitor_counts(instrument, exposure.tallies)},
                      {"doubtful_pulses", exposure.doubtful_pulses},
                      {"first_description", exposure.first_revision},
                      {"last_description", exposure.last_revision}});
}

Json describe(const Instrument& newest, const RunSummary& run, Pulse published) {
  const Instrument& instrument = run.counted_with(newest);
  const RunPlan& plan = run.plan;
  Json histograms = Json::array();
  for (const HistogramSpan& span : run.histograms) {
    Json& histogram = histograms.emplace_back(describe(instrument, span.spec));
    histogram["first_pulse"] = id_of(span.begin);
    histogram["last_pulse"] = id_of(span.end - 1);
  }
  const auto is_held = [&](uint8_t bit) {
    return (plan.held & bit) != 0 && !run.totals_at && published < plan.end.value_or(Pulse::max());
  };
  constexpr std::array kAudits{"pending", "equal", "different", "impossible"};
  return json_object(
      {{"id", plan.id},
       {"title", plan.title},
       {"state", state_of(run, published)},
       {"era", era_of(plan.begin)},
       {"first_pulse", plan.queued && !plan.cancelled ? Json() : Json(id_of(plan.begin))},
       {"last_pulse", last_pulse_of(plan)},
       {"start_ns", run.start_ns},
       {"end_ns", run.end_ns},
       {"started_by", plan.started_by},
       {"stopped_by", plan.stopped_by},
       {"preset", describe(plan.preset)},
       {"fields", describe(plan.fields)},
       {"queued", plan.queued && !plan.cancelled},
       {"cancelled", plan.cancelled},
       {"paused", is_held(PulseInfo::kPaused)},
       {"gated", is_held(PulseInfo::kGated)},
       {"paused_pulses", describe(run.paused)},
       {"gated_pulses", describe(run.gated)},
       {"gates", describe_gates(run)},
       {"sensors", describe_sensors(run)},
       {"makeup", instrument.makeup},
       {"exposure", describe(instrument, run.exposure)},
       {"sources", describe_sources(instrument, run)},
       {"gaps", describe_gaps(instrument, run.gaps)},
       {"sensor_gaps", describe_sensor_gaps(run.sensor_gaps)},
       {"sensor_doubts", describe_sensor_gaps(run.sensor_doubts)},
       {"lost", describe_gaps(instrument, in_one_list(run.lost))},
       {"presumed", describe_gaps(instrument, in_one_list(run.presumed))},
       {"omissions", describe_omissions(instrument, run)},
       {"histograms", std::move(histograms)},
       {"audit", kAudits.at(static_cast<size_t>(run.audit))},
       {"recount", nullptr},
       {"file", nullptr}});
}

Json describe(const std::vector<PixelRange>& ranges) {
  Json list = Json::array();
  for (const PixelRange& range : ranges) list.push_back({range.first, range.last});
  return list;
}

Json describe(const Report& report) {
  Json parts = Json::array();
  for (const Report& part : report.parts) parts.push_back(describe(part));
  return {{"name", report.name},
          {"state", report.state},
          {"problems", report.problems},
          {"metrics", report.metrics},
          {"parts", std::move(parts)}};
}

}  // namespace halvard::gateway
