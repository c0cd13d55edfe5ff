#pragma once

#include <array>
#include <compare>
#include <cstdint>
#include <string_view>
#include <vector>

namespace halvard {

/// How a bank's list of ids runs through its picture: along one line, and then along the next.
struct IdOrder {
  /// Whether the lines are columns, as of upright tubes. Otherwise they are rows.
  bool by_column = false;
  /// Whether the first line runs leftward or downward.
  bool steps_fall = false;
  /// Whether the next line is leftward or downward.
  bool lines_fall = false;
  /// Whether each line runs the other way from the one before.
  bool alternating = false;

  auto operator<=>(const IdOrder&) const = default;

  /// The direction along a line, and that to the next, as a description states them.
  std::array<std::string_view, 2> words() const {
    const auto word = [](bool upright, bool falls) {
      if (upright) return falls ? "down" : "up";
      return falls ? "left" : "right";
    };
    return {word(by_column, steps_fall), word(!by_column, lines_fall)};
  }
};

/// The usual one is first.
inline constexpr std::array<IdOrder, 16> kIdOrders = [] {
  std::array<IdOrder, 16> orders;
  for (size_t bits = 0; bits < orders.size(); ++bits)
    orders[bits] = {(bits & 4) != 0, (bits & 1) != 0, (bits & 2) != 0, (bits & 8) != 0};
  return orders;
}();

/// Converts between a pixel's position, which is its place in its bank's list of ids and among the
/// image's bins, and where it is shown. Counting needs only the position, whatever the order.
struct PixelGrid {
  struct Cell {
    uint32_t column = 0;
    uint32_t row = 0;
  };

  uint32_t width = 0;
  uint32_t height = 0;
  IdOrder order;

  auto operator<=>(const PixelGrid&) const = default;

  uint32_t lines() const { return order.by_column ? width : height; }
  uint32_t line_length() const { return order.by_column ? height : width; }

  // Lines, and steps along them, are numbered from the left or the bottom.

  /// How many lines come before this one in the list. The function is its own inverse.
  uint32_t rank_of(uint32_t line) const { return order.lines_fall ? lines() - 1 - line : line; }
  /// Whether a line's ids run leftward or downward.
  bool falls(uint32_t line) const {
    return order.steps_fall != (order.alternating && rank_of(line) % 2 == 1);
  }
  /// The least position of `count` pixels of a line.
  uint32_t first_position(uint32_t line, uint32_t step, uint32_t count = 1) const {
    return rank_of(line) * line_length() + (falls(line) ? line_length() - step - count : step);
  }
  uint32_t position_of(Cell cell) const {
    return order.by_column ? first_position(cell.column, cell.row)
                           : first_position(cell.row, cell.column);
  }
  Cell cell_of(uint32_t position) const {
    const uint32_t line = rank_of(position / line_length());
    const uint32_t along = position % line_length();
    const uint32_t step = falls(line) ? line_length() - 1 - along : along;
    return order.by_column ? Cell{line, step} : Cell{step, line};
  }

  /// That of the pixel which comes at `index` when they are taken row after row.
  uint32_t position_of(uint32_t index) const { return position_of({index % width, index / width}); }

  /// These reorder a value for each pixel: from positions to rows, and back.
  template <class Value>
  std::vector<Value> by_row(const std::vector<Value>& values) const {
    std::vector<Value> rows(values.size());
    for (uint32_t index = 0; index < rows.size(); ++index) rows[index] = values[position_of(index)];
    return rows;
  }
  template <class Value>
  std::vector<Value> by_position(const std::vector<Value>& rows) const {
    std::vector<Value> values(rows.size());
    for (uint32_t index = 0; index < rows.size(); ++index) values[position_of(index)] = rows[index];
    return values;
  }
};

}  // namespace halvard
