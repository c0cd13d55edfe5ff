#pragma once

// A log node notes each boot on its disk as it begins. So a disk that knows nothing of a boot that
// a chain names is old, or else the chain is from another history.

#include <cstdint>
#include <vector>

#include "storage/store/store.hpp"

namespace halvard::log {

/// The last few, oldest first.
std::vector<uint64_t> saved_boots(const std::map<std::string, Bytes>& notes);

/// Begins to make it durable, and does not wait.
void note_boot(store::Store& store, uint64_t boot);

}  // namespace halvard::log
