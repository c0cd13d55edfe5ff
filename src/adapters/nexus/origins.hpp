#pragma once

#include <vector>

#include "model/instrument/band.hpp"
#include "model/instrument/geometry.hpp"
#include "model/instrument/pixels.hpp"
#include "model/instrument/revision.hpp"
#include "serve/recount/neutron.hpp"

namespace halvard::nexus {

/// Unwraps the events that an export is writing, so that it can list each under its own pulse,
/// and keep apart those that did not count.
class Origins {
 public:
  /// Both outlive it.
  Origins(const Instrument& first, const PixelMap& pixels)
      : first_(first), pixels_(pixels), described_(first) {}

  /// Takes up this version of the description. Nothing if the source's times are not unwrapped.
  std::optional<UnwrapRule> rule_for(const Revision& revision, SourceIndex source, Pulse stamp) {
    if (std::exchange(version_, revision.version) != revision.version) {
      described_ = revised(first_, revision.parts);
      paths_.clear();
      beamline_.reset();
    }
    const Band* band = band_of(described_, described_.sources[source]);
    if (band == nullptr) return std::nullopt;
    return UnwrapRule(*band, described_.pulse_hz, stamp, described_.emission_delay_ns());
  }

  struct Path {
    double whole_m = NAN;
    double l2_m = 0;
  };

  /// NaN for an id that no bank has.
  Path path_of(SourceIndex source, uint32_t id) {
    const SourceSpec& spec = described_.sources[source];
    if (spec.kind == SourceKind::kMonitor) return {spec.flight_path_m};
    const std::optional<PixelPlace> place = pixels_.find(id);
    if (!place) return {};
    paths_.resize(described_.banks.size());
    std::vector<Path>& paths = paths_[place->bank];
    if (paths.empty()) {
      const BankGeometry geometry(described_, place->bank);
      for (uint32_t position = 0; position < described_.banks[place->bank].pixels(); ++position) {
        const PixelGeometry pixel = geometry.at(position);
        paths.push_back({pixel.flight_path_m, pixel.l2_m});
      }
    }
    return paths[place->position];
  }

  /// That in which the event passed the flipper. NaN if it is not known.
  double period_of(SourceIndex source, Pulse stamp, int32_t tof_ns, const Path& path,
                   const RecentPulses& recent) {
    if (!beamline_) beamline_.emplace(described_);
    const std::optional<recount::WholeFlight> flight =
        beamline_->unwrap(stamp, tof_ns, path.whole_m);
    if (!flight) return NAN;
    PixelGeometry pixel;
    pixel.flight_path_m = path.whole_m;
    pixel.l2_m = path.l2_m;
    return beamline_->value(period_axis_, source, pixel, *flight, recent);
  }

 private:
  const Instrument& first_;
  const PixelMap& pixels_;
  const Axis period_axis_{.quantity = Quantity::kPeriod};
  Instrument described_;
  uint64_t version_ = 0;
  std::optional<recount::Beamline> beamline_;
  /// By bank and position, for the banks that have been asked for.
  std::vector<std::vector<Path>> paths_;
};

}  // namespace halvard::nexus
