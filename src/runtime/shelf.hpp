#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>

#include "base/codec.hpp"
#include "base/time.hpp"

namespace halvard {

/// A shelf grows, up to a limit, rather than reuse memory sooner. So its size follows the traffic.
inline constexpr Duration kShelfLife = 1s;

/// Names bytes on the shelf of some process of this machine. It holds nothing there.
struct ShelfPlace {
  uint64_t shelf = 0;
  /// Which filling of that part of the shelf is meant.
  uint64_t turn = 0;
  uint32_t at = 0;
  uint32_t size = 0;

  ShelfPlace slice(uint32_t start, uint32_t length) const {
    return {shelf, turn, at + start, length};
  }
  MSGPACK_DEFINE(shelf, turn, at, size)
};

/// Bytes that are carried, or else named.
struct Shelved {
  Bytes bytes;
  ShelfPlace place;

  bool empty() const { return bytes.empty() && place.size == 0; }
  MSGPACK_DEFINE(bytes, place)
};

/// Memory that one process fills, and that the others of its machine can read but not change. Its
/// owner reuses it without asking them, so whoever goes by a place needs another way to the bytes.
/// model/shelf.pml checks that a reader never takes other bytes for those that were named.
class Shelf {
 public:
  virtual ~Shelf() = default;

  // Any thread may call these two.
  /// Where the parts lie, end to end, on this process's shelf. They are copied there unless they
  /// arrived there. Nothing if they are empty, or if there is no room.
  virtual std::optional<ShelfPlace> put(std::span<const Bytes> parts) = 0;
  /// Lets others `find` a place for a while.
  virtual void post(uint64_t key, const ShelfPlace& place) = 0;

  /// Whether that process runs on this machine.
  virtual bool is_near(const std::string& process) = 0;
  /// It needs nothing of the owner, which may be paused.
  virtual std::optional<ShelfPlace> find(const std::string& owner, uint64_t key) = 0;
  /// Copies the places' bytes, end to end. Nothing if any of them is no longer there.
  virtual std::optional<Bytes> read(std::span<const ShelfPlace> places) = 0;
};

}  // namespace halvard
