#pragma once

// Which blocks of events a simulated disk holds intact, by their checksums.

#include <set>

#include "log/memory_store.hpp"
#include "storage/log/client.hpp"
#include "store/memory_file_system.hpp"

namespace halvard::pieces {

std::vector<uint64_t> checksums_of(const Bytes& blocks);

/// In entries and in pieces.
std::set<uint64_t> blocks_in_log(const sim::Disk& disk);

/// Those that would outlast a power cut.
std::set<uint64_t> blocks_in_archive(sim::MemoryFileSystem& disk, const log::Roster& roster);

}  // namespace halvard::pieces
