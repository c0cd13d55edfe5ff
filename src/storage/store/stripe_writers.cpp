#include "storage/store/stripe_writers.hpp"

#include <algorithm>

#include "model/shares/stripe_names.hpp"

namespace halvard::store {
namespace {

/// A file is begun this soon after an archiver has asked, so a piece now and then gets none.
constexpr Duration kBegunWithin = 2s;
/// Once begun, files go on for this long, since an archiver gives way to a backlog.
constexpr Duration kKeptApartFor = 60s;
/// With its entries' heads, a file stays within the size of an archive's chunk.
constexpr uint64_t kMaxStripeFileBytes = uint64_t{60} << 20;
/// An entry of this size costs the archive about as much to write again as its own sync costs here.
/// At 8 KiB, inline batches would take a quarter fewer bytes and the log nodes half as many cores
/// again. See journal/where-the-logs-bytes-go.md.
constexpr size_t kLeastBytesApart = size_t{128} << 10;
/// The first stripes leave room for so many.
constexpr size_t kUsualWriters = 4;

}  // namespace

void StripeWriters::note_wanted(const std::string& stripe, uint64_t last_write, Instant now) {
  stripes_.try_emplace(stripe, Stripe{.last_shared = last_write}).first->second.wanted_at = now;
}

bool StripeWriters::goes_apart(const Stripe& stripe, const Write& write, uint64_t first_unfinished,
                               Instant now) {
  const bool wanted =
      stripe.wanted_at && now - *stripe.wanted_at < (stripe.writer ? kKeptApartFor : kBegunWithin);
  if (pieces::is_stripe(write.stored.segment.stream)) return wanted;
  // Entries finish in order, so a stream changes writers only while none of them is under way.
  if (stripe.under_way > 0) return true;
  return wanted && write.stored.entry.body.size() >= kLeastBytesApart &&
         stripe.last_shared < first_unfinished;
}

bool StripeWriters::take(Write& write, uint64_t first_unfinished, Instant now) {
  const auto found = stripes_.find(write.stored.segment.stream);
  if (found == stripes_.end()) return false;
  Stripe& stripe = found->second;
  if (!goes_apart(stripe, write, first_unfinished, now)) {
    stripe.last_shared = write.id;
    return false;
  }
  if (!stripe.writer) {
    stripe.writer = std::make_unique<JournalWriter>(upkeep_, true, finished_);
    ++writers_;
  }
  ++stripe.under_way;
  write.file.of_one_stripe = true;
  write.file_bytes = std::min(open_bytes_ / std::max(writers_, kUsualWriters), kMaxStripeFileBytes);
  stripe.writer->submit({&write, 1});
  return true;
}

void StripeWriters::note_finished(const Write& write) {
  const std::string& name = write.stored.segment.stream;
  Stripe& stripe = stripes_.at(name);
  --stripe.under_way;
  // The shared journal took its room in advance, so frames may go on there.
  if (write.status == WriteStatus::kFull && !pieces::is_stripe(name)) stripe.wanted_at.reset();
}

bool StripeWriters::is_resting(const std::string& stripe) const {
  const auto found = stripes_.find(stripe);
  return found != stripes_.end() && found->second.writer && found->second.under_way == 0;
}

void StripeWriters::close(const std::string& stripe) {
  stripes_.at(stripe).writer.reset();
  --writers_;
}

}  // namespace halvard::store
