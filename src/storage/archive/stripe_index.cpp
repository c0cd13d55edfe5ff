#include "storage/archive/stripe_index.hpp"

#include <algorithm>

namespace halvard::archive {
namespace {

/// Reading so many records costs about as much as one step of a search, and as a whole search.
constexpr uint64_t kRecordsPerStep = 64;
constexpr uint64_t kRecordsPerSearch = 1024;

Offset end_of(const StripeIndex::Piece& piece) {
  return piece.numbers.end;
}

}  // namespace

StripeIndex::StripeIndex(SharedRecords& source, std::string stream, uint32_t stripe,
                         std::function<void()> on_piece)
    : source_(source),
      stream_(std::move(stream)),
      stripe_(stripe),
      on_piece_(std::move(on_piece)) {}

const StripeIndex::Piece* StripeIndex::from(Offset number) const {
  const auto piece = std::ranges::upper_bound(pieces_, number, {}, end_of);
  return piece == pieces_.end() ? nullptr : &*piece;
}

const StripeIndex::Piece* StripeIndex::find(Offset number) const {
  const Piece* const piece = from(number);
  return piece != nullptr && piece->numbers.begin <= number ? piece : nullptr;
}

void StripeIndex::note_gone(Offset number) {
  if (find(number) != nullptr) std::ranges::upper_bound(pieces_, number, {}, end_of)->gone = true;
}

void StripeIndex::start(Offset records) {
  records_ = std::max(records_, records);
  if (reader_) return;
  records_at_start_ = records_;
  if (records_ > Offset{}) return search();
  read_from({});
  ready_ = true;
  raise({pieces::Mark::end_of(0), {}, pieces::Mark::end_of(0)});
}

void StripeIndex::search() {
  const Offset last = records_ - 1;
  search_ = {.early = next_, .late = last, .tried = last, .step = kRecordsPerStep};
  has_read_on_ = false;
  passed_.reset();
  read_from(last);
}

// It steps back twice as far each time, but never by more than half of what is left.
void StripeIndex::search_on() {
  Search& search = search_.value();
  passed_.reset();
  if (search.late <= search.early + kRecordsPerStep) {
    read_from(search.early);
    return search_.reset();
  }
  search.tried = search.late - std::min(search.step, (search.late - search.early) / 2);
  search.step = std::min(2 * search.step, search.late.value);
  read_from(search.tried);
}

// Records that are gone say nothing of those before them, so it only ever passes them forwards.
void StripeIndex::read_from(Offset offset) {
  const auto on_gap = [this](log::Gap gap) {
    gap.deleted = gap.deleted && (!passed_ || passed_->deleted);
    passed_ = gap;
    read_from(gap.end);
  };
  reader_ =
      source_.read(stream_, stripe_, offset, {std::bind_front(&StripeIndex::take, this), on_gap});
}

bool StripeIndex::narrow(Offset offset, Offset number) {
  Search& search = search_.value();
  if (number > end_) {
    search.late = search.tried;
  } else if (search.late > offset + kRecordsPerStep) {
    search.early = offset;
  } else {
    search_.reset();
    return true;
  }
  search_on();
  return false;
}

void StripeIndex::take(Offset offset, const Record& record) {
  const pieces::Listing& listing = record.listing;
  const Offset number = listing.number(stripe_);
  if (search_ && !narrow(offset, number)) return;
  const Offset before = end_;
  // Pieces whose records are lost can never be counted, and so are left out.
  if (const auto gap = std::exchange(passed_, {}); gap && gap->deleted && number > end_) {
    pieces_.push_back({.numbers = {end_, number}, .reach = gap->reach, .deleted = true});
  }
  end_ = std::max(end_, number);
  if (stripe_ < listing.pieces.size() && number == end_) {
    pieces_.push_back({{number, ++end_},
                       listing.mark,
                       listing.pieces[stripe_],
                       record.pulse,
                       record.closed,
                       listing.reach,
                       record.received_ns});
  }
  read_ = listing.mark;
  counts_ = listing.counts;
  next_ = offset + 1;
  has_read_on_ = true;
  ready_ = ready_ || next_ >= records_at_start_ || pieces_.size() >= kMaxPieces;
  raise({.settled = listing.mark, .records = {next_, record.received_ns}});
  if (end_ > before) on_piece_();
}

pieces::Mark StripeIndex::mark_before(Offset number) const {
  const auto next =
      std::find_if(std::ranges::upper_bound(pieces_, number, {}, end_of), pieces_.end(),
                   [](const Piece& piece) { return !piece.gone && !piece.deleted; });
  if (next == pieces_.end()) return *read_;
  return {next->mark.life, next->mark.sequence - 1};
}

pieces::Progress StripeIndex::progress(Offset secured) const {
  if (!read_) return {.secured = release_.through};
  return {next_, std::max(release_.through, mark_before(std::max(secured, begin())))};
}

void StripeIndex::learn(const pieces::Release& known) {
  records_ = std::max(records_, known.records.count);
  raise(known);
  // It began from an older word, or has been away, and would read every record since.
  if (reader_ && has_read_on_ && pieces_.empty() && records_ > next_ + kRecordsPerSearch) search();
}

void StripeIndex::raise(const pieces::Release& known) {
  release_.raise(known);
  end_ = std::max(end_, release_.end);
  while (!pieces_.empty() && (end_of(pieces_.front()) <= release_.end || pieces_.front().gone)) {
    pieces_.pop_front();
  }
  release_.raise({.end = pieces_.empty() ? end_ : pieces_.front().numbers.begin});
  if (!read_) return;
  release_.raise({.through = mark_before(begin())});
  reader_->set_paused(ready_ && pieces_.size() >= kMaxPieces);
}

}  // namespace halvard::archive
