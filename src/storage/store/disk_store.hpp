#pragma once

#include <functional>
#include <memory>

#include "storage/store/file_system.hpp"
#include "storage/store/store.hpp"

namespace halvard::store {

/// Runs a function on the process's thread, later and in order of calling. Any thread may call it.
using Post = std::function<void(std::function<void()>)>;

/// How much of its latest entries a log node keeps on disk for readers, once they are archived.
/// Writing the same few files again is far cheaper than new ones, above all on a virtual machine,
/// whose host must find room for each.
inline constexpr uint64_t kRecentBytes = uint64_t{768} << 20;

/// Two seconds at full rate and some for replays, or an eighth of the machine's memory if that is
/// less.
size_t default_cache_bytes();

struct DiskOptions {
  /// It is created if need be. Only one process can have it open.
  Path directory;
  /// The most that the entries' files may take, including the reserve.
  uint64_t limit_bytes = uint64_t{16} << 30;
  /// The most memory for entries, which leave after 10 s if it is not reached sooner.
  size_t cache_bytes = default_cache_bytes();
  /// The index takes 24 bytes of memory for each entry. A full index counts as a full disk.
  size_t max_entries = size_t{8} << 20;
  /// Called once, after a write or sync has failed. Only a new process can write again.
  std::function<void(const std::string& reason)> on_failure;
  /// If null, the local one, with the switch of `faults.hpp`.
  std::shared_ptr<FileSystem> file_system;
};

/// Blocks until it knows what the directory holds. Throws `Error` if it cannot be used.
/// Destroying the store waits for the write under way, and makes no more callbacks.
std::unique_ptr<Store> open_disk_store(DiskOptions options, Post post);

}  // namespace halvard::store
