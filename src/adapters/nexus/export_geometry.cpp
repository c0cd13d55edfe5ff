#include <algorithm>
#include <cmath>

#include "adapters/nexus/export.hpp"
#include "adapters/nexus/export_motors.hpp"
#include "adapters/nexus/id_ranges.hpp"
#include "adapters/nexus/layout.hpp"
#include "model/instrument/geometry.hpp"
#include "model/instrument/pixels.hpp"

namespace halvard::nexus {
namespace {

/// The bit of `pixel_mask` that NeXus gives to a user's mask.
constexpr int32_t kUserMask = 1 << 8;

using WriteMoves = std::function<std::string(const Node&)>;

void place_on_beam(const Node& component, double z_m, const WriteMoves& write_moves = {}) {
  const Node transformations = component.add_group("transformations", "NXtransformations");
  const Node move = transformations.add_scalar("position", z_m);
  move.set("transformation_type", "translation").set("units", "m");
  move.set("depends_on", write_moves ? write_moves(transformations) : ".");
  move.set_numbers("vector", {0, 0, 1});
  component.add_text("depends_on", move.path());
}

/// A pixel with only a distance and a DIFC is put at the angle in the horizontal plane that gives
/// it.
Position position_of(const PixelGeometry& pixel, double distance_m) {
  if (!std::isnan(pixel.position[0])) return pixel.position;
  const double two_theta = 2 * std::asin(pixel.difc / (kDifcFactor * pixel.flight_path_m));
  return {distance_m * std::sin(two_theta), 0, distance_m * std::cos(two_theta)};
}

/// Mantid needs a shape. The description has none, so this is a square as wide as the first gap.
void write_pixel_shape(const Node& detector, const std::array<std::vector<double>, 3>& offsets) {
  const auto gap = [&](size_t axis) {
    return offsets[axis][offsets[axis].size() > 1 ? 1 : 0] - offsets[axis][0];
  };
  const double half = std::max(std::hypot(gap(0), gap(1), gap(2)), 1e-5) / 2;
  const Node shape = detector.add_group("pixel_shape", "NXoff_geometry");
  shape
      .add("vertices",
           std::vector{-half, -half, 0.0, half, -half, 0.0, half, half, 0.0, -half, half, 0.0},
           {4, 3})
      .set("units", "m");
  shape.add("winding_order", std::vector{0, 1, 2, 3});
  shape.add("faces", std::vector{0});
}

std::vector<std::vector<int32_t>> masks_by_bank(const Instrument& instrument,
                                                const std::vector<PixelRange>& mask) {
  const PixelMap pixels(instrument);
  std::vector<std::vector<int32_t>> masks(instrument.banks.size());
  for (const PixelRange& range : normalise(mask)) {
    for (const auto& [ids, first] : pixels.within(range)) {
      masks[first.bank].resize(instrument.banks[first.bank].pixels());
      std::fill_n(masks[first.bank].begin() + first.position, ids.last - ids.first + 1, kUserMask);
    }
  }
  return masks;
}

}  // namespace

std::optional<std::array<std::vector<double>, 3>> write_pixel_values(const Node& group,
                                                                     const Instrument& instrument,
                                                                     uint32_t number) {
  const Bank& bank = instrument.banks[number];
  const Shape shape{bank.height, bank.width};
  const BankGeometry geometry(instrument, number);
  std::array<std::vector<double>, 3> offsets;
  std::vector<double> difc;
  std::vector<double> difa;
  std::vector<double> tzero;
  std::vector<double> groups;
  for (uint32_t cell = 0; cell < bank.pixels(); ++cell) {
    const PixelGeometry pixel = geometry.at(bank.grid().position_of(cell));
    const Position place = position_of(pixel, bank.placement.distance_m);
    for (size_t axis = 0; axis < place.size(); ++axis) offsets[axis].push_back(place[axis]);
    difc.push_back(pixel.difc);
    if (bank.groups) groups.push_back(pixel.group);
    if (!geometry.has_three_terms()) continue;
    difa.push_back(pixel.difa);
    tzero.push_back(pixel.tzero);
  }
  if (bank.groups) group.add_compressed("pixel_group", groups, shape);
  if (geometry.has_three_terms()) {
    group.add_compressed("difa", difa, shape).set("units", "us/angstrom^2");
    group.add_compressed("tzero", tzero, shape).set("units", "us");
  }
  if (has_difc(instrument, bank))
    group.add_compressed("difc", difc, shape).set("units", "us/angstrom");
  if (std::isnan(geometry.at(0).position[0]))
    group.set_numbers(kOnlyDistance, {bank.placement.distance_m});
  if (std::ranges::any_of(offsets[0], [](double x) { return std::isnan(x); })) return std::nullopt;
  group.add_compressed("x_pixel_offset", offsets[0], shape).set("units", "m");
  group.add_compressed("y_pixel_offset", offsets[1], shape).set("units", "m");
  group.add_compressed("z_pixel_offset", offsets[2], shape).set("units", "m");
  return offsets;
}

std::vector<PixelRange> lasting_mask(const Instrument& instrument, const offline::Run& run) {
  if (run.settings.empty()) return instrument.settings.mask;
  std::vector<PixelRange> mask = run.settings.begin()->second.mask;
  for (const auto& [version, settings] : run.settings)
    mask = without(mask, without(mask, settings.mask));
  return mask;
}

Number id_type_of(const Instrument& instrument) {
  for (const Bank& bank : instrument.banks) {
    for (const auto& range : bank.ids.ranges()) {
      if (std::max(range.first, range.last) > uint32_t{INT32_MAX}) return Number::kInt64;
    }
  }
  return Number::kUint32;
}

std::vector<Node> write_geometry(const Node& entry, const Instrument& instrument,
                                 const MotorLogs& motors, const std::vector<PixelRange>& mask) {
  place_on_beam(entry.add_group("sample", "NXsample"), 0);
  const Node group = entry.add_group("instrument", "NXinstrument");
  group.add_text("name", instrument.name);
  const Node source = group.add_group("source", "NXsource");
  source.add_text("probe", "neutron");
  source.add_scalar("frequency", instrument.pulse_hz).set("units", "Hz");
  if (instrument.moderator_distance_m > 0) place_on_beam(source, -instrument.moderator_distance_m);
  const std::vector<std::vector<int32_t>> masks = masks_by_bank(instrument, mask);
  std::vector<Node> detectors;
  for (uint32_t number = 0; number < instrument.banks.size(); ++number) {
    const Bank& bank = instrument.banks[number];
    const Node& detector = detectors.emplace_back(add_named_group(group, bank.name, "NXdetector"));
    detector.add_text("local_name", bank.name);
    detector.add_compressed("detector_number", bank.grid().by_row(pixel_ids(bank)),
                            {bank.height, bank.width}, id_type_of(instrument));
    if (!masks[number].empty())
      detector.add_compressed("pixel_mask", bank.grid().by_row(masks[number]),
                              {bank.height, bank.width});
    if (const auto offsets = write_pixel_values(detector, instrument, number)) {
      place_on_beam(detector, 0, [&](const Node& into) { return motors.write_moves(into, bank); });
      write_pixel_shape(detector, *offsets);
    }
  }
  return detectors;
}

Node write_monitor(const Node& entry, const Instrument& instrument, const SourceSpec& monitor,
                   int32_t number) {
  Node group = add_named_group(entry, monitor.name, "NXmonitor");
  // Mantid needs both. A negative id cannot clash with a pixel's.
  group.add_scalar("monitor_number", number);
  group.add_scalar("detector_id", -number);
  if (monitor.flight_path_m > 0 && instrument.moderator_distance_m > 0) {
    place_on_beam(group, monitor.flight_path_m - instrument.moderator_distance_m);
  }
  return group;
}

}  // namespace halvard::nexus
