#pragma once

// A log node leaves each piece that it has checked on its shelf, where the readers of its machine
// find it by name. That says nothing of whether it is saved: only a committed record does.

#include "runtime/shelf.hpp"
#include "storage/pieces/messages.hpp"

namespace halvard::pieces {

/// `blocks` have the checksum that is in `name`.
void shelve(Shelf& shelf, const Name& name, const Bytes& blocks,
            std::span<const uint32_t> block_ends);

/// Where each of the ranges lies, or nothing if the piece is not on that log node's shelf.
std::optional<std::vector<ShelfPlace>> find_shelved(Shelf& shelf, const std::string& keeper,
                                                    const Name& name,
                                                    std::span<const BlockRange> ranges);

}  // namespace halvard::pieces
