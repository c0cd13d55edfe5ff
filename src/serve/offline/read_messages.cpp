#include "serve/offline/read_messages.hpp"

#include <algorithm>

#include "storage/archive/marks.hpp"

namespace halvard::offline {

void digest(std::span<log::Entry> entries) {
  for (log::Entry& entry : entries) {
    // A copy, so that it does not keep the buffer that the bodies were read into.
    entry.head = Bytes::copy_of(entry.head.span());
    entry.state = encode(checksum(entry.state.span()));
    entry.block_ends.clear();
    entry.body = entry.body.empty() ? Bytes()
                                    : encode(BodyDigest{entry.offset, checksum(entry.body.span())});
  }
}

std::optional<Offset> marked_totals(store::FileSystem& files, const store::Path& archive,
                                    const std::string& instrument, RunId run) {
  const store::Path mark = archive::finish_mark(archive, instrument, run);
  if (std::ranges::count(files.list(mark.parent_path()), mark.filename().string()) == 0) return {};
  return store::load_value<Offset>(files, mark).value_or(Offset{});
}

}  // namespace halvard::offline
