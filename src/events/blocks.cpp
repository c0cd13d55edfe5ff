// A block is a `Header`, a column of pixel ids and a column of times of flight. A column holds
// offsets from a base, in rows of 8 lanes. Each lane is a stream of 32-bit words, filled from the
// low bit, and the lanes' words alternate, so that one vector shift unpacks a whole row.

#include "events/blocks.hpp"

#include <algorithm>
#include <bit>
#include <limits>
#include <utility>

#include "base/check.hpp"
#include "events/buffer.hpp"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "events/blocks.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#ifndef HALVARD_BLOCKS_ONCE
#define HALVARD_BLOCKS_ONCE
namespace halvard::events {
namespace {

static_assert(std::endian::native == std::endian::little);

constexpr size_t kLanes = 8;
constexpr size_t kRowBytes = kLanes * sizeof(uint32_t);

/// The high half of this byte is the format's version.
enum class Layout : uint8_t {
  kTimes = 0x10,
  /// Each time is stored as its step from the one a row before, which is shorter if they are in
  /// order. The first row steps from `tof_start`.
  kSteps = 0x11,
};

struct Header {
  Layout layout = Layout::kTimes;
  uint8_t last_event = 0;
  uint8_t pixel_bits = 0;
  uint8_t tof_bits = 0;
  uint32_t pixel_base = 0;
  uint32_t tof_base = 0;
  uint32_t tof_start = 0;

  size_t events() const { return size_t{last_event} + 1; }
  size_t rows() const { return last_event / kLanes + 1; }
  size_t column_bytes(size_t bits) const { return (rows() * bits + 31) / 32 * kRowBytes; }
  size_t bytes() const {
    return sizeof(Header) + column_bytes(pixel_bits) + column_bytes(tof_bits);
  }
};

}  // namespace
}  // namespace halvard::events
#endif

