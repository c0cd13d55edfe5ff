#pragma once

#include <vector>

#include "model/instrument/band.hpp"
#include "model/instrument/geometry.hpp"
#include "model/instrument/pixels.hpp"
#include "model/instrument/revision.hpp"

namespace halvard::nexus {

/// Unwraps the events that an export is writing, so that it can keep apart those that did not
/// count.
class Origins {
 public:
  /// Both outlive it.
  Origins(const Instrument& first, const PixelMap& pixels)
      : first_(first), pixels_(pixels), described_(first) {}

  /// Takes up this version of the description. Nothing if the source's times are not unwrapped.
  std::optional<UnwrapRule> rule_for(const Revision& revision, SourceIndex source, Pulse stamp) {
    if (std::exchange(version_, revision.version) != revision.version) {
      described_ = revised(first_, revision.parts);
      paths_m_.clear();
    }
    const Band* band = band_of(described_, described_.sources[source]);
    if (band == nullptr) return std::nullopt;
    return UnwrapRule(*band, described_.pulse_hz, stamp);
  }

  /// NaN for an id that no bank has.
  double flight_path_m(SourceIndex source, uint32_t id) {
    const SourceSpec& spec = described_.sources[source];
    if (spec.kind == SourceKind::kMonitor) return spec.flight_path_m;
    const std::optional<PixelPlace> place = pixels_.find(id);
    if (!place) return NAN;
    paths_m_.resize(described_.banks.size());
    std::vector<double>& paths_m = paths_m_[place->bank];
    if (paths_m.empty()) {
      const BankGeometry geometry(described_, place->bank);
      for (uint32_t position = 0; position < described_.banks[place->bank].pixels(); ++position)
        paths_m.push_back(geometry.at(position).flight_path_m);
    }
    return paths_m[place->position];
  }

 private:
  const Instrument& first_;
  const PixelMap& pixels_;
  Instrument described_;
  uint64_t version_ = 0;
  /// By bank and position, for the banks that have been asked for.
  std::vector<std::vector<double>> paths_m_;
};

}  // namespace halvard::nexus
