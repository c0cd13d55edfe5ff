#pragma once

// A shelf is a file in memory: a `ShelfHead`, and then the sections. It has no name in any file
// system, so it goes with the last process that has it open.

#include <array>
#include <atomic>
#include <cstddef>
#include <cstdint>

namespace halvard::shell {

inline constexpr const char* kShelfFileName = "halvard-shelf";
/// A section is reused as a whole, and nothing lies across two.
inline constexpr size_t kSectionBytes = size_t{8} << 20;
inline constexpr size_t kMaxSections = 128;
inline constexpr size_t kShelfHeadBytes = size_t{1} << 20;

/// What `ShelfPlace::shelf` holds: where to open the file, and a number against reused process ids.
struct ShelfId {
  uint64_t process : 22;
  uint64_t descriptor : 20;
  uint64_t random : 22;
};
static_assert(sizeof(ShelfId) == sizeof(uint64_t));

struct ShelfHead {
  /// Its key is 0 while the rest changes.
  struct Post {
    std::atomic<uint64_t> key;
    std::atomic<uint64_t> turn;
    /// `ShelfPlace::at` in the high half, and the size in the low one.
    std::atomic<uint64_t> extent;
  };
  using Bucket = std::array<Post, 4>;
  static constexpr size_t kBuckets = 8192;

  uint64_t id;
  /// Each changes before its section is written again, and none recurs.
  std::array<std::atomic<uint64_t>, kMaxSections> turns;
  std::array<Bucket, kBuckets> buckets;
};
static_assert(sizeof(ShelfHead) <= kShelfHeadBytes && std::atomic<uint64_t>::is_always_lock_free);

}  // namespace halvard::shell
