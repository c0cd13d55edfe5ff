#pragma once

#include <cstdint>
#include <filesystem>

namespace halvard::cluster {

/// The latest term in the log of the etcd member whose data is in `directory`, or 0 if none can be
/// read. Each election raises it. A member does not tell it before it has had a leader, nor while
/// it syncs its database.
uint64_t logged_term(const std::filesystem::path& directory);

}  // namespace halvard::cluster
