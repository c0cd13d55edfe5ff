#include "storage/archive/waymarks.hpp"

#include <ranges>

#include "model/shares/stripe_names.hpp"

namespace halvard::archive {
namespace {

/// Those of about a thousand starts. The oldest go first.
constexpr size_t kMaxMarks = 16384;
/// A start's marks end this far from its first.
constexpr uint64_t kMarkedEntries = uint64_t{1} << 14;

std::string blob_of(const Stream& stream) {
  return stream.name + "/waymarks";
}

uint64_t mark_of(const log::Entry& entry) {
  return checksum(entry.head.span(), checksum(entry.state.span()));
}

Waymarks::Marks marks_in(const std::optional<blobs::Blob>& blob) {
  return blob ? decode<Waymarks::Marks>(blob->data).value_or(Waymarks::Marks()) : Waymarks::Marks();
}

}  // namespace

// Pieces need none, since each is read by its checksum.
void Waymarks::note(const log::Entry& entry) {
  if (entry.offset < next_ || entry.deleted > 0 || pieces::is_stripe(stream_.name)) return;
  own_[entry.offset] = mark_of(entry);
  const uint64_t distance = entry.offset - own_.begin()->first;
  next_ = distance < kMarkedEntries ? entry.offset + distance + 1 : Offset::max();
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

void Waymarks::find_stranger(Pending& handle, std::function<void(std::optional<log::Entry>)> done) {
  Context& context = stream_.context;
  handle = context.blobs.get(blob_of(stream_), UINT64_MAX, [&, this, done](const auto& blob) {
    const auto found = std::make_shared<std::optional<log::Entry>>();
    handle = context.env.offload(
        [directory = context.directory, &files = stream_.files, marks = marks_in(blob), found] {
          for (const auto& [offset, mark] : marks | std::views::reverse) {
            const std::vector<log::Entry> own = files.read(offset, 1);
            if (own.empty() || own.front().deleted > 0) continue;
            if (mark_of(own.front()) == mark) return;
            *found = own.front();
          }
        },
        [done, found] { done(std::move(*found)); });
  });
}

}  // namespace halvard::archive
