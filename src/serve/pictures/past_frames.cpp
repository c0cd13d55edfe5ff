#include "serve/pictures/past_frames.hpp"

#include <algorithm>
#include <deque>
#include <set>

#include "formats/frame_commit.hpp"
#include "serve/api/limits.hpp"

namespace halvard::gateway {
namespace {

using Start = std::variant<Offset, Pulse>;

/// What a stretch keeps behind its cursors.
constexpr size_t kKeptBytes = size_t{16} << 20;
constexpr size_t kMaxKeptStretches = 2 * kMaxReplays;
/// Reading through this many commits costs about as much as a new reader.
constexpr uint64_t kNearCommits = 8;

struct PastEntry {
  log::Delivery delivery;
  /// Neither this entry nor any before it has a window that ends later.
  Pulse reach;

  size_t bytes() const {
    size_t sum = sizeof(PastEntry) + delivery.head.size();
    for (const Bytes& part : delivery.parts) sum += part.size();
    return sum;
  }
  bool before(const Start& start) const {
    const auto* offset = std::get_if<Offset>(&start);
    return offset != nullptr ? delivery.offset < *offset : reach <= std::get<Pulse>(start);
  }
};

}  // namespace

/// Takes one entry of a stretch in each turn of the loop.
class PastFrames::Cursor {
 public:
  Cursor(PastFrames& owner, Start start, Events events);
  ~Cursor();
  Cursor(const Cursor&) = delete;
  Cursor& operator=(const Cursor&) = delete;

  /// The number of its next entry within the stretch.
  size_t next() const { return next_; }
  void wake() {
    if (!stepping_.waiting()) stepping_ = owner_.env_.after({}, [this] { step(); });
  }

 private:
  void join();
  void step();

  PastFrames& owner_;
  Stretch* stretch_ = nullptr;
  /// Until then, a stretch that another began may end at a loss that lies before `start_`.
  bool at_start_ = false;
  Start start_;
  Events events_;
  size_t next_ = 0;
  Pending stepping_;
};

/// Consecutive entries, and a reader that brings the next one when a cursor wants it.
class PastFrames::Stretch {
 public:
  Stretch(PastFrames& owner, Start start)
      : owner_(owner),
        floor_(std::holds_alternative<Pulse>(start) ? std::get<Pulse>(start) : Pulse::max()),
        reader_(owner.log_.read({.stream = owner.instrument_.frame_stream(),
                                 .from = start,
                                 .slice = {.whole = owner.whole_},
                                 .on_gone = std::bind_front(&Stretch::fail, this)},
                                std::bind_front(&Stretch::add, this))) {}

  bool can_serve(const Start& start) const {
    if (!failure_.empty()) return false;
    if (const auto* offset = std::get_if<Offset>(&start)) {
      return !entries_.empty() && *offset >= entries_.front().delivery.offset &&
             *offset <= entries_.back().delivery.offset + kNearCommits;
    }
    const Pulse pulse = std::get<Pulse>(start);
    return pulse >= floor_ && pulse <= reach() + kNearCommits * owner_.instrument_.window_pulses;
  }

  bool unused() const { return cursors_.empty(); }
  size_t first() const { return dropped_; }
  const std::string& failure() const { return failure_; }

  /// Null if it has yet to come. The cursors are then woken when it has.
  const PastEntry* fetch(size_t number) {
    if (number - dropped_ < entries_.size()) return &entries_[number - dropped_];
    reader_->set_paused(false);
    return nullptr;
  }

  void attach(Cursor& cursor) {
    cursors_.insert(&cursor);
    expiry_.cancel();
  }

  void detach(Cursor& cursor) {
    cursors_.erase(&cursor);
    if (!unused()) return;
    expiry_ = owner_.env_.after(kLinger, [this] {
      owner_.stretches_.remove_if([this](const Stretch& one) { return &one == this; });
    });
  }

 private:
  Pulse reach() const { return entries_.empty() ? floor_ : entries_.back().reach; }

  void add(log::Delivery delivery) {
    reader_->set_paused(true);
    const std::optional<Commit> commit = decode<Commit>(delivery.head);
    const bool real = commit && commit->frame && !commit->provisional;
    entries_.push_back(
        {std::move(delivery), real ? std::max(reach(), commit->frame->window.end) : reach()});
    bytes_ += entries_.back().bytes();
    const auto passed = [this](const Cursor* cursor) { return cursor->next() > dropped_; };
    while (bytes_ > kKeptBytes && entries_.size() > 1 && std::ranges::all_of(cursors_, passed)) {
      bytes_ -= entries_.front().bytes();
      floor_ = entries_.front().reach;
      entries_.pop_front();
      ++dropped_;
    }
    for (Cursor* cursor : cursors_) cursor->wake();
  }

  void fail(const std::string& cause) {
    failure_ = cause;
    for (Cursor* cursor : cursors_) cursor->wake();
  }

  PastFrames& owner_;
  /// No earlier entry has a window that ends later. Unknown, if it began at an offset.
  Pulse floor_;
  std::deque<PastEntry> entries_;
  size_t dropped_ = 0;
  size_t bytes_ = 0;
  std::string failure_;
  std::set<Cursor*> cursors_;
  std::unique_ptr<log::Reader> reader_;
  Pending expiry_;
};

PastFrames::Cursor::Cursor(PastFrames& owner, Start start, Events events)
    : owner_(owner), start_(start), events_(std::move(events)) {
  join();
}

void PastFrames::Cursor::join() {
  if (stretch_ != nullptr) stretch_->detach(*this);
  std::tie(stretch_, at_start_) = owner_.stretch_for(start_);
  next_ = stretch_->first();
  stretch_->attach(*this);
  wake();
}

PastFrames::Cursor::~Cursor() {
  stretch_->detach(*this);
}

// Either callback may destroy the cursor, so it comes last, and runs from a copy.
void PastFrames::Cursor::step() {
  const PastEntry* entry = stretch_->fetch(next_);
  while (entry != nullptr && entry->before(start_)) entry = stretch_->fetch(++next_);
  if (entry != nullptr) {
    ++next_;
    at_start_ = true;
    wake();
    Events(events_).on_entry(log::Delivery(entry->delivery));
  } else if (!stretch_->failure().empty() && events_.on_gone) {
    if (!at_start_) return join();
    std::exchange(events_.on_gone, nullptr)(std::string(stretch_->failure()));
  }
}

PastFrames::PastFrames(Env& env, log::Client& log, const Instrument& instrument, bool whole)
    : env_(env), log_(log), instrument_(instrument), whole_(whole) {}

PastFrames::~PastFrames() = default;

std::shared_ptr<void> PastFrames::read(std::variant<Offset, Pulse> from, Events events) {
  return std::make_shared<Cursor>(*this, from, std::move(events));
}

std::pair<PastFrames::Stretch*, bool> PastFrames::stretch_for(std::variant<Offset, Pulse> from) {
  const auto near = std::ranges::find_if(
      stretches_, [&from](const Stretch& stretch) { return stretch.can_serve(from); });
  const bool found = near != stretches_.end();
  if (found) {
    stretches_.splice(stretches_.begin(), stretches_, near);
  } else {
    const auto unused =
        std::find_if(stretches_.rbegin(), stretches_.rend(), std::mem_fn(&Stretch::unused));
    if (stretches_.size() >= kMaxKeptStretches && unused != stretches_.rend()) {
      stretches_.erase(std::prev(unused.base()));
    }
    stretches_.emplace_front(*this, from);
  }
  return {&stretches_.front(), !found};
}

}  // namespace halvard::gateway
