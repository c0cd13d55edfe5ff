#include "model/instrument/geometry.hpp"

#include <algorithm>
#include <cmath>
#include <cstring>
#include <limits>
#include <numbers>
#include <tuple>

#include "base/error.hpp"
#include "model/instrument/kept_tables.hpp"
#include "model/instrument/pixel_file.hpp"
#include "model/instrument/revision.hpp"

namespace halvard {
namespace {

constexpr double kUnknown = std::numeric_limits<double>::quiet_NaN();

/// By Taylor's series, because `sin` differs in its last bit between libraries and CPUs.
double sine(double degrees) {
  const double x = degrees * (std::numbers::pi / 180);
  double series = 1;
  for (int n = 40; n > 0; n -= 2) series = 1 - series * (x * x) / (n * (n + 1));
  return x * series;
}

double ramp(double first, double last, uint32_t index, uint32_t count) {
  return first + (last - first) * index / std::max(count - 1, 1U);
}

std::pair<double, double> sine_and_cosine(double degrees) {
  return {sine(degrees), sine(90 - std::abs(degrees))};
}

/// Turns the axis `from` towards the axis `to`.
void turn(double& from, double& to, std::pair<double, double> angle) {
  const auto [sin, cos] = angle;
  std::tie(from, to) = std::pair(from * cos - to * sin, to * cos + from * sin);
}

Position by_goniometer(const Instrument& instrument, Position row) {
  turn(row[2], row[0], sine_and_cosine(instrument.goniometer[2]));
  turn(row[0], row[1], sine_and_cosine(instrument.goniometer[1]));
  turn(row[2], row[0], sine_and_cosine(instrument.goniometer[0]));
  return row;
}

template <class Read>
Bytes values_in(const TableSource& table, const Instrument& instrument, uint32_t bank,
                Read read_file, std::initializer_list<size_t> columns) {
  if (!table) return {};
  if (!table.values) return make_table(read_file(instrument, bank, rules_of(table.path))).values;
  if (std::ranges::none_of(columns, [&](size_t count) {
        return table.values->size() == count * instrument.banks[bank].pixels() * sizeof(double);
      })) {
    throw Error("a table of bank '{}' has not been fetched", instrument.banks[bank].name);
  }
  return *table.values;
}

template <class Value>
Value value_at(const Bytes& table, uint32_t position) {
  Value value{};
  std::memcpy(&value, table.data() + size_t{position} * sizeof value, sizeof value);
  return value;
}

}  // namespace

Bytes position_table(const Instrument& instrument, uint32_t bank) {
  const TableSource& table = instrument.banks[bank].placement.positions;
  return values_in(table, instrument, bank, read_position_file, {3});
}

Bytes difc_table(const Instrument& instrument, uint32_t bank) {
  const TableSource& table = instrument.banks[bank].calibration.table;
  return values_in(table, instrument, bank, read_difc_file, {1, 3});
}

Bytes group_table(const Instrument& instrument, uint32_t bank) {
  return values_in(instrument.banks[bank].groups, instrument, bank, read_group_file, {1});
}

bool has_positions(const Placement& placement) {
  return placement.arc || placement.panel || placement.positions;
}

Position hkl_row(const Instrument& instrument, size_t index) {
  const auto column = [&](size_t step) {
    const size_t at = (index + step) % 3;
    return Position{instrument.ub[at], instrument.ub[3 + at], instrument.ub[6 + at]};
  };
  const auto [a, b, c] = std::array{column(0), column(1), column(2)};
  Position row{b[1] * c[2] - b[2] * c[1], b[2] * c[0] - b[0] * c[2], b[0] * c[1] - b[1] * c[0]};
  const double volume = a[0] * row[0] + a[1] * row[1] + a[2] * row[2];
  for (double& value : row) value /= 2 * std::numbers::pi * volume;
  return by_goniometer(instrument, row);
}

Position row_along(const Instrument& instrument, const Axis& axis) {
  const auto dot = [](const double* a, const double* b) {
    return a[0] * b[0] + a[1] * b[1] + a[2] * b[2];
  };
  const double* const vector = axis.vector.data();
  if (axis.quantity < Quantity::kH) {
    const double length = std::sqrt(dot(vector, vector));
    return {vector[0] / length, vector[1] / length, vector[2] / length};
  }
  if (instrument.ub.empty()) return {kUnknown, kUnknown, kUnknown};
  Position row{};
  for (size_t at = 0; at < row.size(); ++at) row[at] = dot(&instrument.ub[3 * at], vector);
  const double squares = dot(row.data(), row.data());
  for (double& value : row) value /= 2 * std::numbers::pi * squares;
  return by_goniometer(instrument, row);
}

Position position_at(double distance_m, double degrees) {
  return {distance_m * sine(degrees), 0, distance_m * sine(90 - std::abs(degrees))};
}

bool has_flight_paths(const Instrument& instrument, const Bank& bank) {
  return instrument.moderator_distance_m > 0 &&
         (has_positions(bank.placement) || bank.placement.distance_m > 0);
}

bool has_difc(const Instrument& instrument, const Bank& bank) {
  return bank.calibration.ramp || bank.calibration.table ||
         (instrument.moderator_distance_m > 0 && has_positions(bank.placement));
}

BankGeometry::BankGeometry(const Instrument& instrument, uint32_t bank)
    : bank_(&instrument.banks[bank]),
      moderator_distance_m_(instrument.moderator_distance_m > 0 ? instrument.moderator_distance_m
                                                                : kUnknown),
      file_positions_(position_table(instrument, bank)),
      file_difc_(difc_table(instrument, bank)),
      file_groups_(group_table(instrument, bank)),
      lift_(sine_and_cosine(bank_->arm[1])),
      turn_(sine_and_cosine(bank_->arm[2])) {
  const Placement& placement = bank_->placement;
  for (uint32_t column = 0; placement.arc && column < bank_->width; ++column) {
    const Arc& arc = *placement.arc;
    const double degrees = ramp(arc.first_degrees, arc.last_degrees, column, bank_->width);
    columns_.push_back(position_at(placement.distance_m, degrees));
  }
}

Position BankGeometry::position_of(uint32_t position) const {
  if (!file_positions_.empty()) return value_at<Position>(file_positions_, position);
  const Placement& placement = bank_->placement;
  const auto [column, row] = bank_->grid().cell_of(position);
  Position place{kUnknown, kUnknown, kUnknown};
  if (placement.arc) {
    place = columns_[column];
    place[1] = (row - (bank_->height - 1) / 2.0) * placement.arc->pixel_height_m;
  } else if (placement.panel) {
    place = placement.panel->at(column, row);
  }
  return place;
}

PixelGeometry BankGeometry::at(uint32_t position) const {
  const Placement& placement = bank_->placement;
  PixelGeometry pixel{position_of(position), kUnknown, kUnknown, 0, 0, kUnknown, kUnknown};
  if (has_positions(placement)) {
    auto& [x, y, z] = pixel.position;
    z += bank_->arm[0];
    if (bank_->arm[1] != 0) turn(z, y, lift_);
    if (bank_->arm[2] != 0) turn(z, x, turn_);
    const double l2 = std::sqrt(x * x + y * y + z * z);
    pixel.l2_m = l2;
    pixel.flight_path_m = moderator_distance_m_ + l2;
    pixel.difc = kDifcFactor * pixel.flight_path_m * std::sqrt((1 - z / l2) / 2);
  } else if (placement.distance_m > 0) {
    pixel.l2_m = placement.distance_m;
    pixel.flight_path_m = moderator_distance_m_ + placement.distance_m;
  }
  if (!file_groups_.empty()) pixel.group = value_at<double>(file_groups_, position);
  if (has_three_terms()) {
    const auto terms = value_at<std::array<double, 3>>(file_difc_, position);
    std::tie(pixel.difc, pixel.difa, pixel.tzero) = std::tie(terms[0], terms[1], terms[2]);
  } else if (!file_difc_.empty()) {
    pixel.difc = value_at<double>(file_difc_, position);
  } else if (const std::optional<DifcRamp>& ends = bank_->calibration.ramp) {
    pixel.difc = ramp(ends->first, ends->last, position, bank_->pixels());
  }
  return pixel;
}

}  // namespace halvard
