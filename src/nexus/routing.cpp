#include "nexus/routing.hpp"

#include <algorithm>
#include <limits>

#include "base/error.hpp"

namespace halvard::nexus {
namespace {

constexpr uint64_t kSampleEvents = 10'000;

std::vector<MappedPixel> sorted_map(const std::filesystem::path& file) {
  std::vector<MappedPixel> rows = read_spectrum_map(file);
  std::ranges::sort(rows, {}, &MappedPixel::spectrum);
  const auto twice = std::ranges::adjacent_find(rows, {}, &MappedPixel::spectrum);
  if (twice != rows.end()) {
    throw Error(
        "{}: spectrum {} has several detectors; describe the instrument by spectrum number, as "
        "`halvard draft --spectrum-map` does, and replay without the map",
        file.string(), twice->spectrum);
  }
  return rows;
}

}  // namespace

Router::Router(const Instrument& instrument, const Recording& recording, const ReadOptions& options,
               bool allow_unknown, const Note& note)
    : pixels_(instrument), source_of_bank_(instrument.banks.size()) {
  for (SourceIndex source = 0; source < instrument.sources.size(); ++source) {
    for (const uint32_t bank : instrument.sources[source].banks) source_of_bank_[bank] = source;
  }
  if (!options.spectrum_map.empty()) spectra_ = sorted_map(options.spectrum_map);
  uint64_t sampled = 0;
  uint64_t known = 0;
  for (const EventStream& stream : recording.streams) {
    if (stream.kind == EventStream::Kind::kDetector) {
      Events sample;
      known += route_detector(stream, sample);
      sampled += sample.ids.size();
      continue;
    }
    const std::optional<SourceIndex> source = instrument.find_source(stream.name);
    const SourceKind kind = stream.ids ? SourceKind::kDetector : SourceKind::kMonitor;
    if (source && instrument.sources[*source].kind == kind) {
      routes_.push_back({source});
    } else if (stream.ids) {
      routes_.push_back({source_of_bank_[0], true});
    } else {
      routes_.emplace_back();
      note(fmt::format("{} has no monitor '{}', so its {} events are left out", instrument.name,
                       stream.name, stream.size));
    }
  }
  if (known * 2 < sampled && !allow_unknown) {
    throw Error(
        "{} of the file's first {} events have ids that {} lacks; {}, or give --allow-unknown",
        sampled - known, sampled, instrument.name,
        spectra_.empty() ? "if they are spectrum numbers give --spectrum-map"
                         : "if it is described by spectrum number leave out --spectrum-map");
  }
}

uint64_t Router::route_detector(const EventStream& stream, Events& sample) {
  stream.read(0, std::min(stream.size, kSampleEvents), sample);
  map_spectra(sample.ids);
  Route& route = routes_.emplace_back(Route{source_of_bank_[0], true});
  uint64_t known = 0;
  for (const uint32_t id : sample.ids) {
    const std::optional<PixelPlace> place = pixels_.find(id);
    if (place && known++ == 0) route.source = source_of_bank_[place->bank];
  }
  return known;
}

void Router::map_spectra(std::vector<uint32_t>& ids) const {
  if (spectra_.empty()) return;
  for (uint32_t& id : ids) {
    const auto row = std::ranges::lower_bound(spectra_, id, {}, &MappedPixel::spectrum);
    id = row != spectra_.end() && row->spectrum == id ? row->detector
                                                      : std::numeric_limits<uint32_t>::max();
  }
}

void Router::deal(size_t stream, Events& events, std::vector<Events>& by_source) const {
  const Route& route = routes_[stream];
  const auto append = [&](SourceIndex source, size_t first, size_t count) {
    Events& out = by_source[source];
    const auto tofs_ns = std::span(events.tofs_ns).subspan(first, count);
    out.tofs_ns.insert(out.tofs_ns.end(), tofs_ns.begin(), tofs_ns.end());
    if (events.ids.empty()) return;
    const auto ids = std::span(events.ids).subspan(first, count);
    out.ids.insert(out.ids.end(), ids.begin(), ids.end());
  };
  if (!route.source) return;
  if (!route.by_id) return append(*route.source, 0, events.tofs_ns.size());
  map_spectra(events.ids);
  for (size_t first = 0; first < events.ids.size();) {
    const auto [bank, count] = pixels_.leading_bank(std::span(events.ids).subspan(first));
    append(bank ? source_of_bank_[*bank] : *route.source, first, count);
    first += count;
  }
}

}  // namespace halvard::nexus
