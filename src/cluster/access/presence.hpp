#pragma once

// A live process holds locks on a file named after it. The kernel drops them when it dies, so they
// cannot go stale, and they can be read while it is paused. Their ranges carry two numbers: its id,
// and its recipe, which is a digest of the settings that it started with.

#include <cstdint>
#include <filesystem>
#include <optional>
#include <vector>

#include "platform/files.hpp"
#include "runtime/env.hpp"

namespace halvard::cluster {

struct Presence {
  int pid = 0;
  uint32_t recipe = 0;
};

/// What `halvard up` claims, so that a data directory has only one.
inline constexpr const char* kUpPresence = "up";

/// A file name for an address.
std::string flat_name(Address address);

/// Holds the address for this process while the result lives. Empty if another process has it.
shell::Descriptor claim_presence(const std::filesystem::path& run, const Address& address,
                                 uint32_t recipe);
std::optional<Presence> find_presence(const std::filesystem::path& run, const Address& address);
/// Every address that has ever been claimed here, sorted, which puts nodes before workers.
std::vector<Address> claimed_addresses(const std::filesystem::path& run);

/// An empty file with a shared lock, to be a new process's standard input. The lock then lasts from
/// before the process begins until it has ended, so it also covers one that is not present yet.
shell::Descriptor mark_of_life(const std::filesystem::path& run);
/// Whether any process that was given that mark is alive.
bool any_marked_is_alive(const std::filesystem::path& run);

/// Whether a signal or a debugger has stopped the process.
bool is_paused(int pid);

}  // namespace halvard::cluster
