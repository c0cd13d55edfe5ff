#include "adapters/nexus/routing.hpp"

#include <algorithm>

#include "base/error.hpp"

namespace halvard::nexus {
namespace {

constexpr uint64_t kSampleEvents = 10'000;

void refuse_shared_spectra(const std::vector<MappedPixel>& rows,
                           const std::filesystem::path& file) {
  const auto twice = std::ranges::adjacent_find(rows, {}, &MappedPixel::spectrum);
  if (twice == rows.end()) return;
  throw Error(
      "{}: spectrum {} has several detectors; describe the instrument by spectrum number, as "
      "`halvard draft --spectrum-map` does, and replay without the map",
      file.string(), twice->spectrum);
}

}  // namespace

Router::Router(const Instrument& instrument, const Recording& recording,
               const ReplayOptions& options, const Note& note)
    : event_distributor_(instrument),
      pixels_(instrument),
      spectra_(recording.spectra),
      gaps_(instrument.sources.size()),
      omissions_(instrument.sources.size()) {
  for (const Loss& loss : recording.losses) route_loss(instrument, loss);
  for (SourceIndex source = 0; source < gaps_.size() && !options.ignore_charge; ++source) {
    if (instrument.sources[source].has_events())
      gaps_[source].add({.not_live = recording.uncharged});
  }
  refuse_shared_spectra(spectra_, options.read.spectrum_map);
  uint64_t sampled = 0;
  uint64_t known = 0;
  for (const EventStream& stream : recording.streams) {
    if (stream.kind == EventStream::Kind::kDetector) {
      const uint64_t sample = std::min(stream.size, kSampleEvents);
      const uint64_t its_known = route_detector(stream, sample);
      if (its_known == 0 && sample > 0) {
        note(fmt::format("{}: {} has no pixel for any of its first {} events, so they do not count",
                         stream.group.path(), instrument.name, sample));
      }
      known += its_known;
      sampled += sample;
      continue;
    }
    const std::optional<SourceIndex> source = instrument.find_source(stream.name);
    const SourceKind kind = stream.ids ? SourceKind::kDetector : SourceKind::kMonitor;
    if (source && instrument.sources[*source].kind == kind) {
      routes_.push_back({source, false});
    } else if (stream.ids) {
      routes_.push_back({event_distributor_.first_source(), true});
    } else {
      routes_.emplace_back();
      note(fmt::format("{} has no monitor '{}', so its {} events are left out", instrument.name,
                       stream.name, stream.size));
    }
  }
  if (known * 2 < sampled && !options.allow_unknown) {
    throw Error(
        "{} of the file's first {} events have ids that {} lacks; {}, or give --allow-unknown",
        sampled - known, sampled, instrument.name,
        spectra_.empty() ? "if they are spectrum numbers give --spectrum-map"
                         : "if it is described by spectrum number leave out --spectrum-map");
  }
  mark_absent(instrument, recording, note);
  for (size_t stream = 0; stream < routes_.size(); ++stream) {
    if (plays(stream)) tally_before_pulses(stream, recording.streams[stream]);
  }
}

void Router::tally_before_pulses(size_t index, const EventStream& stream) {
  for (uint64_t first = 0; first < stream.before_pulses; first += EventStream::kMaxRead) {
    std::vector<EventList> by_source(gaps_.size());
    const uint64_t count = std::min(EventStream::kMaxRead, stream.before_pulses - first);
    deal(index, stream.read(first, count), by_source);
    for (SourceIndex source = 0; source < gaps_.size(); ++source)
      gaps_[source].left_out += by_source[source].tofs_ns.size();
  }
}

void Router::route_loss(const Instrument& instrument, const Loss& loss) {
  std::vector<std::optional<SourceIndex>> sources;
  for (const uint32_t pixel : loss.pixels) sources.push_back(event_distributor_.source_of(pixel));
  if (sources.empty()) sources.push_back(instrument.find_source(loss.source));
  uint64_t events = loss.events;
  for (const std::optional<SourceIndex>& source : sources) {
    if (!source) continue;
    gaps_[*source].add({.not_live = loss.not_live, .left_out = std::exchange(events, 0)});
    if (!loss.omission.empty()) omissions_[*source] = loss.omission;
  }
}

uint64_t Router::route_detector(const EventStream& stream, uint64_t sample) {
  std::vector<uint32_t> ids = stream.read(0, sample).ids;
  map_to_detectors(spectra_, ids);
  Route& route = routes_.emplace_back(Route{event_distributor_.first_source(), true});
  uint64_t known = 0;
  for (const uint32_t id : ids) {
    const std::optional<SourceIndex> source = event_distributor_.source_of(id);
    if (source && known++ == 0) route.source = source;
  }
  return known;
}

void Router::deal(size_t stream, EventList events, std::vector<EventList>& by_source) const {
  const Route& route = routes_[stream];
  if (!route.source) return;
  if (route.by_id) map_to_detectors(spectra_, events.ids);
  if (route.by_id) {
    event_distributor_.deal(events.ids, events.tofs_ns, *route.source, by_source);
  } else {
    by_source[*route.source].append(events.ids, events.tofs_ns);
  }
}

}  // namespace halvard::nexus
