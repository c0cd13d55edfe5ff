#pragma once

#include <span>

#include "formats/log_entry.hpp"

namespace halvard::log {

/// Whether its blocks lie in order within its body.
bool well_formed(const Entry& entry);
/// Whether it names no share twice, and none that does not exist.
bool well_formed(const Slice& slice);

/// A phase that gives blocks to only the first `width` shares, or with 0 to all of them.
uint64_t with_width(uint64_t phase, uint16_t width);
/// How many of so many shares may have blocks.
uint32_t width_of(uint64_t phase, uint32_t share_count);

/// Where a share's blocks begin. Of B blocks and a width of w, share i has those from
/// (B * i + phase mod w) / w to where the next share's begin, and none if i is w or more.
uint32_t first_block(uint64_t blocks, uint64_t phase, Share share, uint32_t share_count);
/// The blocks from `begin` up to, but not including, `end`.
Bytes blocks_between(const Bytes& body, std::span<const uint32_t> block_ends, uint32_t begin,
                     uint32_t end);

/// What a reader of `slice` gets of `entry`. Both are well formed.
Delivery cut(const Entry& entry, const Slice& slice);

Entry without_body(Entry entry);

/// About what it takes in memory and on a link.
size_t weight(const Entry& entry);
size_t weight(const Delivery& delivery);

}  // namespace halvard::log
