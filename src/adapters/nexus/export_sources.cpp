// What each source was live for, and what became of its events.

#include "adapters/nexus/export.hpp"
#include "adapters/nexus/layout.hpp"
#include "pipeline/frames/late_events.hpp"
#include "serve/offline/late.hpp"

namespace halvard::nexus {
namespace {

PulseRanges not_live_of(const offline::Run& run, SourceIndex source,
                        const std::vector<RunGap>& gaps) {
  PulseRanges ranges = source < run.not_live.size() ? run.not_live[source] : PulseRanges();
  // Those are missing once the events are deleted.
  for (const RunGap& gap : gaps) {
    if (gap.source == source) add_range(ranges, gap.pulses);
  }
  return ranges;
}

}  // namespace

void write_pulses(const Node& group, const char* name, const PulseRanges& ranges) {
  std::vector<uint64_t> rows;
  for (const PulseRange& range : ranges)
    rows.insert(rows.end(), {id_of(range.begin), id_of(range.end)});
  group.add(name, rows, {ranges.size(), 2});
}

void write_live(const Node& group, const Live& live) {
  group.add_scalar("raw_frames", live.pulses);
  group.add_scalar("good_frames", live.good_pulses);
  group.add_scalar("proton_charge", live.charge_uah).set("units", "uAh");
  if (live.beam_doubt() > 0) group.add_scalar("beam_doubt", live.beam_doubt());
}

void write_tallies(const Node& group, const Tallies& tallies) {
  group.add_scalar("saved", tallies.saved);
  group.add_scalar("vetoed", tallies.vetoed);
  group.add_scalar("unknown", tallies.unknown);
  group.add_scalar("masked", tallies.masked);
  group.add_scalar("undeclared", tallies.undeclared);
  group.add_scalar("not_live", tallies.not_live);
  group.add_scalar("out_of_band", tallies.all_out_of_band());
}

void write_bank_exposures(const Node& banks, const Instrument& instrument,
                          const Exposure& exposure) {
  for (SourceIndex source = 0; source < instrument.sources.size(); ++source) {
    for (const uint32_t bank : instrument.sources[source].banks)
      write_live(banks.add_group(instrument.banks[bank].name, "NXcollection"), exposure.of(source));
  }
}

void write_sources(const Node& entry, const std::vector<Node>& detectors,
                   const std::map<SourceIndex, Node>& monitors, const Instrument& instrument,
                   const offline::Run& run, const std::vector<RunGap>& gaps) {
  const Exposure& exposure = run.summary.exposure;
  const Node sources = entry.child(kSources);
  const std::map<SourceIndex, Omissions> omissions = omissions_of(run.summary);
  for (SourceIndex source = 0; source < instrument.sources.size(); ++source) {
    if (!run.summary.has_source(instrument, source)) continue;
    const SourceSpec& spec = instrument.sources[source];
    const Node group = sources.add_group(spec.name, "NXcollection");
    if (const auto said = omissions.find(source); said != omissions.end()) {
      group.add_scalar("omissions", said->second.count);
      group.add_text(kLastOmission, said->second.latest);
    }
    if (run.summary.presumed.contains(source))
      write_pulses(group, "presumed_pulses", run.summary.presumed.at(source));
    if (run.summary.lost.contains(source))
      write_pulses(group, "lost_pulses", run.summary.lost.at(source));
    if (run.remainder && run.remainder->lacking.contains(source))
      write_pulses(group, kDeletedPulses, {run.remainder->lacking.at(source)});
    const PulseRanges not_live = not_live_of(run, source, gaps);
    if (spec.kind != SourceKind::kSensors) {
      write_pulses(group, kNotLive, not_live);
    } else if (!not_live.empty()) {
      write_pulses(group, kUnwatched, not_live);
    }
    if (!spec.has_events()) continue;
    const Live live = exposure.of(source);
    write_live(group, live);
    write_tallies(group, exposure.tallies_of(source));
    group.add_scalar("late", offline::known_late(run, source).events);
    group.add_scalar("left_out", live.left_out);
    std::vector<uint32_t> first_ids;
    for (const uint32_t bank : spec.banks) {
      write_live(detectors[bank], live);
      first_ids.push_back(instrument.banks[bank].ids.ranges().front().first);
    }
    group.add(kBankIds, first_ids, {first_ids.size()}, id_type_of(instrument));
  }
  for (const auto& [source, monitor] : monitors) write_live(monitor, exposure.of(source));
}

}  // namespace halvard::nexus
