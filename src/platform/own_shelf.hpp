#pragma once

#include <deque>
#include <future>
#include <memory>
#include <mutex>

#include "base/time.hpp"
#include "platform/files.hpp"
#include "platform/shelf_layout.hpp"
#include "runtime/message.hpp"
#include "runtime/shelf.hpp"

namespace halvard::shell {

/// The shelf that this process fills. Any thread may use it. The file is sealed once it is mapped
/// here, so the kernel lets nobody else write to it.
class OwnShelf {
 public:
  // NOLINTNEXTLINE(*-avoid-c-arrays)
  using Room = std::shared_ptr<uint8_t[]>;

  /// If the system refuses the memory, it never has room.
  explicit OwnShelf(size_t sections);
  /// It is made on first use, and is at most a 32nd of the machine's memory.
  static OwnShelf& of_process();

  /// Its section is not reused while the result lives. Null if there is no room.
  Room allocate(size_t bytes);
  /// As in `Shelf`.
  std::optional<ShelfPlace> put(std::span<const Bytes> parts);
  void post(uint64_t key, const ShelfPlace& place);
  uint64_t id() const { return id_; }

 private:
  struct Filled {
    Room section;
    Instant at;
  };

  ShelfHead& head() const { return *reinterpret_cast<ShelfHead*>(memory_.get()); }
  uint8_t* sections() const { return memory_.get() + kShelfHeadBytes; }
  ShelfPlace place_of(const uint8_t* start, size_t size) const;
  Room next_section();
  void populate_ahead();

  Descriptor file_;
  Room memory_;
  uint64_t id_ = 0;
  size_t max_sections_ = 0;
  std::mutex mutex_;
  size_t used_sections_ = 0;
  /// Oldest first.
  std::deque<Filled> filled_;
  Room filling_;
  size_t filling_bytes_ = 0;
  /// Counts each bucket's posts, so that a new one replaces the oldest.
  std::array<uint8_t, ShelfHead::kBuckets> posts_{};
  /// While it grows, another thread gets the next section's pages from the kernel.
  std::future<void> populating_;
};

/// From now on, this process receives messages of that type straight onto its shelf.
void receive_onto_shelf(MessageType type);
/// Where to receive a message's body. It is never null, and not zeroed.
OwnShelf::Room room_for_body(MessageType type, size_t bytes);

}  // namespace halvard::shell
