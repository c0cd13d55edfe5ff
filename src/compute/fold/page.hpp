#pragma once

// The encoding of a histogram's bins. They are cut into pages, and each page that has counts is
// stored, in rising order, as a `PageHeader`, a plane, small entries and large entries.
//
// - The plane has `bits` bits for every bin. Below 8 bits the page is folded onto itself: with 2,
//   byte j holds the bins j, j + 1024, j + 2048 and j + 3072, from its low bits up.
// - A small entry is 16 bits: a place in the low 12, and above them a count in units of 2^bits.
// - A large entry is 64 bits: a place in the low 12, and above them a count.
//
// A bin's count is the sum of its part of the plane and all entries with its place. Entries may
// come in any order and repeat, so a sparse page is a plain list of events, and a dense one is
// not widened by a few hot pixels.

#include <array>
#include <cstdint>
#include <optional>
#include <span>

#include "compute/events/buffer.hpp"

namespace halvard::bins {

inline constexpr uint32_t kPlaceBits = 12;
inline constexpr uint32_t kPageBins = 1U << kPlaceBits;
inline constexpr uint32_t kSmallCountBits = 16 - kPlaceBits;
inline constexpr uint32_t kLargeCountBits = 64 - kPlaceBits;
inline constexpr uint8_t kPageFormat = 1;
/// Up to this many counts, a list is no longer than the narrowest plane.
inline constexpr size_t kMaxListEntries = 512;

constexpr uint32_t pages_for(uint32_t bins) {
  return (bins + kPageBins - 1) / kPageBins;
}

struct PageHeader {
  uint8_t format = kPageFormat;
  /// 0, 2, 4, 8, 16, 32 or 64.
  uint8_t bits = 0;
  uint16_t number = 0;
  uint16_t small_entries = 0;
  uint16_t large_entries = 0;

  size_t plane_bytes() const { return size_t{bits} * kPageBins / 8; }
  size_t bytes() const {
    return sizeof(PageHeader) + plane_bytes() + small_entries * sizeof(uint16_t) +
           large_entries * sizeof(uint64_t);
  }
};

/// An encoded page, in a buffer that outlives it.
struct Page {
  PageHeader header;
  const uint8_t* start = nullptr;

  const uint8_t* plane() const { return start + sizeof(PageHeader); }
  const uint8_t* small_entries() const { return plane() + header.plane_bytes(); }
  const uint8_t* large_entries() const {
    return small_entries() + header.small_entries * sizeof(uint16_t);
  }

  /// Calls `visit(place, count)` for each entry.
  template <class Visit>
  void for_each_entry(Visit visit) const {
    // Copies, because a visitor that writes bytes would force the members to be read again.
    const uint8_t* const small = small_entries();
    const uint8_t* const large = large_entries();
    const PageHeader sizes = header;
    for (size_t index = 0; index < sizes.small_entries; ++index) {
      const uint32_t entry = load_bytes<uint16_t>(small + index * sizeof(uint16_t));
      visit(entry % kPageBins, uint64_t{entry >> kPlaceBits} << sizes.bits);
    }
    for (size_t index = 0; index < sizes.large_entries; ++index) {
      const auto entry = load_bytes<uint64_t>(large + index * sizeof(uint64_t));
      visit(static_cast<uint32_t>(entry % kPageBins), entry >> kPlaceBits);
    }
  }
};

/// Sums are kept as a low byte for each bin, which the vector code adds to, and a rarely touched
/// 64-bit remainder.
using LowBytes = std::span<uint8_t, kPageBins>;
using WideCounts = std::array<uint64_t, kPageBins>;
using Places = std::array<uint16_t, kPageBins>;
inline constexpr uint64_t kCarry = 256;

/// The plane width, of 8 bits at most, that suits these counts, or nothing if they are all 0.
std::optional<uint8_t> choose_bits(std::span<const uint8_t, kPageBins> low);
/// Writes a plane of at most 8 bits. Lists the places whose counts do not fit it, and returns how
/// many there are.
size_t pack_plane(std::span<const uint8_t, kPageBins> low, uint8_t bits, uint8_t* plane,
                  Places& misfits);
/// Adds a plane of 2, 4 or 8 bits. Lists the places that carried, and returns how many there are.
size_t add_plane(const Page& page, LowBytes low, Places& carried);
/// Adds a plane of any width.
void add_plane(const Page& page, std::span<uint64_t, kPageBins> counts);
/// `counts[i] = low[i] + wide[i]`, where `wide` may be null.
void join_counts(const uint8_t* low, const uint64_t* wide, std::span<uint64_t> counts);

/// Adds a page whose plane has at most 8 bits. What `low` cannot hold goes to
/// `carry(place, count)`.
template <class Carry>
void add_narrow_page(const Page& page, LowBytes low, Carry carry) {
  if (page.header.bits > 0) {
    Places carried;
    const size_t count = add_plane(page, low, carried);
    for (const uint16_t place : std::span(carried).first(count)) carry(place, kCarry);
  }
  page.for_each_entry([low, &carry](uint32_t place, uint64_t count) {
    const uint64_t sum = low[place] + count;
    low[place] = static_cast<uint8_t>(sum);
    if (sum >= kCarry) carry(place, sum - sum % kCarry);
  });
}

inline void add_page(const Page& page, std::span<uint64_t, kPageBins> counts) {
  add_plane(page, counts);
  page.for_each_entry([counts](uint32_t place, uint64_t count) { counts[place] += count; });
}

}  // namespace halvard::bins
