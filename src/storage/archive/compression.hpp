#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "base/codec.hpp"

namespace halvard::archive {

/// `kThorough` takes about seven times as long, and is for what has come to rest.
enum class Effort : uint8_t { kQuick, kThorough };

/// Encodes values that resemble each other as one, which does not decode as an entry or a table.
Rope compress(std::span<const Bytes> values, Effort effort = Effort::kQuick);
/// Nothing if `payload` is not from `compress`.
[[nodiscard]] std::optional<std::vector<Bytes>> decompress(const Bytes& payload);

}  // namespace halvard::archive
