#include "sdk/source/spool_format.hpp"

#include <bit>
#include <cstring>

#include "base/error.hpp"
#include "compute/events/blocks.hpp"
#include "formats/source_messages.hpp"

namespace halvard::source {
namespace {

constexpr std::string_view kFrameMark = "HSPL";

static_assert(std::endian::native == std::endian::little);
struct [[gnu::packed]] FrameHead {
  std::array<char, 4> mark{'H', 'S', 'P', 'L'};
  uint32_t version = kSpoolVersion;
  uint32_t length = 0;
  uint64_t sum = 0;
};

std::optional<FrameHead> head_at(const Bytes& bytes, size_t start) {
  if (bytes.size() - start < sizeof(FrameHead)) return std::nullopt;
  if (!bytes.text().substr(start).starts_with(kFrameMark)) return std::nullopt;
  FrameHead head;
  std::memcpy(&head, bytes.data() + start, sizeof head);
  return head;
}

std::optional<Bytes> content_at(const Bytes& bytes, size_t start, uint64_t seed) {
  const std::optional<FrameHead> head = head_at(bytes, start);
  if (!head || head->version != kSpoolVersion) return std::nullopt;
  if (head->length > bytes.size() - start - sizeof(FrameHead)) return std::nullopt;
  Bytes content = bytes.slice(start + sizeof(FrameHead), head->length);
  if (checksum(content.span(), seed) != head->sum) return std::nullopt;
  return content;
}

template <typename Content>
std::vector<Content> read_frames(const Bytes& bytes, uint64_t spool, bool& is_damaged) {
  std::vector<Content> records;
  for (size_t start = 0; start < bytes.size();) {
    if (const std::optional<Bytes> content = content_at(bytes, start, spool)) {
      std::optional<Content> record = decode<Content>(*content);
      is_damaged = is_damaged || !record;
      if (record) records.push_back(std::move(*record));
      start += sizeof(FrameHead) + content->size();
    } else {
      is_damaged = true;
      start = bytes.text().find(kFrameMark, start + 1);
    }
  }
  return records;
}

}  // namespace

uint64_t SpoolRecord::events() const {
  return events::index_blocks(batch.blocks.span()).value_or(events::BlockIndex{}).events;
}

Rope spool_frame(Bytes content, uint64_t seed) {
  const FrameHead head{.length = static_cast<uint32_t>(content.size()),
                       .sum = checksum(content.span(), seed)};
  return {Bytes::copy_of(std::bit_cast<std::array<uint8_t, sizeof head>>(head)),
          std::move(content)};
}

std::vector<SpoolRecord> read_spool_records(const Bytes& bytes, uint64_t spool) {
  bool is_damaged = false;
  return read_frames<SpoolRecord>(bytes, spool, is_damaged);
}

std::vector<AsideRecord> read_aside_records(const Bytes& bytes, uint64_t spool, bool& is_damaged) {
  return read_frames<AsideRecord>(bytes, spool, is_damaged);
}

std::optional<AsideNumbering> read_aside_numbering(const Bytes& bytes, uint64_t spool) {
  return decode<AsideNumbering>(content_at(bytes, 0, spool).value_or(Bytes()));
}

SpoolIdentity read_spool_identity(const Bytes& bytes) {
  if (const auto head = head_at(bytes, 0); head && head->version != kSpoolVersion) {
    throw Error("it has format {}, and this program reads format {}", uint32_t{head->version},
                kSpoolVersion);
  }
  std::optional<SpoolIdentity> identity =
      decode<SpoolIdentity>(content_at(bytes, 0, 0).value_or(Bytes()));
  if (!identity) throw Error("its file 'identity' is damaged");
  return *identity;
}

Bytes write_spool_cursor(const SpoolCursor& cursor) {
  return Bytes::join(Rope{Bytes::copy_of(kSpoolCursorMark), encode(cursor)});
}

std::optional<SpoolCursor> read_spool_cursor(const Bytes& bytes) {
  if (!bytes.text().starts_with(kSpoolCursorMark)) return std::nullopt;
  return decode<SpoolCursor>(
      bytes.slice(kSpoolCursorMark.size(), bytes.size() - kSpoolCursorMark.size()));
}

}  // namespace halvard::source
