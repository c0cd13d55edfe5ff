#pragma once

#include "compute/fold/folder.hpp"
#include "runtime/shelf.hpp"

namespace halvard {

/// Of a list of `PulseBlocks`, those whose bytes lie on a shelf: each one's number, and its place.
using NamedBlocks = std::vector<std::pair<uint32_t, ShelfPlace>>;

/// Wraps one share's events so that they pass through a node unopened. If there is a shelf, what
/// is not small is left there. The result is empty if there are no blocks.
Shelved wrap_events(Shelf* shelf, std::vector<PulseBlocks> blocks, NamedBlocks named);

/// The blocks, each with a private copy of its bytes. Nothing if any have left their shelf.
std::optional<std::vector<PulseBlocks>> unwrap_events(Shelf& shelf, const Shelved& events);

}  // namespace halvard
