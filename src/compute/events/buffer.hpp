#pragma once

#include <cstring>
#include <memory>

#include "base/bytes.hpp"

namespace halvard {

/// Room for an encoder's longest output. It is not cleared, so the unused part costs nothing.
class OutputBuffer {
 public:
  explicit OutputBuffer(size_t capacity)
      : data_(std::make_shared_for_overwrite<uint8_t[]>(capacity)) {}

  uint8_t* begin() const { return data_.get(); }
  /// The bytes written before `end`.
  Bytes finish(const uint8_t* end) const { return {data_, {begin(), end}}; }

 private:
  std::shared_ptr<uint8_t[]> data_;
};

/// Reads a little-endian value at any alignment.
template <class T>
T load_bytes(const uint8_t* from) {
  T value;
  std::memcpy(&value, from, sizeof value);
  return value;
}

/// Writes one, and returns the position after it.
template <class T>
uint8_t* store_bytes(uint8_t* to, const T& value) {
  std::memcpy(to, &value, sizeof value);
  return to + sizeof value;
}

}  // namespace halvard
