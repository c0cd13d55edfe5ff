#include "storage/archive/origin.hpp"

#include <system_error>

#include "base/planted.hpp"
#include "storage/store/journal_file.hpp"

namespace halvard::archive {
namespace {

template <class Map>
Map take_range(Map& all, store::OffsetRange range) {
  const auto end = all.lower_bound(range.end);
  Map taken(std::move_iterator(all.lower_bound(range.begin)), std::move_iterator{end});
  all.erase(all.begin(), end);
  return taken;
}

}  // namespace

Leads Leads::take(store::OffsetRange range) {
  return {take_range(read, range), take_range(unread, range), directory};
}

std::optional<std::pair<Bytes, Origin>> find_body(const store::Path& path, const Bytes& bytes,
                                                  uint64_t start, const store::Whereabouts& where,
                                                  uint64_t hash) {
  if (where.end() - start > bytes.size()) return std::nullopt;
  const std::optional<Bytes> payload = store::unchecked_payload(
      bytes.slice(where.position - start, where.length), where.salt, where.position);
  const auto stored = payload ? decode<store::StoredEntry>(*payload) : std::nullopt;
  if (!stored || stored->entry.body.empty()) return std::nullopt;
  const Bytes& body = stored->entry.body;
  if (checksum(body.span()) != hash && !planted(Bug::kTakenOverUnread)) return std::nullopt;
  return std::pair(body,
                   Origin{path, static_cast<uint32_t>(start + (body.data() - bytes.data())), hash});
}

Origins origins_of(std::span<const log::Entry> entries, Leads leads, store::FileSystem& files) {
  for (const log::Entry& entry : entries) {
    const auto lead = leads.unread.find(entry.offset);
    if (lead == leads.unread.end() || entry.body.empty()) continue;
    const store::Whereabouts& where = lead->second;
    const store::Path path = leads.directory / store::file_of(where).name();
    try {
      const Bytes bytes =
          files.open(path, store::FileSystem::Mode::kRead)->read(where.position, where.length);
      if (auto found = find_body(path, bytes, where.position, where, checksum(entry.body.span()))) {
        leads.read[entry.offset] = std::move(found->second);
      }
    } catch (const std::system_error&) {
      // The archive writes that body itself.
      continue;
    }
  }
  return std::move(leads.read);
}

}  // namespace halvard::archive
