#include "storage/archive/deletions.hpp"

#include <algorithm>

#include "formats/expired_bins.hpp"
#include "formats/frame_commit.hpp"
#include "formats/source_record.hpp"
#include "model/shares/stripe_names.hpp"
#include "storage/archive/marks.hpp"

namespace halvard::archive {
namespace {

constexpr const char* kDeletionsFile = "deletions";

/// The first release's, without the fields that followed these.
struct ReleasedDeletion {
  Deletion order;
  MSGPACK_DEFINE(order.run, order.begin, order.end, order.by)
};

bool spares(const Deletion& order, std::string_view stream, Offset entry, const Record& record) {
  if (!order.late || record.gaps.late == 0 || record.pulse < order.late->from) return false;
  const auto reach = order.late->reach.find(stream);
  return reach == order.late->reach.end() || !reach->second.covers(entry, record.gaps_at);
}

}  // namespace

bool Deletion::applies_to(std::string_view name) const {
  return only.empty() || only == (pieces::is_stripe(name) ? pieces::listing_stream(name) : name);
}

bool Deletions::add(const Deletion& deletion) {
  const auto place = std::ranges::lower_bound(all, deletion.key(), {}, &Deletion::key);
  if (place != all.end() && place->key() == deletion.key()) return false;
  all.insert(place, deletion);
  pending.push_back(deletion);
  return true;
}

uint64_t Deletions::digest() const {
  uint64_t sum = 0;
  for (Deletion one : all) {
    one.by.clear();
    one.landmark.reset();
    one.listing.reset();
    sum = checksum(encode(one).span(), sum);
  }
  return sum;
}

log::Ranges Deletions::written_off(const std::string& stream) const {
  log::Ranges entries;
  for (const Deletion& one : all) {
    if (one.stream == stream) entries = log::in_either(entries, {one.entries});
  }
  return entries;
}

bool Deletions::covers(std::string_view stream, const log::Entry& entry) const {
  if (all.empty() || entry.body.empty()) return false;
  const std::optional<Record> record = decode<Record>(entry.head);
  if (!record) return false;
  return std::any_of(std::ranges::upper_bound(all, record->pulse, {}, &Deletion::end), all.end(),
                     [&](const Deletion& one) {
                       return one.begin <= record->pulse && one.applies_to(stream) &&
                              !spares(one, stream, entry.offset, *record);
                     });
}

bool Deletions::strip(std::string_view stream, log::Entry& entry) const {
  if (!covers(stream, entry)) return false;
  entry.body = {};
  entry.block_ends.clear();
  return true;
}

bool Deletions::strip_bins(std::string_view stream, log::Entry& entry) const {
  const auto takes_it = [&](const Deletion& one) {
    return one.takes_bins() && one.entries.begin <= entry.offset &&
           entry.offset < one.entries.end && one.only == stream;
  };
  // Those that cover no pulses come first.
  const auto end = std::ranges::upper_bound(all, Pulse{}, {}, &Deletion::end);
  if (entry.body.size() <= kExpiredBins.size() || std::none_of(all.begin(), end, takes_it))
    return false;
  const std::optional<Commit> commit = decode<Commit>(entry.head);
  if (!commit || !commit->frame || commit->finished || commit->backfilled) return false;
  entry.body = Bytes::copy_of(kExpiredBins);
  entry.block_ends.clear();
  return true;
}

Deletions load_deletions(FileSystem& files, const Path& archive, const std::string& instrument) {
  const Path directory = marks_directory(archive, instrument);
  if (auto saved = store::load_value<Deletions>(files, directory / kDeletionsFile)) return *saved;
  // The first release wrote a file for each, and left holes where the chunks had been.
  Deletions deletions;
  for (const std::string& name : files.list(directory)) {
    if (!name.ends_with(".deleted")) continue;
    if (const auto one = store::load_value<ReleasedDeletion>(files, directory / name)) {
      deletions.add(one->order);
    }
  }
  return deletions;
}

void save_deletions(FileSystem& files, const Path& archive, const std::string& instrument,
                    const Deletions& deletions) {
  save_mark(files, marks_directory(archive, instrument) / kDeletionsFile, encode_rope(deletions));
}

}  // namespace halvard::archive
