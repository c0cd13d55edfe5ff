// Each name has `kKeptVersions` files, which are overwritten in turn and never synced or deleted.
// A put then changes nothing but its own blocks, and leaves the log's syncs nothing to wait for.
// A file holds two batches: a label, which is read alone, and the blob.

#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>
#include <map>
#include <set>
#include <system_error>

#include "base/error.hpp"
#include "storage/blobs/blob_store.hpp"
#include "storage/store/record.hpp"

namespace halvard::blobs {
namespace {

using store::FileSystem;
using store::kBlockBytes;

struct Label {
  std::string name;
  uint64_t version = 0;
  /// Of the blob's record.
  uint64_t length = 0;
  MSGPACK_DEFINE(name, version, length)
};

class DiskBlobStore : public BlobStore {
 public:
  DiskBlobStore(store::Path directory, std::shared_ptr<FileSystem> files)
      : directory_(std::move(directory)), files_(std::move(files)) {
    files_->make_directory(directory_);
    for (const std::string& file : files_->list(directory_))
      stems_.insert(store::Path(file).stem());
  }

  bool put(const std::string& name, const Blob& blob) override {
    if (stems_.size() >= kMaxNames && !stems_.contains(stem_of(name))) return false;
    stems_.insert(stem_of(name));
    Slots& slots = slots_of(name);
    auto* slot = std::ranges::find(slots, blob.version, version_of);
    if (slot == slots.end()) slot = std::ranges::min_element(slots, {}, version_of);
    if (version_of(*slot) > blob.version) return false;
    slot->reset();
    try {
      const Label label{name, blob.version, store::record_bytes({blob.data})};
      const auto file = files_->open(path_of(name, *slot, slots), FileSystem::Mode::kWrite);
      batch_.start(salt_of(label), kBlockBytes);
      batch_.add({blob.data});
      batch_.write_to(*file);
      batch_.start(0, 0);
      batch_.add(encode_rope(label));
      batch_.write_to(*file);
      *slot = label;
    } catch (const std::system_error& error) {
      spdlog::warn("{}", error.what());
    }
    return slot->has_value();
  }

  std::optional<Blob> get(const std::string& name, uint64_t at_most) override {
    if (!stems_.contains(stem_of(name))) return std::nullopt;
    Slots& slots = slots_of(name);
    const auto eligible = [at_most](const Slot& slot) {
      return version_of(slot) <= at_most ? version_of(slot) : std::nullopt;
    };
    for (;;) {
      Slot& slot = *std::ranges::max_element(slots, {}, eligible);
      if (!slot || !eligible(slot)) return std::nullopt;
      const store::Path path = path_of(name, slot, slots);
      if (std::optional<Bytes> data = read(path, salt_of(*slot), kBlockBytes, slot->length)) {
        return Blob{slot->version, std::move(*data)};
      }
      spdlog::warn("version {} of the snapshot {} is damaged", slot->version, name);
      slot.reset();
    }
  }

  std::optional<Blob> newest(const std::string& name) override {
    if (!stems_.contains(stem_of(name))) return std::nullopt;
    const Slot& slot = *std::ranges::max_element(slots_of(name), {}, version_of);
    return slot ? std::optional(Blob{slot->version}) : std::nullopt;
  }

 private:
  using Slot = std::optional<Label>;
  using Slots = std::array<Slot, kKeptVersions>;

  static std::optional<uint64_t> version_of(const Slot& slot) {
    return slot ? std::optional(slot->version) : std::nullopt;
  }

  /// A new blob under an old label, or the reverse, fails its checksum.
  static uint64_t salt_of(const Label& label) { return checksum(encode(label).span()); }

  static std::string stem_of(const std::string& name) {
    return fmt::format("{:016x}", checksum(Bytes::copy_of(name).span()));
  }

  store::Path path_of(const std::string& name, const Slot& slot, const Slots& slots) const {
    return directory_ / fmt::format("{}.{}", stem_of(name), &slot - slots.data());
  }

  std::optional<Bytes> read(const store::Path& path, uint64_t salt, uint64_t position,
                            uint64_t length) {
    try {
      const auto file = files_->open(path, FileSystem::Mode::kRead);
      return store::parse_record(file->read(position, std::min(length, file->size())), salt,
                                 position);
    } catch (const std::runtime_error&) {
      return std::nullopt;
    }
  }

  Slots& slots_of(const std::string& name) {
    const auto [known, added] = names_.try_emplace(name);
    Slots& slots = known->second;
    if (!added) return slots;
    for (Slot& slot : slots) {
      const std::optional<Bytes> label = read(path_of(name, slot, slots), 0, 0, kBlockBytes);
      if (label) slot = decode<Label>(*label);
      if (slot && slot->name != name) slot.reset();
    }
    return slots;
  }

  store::Path directory_;
  std::shared_ptr<FileSystem> files_;
  /// One for each name on the disk.
  std::set<std::string> stems_;
  /// The names that have been asked for.
  std::map<std::string, Slots> names_;
  store::Batch batch_;
};

}  // namespace

std::shared_ptr<BlobStore> open_disk_blob_store(const store::Path& directory,
                                                std::shared_ptr<FileSystem> file_system) {
  try {
    return std::make_shared<DiskBlobStore>(directory, std::move(file_system));
  } catch (const std::system_error& error) {
    throw Error("{}", error.what());
  }
}

}  // namespace halvard::blobs
