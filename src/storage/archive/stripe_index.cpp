#include "storage/archive/stripe_index.hpp"

#include "storage/log/record_reader.hpp"

namespace halvard::archive {

StripeIndex::StripeIndex(log::Client& log, std::string stream, uint32_t stripe,
                         std::function<void()> on_piece)
    : log_(log), stream_(std::move(stream)), stripe_(stripe), on_piece_(std::move(on_piece)) {}

void StripeIndex::start(Offset records) {
  if (reader_) return;
  records_ = records;
  read_from(records - std::min<uint64_t>(records.value, 1));
  if (records > Offset{}) return;
  ready_ = true;
  raise({pieces::Mark::end_of(0), {}, pieces::Mark::end_of(0)});
}

void StripeIndex::read_from(Offset offset) {
  read_.reset();
  next_ = offset;
  const auto on_gone = [this](const std::string& /*sentence*/) {
    lost_before_ = std::max(lost_before_, next_ + 1);
    search_on();
  };
  reader_ = read_records(
      log_,
      {.stream = stream_, .from = offset, .lazy = true, .on_gone = on_gone, .background = true},
      [this](Offset at, const Record& record, const auto& /*parts*/) { take(at, record); });
}

// It steps back twice as far each time, and so reads at most twice what it needs.
void StripeIndex::search_on() {
  const Offset late = std::max(too_late_.value_or(records_), lost_before_);
  const uint64_t room = late - lost_before_;
  const uint64_t step = std::max<uint64_t>(records_ - std::min(late, records_), 64);
  read_from(late - std::min(step, lost_before_ == Offset{} ? room : (room + 1) / 2));
}

void StripeIndex::take(Offset offset, const Record& record) {
  const pieces::Listing& listing = record.listing;
  const Offset number = listing.number(stripe_);
  if (number > end() && offset > lost_before_) {
    too_late_ = offset;
    return search_on();
  }
  // The records that listed these are lost, so they can never be counted.
  if (number > end() && pieces_.empty()) raise({.end = number});
  while (number > end()) pieces_.push_back({.gone = true});
  read_ = listing.mark;
  next_ = offset + 1;
  ready_ = ready_ || offset + 1 >= records_ || pieces_.size() >= kMaxPieces;
  const bool is_next = stripe_ < listing.pieces.size() && number == end();
  if (is_next) {
    pieces_.push_back({listing.mark, listing.pieces[stripe_], record.pulse, record.closed,
                       listing.reach, record.received_ns});
  }
  raise({.settled = listing.mark, .records = {next_, record.received_ns}});
  if (is_next) on_piece_();
}

pieces::Mark StripeIndex::mark_before(Offset number) const {
  while (number < end() && pieces_[number - begin()].gone) ++number;
  if (number >= end()) return *read_;
  const pieces::Mark next = pieces_[number - begin()].mark;
  return {next.life, next.sequence - 1};
}

pieces::Progress StripeIndex::progress(Offset secured) const {
  if (!read_) return {.secured = release_.through};
  return {next_, std::max(release_.through, mark_before(std::max(secured, begin())))};
}

void StripeIndex::learn(const pieces::Release& known) {
  const bool skips = known.end > end();
  raise(known);
  if (!skips || !reader_ || next_ >= records_) return;
  // It began from an older word, and would read every record since.
  too_late_.reset();
  read_from(records_ - 1);
}

void StripeIndex::raise(const pieces::Release& known) {
  for (; !pieces_.empty() && (release_.end < known.end || pieces_.front().gone); ++release_.end) {
    pieces_.pop_front();
  }
  release_.raise(known);
  if (!read_) return;
  release_.raise({.through = mark_before(begin())});
  reader_->set_paused(ready_ && pieces_.size() >= kMaxPieces);
}

}  // namespace halvard::archive
