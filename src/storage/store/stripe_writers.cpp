#include "storage/store/stripe_writers.hpp"

#include <algorithm>

namespace halvard::store {
namespace {

/// A file is begun this soon after an archiver has asked, so a piece now and then gets none.
constexpr Duration kBegunWithin = 2s;
/// Once begun, files go on for this long, since an archiver gives way to a backlog.
constexpr Duration kKeptApartFor = 60s;
/// With its entries' heads, a file stays within the size of an archive's chunk.
constexpr uint64_t kMaxStripeFileBytes = uint64_t{60} << 20;
/// The first stripes leave room for so many.
constexpr size_t kUsualWriters = 4;

}  // namespace

bool StripeWriters::is_wanted(const std::string& stripe, Instant now) const {
  const auto found = stripes_.find(stripe);
  return found != stripes_.end() &&
         now - found->second.wanted_at < (found->second.writer ? kKeptApartFor : kBegunWithin);
}

void StripeWriters::submit(Write write) {
  Stripe& stripe = stripes_.at(write.stored.segment.stream);
  if (!stripe.writer) {
    stripe.writer = std::make_unique<JournalWriter>(upkeep_, true, finished_);
    ++writers_;
  }
  ++stripe.under_way;
  write.file.of_one_stripe = true;
  write.file_bytes = std::min(open_bytes_ / std::max(writers_, kUsualWriters), kMaxStripeFileBytes);
  stripe.writer->submit({&write, 1});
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
