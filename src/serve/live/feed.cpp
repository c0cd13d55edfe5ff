#include "serve/live/feed.hpp"

#include <algorithm>

#include "formats/summary_stream.hpp"
#include "serve/api/describe.hpp"

namespace halvard::gateway {
namespace {

/// So many cursors read the log at once. One more takes the place of one that has stopped reading.
constexpr size_t kMaxOldReaders = 64;
constexpr size_t kMaxOldBuffered = 1000;
constexpr size_t kMaxOldBytes = size_t{4} << 20;

}  // namespace

Feed::Feed(Env& env, log::Client& log, const Instrument& instrument, std::function<void()> on_frame)
    : env_(env),
      log_(log),
      instrument_(instrument),
      on_frame_(std::move(on_frame)),
      summaries_(log, summary_stream(instrument),
                 [this](const log::Delivery& entry) {
                   has_summaries_ = true;
                   if (auto head = decode<SummaryHead>(entry.head))
                     on_commit(head->at, head->commit);
                 }),
      frames_(log, instrument.frame_stream(),
              [this](const log::Delivery& entry) {
                newest_saved_ = entry.offset.value + 1;
                on_commit(entry.offset, entry.head);
              }),
      locating_(catch_up([this] { locate(); })) {}

std::shared_ptr<void> Feed::catch_up(std::function<void()> done) {
  if (located_ && has_summaries_) return summaries_.catch_up(std::move(done));
  struct Both {
    std::shared_ptr<void> summaries;
    std::shared_ptr<void> frames;
    int unfinished = 2;
  };
  const auto both = std::make_shared<Both>();
  const auto arrive = [&unfinished = both->unfinished, done = std::move(done)] {
    if (--unfinished == 0) done();
  };
  both->summaries = summaries_.catch_up(arrive);
  both->frames = frames_.catch_up(arrive);
  return both;
}

Duration Feed::patience() const {
  return std::max<Duration>(1s, 3 * instrument_.window_period());
}

bool Feed::live() const {
  return last_live_ && env_.now() - *last_live_ < patience();
}

Feed::Summary Feed::summarise(Offset at, const std::optional<Commit>& commit) const {
  Summary summary{.seq = at.value + 1, .arrived = env_.now(), .mark = FrameMark::of(at, commit)};
  if (commit) summary.number = summary.seq + commit->leap;
  if (!commit || !commit->frame || commit->hidden) return summary;
  const Frame& frame = *commit->frame;
  const Exposure exposure = exposure_of(frame);
  // The viewer client reads no further than these.
  Json json{{"type", "frame"}, {"seq", nullptr}, {"mark", summary.mark.text()}};
  // A gateway that has yet to learn of the window's makeup describes the sources that it knows.
  const Instrument& counted_with =
      instrument_.under(std::min(frame.window.makeup, instrument_.makeup));
  json.update(describe(counted_with, frame, commit->provisional, env_.wall_ns()));
  json["seq"] = summary.number;
  summary.json = Bytes::copy_of(to_text(json));
  summary.begin = frame.window.begin;
  summary.run = frame.window.run;
  if (const auto later = run_begins_.upper_bound(summary.begin); later != run_begins_.begin())
    summary.follows = std::prev(later)->second;
  summary.complete = frame.complete;
  summary.pulses = exposure.periods();
  summary.events = frame.events();
  for (const auto& [source, gaps] : frame.gaps) {
    for (const auto& [pulse, events] : gaps.late_by_pulse) summary.late[pulse] += events;
  }
  summary.charge_uah = json.at("beam_uah");
  return summary;
}

void Feed::on_commit(Offset at, const Bytes& encoded) {
  if (at.value < newest_) return;
  const std::optional<Commit> commit = decode<Commit>(encoded);
  if (newest_ != at.value) run_begins_.clear();
  // A correction may be of a run long before those that it has seen.
  if (commit && commit->frame && commit->frame->window.run != kNoRun &&
      (!commit->frame->correction || commit->frame->window.end > published_)) {
    const Window& window = commit->frame->window;
    if (run_begins_.empty() || run_begins_.rbegin()->second != window.run)
      run_begins_[window.begin] = window.run;
    if (run_begins_.size() > kKept) run_begins_.erase(run_begins_.begin());
  }
  Summary summary = summarise(at, commit);
  if (commit) numbers_.note(at, *commit);
  if (std::exchange(newest_, summary.seq) != at.value) {
    held_after_ = at.value;
    recent_.clear();
    recent_bytes_ = 0;
  }
  if (commit && commit->hidden && commit->frame && commit->frame->complete)
    newest_blank_ = summary.number;
  if (commit && commit->frame && !summary.json.empty()) {
    if (commit->provisional) {
      pulses_overdue_ = true;
    } else if (commit->frame->window.end > published_) {
      published_ = commit->frame->window.end;
      pulses_overdue_ = false;
      if (located_) last_live_ = env_.now();
    }
    recent_bytes_ += summary.json.size();
    recent_.push_back(std::move(summary));
  }
  while (recent_.size() > kKept || (recent_.size() > 1 && recent_bytes_ > kKeptBytes)) {
    held_after_ = recent_.front().seq;
    recent_bytes_ -= recent_.front().json.size();
    recent_.pop_front();
  }
  wake_all();
  on_frame_();
}

void Feed::locate() {
  located_ = newest_saved_;
  for (Cursor* cursor : cursors_) {
    if (!cursor->number_) cursor->start_at(numbers_.newest());
  }
  wake_all();
}

void Feed::wake_all() {
  for (const bool leading : {true, false}) {
    for (auto next = cursors_.begin(); next != cursors_.end();) {
      Cursor* const cursor = *next;
      if (cursor->leading_ == leading) {
        const auto on_more = cursor->on_more_;
        on_more();
      }
      next = cursors_.upper_bound(cursor);
    }
  }
}

bool Feed::make_room_for_old_reader() {
  if (old_readers_.size() < kMaxOldReaders) return true;
  Cursor* const idlest = std::ranges::min(old_readers_, {}, [](const Cursor* cursor) {
    return std::pair(!cursor->full_, cursor->taken_at_);
  });
  if (!idlest->full_) return false;
  idlest->stop_reading_old();
  return true;
}

Feed::Cursor::Cursor(Feed& feed, Resumption from, std::function<void()> on_more)
    : feed_(feed), number_(from.after), mark_(from.mark), on_more_(std::move(on_more)) {
  if (!number_ && feed_.located_) start_at(feed_.numbers_.newest());
  feed_.cursors_.insert(this);
  if (from.after <= feed_.newest_number()) return;
  checking_ = feed_.catch_up([this] {
    if (start_ || number_ <= feed_.newest_number()) return;
    conclude(false);
    std::function<void()>{on_more_}();
  });
}

Feed::Cursor::~Cursor() {
  feed_.cursors_.erase(this);
  stop_reading_old();
}

void Feed::Cursor::move_to(Numbered commit) {
  position_ = commit.seq;
  number_ = commit.number;
}

void Feed::Cursor::start_at(Numbered commit) {
  move_to(commit);
  start_ = commit.number;
}

bool Feed::Cursor::take_rewind() {
  if (!start_ && !searching_ && number_ && *number_ <= feed_.newest_number()) look_for_start();
  if (start_ && !searching_ && mark_) look_for_mark();
  return std::exchange(rewound_, false);
}

void Feed::Cursor::look_for_start() {
  const FrameNumbers::Finding found = feed_.numbers_.find(number_.value(), lost_);
  if (const auto* commit = std::get_if<Numbered>(&found)) return start_at(*commit);
  if (const auto* foreign = std::get_if<FrameNumbers::Foreign>(&found)) {
    conclude(false);
    return start_at(foreign->before);
  }
  const Offset at = std::get<Offset>(found);
  const auto go_on = [this] {
    const auto on_more = on_more_;
    const std::unique_ptr<log::Reader> finished = std::move(searching_);
    on_more();
  };
  const auto on_gap = [this, at, go_on](const log::Gap& gap) {
    lost_ = log::in_either(lost_, {{at, std::max(gap.end, at + 1)}});
    go_on();
  };
  searching_ =
      feed_.log_.read({.stream = feed_.instrument_.frame_stream(), .from = at, .on_gap = on_gap},
                      [this, on_gap, go_on](const log::Delivery& entry) {
                        const std::optional<Commit> commit = decode<Commit>(entry.head);
                        if (!commit) return on_gap({});
                        feed_.numbers_.note(entry.offset, *commit);
                        go_on();
                      });
}

void Feed::Cursor::look_for_mark() {
  const FrameMark mark = mark_.value();
  if (mark.seq > feed_.newest_) return conclude(false);
  if (mark.seq > feed_.held_after_) {
    const auto found = std::ranges::lower_bound(feed_.recent_, mark.seq, {}, &Summary::seq);
    return conclude(found != feed_.recent_.end() && found->mark == mark);
  }
  const auto tell = [this](bool same_history) {
    const auto on_more = on_more_;
    const std::unique_ptr<log::Reader> finished = std::move(searching_);
    conclude(same_history);
    on_more();
  };
  // A frame that is lost shows nothing either way.
  searching_ =
      feed_.log_.read({.stream = feed_.instrument_.frame_stream(),
                       .from = Offset{mark.seq - 1},
                       .on_gone = [tell](const std::string& /*cause*/) { tell(true); }},
                      [tell, mark](const log::Delivery& entry) {
                        tell(FrameMark::of(entry.offset, decode<Commit>(entry.head)) == mark);
                      });
}

void Feed::Cursor::conclude(bool same_history) {
  mark_.reset();
  searching_.reset();
  if (same_history) return;
  start_at(feed_.numbers_.newest());
  rewound_ = true;
}

std::optional<Bytes> Feed::Cursor::take(const Show& show) {
  if (in_doubt()) return std::nullopt;
  while (position_ < feed_.held_after_) {
    read_old();
    if (old_.empty()) return std::nullopt;
    std::optional<Bytes> shown = old_.front().json.empty() ? Bytes() : show(old_.front());
    if (!shown) return std::nullopt;
    const Summary summary = std::move(old_.front());
    old_.pop_front();
    old_bytes_ -= summary.json.size();
    move_to({summary.seq, std::max(summary.number, number_.value_or(0) + 1)});
    if (!shown->empty()) return shown;
  }
  stop_reading_old();
  if (position_ >= feed_.newest_) return std::nullopt;
  const auto next = std::ranges::upper_bound(feed_.recent_, position_, {}, &Summary::seq);
  if (next == feed_.recent_.end()) {
    move_to(feed_.numbers_.newest());
    return std::nullopt;
  }
  std::optional<Bytes> shown = show(*next);
  if (shown) move_to({next->seq, next->number});
  return shown;
}

void Feed::Cursor::check() const {
  if (!gone_.empty()) throw Refusal(Status::kGone, "{}", gone_);
}

void Feed::Cursor::set_full(bool full) {
  full_ = full;
  reader_->set_paused(full);
}

void Feed::Cursor::stop_reading_old() {
  if (!reader_) return;
  reader_.reset();
  old_.clear();
  old_bytes_ = 0;
  full_ = false;
  feed_.old_readers_.erase(this);
}

void Feed::Cursor::read_old() {
  taken_at_ = feed_.env_.now();
  if (reader_ && old_.empty()) set_full(false);
  if (reader_ || !feed_.make_room_for_old_reader()) return;
  feed_.old_readers_.insert(this);
  reader_ =
      feed_.log_.read({.stream = feed_.instrument_.frame_stream(),
                       .from = Offset{position_},
                       .on_gone = [this](const std::string& cause) { gone_ = cause; }},
                      [this](const log::Delivery& entry) {
                        old_.push_back(feed_.summarise(entry.offset, decode<Commit>(entry.head)));
                        old_bytes_ += old_.back().json.size();
                        if (old_.size() >= kMaxOldBuffered || old_bytes_ >= kMaxOldBytes) {
                          set_full(true);
                        }
                        const auto on_more = on_more_;
                        on_more();
                      });
}

}  // namespace halvard::gateway
