#include "pipeline/catalogue/index.hpp"

#include <spdlog/spdlog.h>

#include <bit>

namespace halvard::catalogue {
namespace {

constexpr uint32_t kDigitBits = 4;
constexpr uint32_t kDigits = 1U << kDigitBits;
constexpr uint32_t kPlaces = 64 / kDigitBits;
/// About what decoding adds to an entry's size.
constexpr size_t kEntryOverheadBytes = 4096;

Branch branch_at(uint32_t place, RunId run) {
  return place * kDigits + static_cast<uint32_t>(run >> (place * kDigitBits)) % kDigits;
}

uint32_t place_of_difference(RunId a, RunId b) {
  return (static_cast<uint32_t>(std::bit_width(a ^ b)) - 1) / kDigitBits;
}

/// The lowest id on one of the branches of `run`.
RunId first_run_on(Branch branch, RunId run) {
  const uint32_t shift = branch / kDigits * kDigitBits;
  return ((run >> shift) / kDigits * kDigits + branch % kDigits) << shift;
}

}  // namespace

std::optional<Offset> next_toward(const Entry& entry, RunId run) {
  const auto next = entry.branches.find(branch_at(place_of_difference(entry.run, run), run));
  return next == entry.branches.end() ? std::nullopt : std::optional(next->second);
}

std::shared_ptr<const Entry> Index::add(Offset offset, const Bytes& head) {
  if (const auto known = cache_.find(offset); known != cache_.end()) return known->second.entry;
  std::optional<Entry> decoded = decode<Entry>(head);
  const auto leads_back = [offset](const auto& branch) { return branch.second < offset; };
  if (!decoded || decoded->format > kEntryFormat ||
      !std::ranges::all_of(decoded->branches, leads_back)) {
    spdlog::error("cannot read entry {} of {}: it is malformed, or from a newer release", offset,
                  stream_);
    return nullptr;
  }
  const Cached cached{std::make_shared<const Entry>(std::move(*decoded)),
                      head.size() + kEntryOverheadBytes};
  if (offset >= end_) {
    if (cached.entry->outdatings > last_->outdatings) {
      cache_.clear();
      arrivals_.clear();
      cached_bytes_ = 0;
    }
    end_ = offset + 1;
    last_ = cached.entry;
  }
  cache_[offset] = cached;
  arrivals_.push_back(offset);
  for (cached_bytes_ += cached.bytes; cached_bytes_ > kMaxCachedBytes; arrivals_.pop_front()) {
    cached_bytes_ -= cache_.extract(arrivals_.front()).mapped().bytes;
  }
  return cached.entry;
}

Search::Search(Index& index, RunId run, size_t earlier, std::function<void()> on_progress)
    : index_(index),
      run_(run),
      earlier_(earlier),
      on_progress_(std::move(on_progress)),
      began_at_(index.end()),
      newest_(index.last().newest),
      settled_from_(kPlaces),
      over_(began_at_ == Offset{}) {
  if (over_) return;
  at_ = began_at_ - 1;
  entry_ = index.last_;
}

const Search::Found* Search::poll() {
  while (!over_) {
    if (const auto cached = index_.cache_.find(at_); cached != index_.cache_.end()) {
      entry_ = cached->second.entry;
    }
    if (!entry_) {
      if (!reader_) read(earlier_);
      return nullptr;
    }
    reader_.reset();
    visit(*std::exchange(entry_, nullptr));
  }
  return &found_;
}

// Above the place where two ids differ they have the same branches. At that place, each is on a
// branch of the other.
void Search::visit(const Entry& entry) {
  const bool arrived = entry.run == run_;
  const uint32_t place = arrived ? 0 : place_of_difference(entry.run, run_);
  for (const auto& [branch, offset] : entry.branches) {
    if (branch / kDigits >= place && branch / kDigits < settled_from_) {
      found_.branches[branch] = offset;
    }
  }
  if (arrived) {
    found_.record = entry.record;
    over_ = true;
    return;
  }
  if (place < settled_from_) {
    found_.branches.erase(branch_at(place, run_));
    found_.branches[branch_at(place, entry.run)] = at_;
    settled_from_ = place;
  }
  const std::optional<Offset> next = next_toward(entry, run_);
  over_ = !next;
  if (next) at_ = *next;
}

void Search::read(size_t earlier) {
  const Offset from = at_ - std::min<uint64_t>(earlier, at_.value);
  const auto on_gone = [this, from](const std::string& /*cause*/) {
    if (from < at_) return read(0);
    note_loss();
    std::function<void()>{on_progress_}();
  };
  const auto on_entry = [this](const log::Delivery& delivery) {
    std::shared_ptr<const Entry> entry = index_.add(delivery.offset, delivery.head);
    if (delivery.offset != at_) return;
    reader_->set_paused(true);
    entry_ = std::move(entry);
    std::function<void()>{on_progress_}();
  };
  reader_ =
      index_.log_.read({.stream = index_.stream_, .from = from, .on_gone = on_gone}, on_entry);
}

// The runs behind the lost entry stay behind it, so that they return if an archive is restored.
void Search::note_loss() {
  reader_.reset();
  over_ = true;
  found_.lost = run_ <= newest_;
  for (Branch branch = 0; branch < settled_from_ * kDigits; ++branch) {
    if (branch != branch_at(branch / kDigits, run_) && first_run_on(branch, run_) <= newest_) {
      found_.branches[branch] = at_;
    }
  }
}

}  // namespace halvard::catalogue
