#include "storage/archive/compression.hpp"

#include <zstd.h>

#include <algorithm>
#include <functional>
#include <map>

#include "base/check.hpp"

namespace halvard::archive {
namespace {

constexpr int kQuickLevel = 1;
constexpr int kThoroughLevel = 6;
/// Far more than a chunk's table, which is the largest thing that is compressed.
constexpr size_t kMaxDecompressedBytes = size_t{64} << 20;

struct Compressed {
  /// A Zstandard frame of the list of values.
  Bytes frame;
  /// Each is less the latest one before it of the same size, byte by byte, so that a counter which
  /// rises steadily repeats. That spoils whatever recurs in another place.
  bool subtracted = true;
  MSGPACK_DEFINE(frame, subtracted)
};

template <class Operation>
Bytes combine_bytes(const Bytes& value, const Bytes& earlier, Operation operation) {
  if (earlier.empty()) return value;
  std::vector<uint8_t> result(value.size());
  std::ranges::transform(value.span(), earlier.span(), result.begin(), operation);
  return Bytes(std::move(result));
}

Bytes frame_of(const std::vector<Bytes>& values, Effort effort) {
  const Bytes plain = encode(values);
  std::vector<uint8_t> frame(ZSTD_compressBound(plain.size()));
  const size_t size = ZSTD_compress(frame.data(), frame.size(), plain.data(), plain.size(),
                                    effort == Effort::kQuick ? kQuickLevel : kThoroughLevel);
  HALVARD_CHECK(ZSTD_isError(size) == 0);
  frame.resize(size);
  return Bytes(std::move(frame));
}

}  // namespace

Rope compress(std::span<const Bytes> values, Effort effort) {
  std::map<size_t, Bytes> latest;
  std::vector<Bytes> differences;
  for (const Bytes& value : values) {
    differences.push_back(
        combine_bytes(value, std::exchange(latest[value.size()], value), std::minus<uint8_t>()));
  }
  Compressed best{frame_of(differences, effort)};
  if (effort == Effort::kThorough) {
    Bytes other = frame_of({values.begin(), values.end()}, effort);
    if (other.size() < best.frame.size()) best = {.frame = std::move(other), .subtracted = false};
  }
  return encode_rope(best);
}

std::optional<std::vector<Bytes>> decompress(const Bytes& payload) {
  const auto [frame, subtracted] = decode<Compressed>(payload).value_or(Compressed());
  // Its errors are huge numbers.
  const size_t size = ZSTD_getFrameContentSize(frame.data(), frame.size());
  if (size > kMaxDecompressedBytes) return std::nullopt;
  std::vector<uint8_t> plain(size);
  if (ZSTD_decompress(plain.data(), size, frame.data(), frame.size()) != size) return std::nullopt;
  auto values = decode<std::vector<Bytes>>(Bytes(std::move(plain)));
  if (!values || !subtracted) return values;
  std::map<size_t, Bytes> latest;
  for (Bytes& value : *values) {
    Bytes& earlier = latest[value.size()];
    earlier = value = combine_bytes(value, earlier, std::plus<uint8_t>());
  }
  return values;
}

}  // namespace halvard::archive
