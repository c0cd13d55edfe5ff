#include "storage/store/record.hpp"

#include <algorithm>
#include <bit>
#include <cstring>
#include <system_error>

#include "base/error.hpp"

namespace halvard::store {
namespace {

constexpr uint32_t kMagic = 0x44525648;  // "HVRD"
constexpr uint16_t kFormat = 1;
/// A batch gives back memory beyond this once it is written.
constexpr size_t kKeptBytes = size_t{16} << 20;

struct Header {
  uint32_t magic = kMagic;
  uint16_t format = kFormat;
  uint16_t ends_batch = 0;
  uint32_t length = 0;
  /// The block at which its batch starts.
  uint32_t batch = 0;
  uint64_t payload_sum = 0;
  uint64_t header_sum = 0;

  uint64_t sum(uint64_t salt, uint64_t position) const {
    return checksum({reinterpret_cast<const uint8_t*>(this), offsetof(Header, header_sum)},
                    salt + position);
  }
};
static_assert(sizeof(Header) == kHeaderBytes && std::endian::native == std::endian::little);

std::optional<Header> parse_header(std::span<const uint8_t> bytes, uint64_t salt,
                                   uint64_t position) {
  if (bytes.size() < kHeaderBytes) return std::nullopt;
  Header header;
  std::memcpy(&header, bytes.data(), kHeaderBytes);
  if (header.magic != kMagic || header.header_sum != header.sum(salt, position)) {
    return std::nullopt;
  }
  if (header.format != kFormat) {
    throw Error("a file has storage format {}, and this program reads only format {}",
                header.format, kFormat);
  }
  return header;
}

std::optional<Bytes> payload_of(const Header& header, const Bytes& bytes, size_t start) {
  if (header.length > bytes.size() - start - kHeaderBytes) return std::nullopt;
  Bytes payload = bytes.slice(start + kHeaderBytes, header.length);
  if (checksum(payload.span()) != header.payload_sum) return std::nullopt;
  return payload;
}

/// Ties a single-record file to its name.
uint64_t salt_of(const Path& path) {
  return checksum(Bytes::copy_of(path.filename().string()).span());
}

}  // namespace

size_t record_bytes(const Rope& payload) {
  size_t size = kHeaderBytes;
  for (const Bytes& piece : payload) size += piece.size();
  return round_up(size, kHeaderBytes);
}

void Batch::start(uint64_t salt, uint64_t position) {
  salt_ = salt;
  position_ = position;
  size_ = 0;
}

uint64_t Batch::add(const Rope& payload) {
  const size_t end = size_ + record_bytes(payload);
  if (end > capacity_) {
    capacity_ = std::bit_ceil(std::max(end, kBlockBytes));
    const std::shared_ptr<uint8_t> old = std::exchange(memory_, allocate_blocks(capacity_));
    std::copy_n(old.get(), size_, memory_.get());
  }
  uint8_t* const body = memory_.get() + size_ + kHeaderBytes;
  uint8_t* out = body;
  for (const Bytes& piece : payload) out = std::copy_n(piece.data(), piece.size(), out);
  std::fill(out, memory_.get() + end, 0);

  Header header{.length = static_cast<uint32_t>(out - body),
                .batch = static_cast<uint32_t>(position_ / kBlockBytes),
                .payload_sum = checksum({body, out})};
  header.header_sum = header.sum(salt_, position_ + size_);
  std::memcpy(memory_.get() + size_, &header, kHeaderBytes);
  last_ = std::exchange(size_, end);
  return position_ + last_;
}

void Batch::write_to(File& file) {
  Header last;
  std::memcpy(&last, memory_.get() + last_, kHeaderBytes);
  last.ends_batch = 1;
  last.header_sum = last.sum(salt_, position_ + last_);
  std::memcpy(memory_.get() + last_, &last, kHeaderBytes);

  const size_t padded = round_up(size_, kBlockBytes);
  std::fill(memory_.get() + size_, memory_.get() + padded, 0);
  file.write(position_, {memory_.get(), padded});
  start(salt_, position_ + padded);
  if (capacity_ > kKeptBytes) {
    memory_.reset();
    capacity_ = 0;
  }
}

std::optional<Bytes> parse_record(const Bytes& bytes, uint64_t salt, uint64_t position) {
  const std::optional<Header> header = parse_header(bytes.span(), salt, position);
  return header ? payload_of(*header, bytes, 0) : std::nullopt;
}

std::optional<Bytes> unchecked_payload(const Bytes& bytes, uint64_t salt, uint64_t position) {
  const std::optional<Header> header = parse_header(bytes.span(), salt, position);
  if (!header || header->length > bytes.size() - kHeaderBytes) return std::nullopt;
  return bytes.slice(kHeaderBytes, header->length);
}

ScanResult scan_records(const Bytes& file, uint64_t salt,
                        const std::function<void(uint64_t, const Bytes&)>& visit) {
  ScanResult result;
  // Where the next record belongs, whether its batch has begun, and the first unexplained damage.
  uint64_t expected = 0;
  bool inside_batch = false;
  std::optional<uint64_t> damage;
  for (uint64_t position = 0; position < file.size();) {
    const std::optional<Header> header =
        parse_header(file.span().subspan(position), salt, position);
    if (!header) {
      position += kHeaderBytes;
      continue;
    }
    if (!damage && position != expected) damage = expected;
    // A batch is only begun once the one before it is synced.
    if (damage && *damage < uint64_t{header->batch} * kBlockBytes) {
      ++result.corrupt;
      damage.reset();
    }
    const uint64_t end = position + round_up(kHeaderBytes + header->length, kHeaderBytes);
    if (const std::optional<Bytes> payload = payload_of(*header, file, position)) {
      visit(position, *payload);
      result.end = round_up(end, kBlockBytes);
    } else if (!damage) {
      damage = position;
    }
    inside_batch = header->ends_batch == 0;
    position = expected = inside_batch ? end : round_up(end, kBlockBytes);
  }
  result.torn = damage || inside_batch;
  return result;
}

void save_record(FileSystem& files, const Path& path, const Rope& payload) {
  const Path draft = Path(path) += ".new";
  const std::unique_ptr<File> file = files.open(draft, FileSystem::Mode::kWrite);
  Batch batch;
  batch.start(salt_of(path), 0);
  batch.add(payload);
  batch.write_to(*file);
  file->sync();
  files.rename(draft, path);
}

std::optional<Bytes> load_record(FileSystem& files, const Path& path) {
  try {
    const std::unique_ptr<File> file = files.open(path, FileSystem::Mode::kRead);
    return parse_record(file->read(0, file->size()), salt_of(path), 0);
  } catch (const std::system_error&) {
    return std::nullopt;
  }
}

}  // namespace halvard::store
