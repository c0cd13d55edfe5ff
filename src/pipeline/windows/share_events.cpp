#include "pipeline/windows/share_events.hpp"

namespace halvard {
namespace {

/// Less than this rides along with its messages more cheaply than it is read from a shelf.
constexpr size_t kLeastShelvedBytes = 2048;

struct ShareEvents {
  std::vector<PulseBlocks> blocks;
  NamedBlocks named;
  MSGPACK_DEFINE(blocks, named)
};

}  // namespace

Shelved wrap_events(Shelf* shelf, std::vector<PulseBlocks> blocks, NamedBlocks named) {
  if (blocks.empty()) return {};
  const Rope rope = encode_rope(ShareEvents{std::move(blocks), std::move(named)});
  size_t bytes = 0;
  for (const Bytes& part : rope) bytes += part.size();
  if (shelf != nullptr && bytes >= kLeastShelvedBytes) {
    if (const std::optional<ShelfPlace> place = shelf->put(rope)) return {.place = *place};
  }
  return {Bytes::join(rope)};
}

std::optional<std::vector<PulseBlocks>> unwrap_events(Shelf& shelf, const Shelved& events) {
  if (events.empty()) return std::vector<PulseBlocks>();
  const std::optional<Bytes> wrapped =
      events.bytes.empty() ? shelf.read({&events.place, 1}) : events.bytes;
  std::optional<ShareEvents> opened = wrapped ? decode<ShareEvents>(*wrapped) : std::nullopt;
  if (!opened) return std::nullopt;
  if (opened->named.empty()) return std::move(opened->blocks);
  std::vector<ShelfPlace> places;
  places.reserve(opened->named.size());
  for (const auto& [number, place] : opened->named) places.push_back(place);
  const std::optional<Bytes> copy = shelf.read(places);
  if (!copy) return std::nullopt;
  size_t at = 0;
  for (const auto& [number, place] : opened->named) {
    if (number >= opened->blocks.size()) return std::nullopt;
    opened->blocks[number].blocks = copy->slice(at, place.size);
    at += place.size;
  }
  return std::move(opened->blocks);
}

}  // namespace halvard
