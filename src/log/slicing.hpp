#pragma once

#include "log/entry.hpp"

namespace halvard::log {

/// Whether its blocks lie in order within its body.
bool well_formed(const Entry& entry);
/// Whether it names no share twice, and none that does not exist.
bool well_formed(const Slice& slice);

/// What a reader of `slice` gets of `entry`. Both are well formed.
Delivery cut(const Entry& entry, const Slice& slice);

/// About what it takes in memory and on a link.
size_t weight(const Entry& entry);
size_t weight(const Delivery& delivery);

}  // namespace halvard::log
