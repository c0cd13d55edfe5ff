#include "serve/pictures/cell_loops.hpp"

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <cstring>
#include <numeric>
#include <vector>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "serve/pictures/cell_loops.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace halvard::gateway::HWY_NAMESPACE {
namespace {

// The compiler makes vector code only of loops whose length it knows.
constexpr size_t kCellsAtOnce = 64;

template <size_t kStep>
void join_fixed(const uint64_t* HWY_RESTRICT values, size_t count, uint64_t* HWY_RESTRICT cells) {
  const auto join = [values](size_t cell) HWY_ATTR {
    uint64_t sum = values[cell * kStep];
    HWY_UNROLL(4)
    for (size_t next = 1; next < kStep; ++next) sum += values[cell * kStep + next];
    return sum;
  };
  size_t first = 0;
  for (; first + kCellsAtOnce <= count; first += kCellsAtOnce) {
    for (size_t cell = 0; cell < kCellsAtOnce; ++cell) cells[first + cell] = join(first + cell);
  }
  for (; first < count; ++first) cells[first] = join(first);
}

void join_whole_steps(const uint64_t* values, size_t count, size_t step, uint64_t* cells) {
  if (step == 1) return void(std::copy_n(values, count, cells));
  if (step == 2) return join_fixed<2>(values, count, cells);
  if (step == 3) return join_fixed<3>(values, count, cells);
  if (step == 4) return join_fixed<4>(values, count, cells);
  for (size_t cell = 0; cell < count; ++cell, values += step)
    cells[cell] = std::reduce(values, values + step);
}

CellFigures find_figures(const uint64_t* cells, size_t count) {
  uint64_t total = 0;
  uint64_t high = 0;
  // Less one, so that 0 wraps round and is never the least.
  uint64_t below_low = UINT64_MAX;
  const auto take = [&](uint64_t value) HWY_ATTR {
    total += value;
    high = std::max(high, value);
    below_low = std::min(below_low, value - 1);
  };
  const size_t whole = count / kCellsAtOnce * kCellsAtOnce;
  for (size_t cell = 0; cell < whole; ++cell) take(cells[cell]);
  for (size_t cell = whole; cell < count; ++cell) take(cells[cell]);
  return {total, below_low + 1, high};
}

template <class Number>
void narrow_cells(const uint64_t* HWY_RESTRICT cells, size_t count, uint8_t* HWY_RESTRICT out) {
  std::array<Number, kCellsAtOnce> numbers{};
  for (; count >= kCellsAtOnce; count -= kCellsAtOnce, cells += kCellsAtOnce) {
    for (size_t cell = 0; cell < kCellsAtOnce; ++cell)
      numbers[cell] = static_cast<Number>(cells[cell]);
    std::memcpy(out, numbers.data(), sizeof numbers);
    out += sizeof numbers;
  }
  for (size_t cell = 0; cell < count; ++cell) numbers[cell] = static_cast<Number>(cells[cell]);
  if (count > 0) std::memcpy(out, numbers.data(), count * sizeof(Number));
}

void narrow_to_bits(const uint64_t* cells, size_t count, size_t bits, uint8_t* out) {
  if (bits == 8) return narrow_cells<uint8_t>(cells, count, out);
  if (bits == 16) return narrow_cells<uint16_t>(cells, count, out);
  if (bits == 32) return narrow_cells<uint32_t>(cells, count, out);
  narrow_cells<uint64_t>(cells, count, out);
}

}  // namespace
}  // namespace halvard::gateway::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace halvard::gateway {
namespace {

/// Smaller counts, which are most, find their level without being turned into a key.
constexpr uint64_t kDirectCounts = 4096;

HWY_EXPORT(join_whole_steps);
HWY_EXPORT(find_figures);
HWY_EXPORT(narrow_to_bits);

/// The leading bits of a float, which are nearly its logarithm.
uint32_t level_key(uint64_t value) {
  const auto capped = static_cast<int64_t>(std::min(value, uint64_t{1} << 62));
  return std::bit_cast<uint32_t>(static_cast<float>(capped)) >> 16;
}

}  // namespace

void join_steps(std::span<const uint64_t> values, uint32_t step, uint64_t* cells) {
  const size_t whole = values.size() / step;
  HWY_DYNAMIC_DISPATCH(join_whole_steps)(values.data(), whole, step, cells);
  const std::span rest = values.subspan(whole * step);
  if (!rest.empty()) cells[whole] = std::reduce(rest.begin(), rest.end());
}

CellFigures figures_of(std::span<const uint64_t> cells) {
  return HWY_DYNAMIC_DISPATCH(find_figures)(cells.data(), cells.size());
}

void write_exact(std::span<const uint64_t> cells, size_t bits, uint8_t* out) {
  HWY_DYNAMIC_DISPATCH(narrow_to_bits)(cells.data(), cells.size(), bits, out);
}

void write_log8(std::span<const uint64_t> cells, const CellFigures& figures, uint8_t* out) {
  const double low = std::log(static_cast<double>(figures.low));
  const double range = std::log(static_cast<double>(figures.high)) - low;
  std::vector<uint8_t> levels(level_key(figures.high) + 1);
  for (uint32_t key = level_key(figures.low); key < levels.size(); ++key) {
    const double value = std::log(static_cast<double>(std::bit_cast<float>(key << 16)));
    const double share = range > 0 ? std::clamp((value - low) / range, 0.0, 1.0) : 0;
    levels[key] = static_cast<uint8_t>(1 + std::lround(254 * share));
  }
  levels.back() = 255;
  const uint8_t* const table = levels.data();
  std::array<uint8_t, kDirectCounts> direct{};
  for (uint64_t count = figures.low; count <= std::min(figures.high, kDirectCounts - 1); ++count)
    direct[count] = table[level_key(count)];
  for (const uint64_t count : cells)
    *out++ = count < kDirectCounts ? direct[count] : table[level_key(count)];
}

}  // namespace halvard::gateway
#endif
