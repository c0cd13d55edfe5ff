#include "model/instrument/needs.hpp"

#include <fmt/core.h>

#include <array>
#include <bit>

#include "model/instrument/band.hpp"
#include "model/instrument/geometry.hpp"

namespace halvard {
namespace {

uint32_t unless(bool is_met, Need need) {
  return is_met ? 0U : need;
}

}  // namespace

uint32_t needs_of(const Axis& axis) {
  constexpr uint32_t kWhole = kNeedPath | kNeedPlace;
  switch (axis.quantity) {
    case Quantity::kTimeOfFlight:
    case Quantity::kRunTime:
    case Quantity::kSensor:
    case Quantity::kColumn:
    case Quantity::kRow:
      return 0;
    case Quantity::kWavelength:
    case Quantity::kEnergy:
      return kNeedPath;
    case Quantity::kDSpacing:
      return kNeedDifc;
    case Quantity::kQ:
      return axis.gravity ? kWhole : kNeedDifc | kNeedInelasticPlace;
    case Quantity::kEnergyTransfer:
      return kNeedPath | kNeedEnergy;
    case Quantity::kTwoTheta:
      return kNeedPlace | unless(!axis.gravity, kNeedPath);
    case Quantity::kQx:
    case Quantity::kQy:
    case Quantity::kQz:
      return kWhole | kNeedElastic;
    case Quantity::kH:
    case Quantity::kK:
    case Quantity::kL:
      return kWhole | kNeedUb;
    case Quantity::kGroup:
      return kNeedGroups;
    case Quantity::kPeriod:
      return kNeedPeriodDistance;
    default:
      return kWhole;
  }
}

uint32_t lacks_of(const Instrument& instrument, const Bank& bank) {
  const bool has_path = has_flight_paths(instrument, bank);
  const bool has_place = has_positions(bank.placement);
  const bool elastic = !instrument.energy;
  return unless(has_path, kNeedPath) | unless(has_difc(instrument, bank), kNeedDifc) |
         unless(has_place, kNeedPlace) |
         unless(elastic || (has_path && has_place), kNeedInelasticPlace) |
         unless(!bank.groups.path.empty(), kNeedGroups) | unless(!elastic, kNeedEnergy) |
         unless(elastic, kNeedElastic) | unless(!instrument.ub.empty(), kNeedUb) |
         unless(!instrument.band || instrument.band->period_distance_m, kNeedPeriodDistance);
}

uint32_t lacks_of(const Instrument& instrument, const SourceSpec& monitor) {
  const Band* band = band_of(instrument, monitor);
  return unless(monitor.flight_path_m > 0, kNeedPath) |
         unless(band == nullptr || band->period_distance_m, kNeedPeriodDistance);
}

std::string keys_for(uint32_t needs, const std::string& bank) {
  constexpr std::array kKeys{
      "'moderator_distance' and the distance of bank '{}'",
      "the DIFC of bank '{}', or its place and 'moderator_distance'",
      "the place of bank '{}'",
      "the place of bank '{}' and 'moderator_distance', since an energy is fixed",
      "the 'group_file' of bank '{}'",
      "'incident_energy' or 'final_energy'",
      "elastic scattering; with a fixed energy, use q_lab_x, q_lab_y and q_lab_z",
      "the crystal's 'ub'",
      "'period_distance', since a neutron may pass through several periods on its way"};
  return fmt::format(fmt::runtime(kKeys.at(std::countr_zero(needs))), bank);
}

}  // namespace halvard
