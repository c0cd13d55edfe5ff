// Linked into the program, this makes a stand-in for the next release, which has one more format
// level. At that level, streams' chains have a mark before them, both where they are stored (etcd
// and the log nodes' disks) and in the message that tells log nodes of them. The real program can
// decode neither. The linker's `--wrap` puts these functions between the real ones and their
// callers.

#include "base/levels.hpp"
#include "platform/framing.hpp"
#include "storage/log/messages.hpp"

using halvard::Bytes;
using halvard::Levels;
using halvard::Packet;
using halvard::log::View;
using halvard::shell::Outbox;
using Convert = std::function<void(const msgpack::object&)>;

#define WRAP(symbol, result, name, ...)                    \
  result real_##name(__VA_ARGS__) asm("__real_" symbol); \
  result next_##name(__VA_ARGS__) asm("__wrap_" symbol)

WRAP(LEVELS_SYMBOL, Levels, levels);
WRAP(UNPACK_SYMBOL, bool, unpack, const Bytes& bytes, const Convert& convert);
WRAP(STORE_VIEW_SYMBOL, Bytes, store_view, const View& view);
WRAP(PUSH_SYMBOL, size_t, push, Outbox* outbox, Packet packet);

namespace {

/// No MessagePack value begins with this byte.
constexpr std::string_view kMark = "\xc1next level";

bool writes_next_level() {
  return halvard::known_level() > real_levels().newest;
}

}  // namespace

Levels next_levels() {
  return {real_levels().newest, static_cast<halvard::Level>(real_levels().newest + 1)};
}

bool next_unpack(const Bytes& bytes, const Convert& convert) {
  if (!bytes.text().starts_with(kMark)) return real_unpack(bytes, convert);
  return real_unpack(bytes.slice(kMark.size(), bytes.size() - kMark.size()), convert);
}

Bytes next_store_view(const View& view) {
  const Bytes plain = real_store_view(view);
  return writes_next_level() ? Bytes::join(std::array{Bytes::copy_of(kMark), plain}) : plain;
}

size_t next_push(Outbox* outbox, Packet packet) {
  if (packet.type == halvard::log::Learn::kType && writes_next_level())
    packet.body.insert(packet.body.begin(), Bytes::copy_of(kMark));
  return real_push(outbox, std::move(packet));
}
