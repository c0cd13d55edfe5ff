#include "platform/machine_shelves.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <spdlog/spdlog.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#include <bit>

#include "base/parse_number.hpp"

namespace halvard::shell {
namespace {

std::string path_of_shelf(uint64_t shelf) {
  const auto id = std::bit_cast<ShelfId>(shelf);
  return fmt::format("/proc/{}/fd/{}", uint64_t{id.process}, uint64_t{id.descriptor});
}

/// Empty if there is no such link.
std::string target_of(const std::filesystem::path& link) {
  std::error_code absent;
  return std::filesystem::read_symlink(link, absent);
}

bool has_owner(uint64_t shelf, const Descriptor& file) {
  struct stat theirs {};
  struct stat ours {};
  return ::stat(path_of_shelf(shelf).c_str(), &theirs) == 0 && ::fstat(file.get(), &ours) == 0 &&
         theirs.st_dev == ours.st_dev && theirs.st_ino == ours.st_ino;
}

}  // namespace

std::filesystem::path MachineShelves::sign_of(const Address& process) const {
  const std::optional<Route> route = network_.route(process);
  return route && !route->socket.empty() ? route->socket.string() + ".shelf" : "";
}

std::optional<ShelfPlace> MachineShelves::put(std::span<const Bytes> parts) {
  return OwnShelf::of_process().put(parts);
}

void MachineShelves::post(uint64_t key, const ShelfPlace& place) {
  OwnShelf::of_process().post(key, place);
  std::call_once(signed_, [&] {
    const std::filesystem::path sign = sign_of(env_.address());
    ::unlink(sign.c_str());
    if (::symlink(std::to_string(place.shelf).c_str(), sign.c_str()) != 0) {
      spdlog::warn("cannot make {}, so events pass through sockets: {}", sign.string(),
                   last_error());
    }
  });
}

const MachineShelves::Opened* MachineShelves::open(uint64_t shelf) {
  if (const auto known = opened_.find(shelf); known != opened_.end()) return &known->second;
  // The process id may be another program's by now, whose files are not to be opened.
  const std::string path = path_of_shelf(shelf);
  if (shelf == 0 || !target_of(path).starts_with(fmt::format("/memfd:{}", kShelfFileName))) {
    return nullptr;
  }
  Descriptor file(::open(path.c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK));
  uint64_t id = 0;
  if (!file || ::pread(file.get(), &id, sizeof id, 0) != sizeof id || id != shelf) return nullptr;
  void* const head = ::mmap(nullptr, kShelfHeadBytes, PROT_READ, MAP_SHARED, file.get(), 0);
  if (head == MAP_FAILED) return nullptr;
  if (!sweep_.waiting()) sweep_later();
  const auto unmap = [head](const ShelfHead* /*same*/) { ::munmap(head, kShelfHeadBytes); };
  return &(opened_[shelf] = {std::move(file), {static_cast<const ShelfHead*>(head), unmap}});
}

void MachineShelves::sweep_later() {
  sweep_ = env_.after(kSweepInterval, [this] {
    std::erase_if(opened_, [](const auto& one) { return !has_owner(one.first, one.second.file); });
    if (!opened_.empty()) sweep_later();
  });
}

std::optional<ShelfPlace> MachineShelves::find(const Address& owner, uint64_t key) {
  Owner& known = owners_[owner];
  if (std::optional<ShelfPlace> place = find_in(known.shelf, key)) return place;
  if (known.sign.empty() && env_.now() >= known.far_until) {
    known.sign = sign_of(owner);
    known.far_until = env_.now() + kSweepInterval;
  }
  if (known.sign.empty()) return std::nullopt;
  const uint64_t newest = parse_number<uint64_t>(target_of(known.sign)).value_or(0);
  return std::exchange(known.shelf, newest) == newest ? std::nullopt : find_in(newest, key);
}

std::optional<ShelfPlace> MachineShelves::find_in(uint64_t shelf, uint64_t key) {
  const Opened* const opened = open(shelf);
  if (opened == nullptr || key == 0) return std::nullopt;
  for (const ShelfHead::Post& post : opened->head->buckets.at(key % ShelfHead::kBuckets)) {
    if (post.key != key) continue;
    const uint64_t turn = post.turn;
    const uint64_t extent = post.extent;
    if (post.key != key || post.turn != turn) break;
    return ShelfPlace{shelf, turn, static_cast<uint32_t>(extent >> 32),
                      static_cast<uint32_t>(extent)};
  }
  return std::nullopt;
}

std::optional<Bytes> MachineShelves::read(std::span<const ShelfPlace> places) {
  size_t size = 0;
  for (const ShelfPlace& place : places) {
    const bool in_one_section = place.at / kSectionBytes < kMaxSections &&
                                place.at % kSectionBytes + place.size <= kSectionBytes;
    if (!in_one_section) return std::nullopt;
    size += place.size;
  }
  // NOLINTNEXTLINE(*-avoid-c-arrays)
  const OwnShelf::Room copy = std::make_shared_for_overwrite<uint8_t[]>(std::max<size_t>(size, 1));
  uint8_t* next = copy.get();
  for (const ShelfPlace& place : places) {
    const Opened* const opened = open(place.shelf);
    const auto at = static_cast<off_t>(kShelfHeadBytes + place.at);
    if (opened == nullptr || ::pread(opened->file.get(), next, place.size, at) != place.size) {
      return std::nullopt;
    }
    std::atomic_thread_fence(std::memory_order_acquire);
    if (opened->head->turns.at(place.at / kSectionBytes) != place.turn) return std::nullopt;
    next += place.size;
  }
  return Bytes(copy, {copy.get(), size});
}

}  // namespace halvard::shell
