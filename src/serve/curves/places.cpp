#include "serve/curves/places.hpp"

#include "model/instrument/geometry.hpp"
#include "model/instrument/motors.hpp"
#include "model/instrument/revision.hpp"
#include "serve/pictures/picture.hpp"

namespace halvard::gateway {

HistogramSpec by_every_arm(const Instrument& described) {
  HistogramSpec spec{.axis = Axis{Quantity::kTwoTheta}};
  spec.motors = motors_of(described, spec);
  return spec;
}

Bytes encode_places(const Instrument& described, uint64_t seq) {
  std::vector<Position> places;
  for (uint32_t bank = 0; bank < described.banks.size(); ++bank) {
    const BankGeometry geometry(described, bank);
    for (uint32_t position = 0; position < described.banks[bank].pixels(); ++position)
      places.push_back(geometry.at(position).position);
  }
  const double distance = described.moderator_distance_m;
  const Json header{{"seq", seq}, {"moderator_distance", distance > 0 ? Json(distance) : Json()}};
  return Bytes::join(std::vector{encode_picture(header), make_table(places).values});
}

}  // namespace halvard::gateway
