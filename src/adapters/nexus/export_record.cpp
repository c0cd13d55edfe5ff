// What users said of a run, when it was held, and what its sensors came to.

#include <cmath>

#include "adapters/nexus/export.hpp"
#include "adapters/nexus/layout.hpp"
#include "base/parse_number.hpp"

namespace halvard::nexus {
namespace {

struct UsualPlace {
  const char* field;
  bool of_sample;
  const char* dataset;
};

constexpr std::array kUsualPlaces{
    UsualPlace{"sample", true, "name"}, UsualPlace{"formula", true, "chemical_formula"},
    UsualPlace{"proposal", false, "experiment_identifier"},
    UsualPlace{"scan", false, "collection_identifier"}, UsualPlace{"notes", false, "notes"}};

void write_run_field(const Node& group, const std::string& name, const RunField& field) {
  const std::string text = field.text();
  if (field.form != RunField::Form::kNumber) {
    group.add_text(name, text);
  } else if (const auto whole = parse_number<int64_t>(text)) {
    group.add_scalar(name, *whole);
  } else {
    group.add_scalar(name, parse_number<double>(text).value_or(NAN));
  }
}

void write_run_fields(const Node& entry, const RunFields& fields) {
  if (fields.empty()) return;
  const Node all = entry.add_group("run_fields", "NXcollection");
  for (const auto& [name, field] : fields) write_run_field(all, name, field);
  for (const UsualPlace& place : kUsualPlaces) {
    if (!fields.contains(place.field)) continue;
    (place.of_sample ? entry.child("sample") : entry)
        .add_text(place.dataset, fields.at(place.field).text());
  }
  if (!fields.contains("users")) return;
  for (size_t number = 0; const std::string& name : fields.at("users").texts)
    entry.add_group(fmt::format("user_{}", ++number), "NXuser").add_text("name", name);
}

Node add_pulse_rows(const Node& group, const char* name, const PulseRanges& ranges) {
  std::vector<uint64_t> ends;
  for (const PulseRange& range : ranges)
    ends.insert(ends.end(), {id_of(range.begin), id_of(range.end - 1) + 1});
  return group.add(name, ends, {ranges.size(), 2});
}

PulseRanges pulses_held_by(const offline::Run& run, uint8_t bit) {
  PulseRanges ranges;
  for (const Window& window : run.windows) {
    for (const PulseInfo& info : window.pulses) {
      if ((info.held & bit) != 0) add_range(ranges, {info.pulse - info.skipped, info.pulse + 1});
    }
  }
  return ranges;
}

void write_holds(const Node& entry, const offline::Run& run) {
  const RunSummary& summary = run.summary;
  if (const uint64_t doubtful = summary.exposure.doubtful_pulses; doubtful > 0)
    entry.add_scalar("doubtful_pulses", doubtful);
  if (summary.exposure.held == 0 && summary.plan.gates.empty()) return;
  const Node holds = entry.add_group(kHolds, "NXcollection");
  add_pulse_rows(holds, kPausedPulses, pulses_held_by(run, PulseInfo::kPaused));
  add_pulse_rows(holds, kGatedPulses, pulses_held_by(run, PulseInfo::kGated));
  const Node gates = holds.add_group("gates", "NXcollection");
  for (const auto& [name, gate] : summary.plan.gates) {
    const Node group = gates.add_group(name, "NXcollection");
    const Node range = group.add("range", std::vector{gate.range.low, gate.range.high});
    if (!gate.unit.empty()) range.set("units", gate.unit);
    const SensorSum sum = summary.sensors.contains(name) ? summary.sensors.at(name) : SensorSum();
    add_pulse_rows(group, "unguarded_pulses", sum.unguarded);
    group.add_scalar("unguarded_charge", sum.unguarded_charge_uah).set("units", "uAh");
  }
}

void write_means(const Node& logs, const SensorSums& sums) {
  for (const auto& [name, sum] : sums) {
    // The name may have been taken by a log of the pulses, or by another sensor's.
    std::optional<Node> log;
    for (std::string free = name; logs.has(free); free += '_') {
      const std::string own = logs.child(free).attribute(kOwnName);
      if (own == name || (own.empty() && free == name)) log = logs.child(free);
    }
    const std::optional<double> mean = sum.mean();
    if (!log || !mean || !sum.extremes) continue;
    for (const auto& [dataset, value] : {std::pair{"average_value", *mean},
                                         {"minimum_value", sum.extremes->low},
                                         {"maximum_value", sum.extremes->high}}) {
      const Node number = log->add_scalar(dataset, value);
      if (!sum.unit.empty()) number.set("units", sum.unit);
    }
  }
}

}  // namespace

void write_run_record(const Node& entry, const offline::Run& run) {
  write_run_fields(entry, run.summary.plan.fields);
  write_holds(entry, run);
  write_means(entry.child("DASlogs"), run.summary.sensors);
}

}  // namespace halvard::nexus
