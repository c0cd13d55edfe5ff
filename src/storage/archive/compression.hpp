#pragma once

#include <optional>
#include <span>
#include <vector>

#include "base/codec.hpp"

namespace halvard::archive {

/// Encodes values that resemble each other as one, which does not decode as an entry or a table.
Rope compress(std::span<const Bytes> values);
/// Nothing if `payload` is not from `compress`.
[[nodiscard]] std::optional<std::vector<Bytes>> decompress(const Bytes& payload);

}  // namespace halvard::archive
