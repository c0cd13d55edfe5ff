#include "storage/archive/waymarks.hpp"

#include <ranges>

#include "formats/source_record.hpp"
#include "model/shares/stripe_names.hpp"

namespace halvard::archive {
namespace {

/// Those of about a thousand starts, or of a year's terms. The oldest go first.
constexpr size_t kMaxMarks = 16384;
/// A start's marks end this far from its first.
constexpr uint64_t kMarkedEntries = uint64_t{1} << 14;

std::string blob_of(const Stream& stream) {
  return stream.name + "/waymarks";
}

Waymarks::Marks marks_in(const std::optional<blobs::Blob>& blob) {
  return blob ? decode<Waymarks::Marks>(blob->data).value_or(Waymarks::Marks()) : Waymarks::Marks();
}

}  // namespace

// Each archiver encodes a piece's head itself, and releases differ in how.
uint64_t mark_of(const std::string& stream, const log::Entry& entry) {
  const std::optional<Record> record =
      pieces::is_stripe(stream) ? decode<Record>(entry.head) : std::nullopt;
  if (!record || record->listing.pieces.empty())
    return checksum(entry.head.span(), checksum(entry.state.span()));
  const pieces::Listing& listing = record->listing;
  const std::string batch =
      fmt::format("{} {} {}", record->received_ns, listing.mark.life, listing.mark.sequence);
  return checksum(Bytes::copy_of(batch).span(), listing.pieces.front().hash);
}

// Stripes are too many to be marked at each start.
bool Waymarks::may_mark(const log::Ranges& entries) const {
  return pieces::is_stripe(stream_.name) ? stream_.partners.terms().has_edge(entries)
                                         : !entries.empty();
}

void Waymarks::note(const log::Entry& entry) {
  if (entry.deleted > 0) return;
  if (entry.offset >= next_ && !pieces::is_stripe(stream_.name)) {
    first_ = first_.value_or(entry.offset);
    const uint64_t distance = entry.offset - *first_;
    next_ = distance < kMarkedEntries ? entry.offset + distance + 1 : Offset::max();
  } else if (!stream_.partners.terms().has_edge({{entry.offset, entry.end()}})) {
    return;
  }
  own_[entry.offset] = mark_of(stream_.name, entry);
  if (own_.size() > kMaxMarks) own_.erase(own_.begin());
  unsaved_ = true;
}

// The other keeper may overwrite a version with its own, which has marks for the same start.
void Waymarks::save() {
  if (saving_.waiting() || !std::exchange(unsaved_, false)) return;
  blobs::Client& blobs = stream_.context.blobs;
  saving_ = blobs.get(blob_of(stream_), UINT64_MAX, [this, &blobs](const auto& blob) {
    Marks all = own_;
    all.merge(marks_in(blob));
    while (all.size() > kMaxMarks) all.erase(all.begin());
    saving_ = blobs.put(blob_of(stream_), {blob ? blob->version + 1 : 1, encode(all)},
                        [this](bool saved) { unsaved_ = unsaved_ || !saved; });
  });
}

void Waymarks::compare(OffsetRange offsets, Pending& handle,
                       std::function<void(const Findings&)> done) {
  Context& context = stream_.context;
  const auto on_blob = [&, this, offsets, done](const std::optional<blobs::Blob>& blob) {
    const auto found = std::make_shared<Findings>();
    handle = context.env.offload(
        [directory = context.directory, &files = stream_.files, stream = stream_.name, offsets,
         marks = marks_in(blob), found] {
          for (const auto& [offset, mark] : marks | std::views::reverse) {
            if (offset < offsets.begin || offset >= offsets.end) continue;
            const std::vector<log::Entry> own = files.read(offset, 1);
            if (own.empty() || own.front().deleted > 0) continue;
            if (mark_of(stream, own.front()) == mark) {
              found->known = offset;
              return;
            }
            found->stranger = own.front();
          }
        },
        [done, found] { done(*found); });
  };
  handle = context.blobs.get(blob_of(stream_), UINT64_MAX, on_blob);
}

}  // namespace halvard::archive
