#include "compute/events/packer.hpp"

#include <algorithm>
#include <array>
#include <utility>

#include "compute/events/header.hpp"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "compute/events/packer.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace halvard::events::packer::HWY_NAMESPACE {
namespace {

namespace hn = hwy::HWY_NAMESPACE;

using Row = hn::CappedTag<uint32_t, kLanes>;
/// A loop over these may take one row too many, which `Packer::add` has padded.
using Words = hn::CappedTag<uint32_t, 2 * kLanes>;
using Times = hn::RebindToSigned<Words>;

constexpr size_t kFullRows = kBlockEvents / kLanes;
/// A stair with more rises than this for each event is longer than a wider column.
constexpr size_t kMaxRises = 2;
/// One that alone tells the pixels is quicker to count, which is worth up to half a bit.
constexpr size_t kMaxPixelRises = 3;

template <class T>
struct Range {
  T least = 0;
  T most = 0;

  uint32_t rise(int shift) const {
    return static_cast<uint32_t>(most >> shift) - static_cast<uint32_t>(least >> shift);
  }
  Extent whole() const {
    return {static_cast<uint32_t>(least), static_cast<uint8_t>(std::bit_width(rise(0)))};
  }
  Extent low(int bits) const {
    return {static_cast<uint32_t>(least) & ~low_mask(bits), static_cast<uint8_t>(bits)};
  }
};

template <class T>
HWY_INLINE Range<T> range_of(const T* values, size_t rows) {
  const hn::Rebind<T, Words> tag;
  auto least = hn::LoadU(tag, values);
  auto most = least;
#pragma GCC unroll 4
  for (size_t at = 0; at < rows * kLanes; at += hn::Lanes(tag)) {
    least = hn::Min(least, hn::LoadU(tag, values + at));
    most = hn::Max(most, hn::LoadU(tag, values + at));
  }
  return {hn::GetLane(hn::MinOfLanes(tag, least)), hn::GetLane(hn::MaxOfLanes(tag, most))};
}

/// Where `rows` and `bits` are constants, this is about five instructions a row.
HWY_INLINE void pack_rows(const uint32_t* HWY_RESTRICT values, size_t rows, uint32_t base, int bits,
                          uint8_t* HWY_RESTRICT out) {
  const Row tag;
  const auto mask = hn::Set(tag, low_mask(bits));
  for (size_t lane = 0; lane < kLanes; lane += hn::Lanes(tag)) {
    uint8_t* to = out + lane * sizeof(uint32_t);
    auto word = hn::Zero(tag);
    int filled = 0;
#if HWY_TARGET == HWY_AVX2 || HWY_TARGET == HWY_AVX3 || HWY_TARGET == HWY_NEON
#pragma GCC unroll 32
#endif
    for (size_t row = 0; row < rows; ++row) {
      const auto offset =
          hn::And(hn::Sub(hn::LoadU(tag, values + row * kLanes + lane), hn::Set(tag, base)), mask);
      word = hn::Or(word, hn::ShiftLeftSame(offset, filled));
      filled += bits;
      if (filled < 32) continue;
      hn::StoreU(word, tag, reinterpret_cast<uint32_t*>(to));
      to += kRowBytes;
      filled -= 32;
      word = filled == 0 ? hn::Zero(tag) : hn::ShiftRightSame(offset, bits - filled);
    }
    if (filled > 0) hn::StoreU(word, tag, reinterpret_cast<uint32_t*>(to));
  }
}

template <int kBits>
void pack_full_column(const uint32_t* values, uint32_t base, uint8_t* out) {
  pack_rows(values, kFullRows, base, kBits, out);
}

template <int... kBits>
constexpr auto full_column_packers(std::integer_sequence<int, kBits...> /*widths*/) {
  return std::array{&pack_full_column<kBits>...};
}

void pack_column(const uint32_t* values, size_t rows, Extent extent, uint8_t* out) {
  static constexpr auto kPackers = full_column_packers(std::make_integer_sequence<int, 33>());
  if (rows == kFullRows) return kPackers[extent.bits](values, extent.base, out);
  pack_rows(values, rows, extent.base, extent.bits, out);
}

/// The row after the last gets steps too, which widen no range.
void steps_of(const uint32_t* values, size_t rows, uint32_t* steps) {
  const Row tag;
  for (size_t lane = 0; lane < kLanes; lane += hn::Lanes(tag)) {
    auto before = hn::Set(tag, values[0]);
    auto step = before;
#pragma GCC unroll 4
    for (size_t at = lane; at < rows * kLanes; at += kLanes) {
      const auto row = hn::LoadU(tag, values + at);
      step = hn::Sub(row, before);
      hn::StoreU(step, tag, steps + at);
      before = row;
    }
    if (rows < kFullRows) hn::StoreU(step, tag, steps + rows * kLanes + lane);
  }
}

Header with_columns(Header header, Extent pixel, Extent tof) {
  header.pixel_bits = pixel.bits;
  header.pixel_base = pixel.base;
  header.tof_bits = tof.bits;
  header.tof_base = tof.base;
  return header;
}

/// How many low bits must be dropped for pixels never to fall, and for times within a pixel.
std::pair<int, int> disorder_of(const Block& block, size_t rows) {
  const Words tag;
  auto pixels = hn::Zero(tag);
  auto times = hn::Zero(tag);
  for (size_t row = 0; row < rows * kLanes; row += hn::Lanes(tag)) {
    // The last load steps back by one, to stay inside the block.
    const size_t at = std::min(row, kBlockEvents - 1 - hn::Lanes(tag));
    const auto pixel = hn::LoadU(tag, &block.pixels[at]);
    const auto next_pixel = hn::LoadU(tag, &block.pixels[at + 1]);
    const auto time = hn::LoadU(Times(), &block.tofs_ns[at]);
    const auto next_time = hn::LoadU(Times(), &block.tofs_ns[at + 1]);
    const auto earlier =
        hn::And(hn::Eq(pixel, next_pixel), hn::RebindMask(tag, hn::Gt(time, next_time)));
    pixels =
        hn::Max(pixels, hn::IfThenElseZero(hn::Gt(pixel, next_pixel), hn::Xor(pixel, next_pixel)));
    times = hn::Max(times, hn::IfThenElseZero(earlier, hn::BitCast(tag, hn::Xor(time, next_time))));
  }
  return {std::bit_width(hn::GetLane(hn::MaxOfLanes(tag, pixels))),
          std::bit_width(hn::GetLane(hn::MaxOfLanes(tag, times)))};
}

Header with_stair(Header header, uint64_t rises, Stair stair) {
  stair.words = static_cast<uint8_t>((header.events() + rises + 31) / 32);
  header.layout = Layout::kStair;
  header.extra = std::bit_cast<uint32_t>(stair);
  return header;
}

/// The shortest stair that the order of the events allows, or else `plain`.
Header stair_for(const Block& block, Header plain, Range<uint32_t> pixels, Range<int32_t> times) {
  const auto [pixel_disorder, time_disorder] = disorder_of(block, plain.rows());
  const uint64_t most_rises = kMaxRises * block.events;
  if (plain.tof_bits == 32) return plain;
  for (int bits = time_disorder; pixel_disorder == 0 && bits < plain.tof_bits; ++bits) {
    const auto time_bits = static_cast<uint8_t>(std::bit_width(times.rise(bits)));
    const uint32_t first = Range{times.least, block.tofs_ns[0]}.rise(bits);
    const uint32_t last = Range{times.least, block.tofs_ns[block.events - 1]}.rise(bits);
    const uint64_t rises = (uint64_t{pixels.rise(0)} << time_bits) + last - first;
    if (time_bits > Stair::kMaxTimeBits || rises > most_rises) continue;
    return with_stair(with_columns(plain, pixels.low(0), times.low(bits)), rises,
                      {.time_bits = time_bits, .first_height = static_cast<uint16_t>(first)});
  }
  for (int bits = pixel_disorder; bits < plain.pixel_bits; ++bits) {
    if (pixels.rise(bits) > (bits == 0 ? kMaxPixelRises * block.events : most_rises)) continue;
    return with_stair(with_columns(plain, pixels.low(bits), times.whole()), pixels.rise(bits), {});
  }
  return plain;
}

void pack_stair(const Block& block, const Header& header, uint8_t* out) {
  const Words tag;
  const Stair stair = header.stair();
  const auto* times = reinterpret_cast<const uint32_t*>(block.tofs_ns.data());
  const auto high_bits = [&](const uint32_t* values, uint32_t base, int bits) HWY_ATTR {
    return hn::ShiftRightSame(hn::Sub(hn::Load(tag, values), hn::Set(tag, base)), bits);
  };
  HWY_ALIGN std::array<uint32_t, kBlockEvents> places;
  auto place = hn::Sub(hn::Iota(tag, 0), hn::Set(tag, stair.first_height));
  for (size_t at = 0; at < block.events; at += hn::Lanes(tag)) {
    const auto pixel = high_bits(&block.pixels[at], header.pixel_base, header.pixel_bits);
    const auto height = hn::Or(hn::ShiftLeftSame(pixel, stair.time_bits),
                               high_bits(times + at, header.tof_base, header.tof_bits));
    hn::Store(hn::Add(height, place), tag, &places[at]);
    place = hn::Add(place, hn::Set(tag, hn::Lanes(tag)));
  }
  // A byte for each bit, since setting bits in words would make each event wait for the last.
  HWY_ALIGN std::array<uint8_t, (1 + kMaxPixelRises) * kBlockEvents> marks{};
#pragma GCC unroll 8
  for (const uint32_t mark : std::span(places).first(block.events)) marks[mark] = 1;
#if HWY_TARGET == HWY_SCALAR
  constexpr uint64_t kGatherLowBits = 0x0102040810204080;
  for (size_t at = 0; at < stair.words * sizeof(uint32_t); ++at) {
    out[at] = static_cast<uint8_t>(load_bytes<uint64_t>(&marks[8 * at]) * kGatherLowBits >> 56);
  }
#else
  const hn::CappedTag<uint8_t, 32> bytes;
  for (size_t at = 0; at < size_t{32} * stair.words; at += hn::Lanes(bytes)) {
    std::array<uint8_t, 8> bits;
    hn::StoreMaskBits(bytes, hn::Eq(hn::Load(bytes, &marks[at]), hn::Set(bytes, 1)), bits.data());
    std::copy_n(bits.begin(), hn::Lanes(bytes) / 8, out + at / 8);
  }
#endif
}

/// Replaces the times with their counts, if a scale gives them all back.
std::optional<TickScale> take_out_ticks(const TickClock clock, Block& block) {
  HWY_ALIGN std::array<int32_t, kBlockEvents> counts;
  clock.count(block.tofs_ns, counts.data());
  const std::optional<TickScale> scale = clock.fit(block.tofs_ns, counts.data());
  if (scale) block.tofs_ns = counts;
  return scale;
}

/// Fills `steps`, which that layout may need.
Header shortest_layout(const Block& block, Header plain, Range<uint32_t> pixels,
                       Range<int32_t> tofs, uint32_t* steps) {
  const auto* times = reinterpret_cast<const uint32_t*>(block.tofs_ns.data());
  steps_of(times, plain.rows(), steps);
  Header stepped =
      with_columns(plain, pixels.whole(),
                   range_of(reinterpret_cast<const int32_t*>(steps), plain.rows()).whole());
  stepped.layout = Layout::kSteps;
  stepped.extra = times[0];
  const Header best = stepped.bytes() < plain.bytes() ? stepped : plain;
  // A stair is quicker to count, so it may be a word longer.
  const Header stair = stair_for(block, plain, pixels, tofs);
  return stair.layout == Layout::kStair && stair.bytes() <= best.bytes() + sizeof(uint32_t) ? stair
                                                                                            : best;
}

/// Returns the end of the block.
uint8_t* pack_block(Block& block, const std::optional<TickClock>& clock, uint8_t* out) {
  const std::optional<TickScale> scale = clock ? take_out_ticks(*clock, block) : std::nullopt;
  Header header{.ticked = scale.has_value(), .last_event = static_cast<uint8_t>(block.events - 1)};
  const size_t rows = header.rows();
  const Range pixels = range_of(block.pixels.data(), rows);
  const Range tofs = range_of(block.tofs_ns.data(), rows);
  header = with_columns(header, pixels.whole(), tofs.whole());
  const auto* times = reinterpret_cast<const uint32_t*>(block.tofs_ns.data());
  HWY_ALIGN std::array<uint32_t, kBlockEvents> steps;
  header = shortest_layout(block, header, pixels, tofs, steps.data());

  out = store_bytes(out, header);
  if (scale) out = store_bytes(out, *scale);
  pack_column(block.pixels.data(), rows, {header.pixel_base, header.pixel_bits}, out);
  out += header.column_bytes(header.pixel_bits);
  pack_column(header.layout == Layout::kSteps ? steps.data() : times, rows,
              {header.tof_base, header.tof_bits}, out);
  out += header.column_bytes(header.tof_bits);
  if (header.layout == Layout::kStair) pack_stair(block, header, out);
  return out + header.stair().words * sizeof(uint32_t);
}

uint8_t* pack_plain_block(const uint32_t* pixels, const int32_t* tofs_ns, uint8_t* out) {
  const Extent pixel = range_of(pixels, kFullRows).whole();
  const Extent tof = range_of(tofs_ns, kFullRows).whole();
  const Header header =
      with_columns(Header{.ticked = false, .last_event = kBlockEvents - 1}, pixel, tof);
  out = store_bytes(out, header);
  pack_column(pixels, kFullRows, pixel, out);
  out += header.column_bytes(pixel.bits);
  pack_column(reinterpret_cast<const uint32_t*>(tofs_ns), kFullRows, tof, out);
  return out + header.column_bytes(tof.bits);
}

}  // namespace
}  // namespace halvard::events::packer::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace halvard::events {
namespace packer {
namespace {

HWY_EXPORT(pack_block);
HWY_EXPORT(pack_plain_block);

uint8_t* write_block(Block& block, const std::optional<TickClock>& clock, uint8_t* out) {
  return HWY_DYNAMIC_DISPATCH(pack_block)(block, clock, out);
}

uint8_t* write_plain_block(const uint32_t* pixels, const int32_t* tofs_ns, uint8_t* out) {
  return HWY_DYNAMIC_DISPATCH(pack_plain_block)(pixels, tofs_ns, out);
}

/// Asks for the memory that the block after next will be written to.
void fetch_ahead(const uint8_t* begin, const uint8_t* end) {
  const ptrdiff_t ahead = 2 * (end - begin);
  for (const uint8_t* at = begin; at < end; at += 64) __builtin_prefetch(at + ahead, 1);
}

}  // namespace
}  // namespace packer

Packer::Packer(size_t events, std::optional<TickClock> clock)
    : clock_(clock),
      buffer_((events / kBlockEvents + 1) *
                  (sizeof(Header) + sizeof(TickScale) + sizeof(uint32_t)) +
              (events / kLanes + 1) * 2 * kRowBytes),
      end_(buffer_.begin()) {}

void Packer::add(Block& block) {
  // Repeating the last event changes neither a range nor an order.
  // Without a clock, nothing reads further than one row after the last.
  const size_t end = clock_ ? kBlockEvents : std::min(kBlockEvents, block.events + 2 * kLanes);
  const auto pad = [events = block.events, end](auto& values) {
    std::fill(values.begin() + events, values.begin() + end, values[events - 1]);
  };
  pad(block.pixels);
  pad(block.tofs_ns);
  const uint8_t* const begin = std::exchange(end_, packer::write_block(block, clock_, end_));
  packer::fetch_ahead(begin, end_);
}

void Packer::add_plainly(const uint32_t* pixels, const int32_t* tofs_ns) {
  const uint8_t* const begin =
      std::exchange(end_, packer::write_plain_block(pixels, tofs_ns, end_));
  packer::fetch_ahead(begin, end_);
}

}  // namespace halvard::events
#endif
