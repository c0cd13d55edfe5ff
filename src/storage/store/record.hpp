#pragma once

// The framing of everything that Halvard keeps on disk. A file is a series of batches, each written
// at once and padded to a block. A batch is a series of records: a header, then a payload padded to
// the header's size. The header's checksum covers the file's salt and the record's position, so the
// old contents of a reused file, and a write that went astray, never pass for records.

#include <cstdint>
#include <functional>
#include <optional>

#include "base/codec.hpp"
#include "storage/store/file_system.hpp"

namespace halvard::store {

inline constexpr size_t kHeaderBytes = 32;

/// What a payload takes in a batch.
size_t record_bytes(const Rope& payload);

/// Builds batches, one after another, in memory that it keeps.
class Batch {
 public:
  /// Starts the batch that will be written at `position`, a block boundary.
  void start(uint64_t salt, uint64_t position);
  /// Returns the record's position.
  uint64_t add(const Rope& payload);
  uint64_t begin() const { return position_; }
  /// Where the next record would go.
  uint64_t end() const { return position_ + size_; }
  bool empty() const { return size_ == 0; }
  /// Writes it, without a sync, and starts the batch that follows it.
  void write_to(File& file);

 private:
  std::shared_ptr<uint8_t> memory_;
  size_t capacity_ = 0;
  size_t size_ = 0;
  size_t last_ = 0;
  uint64_t salt_ = 0;
  uint64_t position_ = 0;
};

/// The payload of the record with which `bytes` begin, or nothing if it is damaged or cut short.
/// Throws `Error` if the record is intact but of a later format.
[[nodiscard]] std::optional<Bytes> parse_record(const Bytes& bytes, uint64_t salt,
                                                uint64_t position);

/// The same with only its header checked, for a caller that has a checksum of what it wants.
[[nodiscard]] std::optional<Bytes> unchecked_payload(const Bytes& bytes, uint64_t salt,
                                                     uint64_t position);

struct ScanResult {
  /// The block boundary after the last intact record.
  uint64_t end = 0;
  /// Stretches of damage with a later batch behind them, which shows that they had been synced.
  size_t corrupt = 0;
  /// The last batch is incomplete: its write was cut short, or it was damaged afterwards.
  bool torn = false;
};

/// Visits every intact record of a whole file, also those behind damage.
ScanResult scan_records(const Bytes& file, uint64_t salt,
                        const std::function<void(uint64_t position, const Bytes& payload)>& visit);

/// Replaces a file with one that holds a single record. A crash leaves the old or the new one.
void save_record(FileSystem& files, const Path& path, const Rope& payload);
/// Nothing if the file is missing, unreadable or damaged.
[[nodiscard]] std::optional<Bytes> load_record(FileSystem& files, const Path& path);

template <class T>
[[nodiscard]] std::optional<T> load_value(FileSystem& files, const Path& path) {
  const std::optional<Bytes> payload = load_record(files, path);
  return payload ? decode<T>(*payload) : std::nullopt;
}

}  // namespace halvard::store