HWY_BEFORE_NAMESPACE();
namespace halvard::events::HWY_NAMESPACE {
namespace {

namespace hn = hwy::HWY_NAMESPACE;

using Words = hn::CappedTag<uint32_t, kLanes>;

struct Extent {
  uint32_t base = 0;
  uint8_t bits = 0;
};

template <class T>
Extent extent_of(const T* values, size_t rows) {
  const hn::CappedTag<T, kLanes> tag;
  auto least = hn::LoadU(tag, values);
  auto most = least;
  for (size_t at = 0; at < rows * kLanes; at += hn::Lanes(tag)) {
    least = hn::Min(least, hn::LoadU(tag, values + at));
    most = hn::Max(most, hn::LoadU(tag, values + at));
  }
  const auto base = static_cast<uint32_t>(hn::GetLane(hn::MinOfLanes(tag, least)));
  const auto top = static_cast<uint32_t>(hn::GetLane(hn::MaxOfLanes(tag, most)));
  return {base, static_cast<uint8_t>(std::bit_width(top - base))};
}

void pack_column(const uint32_t* values, size_t rows, Extent extent, uint8_t* out) {
  const Words tag;
  for (size_t lane = 0; lane < kLanes; lane += hn::Lanes(tag)) {
    uint8_t* to = out + lane * sizeof(uint32_t);
    auto word = hn::Zero(tag);
    int filled = 0;
    for (size_t row = 0; row < rows; ++row) {
      const auto offset =
          hn::Sub(hn::LoadU(tag, values + row * kLanes + lane), hn::Set(tag, extent.base));
      word = hn::Or(word, hn::ShiftLeftSame(offset, filled));
      filled += extent.bits;
      if (filled < 32) continue;
      hn::StoreU(word, tag, reinterpret_cast<uint32_t*>(to));
      to += kRowBytes;
      filled -= 32;
      word = filled == 0 ? hn::Zero(tag) : hn::ShiftRightSame(offset, extent.bits - filled);
    }
    if (filled > 0) hn::StoreU(word, tag, reinterpret_cast<uint32_t*>(to));
  }
}

void steps_of(const uint32_t* values, size_t rows, uint32_t* steps) {
  const Words tag;
  for (size_t lane = 0; lane < kLanes; lane += hn::Lanes(tag)) {
    auto before = hn::Set(tag, values[0]);
    for (size_t at = lane; at < rows * kLanes; at += kLanes) {
      const auto row = hn::LoadU(tag, values + at);
      hn::StoreU(hn::Sub(row, before), tag, steps + at);
      before = row;
    }
  }
}

/// Both arrays are filled to a whole number of rows. Returns the end of the block.
uint8_t* pack_block(const uint32_t* pixels, const int32_t* tofs_ns, size_t events, uint8_t* out) {
  Header header{.last_event = static_cast<uint8_t>(events - 1)};
  const size_t rows = header.rows();
  const auto* times = reinterpret_cast<const uint32_t*>(tofs_ns);
  HWY_ALIGN std::array<uint32_t, kBlockEvents> steps;
  steps_of(times, rows, steps.data());
  const Extent pixel = extent_of(pixels, rows);
  const Extent step = extent_of(reinterpret_cast<const int32_t*>(steps.data()), rows);
  Extent tof = extent_of(tofs_ns, rows);
  if (step.bits < tof.bits) {
    header.layout = Layout::kSteps;
    header.tof_start = times[0];
    times = steps.data();
    tof = step;
  }
  header.pixel_bits = pixel.bits;
  header.pixel_base = pixel.base;
  header.tof_bits = tof.bits;
  header.tof_base = tof.base;
  uint8_t* columns = store_bytes(out, header);
  pack_column(pixels, rows, pixel, columns);
  pack_column(times, rows, tof, columns + header.column_bytes(pixel.bits));
  return out + header.bytes();
}

/// Where `bits` is a constant and the caller's loop is unrolled, this is two to five instructions.
HWY_INLINE void unpack_row(const uint8_t* from, size_t row, size_t bits, uint32_t base,
                           uint32_t* out) {
  const Words tag;
  const auto* words = reinterpret_cast<const uint32_t*>(from + row * bits / 32 * kRowBytes);
  const int shift = static_cast<int>(row * bits % 32);
  const auto mask = hn::Set(tag, static_cast<uint32_t>((uint64_t{1} << bits) - 1));
  for (size_t lane = 0; lane < kLanes; lane += hn::Lanes(tag)) {
    auto value =
        bits == 0 ? hn::Zero(tag) : hn::ShiftRightSame(hn::LoadU(tag, words + lane), shift);
    if (shift + bits > 32) {
      value = hn::Or(value, hn::ShiftLeftSame(hn::LoadU(tag, words + kLanes + lane), 32 - shift));
    }
    hn::StoreU(hn::Add(hn::And(value, mask), hn::Set(tag, base)), tag, out + row * kLanes + lane);
  }
}

template <size_t kBits>
void unpack_full_column(const uint8_t* HWY_RESTRICT from, uint32_t base,
                        uint32_t* HWY_RESTRICT out) {
#if HWY_TARGET == HWY_AVX2 || HWY_TARGET == HWY_AVX3 || HWY_TARGET == HWY_NEON
#pragma GCC unroll 32
#endif
  for (size_t row = 0; row < kBlockEvents / kLanes; ++row) unpack_row(from, row, kBits, base, out);
}

template <size_t... kBits>
constexpr auto full_column_unpackers(std::index_sequence<kBits...> /*widths*/) {
  return std::array{&unpack_full_column<kBits>...};
}

void unpack_column(const uint8_t* from, size_t rows, Extent extent, uint32_t* out) {
  static constexpr auto kUnpackers = full_column_unpackers(std::make_index_sequence<33>());
  if (rows == kBlockEvents / kLanes) return kUnpackers[extent.bits](from, extent.base, out);
  for (size_t row = 0; row < rows; ++row) unpack_row(from, row, extent.bits, extent.base, out);
}

void add_up_steps(uint32_t start, size_t rows, uint32_t* values) {
  const Words tag;
  for (size_t lane = 0; lane < kLanes; lane += hn::Lanes(tag)) {
    auto sum = hn::Set(tag, start);
    for (size_t at = lane; at < rows * kLanes; at += kLanes) {
      sum = hn::Add(sum, hn::LoadU(tag, values + at));
      hn::StoreU(sum, tag, values + at);
    }
  }
}

void unpack_block(const Header& header, const uint8_t* columns, Block& block) {
  const size_t rows = header.rows();
  auto* times = reinterpret_cast<uint32_t*>(block.tofs_ns.data());
  unpack_column(columns, rows, {header.pixel_base, header.pixel_bits}, block.pixels.data());
  unpack_column(columns + header.column_bytes(header.pixel_bits), rows,
                {header.tof_base, header.tof_bits}, times);
  if (header.layout == Layout::kSteps) add_up_steps(header.tof_start, rows, times);
  block.events = header.events();
}

}  // namespace
}  // namespace halvard::events::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace halvard::events {
namespace {

HWY_EXPORT(pack_block);
HWY_EXPORT(unpack_block);

HWY_INLINE std::optional<Header> header_of(std::span<const uint8_t> blocks) {
  if (blocks.size() < sizeof(Header)) return std::nullopt;
  const auto header = load_bytes<Header>(blocks.data());
  const bool sound = (header.layout == Layout::kTimes || header.layout == Layout::kSteps) &&
                     header.pixel_bits <= 32 && header.tof_bits <= 32 &&
                     header.bytes() <= blocks.size();
  return sound ? std::optional(header) : std::nullopt;
}

/// Copies the last events of a message, and repeats the very last to fill the block.
template <class T>
const T* padded(std::span<const T> values, std::array<T, kBlockEvents>& block) {
  std::fill(std::copy(values.begin(), values.end(), block.begin()), block.end(), values.back());
  return block.data();
}

}  // namespace

