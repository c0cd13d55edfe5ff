#include "compute/fold/page_writer.hpp"

#include <algorithm>
#include <bit>
#include <limits>

namespace halvard::bins {
namespace {

/// A plane of 16 bits is no longer than this many large entries and a plane of 8.
constexpr size_t kMaxCarries = kPageBins / sizeof(uint64_t);

/// The shortest plane width for counts of which some need more than 8 bits.
uint8_t choose_wide_bits(std::span<const uint64_t, kPageBins> counts) {
  // Neighbours tend to be equally wide, and would wait for each other on a single tally.
  std::array<std::array<uint16_t, 4>, 65> by_width{};
  for (size_t place = 0; place < kPageBins; ++place)
    ++by_width[std::bit_width(counts[place])][place % 4];
  uint8_t best = 64;
  size_t least = PageHeader{.bits = best}.plane_bytes();
  for (const uint8_t bits : {32, 16, 8, 4, 2, 0}) {
    size_t bytes = PageHeader{.bits = bits}.plane_bytes();
    for (size_t width = bits + 1U; width < by_width.size(); ++width) {
      const auto& tallies = by_width[width];
      const size_t entries = size_t{tallies[0]} + tallies[1] + tallies[2] + tallies[3];
      if (entries > 0 && width > kLargeCountBits) return 64;
      bytes += entries * (width <= bits + kSmallCountBits ? sizeof(uint16_t) : sizeof(uint64_t));
    }
    if (bytes < least) {
      best = bits;
      least = bytes;
    }
  }
  return best;
}

template <class Word>
void store_low_words(std::span<const uint64_t, kPageBins> counts, uint8_t* out) {
  for (const uint64_t count : counts) out = store_bytes(out, static_cast<Word>(count));
}

}  // namespace

Carries& Carries::spare() {
  thread_local const auto kSpare = std::make_unique<Carries>();
  return *kSpare;
}

PageWriter::PageWriter(size_t expected_bytes) : capacity_(expected_bytes), buffer_(capacity_) {}

void PageWriter::make_room(size_t bytes) {
  if (size_ + bytes <= capacity_) return;
  capacity_ = std::max(size_ + bytes, 2 * capacity_);
  OutputBuffer larger(capacity_);
  std::copy_n(buffer_.begin(), size_, larger.begin());
  buffer_ = std::move(larger);
}

uint8_t* PageWriter::start(const PageHeader& header) {
  make_room(header.bytes());
  uint8_t* rest = store_bytes(buffer_.begin() + size_, header);
  size_ += header.bytes();
  return rest;
}

void PageWriter::copy(const Page& page) {
  std::copy(page.plane(), page.start + page.header.bytes(), start(page.header));
}

/// Ends the page that was started last, with `header` and so with no entries.
template <class Count>
void PageWriter::add_entries(PageHeader header, std::span<const Count, kPageBins> counts,
                             std::span<const uint16_t> misfits, const Carries& carries) {
  const size_t page_at = size_ - header.bytes();
  const int bits = header.bits;
  make_room(misfits.size() * sizeof(uint16_t));
  Places large;
  size_t large_count = 0;
  uint8_t* out = buffer_.begin() + size_;
  for (const uint16_t place : misfits) {
    const uint64_t units = uint64_t{counts[place]} >> bits;
    if (units >> kSmallCountBits == 0) {
      out = store_bytes(out, static_cast<uint16_t>(units << kPlaceBits | place));
    } else {
      large[large_count++] = place;
    }
  }
  header.small_entries = static_cast<uint16_t>(misfits.size() - large_count);
  header.large_entries = static_cast<uint16_t>(large_count + carries.places().size());
  size_ += header.small_entries * sizeof(uint16_t);
  make_room(header.large_entries * sizeof(uint64_t));
  out = buffer_.begin() + size_;
  for (const uint16_t place : std::span(large).first(large_count)) {
    out = store_bytes(out, uint64_t{counts[place]} >> bits << bits << kPlaceBits | place);
  }
  for (const uint16_t place : carries.places()) {
    out = store_bytes(out, carries.counts()[place] << kPlaceBits | place);
  }
  store_bytes(buffer_.begin() + page_at, header);
  size_ = page_at + header.bytes();
}

void PageWriter::write(uint32_t number, std::span<const uint8_t, kPageBins> low, Carries& carries) {
  const auto is_huge = [&](uint16_t place) {
    return carries.counts()[place] >> kLargeCountBits != 0;
  };
  if (carries.places().size() > kMaxCarries || std::ranges::any_of(carries.places(), is_huge)) {
    WideCounts counts;
    join_counts(low.data(), carries.counts().data(), counts);
    carries.clear();
    return write(number, counts);
  }
  const std::optional<uint8_t> bits = choose_bits(low);
  if (!bits && carries.places().empty()) return;
  const PageHeader header{.bits = bits.value_or(0), .number = static_cast<uint16_t>(number)};
  Places misfits;
  const size_t count = pack_plane(low, header.bits, start(header), misfits);
  add_entries(header, low, std::span(misfits).first(count), carries);
  carries.clear();
}

void PageWriter::write(uint32_t number, std::span<const uint64_t, kPageBins> counts) {
  std::array<uint8_t, kPageBins> low;
  store_low_words<uint8_t>(counts, low.data());
  if (std::ranges::all_of(counts, [](uint64_t count) { return count < kCarry; })) {
    return write(number, low, Carries::spare());
  }
  const PageHeader header{.bits = choose_wide_bits(counts),
                          .number = static_cast<uint16_t>(number)};
  uint8_t* plane = start(header);
  if (header.bits == 64) return store_low_words<uint64_t>(counts, plane);
  Places misfits;
  if (header.bits == 32) store_low_words<uint32_t>(counts, plane);
  if (header.bits == 16) store_low_words<uint16_t>(counts, plane);
  if (header.bits <= 8) pack_plane(low, header.bits, plane, misfits);
  size_t count = 0;
  for (uint16_t place = 0; place < kPageBins; ++place) {
    misfits[count] = place;
    count += counts[place] >> header.bits != 0 ? 1 : 0;
  }
  add_entries(header, counts, std::span(misfits).first(count), Carries::spare());
}

Bytes PageWriter::finish() {
  if (size_ == 0) return {};
  const Bytes bytes = buffer_.finish(buffer_.begin() + size_);
  // Deltas are kept for a while, and should not hold on to much more than they use.
  return size_ < capacity_ / 2 ? Bytes::copy_of(bytes.span()) : bytes;
}

}  // namespace halvard::bins
