#include "serve/recount/neutron.hpp"

#include <algorithm>
#include <cmath>

namespace halvard::recount {
namespace {

constexpr double kMilliElectronVolts = 5.2270376e6;
constexpr double kFullTurn = 6.283185307179586;

double kinetic_energy(double metres, double time_us) {
  if (!(time_us > 0)) return NAN;
  return kMilliElectronVolts * ((metres / time_us) * (metres / time_us));
}

double plane_spacing(const PixelGeometry& pixel, double time_us) {
  const double d = (time_us - pixel.tzero) / pixel.difc;
  return pixel.difa == 0 ? d : 2 * d / (1 + std::sqrt(1 + 4 * pixel.difa * d / pixel.difc));
}

double degrees_with_cosine(double cosine) {
  double t = std::sqrt((1 - cosine) / 2) / (1 + std::sqrt((1 + cosine) / 2));
  t = t / (1 + std::sqrt(1 + t * t));
  t = t / (1 + std::sqrt(1 + t * t));
  double series = 0;
  for (int term = 11; term >= 0; --term) series = 1.0 / (2 * term + 1) - series * (t * t);
  return 16 * t * series / 0.017453292519943295;
}

}  // namespace

Beamline::Beamline(const Instrument& instrument, const std::vector<Axis>& axes)
    : band_(instrument.band.value_or(Band())),
      period_ns_(1e9 / instrument.pulse_hz),
      l1_m_(instrument.moderator_distance_m),
      delay_ns_(1000 * instrument.emission_delay_us),
      incident_(instrument.energy.incident),
      final_(instrument.energy.final) {
  for (const SourceSpec& source : instrument.sources) {
    unwraps_.push_back(instrument.band && !source.whole_times);
    is_monitor_.push_back(source.kind == SourceKind::kMonitor);
  }
  for (size_t index = 0; index < hkl_rows_.size(); ++index)
    hkl_rows_[index] = instrument.ub.empty() ? Position{NAN, NAN, NAN} : hkl_row(instrument, index);
  for (const Axis& axis : axes) {
    if (!axis.vector.empty()) vector_rows_.emplace_back(axis, row_along(instrument, axis));
  }
}

std::optional<WholeFlight> Beamline::unwrap(Pulse stamp, int32_t tof_ns,
                                            double flight_path_m) const {
  const double frame_ns = band_.stride * period_ns_;
  double lag = band_.stride == 1
                   ? 0
                   : static_cast<double>(
                         (id_of(stamp) % band_.stride + band_.stride - band_.phase) % band_.stride);
  const double earliest_ns = band_.start / 3.956034006e-6 * flight_path_m + delay_ns_;
  const double frames = std::ceil((earliest_ns - (tof_ns + lag * period_ns_)) / frame_ns);
  if (frames > 0) lag += band_.stride * frames;
  if (lag > 63) return std::nullopt;
  const double flight_ns = tof_ns + lag * period_ns_;
  if (band_.end) {
    const double end_ns = *band_.end / 3.956034006e-6 * flight_path_m + delay_ns_;
    if (flight_ns >= end_ns || flight_ns + frame_ns < end_ns)
      return WholeFlight{static_cast<uint32_t>(lag), NAN};
  }
  return WholeFlight{static_cast<uint32_t>(lag), flight_ns};
}

Beamline::Legs Beamline::legs(const PixelGeometry& pixel, double time_us) const {
  if (incident_ > 0) {
    const double after_us = time_us - l1_m_ * std::sqrt(kMilliElectronVolts / incident_);
    return {after_us, incident_, kinetic_energy(pixel.l2_m, after_us)};
  }
  if (final_ > 0) {
    const double after_us = pixel.l2_m * std::sqrt(kMilliElectronVolts / final_);
    return {after_us, kinetic_energy(l1_m_, time_us - after_us), final_};
  }
  return {time_us * pixel.l2_m / pixel.flight_path_m, NAN, NAN};
}

double Beamline::scattering(const Axis& axis, const PixelGeometry& pixel, double time_us) const {
  const Legs its = legs(pixel, time_us);
  const double x = pixel.position[0];
  const double y =
      pixel.position[1] + (axis.gravity ? 4.903325e-12 * (its.after_us * its.after_us) : 0);
  const double z = pixel.position[2];
  const double r = std::sqrt(x * x + y * y + z * z);
  const double k = time_us > 0 ? kFullTurn / (3.956034006e-3 * time_us / pixel.flight_path_m) : NAN;
  const double ki = is_elastic() ? k : std::sqrt(its.incident / 2.0721249);
  const double kf = is_elastic() ? k : std::sqrt(its.final / 2.0721249);
  const Position q{-(kf / r) * x, -(kf / r) * y, ki - kf / r * z};
  const auto along = [&q](const Position& row) {
    return row[0] * q[0] + row[1] * q[1] + row[2] * q[2];
  };
  for (const auto& [its, row] : vector_rows_) {
    if (its.quantity == axis.quantity && its.vector == axis.vector) return along(row);
  }
  switch (axis.quantity) {
    case Quantity::kTwoTheta:
      return degrees_with_cosine(z / r);
    case Quantity::kQx:
      return kf / r * x / std::sqrt((1 + z / r) / 2);
    case Quantity::kQy:
      return kf / r * y / std::sqrt((1 + z / r) / 2);
    case Quantity::kQz:
      return 2 * kf * std::sqrt((1 - z / std::sqrt(y * y + z * z)) / 2);
    case Quantity::kQLabX:
      return along({1, 0, 0});
    case Quantity::kQLabY:
      return along({0, 1, 0});
    case Quantity::kQLabZ:
      return along({0, 0, 1});
    case Quantity::kH:
      return along(hkl_rows_[0]);
    case Quantity::kK:
      return along(hkl_rows_[1]);
    case Quantity::kL:
      return along(hkl_rows_[2]);
    default:
      return std::sqrt(along(q));
  }
}

double Beamline::period(SourceIndex source, const PixelGeometry& pixel, WholeFlight flight,
                        const RecentPulses& recent) const {
  if (!unwraps(source)) return recent.period(0);
  if (!band_.period_distance_m) return NAN;
  flight.ns -= delay_ns_;
  const double metres = std::min(*band_.period_distance_m, pixel.flight_path_m);
  double passed_ns = flight.ns * (metres / pixel.flight_path_m);
  if (!is_elastic() && !is_monitor_[source]) {
    const double after_ns = 1000 * legs(pixel, flight.ns / 1000).after_us;
    passed_ns = (flight.ns - after_ns) * (metres / l1_m_);
    if (metres > l1_m_)
      passed_ns = flight.ns - after_ns * ((pixel.flight_path_m - metres) / pixel.l2_m);
  }
  const double under_way = flight.lag - std::floor((passed_ns + delay_ns_) / period_ns_);
  for (uint32_t lag = 0; under_way >= 0 && lag <= flight.lag; ++lag) {
    if (lag >= under_way && recent.is_declared(lag)) return recent.period(lag);
  }
  return NAN;
}

double Beamline::value(const Axis& axis, SourceIndex source, const PixelGeometry& pixel,
                       WholeFlight flight, const RecentPulses& recent) const {
  const double time_us = (flight.ns - delay_ns_) / 1000;
  const auto spacing = [&] {
    return plane_spacing(pixel, pixel.tzero == 0 ? time_us : flight.ns / 1000);
  };
  switch (axis.quantity) {
    case Quantity::kTimeOfFlight:
      return flight.ns / 1000;
    case Quantity::kWavelength:
      return 3.956034006e-3 * time_us / pixel.flight_path_m;
    case Quantity::kDSpacing:
      return spacing();
    case Quantity::kEnergy:
      return kinetic_energy(pixel.flight_path_m, time_us);
    case Quantity::kEnergyTransfer: {
      const Legs its = legs(pixel, time_us);
      return its.incident - its.final;
    }
    case Quantity::kGroup:
      return pixel.group;
    case Quantity::kPeriod:
      return period(source, pixel, flight, recent);
    default:
      if (axis.quantity == Quantity::kQ && is_elastic() && !axis.gravity)
        return kFullTurn / spacing();
      return scattering(axis, pixel, time_us);
  }
}

}  // namespace halvard::recount
