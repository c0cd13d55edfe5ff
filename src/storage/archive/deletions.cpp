#include "storage/archive/deletions.hpp"

#include <algorithm>
#include <ranges>

#include "formats/expired_bins.hpp"
#include "formats/frame_commit.hpp"
#include "formats/source_record.hpp"
#include "model/shares/stripe_names.hpp"
#include "storage/archive/deletion_summary.hpp"
#include "storage/archive/marks.hpp"

namespace halvard::archive {
namespace {

constexpr const char* kDeletionsFile = "deletions";
/// Orders are not joined across a multiple of this, which is 5 hours at 60 Hz, so that a walk does
/// not grow with the archive's age.
constexpr uint64_t kJoinedPulses = uint64_t{1} << 20;

/// At least half as many are kept.
constexpr size_t kMaxLateBatches = 4096;

/// The first release's, without the fields that followed these.
struct ReleasedDeletion {
  Deletion order;
  MSGPACK_DEFINE(order.run, order.begin, order.end, order.by)
};

/// No other history has the same, since a head says when the entry was taken.
uint64_t fingerprint(std::string_view stream, const log::Entry& entry) {
  const uint64_t place = checksum(Bytes::copy_of(stream).span(), entry.offset.value);
  return checksum(entry.head.span(), place);
}

bool spares(const Deletion& order, std::string_view stream, Offset entry, const Record& record) {
  if (record.gaps.late == 0) return false;
  if (!order.late) return order.run != kNoRun && record.gaps_at >= order.given_at;
  if (record.pulse < order.late->from) return false;
  const auto reach = order.late->reach.find(stream);
  return reach == order.late->reach.end() || !reach->second.covers(entry, record.gaps_at);
}

/// The first of those that were given earliest. Null unless there are more than are kept.
const Deletion* next_to_fold(const std::vector<Deletion>& all) {
  auto plain = all | std::views::filter(is_foldable);
  if (std::cmp_less_equal(std::ranges::distance(plain), kOrdersKept)) return nullptr;
  return &*std::ranges::min_element(plain, {}, &Deletion::given_at);
}

/// The parts of a summary that no summary among `all` has yet.
std::vector<Deletion> news_in(const Deletion& summary, const std::vector<Deletion>& all) {
  std::vector<Deletion> parts = unfolded(summary);
  for (const Deletion& known : all) {
    if (!known.summary || known.only != summary.only) continue;
    for (Deletion& part : parts) {
      if (part.takes_bins()) part.entries.begin = log::run_end({known.entries}, part.entries.begin);
    }
    const PulseRanges& pulses = known.summary->pulses;
    std::erase_if(parts, [&](const Deletion& part) {
      const auto range = std::ranges::upper_bound(pulses, part.begin, {}, &PulseRange::end);
      return range != pulses.end() && range->begin <= part.begin && part.end <= range->end;
    });
  }
  return parts;
}

}  // namespace

bool Deletion::applies_to(std::string_view name) const {
  return only.empty() || only == (pieces::is_stripe(name) ? pieces::listing_stream(name) : name);
}

bool Deletions::add(const Deletion& deletion) {
  if (deletion.summary) {
    const std::vector<Deletion> parts = news_in(deletion, all);
    if (!fold(deletion, all)) return false;
    std::ranges::copy(parts, std::back_inserter(pending));
    return true;
  }
  const auto place = std::ranges::lower_bound(all, deletion.key(), {}, &Deletion::key);
  if (place != all.end() && place->key() == deletion.key()) {
    return std::exchange(place->given_at, std::max(place->given_at, deletion.given_at)) <
           deletion.given_at;
  }
  all.insert(place, deletion);
  bool is_new = true;
  while (const Deletion* const next = next_to_fold(all)) {
    const Deletion old = *next;
    all.erase(all.begin() + (next - all.data()));
    // One that was folded before comes again from a partner that is behind.
    if (!fold(old, all) && old.key() == deletion.key()) is_new = false;
  }
  if (is_new) pending.push_back(deletion);
  return is_new;
}

uint64_t Deletions::digest() const {
  uint64_t sum = 0;
  for (Deletion one : all) {
    if (!one.summary) {
      one.by.clear();
      one.writer_from = {};
    }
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

PulseRange Deletions::stretch_around(const Deletion& order, std::string_view stream) const {
  const Pulse first{order.begin.value / kJoinedPulses * kJoinedPulses};
  const Pulse last{order.end.value | (kJoinedPulses - 1)};
  PulseRanges deleted{{order.begin, order.end}};
  const auto join = [&](PulseRange pulses) {
    if (first < pulses.end && pulses.begin < last)
      add_range(deleted, {std::max(first, pulses.begin), std::min(last, pulses.end)});
  };
  for (const Deletion& one : all) {
    if (one.end <= first || !one.applies_to(stream)) continue;
    join({one.begin, one.end});
    if (one.summary) std::ranges::for_each(one.summary->pulses, join);
  }
  return *std::ranges::upper_bound(deleted, order.begin, {}, &PulseRange::end);
}

bool Deletions::covers(std::string_view stream, const log::Entry& entry) const {
  if (entry.body.empty() || (all.empty() && late_batches.empty())) return false;
  const std::optional<Record> record = decode<Record>(entry.head);
  if (!record) return false;
  if (record->gaps.late > 0 && std::ranges::count(late_batches, fingerprint(stream, entry)) > 0)
    return true;
  const auto takes_it = [&](const Deletion& one) {
    return one.covers(record->pulse) && one.applies_to(stream) &&
           !spares(one, stream, entry.offset, *record);
  };
  // An order may be folded before it has been carried out, and then only it has its late events.
  return std::any_of(std::ranges::upper_bound(all, record->pulse, {}, &Deletion::end), all.end(),
                     takes_it) ||
         (record->gaps.late > 0 && std::ranges::any_of(pending, takes_it));
}

bool Deletions::claim(std::string_view stream, const log::Entry& entry) {
  // One that came without its events is known by its head alone, which may be about to go.
  if (!entry.body.empty() && !covers(stream, entry)) return false;
  if (decode<Record>(entry.head).value_or(Record()).gaps.late == 0) return true;
  const uint64_t batch = fingerprint(stream, entry);
  if (std::ranges::count(late_batches, batch) > 0) return true;
  if (late_batches.size() >= kMaxLateBatches)
    late_batches.erase(late_batches.begin(), late_batches.end() - kMaxLateBatches / 2);
  late_batches.push_back(batch);
  return true;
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
  if (auto saved = store::load_value<Deletions>(files, directory / kDeletionsFile)) {
    if (next_to_fold(saved->all) == nullptr) return *saved;
    // 14da856 kept every order as it was given.
    Deletions folded;
    for (const Deletion& one : saved->all) {
      folded.add(one);
      folded.pending.clear();
    }
    saved->all = std::move(folded.all);
    return *saved;
  }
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