Bytes pack(std::span<const uint32_t> pixels, std::span<const int32_t> tofs_ns) {
  HALVARD_CHECK(pixels.empty() || pixels.size() == tofs_ns.size());
  if (tofs_ns.empty()) return {};
  const size_t events = tofs_ns.size();
  const OutputBuffer buffer((events / kBlockEvents + 1) * sizeof(Header) +
                            (events / kLanes + 1) * 2 * kRowBytes);
  uint8_t* out = buffer.begin();
  Block spare;
  for (size_t first = 0; first < events; first += kBlockEvents) {
    const size_t count = std::min(kBlockEvents, events - first);
    const uint32_t* ids = pixels.empty() ? spare.pixels.data() : &pixels[first];
    const int32_t* times = &tofs_ns[first];
    if (count % kLanes != 0) {
      if (!pixels.empty()) ids = padded(pixels.subspan(first), spare.pixels);
      times = padded(tofs_ns.subspan(first), spare.tofs_ns);
    }
    out = HWY_DYNAMIC_DISPATCH(pack_block)(ids, times, count, out);
  }
  return buffer.finish(out);
}

std::optional<BlockIndex> index_blocks(std::span<const uint8_t> blocks) {
  if (blocks.size() > std::numeric_limits<uint32_t>::max()) return std::nullopt;
  BlockIndex index;
  index.ends.reserve(blocks.size() / (3 * kBlockEvents) + 1);
  for (size_t at = 0; at < blocks.size();) {
    const std::optional<Header> header = header_of(blocks.subspan(at));
    if (!header) return std::nullopt;
    // Blocks of one message are mostly of one size, so later headers can be fetched ahead.
    const size_t ahead = at + 8 * header->bytes();
    if (ahead < blocks.size()) __builtin_prefetch(&blocks[ahead]);
    at += header->bytes();
    index.events += header->events();
    index.ends.push_back(static_cast<uint32_t>(at));
  }
  return index;
}

bool unpack_next(std::span<const uint8_t>& blocks, Block& block) {
  const std::optional<Header> header = header_of(blocks);
  if (!header) return false;
  HWY_DYNAMIC_DISPATCH(unpack_block)(*header, blocks.data() + sizeof(Header), block);
  blocks = blocks.subspan(header->bytes());
  // The next block arrives in the cache while the caller works on this one.
  for (size_t at = 0; at < std::min(header->bytes(), blocks.size()); at += 64)
    __builtin_prefetch(&blocks[at]);
  return true;
}

bool unpack(std::span<const uint8_t> blocks, std::vector<uint32_t>& pixels,
            std::vector<int32_t>& tofs_ns) {
  Block block;
  while (!blocks.empty()) {
    if (!unpack_next(blocks, block)) return false;
    pixels.insert(pixels.end(), block.pixels.begin(), block.pixels.begin() + block.events);
    tofs_ns.insert(tofs_ns.end(), block.tofs_ns.begin(), block.tofs_ns.begin() + block.events);
  }
  return true;
}

}  // namespace halvard::events
#endif
