#include "storage/pieces/shelving.hpp"

#include <cstring>

namespace halvard::pieces {
namespace {

/// What is posted under a piece's key.
struct ShelfNote {
  Name name;
  ShelfPlace blocks;
  /// As they lie in memory, since a reader wants only a few.
  Bytes block_ends;
  MSGPACK_DEFINE(name, blocks, block_ends)

  size_t block_count() const { return block_ends.size() / sizeof(uint32_t); }
  uint32_t start_of(uint32_t block) const {
    uint32_t start = 0;
    if (block > 0)
      std::memcpy(&start, block_ends.data() + (block - 1) * sizeof start, sizeof start);
    return start;
  }
};

uint64_t shelf_key(const Name& name) {
  const std::array<uint64_t, 4> numbers{name.mark.life, name.mark.sequence, name.stripe, name.hash};
  const uint64_t seed = checksum({reinterpret_cast<const uint8_t*>(&numbers), sizeof numbers});
  return checksum({reinterpret_cast<const uint8_t*>(name.stream.data()), name.stream.size()}, seed);
}

}  // namespace

void shelve(Shelf& shelf, const Name& name, const Bytes& blocks,
            std::span<const uint32_t> block_ends) {
  const std::optional<ShelfPlace> place = shelf.put({&blocks, 1});
  if (!place) return;
  const Bytes ends = Bytes::copy_of(
      {reinterpret_cast<const uint8_t*>(block_ends.data()), block_ends.size_bytes()});
  if (const auto note = shelf.put(encode_rope(ShelfNote{name, *place, ends}))) {
    shelf.post(shelf_key(name), *note);
  }
}

std::optional<std::vector<ShelfPlace>> find_shelved(Shelf& shelf, const std::string& keeper,
                                                    const Name& name,
                                                    std::span<const BlockRange> ranges) {
  const std::optional<ShelfPlace> posted = shelf.find(keeper, shelf_key(name));
  const std::optional<Bytes> bytes = posted ? shelf.read({&*posted, 1}) : std::nullopt;
  const std::optional<ShelfNote> note = bytes ? decode<ShelfNote>(*bytes) : std::nullopt;
  if (!note || note->name != name) return std::nullopt;
  std::vector<ShelfPlace> places;
  places.reserve(ranges.size());
  for (const BlockRange& range : ranges) {
    if (range.begin > range.end || range.end > note->block_count()) return std::nullopt;
    const uint32_t start = note->start_of(range.begin);
    places.push_back(note->blocks.slice(start, note->start_of(range.end) - start));
  }
  return places;
}

}  // namespace halvard::pieces
