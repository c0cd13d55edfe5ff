#include "base/bytes.hpp"

#include <xxhash.h>
#if defined(__x86_64__)
#include <xxh_x86dispatch.h>
#endif

#include <algorithm>

#include "base/check.hpp"

namespace halvard {

Bytes::Bytes(std::vector<uint8_t> data) {
  auto owner = std::make_shared<const std::vector<uint8_t>>(std::move(data));
  view_ = *owner;
  owner_ = std::move(owner);
}

Bytes Bytes::copy_of(std::span<const uint8_t> data) {
  if (data.empty()) return {};
  auto owner = std::make_shared_for_overwrite<uint8_t[]>(data.size());  // NOLINT(*-avoid-c-arrays)
  const std::span<const uint8_t> view(owner.get(), data.size());
  std::ranges::copy(data, owner.get());
  return {std::move(owner), view};
}

Bytes Bytes::copy_of(std::string_view text) {
  return copy_of({reinterpret_cast<const uint8_t*>(text.data()), text.size()});
}

Bytes Bytes::join(std::span<const Bytes> parts) {
  if (parts.size() == 1) return parts.front();
  size_t size = 0;
  for (const Bytes& part : parts) size += part.size();
  std::vector<uint8_t> joined;
  joined.reserve(size);
  for (const Bytes& part : parts) joined.insert(joined.end(), part.view_.begin(), part.view_.end());
  return Bytes(std::move(joined));
}

Bytes Bytes::slice(size_t start, size_t length) const {
  HALVARD_CHECK(start <= size() && length <= size() - start);
  return {owner_, view_.subspan(start, length)};
}

uint64_t checksum(std::span<const uint8_t> data, uint64_t seed) {
  return XXH3_64bits_withSeed(data.data(), data.size(), seed);
}

}  // namespace halvard
