#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

namespace halvard {

/// Immutable bytes with shared ownership, so that events cross a process without being copied.
/// A slice keeps its whole buffer alive. The data has no particular alignment.
class Bytes {
 public:
  Bytes() = default;
  Bytes(std::shared_ptr<const void> owner, std::span<const uint8_t> view)
      : owner_(std::move(owner)), view_(view) {}
  explicit Bytes(std::vector<uint8_t> data);

  static Bytes copy_of(std::span<const uint8_t> data);
  static Bytes copy_of(std::string_view text);
  static Bytes join(std::span<const Bytes> parts);

  const uint8_t* data() const { return view_.data(); }
  size_t size() const { return view_.size(); }
  bool empty() const { return view_.empty(); }
  std::span<const uint8_t> span() const { return view_; }
  std::string_view text() const { return {reinterpret_cast<const char*>(data()), size()}; }
  Bytes slice(size_t start, size_t length) const;

  bool operator==(const Bytes& other) const { return text() == other.text(); }

 private:
  std::shared_ptr<const void> owner_;
  std::span<const uint8_t> view_;
};

/// The checksum of every stored format: XXH3, 64 bits.
uint64_t checksum(std::span<const uint8_t> data, uint64_t seed = 0);

}  // namespace halvard
