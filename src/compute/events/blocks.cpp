#include "compute/events/blocks.hpp"

#include <algorithm>
#include <bit>
#include <limits>
#include <utility>

#include "base/check.hpp"
#include "compute/events/buffer.hpp"
#include "compute/events/header.hpp"
#include "compute/events/packer.hpp"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "compute/events/blocks.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#ifndef HALVARD_BLOCKS_ONCE
#define HALVARD_BLOCKS_ONCE
namespace halvard::events {
namespace {

/// For each byte, the places of its 1 bits.
alignas(64) constexpr auto kPlacesOfOnes = [] {
  std::array<std::array<uint8_t, 8>, 256> table{};
  for (size_t byte = 0; byte < table.size(); ++byte) {
    for (uint8_t bit = 0, ones = 0; bit < 8; ++bit) {
      if ((byte >> bit & 1) != 0) table[byte][ones++] = bit;
    }
  }
  return table;
}();

}  // namespace
}  // namespace halvard::events
#endif

HWY_BEFORE_NAMESPACE();
namespace halvard::events::HWY_NAMESPACE {
namespace {

namespace hn = hwy::HWY_NAMESPACE;

using Words = hn::CappedTag<uint32_t, kLanes>;

/// Where `bits` is a constant and the caller's loop is unrolled, this is two to five instructions.
HWY_INLINE void unpack_row(const uint8_t* from, size_t row, size_t bits, uint32_t base,
                           uint32_t* out) {
  const Words tag;
  const auto* words = reinterpret_cast<const uint32_t*>(from + row * bits / 32 * kRowBytes);
  const int shift = static_cast<int>(row * bits % 32);
  const auto mask = hn::Set(tag, low_mask(bits));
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

using Places = std::array<uint16_t, kBlockEvents + 32>;

/// Finds each event's 1 bit. A stair that is too short goes on level, and one too long is cut off.
void find_ones(const Header& header, const uint8_t* bits, Places& places) {
  const hn::CappedTag<uint16_t, 8> tag;
  const uint8_t* const end = bits + header.stair().words * sizeof(uint32_t);
  const size_t events = header.events();
  auto first = hn::Zero(tag);
  size_t found = 0;
  for (; bits != end && found < events; bits += sizeof(uint32_t)) {
#pragma GCC unroll 4
    for (const uint8_t byte : std::span(bits, sizeof(uint32_t))) {
      for (size_t lane = 0; lane < 8; lane += hn::Lanes(tag))
        hn::StoreU(hn::Add(hn::PromoteTo(tag, hn::Load(hn::Rebind<uint8_t, decltype(tag)>(),
                                                       &kPlacesOfOnes[byte][lane])),
                           first),
                   tag, &places[found + lane]);
      found += hwy::PopCount(byte);
      first = hn::Add(first, hn::Set(tag, 8));
    }
  }
  for (uint16_t place = hn::GetLane(first); found < kBlockEvents; ++found) places[found] = place++;
}

/// Adds the high bits to the times, and to the pixels if their column is not empty.
template <bool kHasLowPixelBits, bool kHasHighTimeBits>
void add_stair(const Header& header, const Places& places, Block& block) {
  const hn::CappedTag<uint32_t, 2 * kLanes> tag;
  const Stair stair = header.stair();
  const auto pixel_base = hn::Set(tag, header.pixel_base);
  const auto time_mask = hn::Set(tag, low_mask(stair.time_bits));
  const auto time_bits = hn::Set(tag, stair.time_bits);
  const auto low_pixel_bits = hn::Set(tag, header.pixel_bits);
  const auto low_time_bits = hn::Set(tag, header.tof_bits);
  auto* const times = reinterpret_cast<uint32_t*>(block.tofs_ns.data());
  auto level = hn::Sub(hn::Iota(tag, 0), hn::Set(tag, stair.first_height));
#pragma GCC unroll 4
  for (size_t at = 0; at < kBlockEvents; at += hn::Lanes(tag)) {
    const auto place = hn::Load(hn::Rebind<uint16_t, decltype(tag)>(), &places[at]);
    auto height = hn::Sub(hn::PromoteTo(tag, place), level);
    level = hn::Add(level, hn::Set(tag, hn::Lanes(tag)));
    if constexpr (kHasHighTimeBits) {
      const auto high = hn::Shl(hn::And(height, time_mask), low_time_bits);
      hn::Store(hn::Add(hn::Load(tag, times + at), high), tag, times + at);
      height = hn::Shr(height, time_bits);
    }
    hn::Store(kHasLowPixelBits
                  ? hn::Add(hn::Load(tag, &block.pixels[at]), hn::Shl(height, low_pixel_bits))
                  : hn::Add(pixel_base, height),
              tag, &block.pixels[at]);
  }
}

void unpack_columns(const Header& header, const uint8_t* columns, Block& block) {
  const size_t rows = header.rows();
  const bool has_stair = header.layout == Layout::kStair;
  HWY_ALIGN Places places;
  if (has_stair) {
    find_ones(
        header,
        columns + header.column_bytes(header.pixel_bits) + header.column_bytes(header.tof_bits),
        places);
  }
  if (!has_stair || header.pixel_bits > 0)
    unpack_column(columns, rows, {header.pixel_base, header.pixel_bits}, block.pixels.data());
  auto* times = reinterpret_cast<uint32_t*>(block.tofs_ns.data());
  unpack_column(columns + header.column_bytes(header.pixel_bits), rows,
                {header.tof_base, header.tof_bits}, times);
  block.events = header.events();
  if (header.layout == Layout::kSteps) add_up_steps(header.extra, rows, times);
  if (!has_stair) return;
  static constexpr std::array kAdders{add_stair<false, false>, add_stair<false, true>,
                                      add_stair<true, false>, add_stair<true, true>};
  kAdders[(header.pixel_bits > 0 ? 2 : 0) + (header.stair().time_bits > 0 ? 1 : 0)](header, places,
                                                                                    block);
}

void unpack_block(const Header& header, const uint8_t* from, Block& block) {
  unpack_columns(header, from + header.columns_at(), block);
  if (header.ticked) turn_into_times(load_bytes<TickScale>(from + sizeof(Header)), block.tofs_ns);
}

}  // namespace
}  // namespace halvard::events::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace halvard::events {
namespace {

HWY_EXPORT(unpack_block);

/// Clearing a new block would cost as much as packing a small batch.
Block& scratch_block() {
  thread_local Block block;
  return block;
}

HWY_INLINE std::optional<Header> header_of(std::span<const uint8_t> blocks) {
  if (blocks.size() < sizeof(Header)) return std::nullopt;
  const auto header = load_bytes<Header>(blocks.data());
  return header.sound() && header.bytes() <= blocks.size() ? std::optional(header) : std::nullopt;
}

Bytes pack_with(bool plainly, std::span<const uint32_t> pixels, std::span<const int32_t> tofs_ns) {
  static constexpr std::array<uint32_t, kBlockEvents> kMonitorPixels{};
  HALVARD_CHECK(pixels.empty() || pixels.size() == tofs_ns.size());
  if (tofs_ns.empty()) return {};
  Packer packer(tofs_ns.size(), plainly ? std::nullopt : find_clock(tofs_ns));
  Block& block = scratch_block();
  for (size_t first = 0; first < tofs_ns.size(); first += kBlockEvents) {
    block.events = std::min(kBlockEvents, tofs_ns.size() - first);
    const uint32_t* const ids = pixels.empty() ? kMonitorPixels.data() : &pixels[first];
    if (plainly && block.events == kBlockEvents) {
      packer.add_plainly(ids, &tofs_ns[first]);
      continue;
    }
    std::copy_n(ids, block.events, block.pixels.begin());
    std::copy_n(&tofs_ns[first], block.events, block.tofs_ns.begin());
    packer.add(block);
  }
  return packer.finish();
}

}  // namespace

Bytes pack(std::span<const uint32_t> pixels, std::span<const int32_t> tofs_ns) {
  return pack_with(/*plainly=*/false, pixels, tofs_ns);
}

Bytes pack_plainly(std::span<const uint32_t> pixels, std::span<const int32_t> tofs_ns) {
  return pack_with(/*plainly=*/true, pixels, tofs_ns);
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
  HWY_DYNAMIC_DISPATCH(unpack_block)(*header, blocks.data(), block);
  const size_t bytes = header->bytes();
  const Stair stair = header->stair();
  const auto bits = blocks.first(bytes).last(stair.words * sizeof(uint32_t));
  const bool tells_pixels = header->pixel_bits == 0 && bits.size() <= PixelStair::kMaxBytes &&
                            block.pixels[0] == header->pixel_base &&
                            block.pixels[0] <= block.pixels[header->last_event];
  block.stair = {tells_pixels ? bits : bits.first(0), stair.time_bits, stair.first_height};
  blocks = blocks.subspan(bytes);
  // The next block arrives in the cache while the caller works on this one.
  const std::span<const uint8_t> next = blocks.first(std::min(bytes, blocks.size()));
#pragma GCC unroll 4
  for (size_t at = 0; at < next.size(); at += 64) __builtin_prefetch(&next[at]);
  return true;
}

std::optional<int32_t> sample_longest_flight(std::span<const uint8_t> blocks, uint64_t turn) {
  const std::optional<BlockIndex> index = index_blocks(blocks);
  if (!index || index->ends.empty()) return std::nullopt;
  // Events are sorted, so turns that follow each other must pick blocks that lie far apart.
  const size_t pick = ((turn * 0x9E3779B97F4A7C15) >> 32) % index->ends.size();
  blocks = blocks.subspan(pick == 0 ? 0 : index->ends[pick - 1]);
  Block& block = scratch_block();
  if (!unpack_next(blocks, block)) return std::nullopt;
  return std::ranges::max(std::span(block.tofs_ns).first(block.events));
}

bool unpack(std::span<const uint8_t> blocks, std::vector<uint32_t>& pixels,
            std::vector<int32_t>& tofs_ns) {
  Block& block = scratch_block();
  while (!blocks.empty()) {
    if (!unpack_next(blocks, block)) return false;
    pixels.insert(pixels.end(), block.pixels.begin(), block.pixels.begin() + block.events);
    tofs_ns.insert(tofs_ns.end(), block.tofs_ns.begin(), block.tofs_ns.begin() + block.events);
  }
  return true;
}

}  // namespace halvard::events
#endif
