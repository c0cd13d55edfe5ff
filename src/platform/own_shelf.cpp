#include "platform/own_shelf.hpp"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <unistd.h>

#include <bit>
#include <random>

namespace halvard::shell {
namespace {

constexpr size_t kShelfAlignment = 64;

std::atomic<int> shelved_type = -1;

}  // namespace

OwnShelf::OwnShelf(size_t sections)
    : file_(::memfd_create(kShelfFileName, MFD_CLOEXEC | MFD_ALLOW_SEALING)) {
  const size_t size = kShelfHeadBytes + sections * kSectionBytes;
  void* const start =
      file_ && ::ftruncate(file_.get(), static_cast<off_t>(size)) == 0
          ? ::mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_SHARED, file_.get(), 0)
          : MAP_FAILED;
  if (start != MAP_FAILED) {
    memory_ = Room(static_cast<uint8_t*>(start), [size](uint8_t* own) { ::munmap(own, size); });
  }
  constexpr int kSeals = F_SEAL_FUTURE_WRITE | F_SEAL_SHRINK | F_SEAL_GROW | F_SEAL_SEAL;
  if (!memory_ || ::fcntl(file_.get(), F_ADD_SEALS, kSeals) != 0) {
    spdlog::warn("cannot share memory, so events pass through sockets: {}", last_error());
    return;
  }
  std::random_device random;
  head().id = id_ = std::bit_cast<uint64_t>(ShelfId{static_cast<uint64_t>(::getpid()) & 0x3fffff,
                                                    static_cast<uint64_t>(file_.get()) & 0xfffff,
                                                    random() & 0x3fffff});
  const uint64_t first_turn = uint64_t{random()} << 31;
  for (size_t section = 0; section < kMaxSections; ++section) {
    head().turns.at(section) = first_turn + section;
  }
  max_sections_ = sections;
}

OwnShelf& OwnShelf::of_process() {
  static OwnShelf shelf([] {
    auto bytes = static_cast<size_t>(::sysconf(_SC_PHYS_PAGES) * ::sysconf(_SC_PAGESIZE)) / 32;
    // Passing this limit would end the process.
    if (rlimit limit{}; ::getrlimit(RLIMIT_FSIZE, &limit) == 0) {
      bytes = std::min<size_t>(bytes, limit.rlim_cur / 2);
    }
    return std::min(bytes / kSectionBytes, kMaxSections);
  }());
  return shelf;
}

OwnShelf::Room OwnShelf::allocate(size_t bytes) {
  if (bytes == 0 || bytes > kSectionBytes) return nullptr;
  const std::scoped_lock lock(mutex_);
  if (!filling_ || filling_bytes_ + bytes > kSectionBytes) {
    filling_ = next_section();
    filling_bytes_ = 0;
    if (!filling_) return nullptr;
    head().turns.at(static_cast<size_t>(filling_.get() - sections()) / kSectionBytes) +=
        kMaxSections;
  }
  uint8_t* const start = filling_.get() + filling_bytes_;
  filling_bytes_ += (bytes + kShelfAlignment - 1) / kShelfAlignment * kShelfAlignment;
  return {filling_, start};
}

OwnShelf::Room OwnShelf::next_section() {
  const Instant now = std::chrono::steady_clock::now();
  if (filling_) filled_.push_back({std::move(filling_), now});
  const auto free =
      std::ranges::find_if(filled_, [](const Filled& one) { return one.section.use_count() == 1; });
  const bool can_grow = used_sections_ < max_sections_;
  if (free != filled_.end() && (!can_grow || now - free->at >= kShelfLife)) {
    // Dropping a copy orders this thread after the one that dropped the last.
    Room section = free->section;
    filled_.erase(free);
    return section;
  }
  if (!can_grow) return nullptr;
  if (used_sections_ > 1) populate_ahead();
  return {sections() + used_sections_++ * kSectionBytes, [mapped = memory_](uint8_t* /*start*/) {}};
}

void OwnShelf::populate_ahead() {
  const bool busy = populating_.valid() && populating_.wait_for(0s) != std::future_status::ready;
  if (busy || used_sections_ + 1 >= max_sections_) return;
  uint8_t* const start = sections() + (used_sections_ + 1) * kSectionBytes;
  populating_ = std::async(std::launch::async,
                           [start] { ::madvise(start, kSectionBytes, MADV_POPULATE_WRITE); });
}

ShelfPlace OwnShelf::place_of(const uint8_t* start, size_t size) const {
  const auto at = static_cast<uint32_t>(start - sections());
  return {id_, head().turns.at(at / kSectionBytes), at, static_cast<uint32_t>(size)};
}

std::optional<ShelfPlace> OwnShelf::put(std::span<const Bytes> parts) {
  size_t size = 0;
  for (const Bytes& part : parts) size += part.size();
  if (size == 0 || max_sections_ == 0) return std::nullopt;
  const uint8_t* const first = parts.front().data();
  if (parts.size() == 1 && std::greater_equal<>()(first, sections()) &&
      std::less<>()(first, sections() + max_sections_ * kSectionBytes)) {
    return place_of(first, size);
  }
  const Room room = allocate(size);
  if (!room) return std::nullopt;
  uint8_t* next = room.get();
  for (const Bytes& part : parts) next = std::copy_n(part.data(), part.size(), next);
  return place_of(room.get(), size);
}

void OwnShelf::post(uint64_t key, const ShelfPlace& place) {
  const std::scoped_lock lock(mutex_);
  ShelfHead::Bucket& bucket = head().buckets.at(key % ShelfHead::kBuckets);
  auto* post = std::ranges::find(bucket, key, [](const auto& one) { return one.key.load(); });
  if (post == bucket.end())
    post = &bucket.at(posts_.at(key % ShelfHead::kBuckets)++ % bucket.size());
  post->key = 0;
  post->turn = place.turn;
  post->extent = uint64_t{place.at} << 32 | place.size;
  post->key = key;
}

void receive_onto_shelf(MessageType type) {
  shelved_type = type;
}

OwnShelf::Room room_for_body(MessageType type, size_t bytes) {
  OwnShelf::Room room = type == shelved_type ? OwnShelf::of_process().allocate(bytes) : nullptr;
  if (room) return room;
  // NOLINTNEXTLINE(*-avoid-c-arrays)
  return std::make_shared_for_overwrite<uint8_t[]>(std::max<size_t>(bytes, 1));
}

}  // namespace halvard::shell
