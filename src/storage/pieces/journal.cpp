#include "storage/pieces/journal.hpp"

#include <algorithm>
#include <ranges>

#include "base/planted.hpp"
#include "compute/events/blocks.hpp"
#include "formats/batch.hpp"
#include "model/shares/stripe_names.hpp"
#include "storage/log/ranges.hpp"
#include "storage/pieces/sender.hpp"

namespace halvard::pieces {
namespace {

/// Pieces are refused while this much waits for the disk.
constexpr size_t kMaxUnsyncedPieceBytes = size_t{256} << 20;
/// However small a piece is, it counts as this much.
constexpr size_t kLeastWeight = 4096;
/// Unsettled pieces take at most one part in so many of the log: one instrument's, and all. Nothing
/// bounds how long they stay, and settling them may need room for an inline batch first.
constexpr uint64_t kPartsForOne = 4;
constexpr uint64_t kPartsForAll = 2;
/// A log counts as at least this large.
constexpr uint64_t kLeastLogBytes = uint64_t{8} << 20;

}  // namespace

std::optional<log::Entry> entry_of(const Label& label, Bytes blocks) {
  if (blocks.size() > kMaxBatchBytes || label.name.mark.life == 0 || label.name.mark.ends_life())
    return std::nullopt;
  // This goes first, since it streams the bytes into this core's cache. Going from one block's
  // header to the next would wait for each in turn, if a link thread has received them.
  if (checksum(blocks.span()) != label.name.hash) return std::nullopt;
  std::optional<events::BlockIndex> index = events::index_blocks(blocks.span());
  if (!index || index->ends.size() != label.blocks || index->events != label.events)
    return std::nullopt;
  return log::Entry{.offset = {label.name.mark.sequence},
                    .head = encode(label),
                    .body = std::move(blocks),
                    .block_ends = std::move(index->ends)};
}

store::SegmentId segment_of(const Name& name) {
  return {stripe_stream(name.stream, name.stripe), Epoch{name.mark.life}};
}

bool is_piece(const log::Entry& entry, const Name& name) {
  const std::optional<Label> label = decode<Label>(entry.head);
  return label && (label->name == name || planted(Bug::kPieceByNumber));
}

Journal::Journal(store::Store& store) : store_(store) {
  for (const store::SegmentId& segment : store.segments()) {
    const std::vector<store::OffsetRange> held = store.held(segment);
    if (!is_stripe(segment.stream) || held.empty()) continue;
    stripes_[segment.stream][segment.epoch.value] = {held.back().end, held.back().end};
  }
}

const Journal::Unsettled* Journal::find(const Name& name) const {
  const auto stream = streams_.find(name.stream);
  if (stream == streams_.end()) return nullptr;
  const auto piece = stream->second.pieces.find({name.mark, name.stripe});
  return piece == stream->second.pieces.end() ? nullptr : &piece->second;
}

Journal::Life& Journal::note(const Name& name) {
  Life& life = stripes_[stripe_stream(name.stream, name.stripe)][name.mark.life];
  life.end = std::max(life.end, Offset{name.mark.sequence + 1});
  return life;
}

bool Journal::has_its_share(const std::string& stream) const {
  const std::string instrument = stream.substr(0, stream.find('/') + 1);
  uint64_t own = 0;
  uint64_t all = 0;
  for (const auto& [name, one] : streams_) {
    all += one.bytes;
    if (name.starts_with(instrument)) own += one.bytes;
  }
  const uint64_t size = std::max(store_.used_bytes() + store_.free_bytes(), kLeastLogBytes);
  return own >= size / kPartsForOne || all >= size / kPartsForAll;
}

void Journal::put(const Label& label, log::Entry entry, const Saved& saved) {
  const Name& name = label.name;
  if (const Unsettled* known = find(name)) {
    note(name).last_put = ++puts_;
    if (known->label != label || !known->entry) saved(known->label == label);
    return;
  }
  Stream& stream = streams_[name.stream];
  if (name.mark <= stream.settled || stream.bytes >= Sender::kMaxUnsettledBytes ||
      has_its_share(name.stream) || store_.space() != store::Space::kPlenty ||
      store_.unsynced_bytes() >= kMaxUnsyncedPieceBytes) {
    return saved(false);
  }
  const size_t bytes = std::max(entry.body.size(), kLeastWeight);
  stream.bytes += bytes;
  stream.pieces[{name.mark, name.stripe}] = {label, bytes, std::move(entry)};

  const Offset offset{name.mark.sequence};
  Life& life = note(name);
  life.last_put = ++puts_;
  if (life.found_end <= offset) return write(name, saved);
  // An earlier process may have given a receipt for other events under this number.
  std::erase_if(comparing_, [](const Pending& read) { return !read.waiting(); });
  comparing_.push_back(
      store_.read(segment_of(name), offset, 1, [this, name, saved](std::vector<log::Entry> old) {
        old.empty() ? write(name, saved) : finish(name, is_piece(old.front(), name), saved);
      }));
}

void Journal::keep(const Label& label, log::Entry entry, const Saved& saved) {
  const Name& name = label.name;
  // What it has under that number may be other events, for which it has given a receipt.
  if (find(name) != nullptr || log::contains(store_.held(segment_of(name)), entry.offset) ||
      store_.space() != store::Space::kPlenty) {
    return saved(false);
  }
  if (name.mark > streams_[name.stream].settled) return put(label, std::move(entry), saved);
  bytes_stored_ += entry.body.size();
  store_.append(segment_of(name), std::move(entry),
                [this, alive = std::weak_ptr(life_), name, saved](store::WriteStatus status) {
                  if (!alive.expired()) finish(name, status == store::WriteStatus::kSynced, saved);
                });
}

void Journal::write(const Name& name, Saved saved) {
  const Unsettled* piece = find(name);
  if (piece == nullptr) return saved(false);
  bytes_stored_ += piece->entry->body.size();
  if (planted(Bug::kReceiptBeforeSync)) saved(true);
  store_.append(segment_of(name), *piece->entry,
                [this, alive = std::weak_ptr(life_), name,
                 saved = std::move(saved)](store::WriteStatus status) {
                  if (!alive.expired()) finish(name, status == store::WriteStatus::kSynced, saved);
                });
}

void Journal::finish(const Name& name, bool synced, const Saved& saved) {
  // It may have been released while it was being written.
  note(name);
  Stream& stream = streams_[name.stream];
  if (const auto piece = stream.pieces.find({name.mark, name.stripe});
      piece != stream.pieces.end()) {
    piece->second.entry.reset();
    if (!synced) stream.bytes -= stream.pieces.extract(piece).mapped().bytes;
  }
  saved(synced);
}

Pending Journal::read(const Name& name, bool to_archive,
                      std::function<void(const log::Entry*)> done) {
  if (const Unsettled* piece = find(name);
      piece != nullptr && piece->entry && is_piece(*piece->entry, name)) {
    done(&*piece->entry);
    return {};
  }
  const auto read = to_archive ? &store::Store::read_to_archive : &store::Store::read;
  return (store_.*read)(segment_of(name), Offset{name.mark.sequence}, 1,
                        [name, done = std::move(done)](std::vector<log::Entry> entries) {
                          const bool held = !entries.empty() && is_piece(entries.front(), name);
                          done(held ? &entries.front() : nullptr);
                        });
}

std::vector<Label> Journal::unsettled(const std::string& stream, Mark first) const {
  std::vector<Label> labels;
  const auto found = streams_.find(stream);
  if (found == streams_.end()) return labels;
  for (const auto& [key, piece] : found->second.pieces) {
    if (key.first >= first && key.first.life == first.life && !piece.entry) {
      labels.push_back(piece.label);
    }
  }
  return labels;
}

void Journal::settle(const std::string& stream, Mark through) {
  Stream& found = streams_[stream];
  found.settled = std::max(found.settled, through);
  while (!found.pieces.empty() && found.pieces.begin()->first.first <= found.settled) {
    found.bytes -= found.pieces.extract(found.pieces.begin()).mapped().bytes;
  }
}

void Journal::release(const std::string& stripe, Mark through) {
  const auto found = stripes_.find(stripe);
  if (found == stripes_.end()) return;
  std::erase_if(found->second, [&](const auto& item) {
    const auto& [life, held] = item;
    if (life > through.life) return false;
    const bool whole = life < through.life || through.sequence >= held.end.value - 1;
    store_.trim({stripe, Epoch{life}}, whole ? Offset::max() : Offset{through.sequence + 1});
    return whole;
  });
  if (found->second.empty()) stripes_.erase(found);
}

void Journal::drop_lives_after(const std::string& stripe, uint64_t life, uint64_t puts) {
  const auto found = stripes_.find(stripe);
  if (found == stripes_.end()) return;
  std::erase_if(found->second, [&](const auto& item) {
    if (item.first <= life || item.second.last_put > puts) return false;
    store_.trim({stripe, Epoch{item.first}}, Offset::max());
    return true;
  });
  Stream& stream = streams_[std::string(listing_stream(stripe))];
  std::erase_if(stream.pieces, [&, number = stripe_of(stripe)](const auto& item) {
    const Name& name = item.second.label.name;
    const bool dropped =
        name.stripe == number && name.mark.life > life && !found->second.contains(name.mark.life);
    if (dropped) stream.bytes -= item.second.bytes;
    return dropped;
  });
  if (found->second.empty()) stripes_.erase(found);
}

uint64_t Journal::newest_life(const std::string& stripe) const {
  const auto found = stripes_.find(stripe);
  return found == stripes_.end() ? 0 : found->second.rbegin()->first;
}

std::vector<std::string> Journal::stripes() const {
  const auto names = stripes_ | std::views::keys;
  return {names.begin(), names.end()};
}

}  // namespace halvard::pieces
