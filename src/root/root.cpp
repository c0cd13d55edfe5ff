#include "root/root.hpp"

#include <spdlog/spdlog.h>

#include "base/planted.hpp"
#include "instrument/names.hpp"
#include "root/write_off.hpp"

namespace halvard::root {
namespace {

/// Commits between checkpoints. It is more while many open windows make a checkpoint large.
constexpr uint64_t kCheckpointInterval = 50;
constexpr Duration kIdleCheckpointAfter = 1s;
/// A root that cannot commit for this long, beyond twice the log's recent delay, lets the standby
/// try. A log that is slow for one root is mostly slow for all, and a takeover only adds to it.
constexpr Duration kStruggleAfter = 300ms;
constexpr Duration kMostLogDelay = 1s;
constexpr Duration kPromptCommit = 50ms;
/// An entry larger than a frame, such as a run's final totals, gets this much more for each byte.
/// The next root would only have to send it again.
constexpr Duration kSlowestByte{500};
constexpr size_t kUsualEntryBytes = size_t{4} << 20;
constexpr Duration kMostReluctance = 2s;

}  // namespace

Root::Term::Term(Root& root, const std::vector<Summary>& unsaved)
    : saver(root.context_, *root.frames_.writer, root.follower_, unsaved),
      appender(*root.summaries_.writer, root.summaries_.opened_at.value(), saver,
               root.follower_.book(), unsaved),
      publisher(root.context_, appender, root.max_open_windows_),
      steward(root.context_, appender, root.follower_) {}

Root::Root(Env& env, const Instrument& instrument, const log::Roster& roster, uint32_t index,
           size_t max_open_windows)
    : context_(env, instrument, roster),
      bins_log_(log::make_client(env, roster)),
      index_(index),
      max_open_windows_(max_open_windows),
      blobs_(blobs::make_client(env, roster.logs)),
      follower_(env, *bins_log_, *blobs_, instrument,
                {.on_applied =
                     [this](const Commit& commit, const CommitBody& /*body*/) {
                       applied(commit.retired.has_value());
                     },
                 .on_restored = [this] { applied(false); }}),
      recent_(context_, std::bind_front(&Root::on_summary, this)),
      lobby_(env, [this](std::unique_ptr<Link> link, const Message& first) {
        admit(std::move(link), first);
      }) {
  context_.log->prepare_to_write(summary_stream(instrument));
  bins_log_->prepare_to_write(instrument.frame_stream());
  stand_by();
}

void Root::stand_by() {
  const bool brief =
      summaries_.writer && context_.env.now() - tried_at_ < kSettledTerm + reluctance_;
  reluctance_ = brief ? std::clamp<Duration>(2 * reluctance_, 50ms, kMostReluctance) : Duration{};
  // One that was replaced while it waited for the log gives its successor as long.
  const Lookout::Reluctance reluctance{
      .if_silent = reluctance_,
      .if_talking = std::max(reluctance_, struggling_ ? kMostLogDelay : Duration{})};
  if (struggling_) slow_log_.note_trouble(context_.env.now());
  term_.reset();
  summaries_ = {};
  frames_ = {};
  follower_.set_reading(true);
  recent_.want_none();
  beat_.cancel();
  lookout_ =
      std::make_unique<Lookout>(context_, index_, reluctance, slow_log_, [this] { take_over(); });
  lookout_->saw_commit(published_);
}

void Root::take_over() {
  lookout_.reset();
  tried_at_ = flowing_at_ = context_.env.now();
  const auto opened = [this](Stream& stream, Offset next) {
    stream.opened_at = next;
    if (summaries_.opened_at && frames_.opened_at) note_flow();
    lead_if_ready();
  };
  const auto on_summaries_open = [this, opened](Offset next, std::optional<log::Entry> last) {
    if (last) summarised_ = std::max(summarised_, decode<SummaryHead>(last->head).value().at + 1);
    opened(summaries_, next);
  };
  summaries_.writer = context_.log->write(summary_stream(context_.instrument),
                                          {.on_open = on_summaries_open,
                                           .on_committed =
                                               [this](Offset end) {
                                                 note_flow();
                                                 term_->appender.on_committed(end);
                                                 term_->publisher.advance();
                                               },
                                           .on_fenced = [this] { stand_by(); }});
  frames_.writer = bins_log_->write(
      context_.instrument.frame_stream(),
      {.on_open = [this, opened](Offset next, const auto& /*last*/) { opened(frames_, next); },
       .on_committed =
           [this](Offset end) {
             saving_at_ = context_.env.now();
             term_->saver.on_saved(end);
             term_->publisher.advance();
           },
       .on_fenced = [this] { stand_by(); }});
  beat();
}

void Root::lead_if_ready() {
  const std::optional<Offset> saved = frames_.opened_at;
  const std::optional<Offset> end = summaries_.opened_at;
  if (term_ || !saved || !end || follower_.book().next < *saved) return;
  // Entries past a writer's start can only be from a root that has fenced this one since.
  if (follower_.book().next > *saved || recent_.end() > *end) return stand_by();
  // The frame stream is ahead only if it was written before there was a summary stream.
  uint64_t count = summarised_ - std::min(summarised_, *saved);
  if (planted(Bug::kUnsavedSummariesIgnored)) count = 0;
  const std::optional<std::vector<Summary>> unsaved = recent_.between(*end - count, *end);
  if (!unsaved) return;
  spdlog::info("leading from frame {}", saved->value + count + 1);
  ++takeovers_;
  follower_.set_reading(false);
  term_ = std::make_unique<Term>(*this, *unsaved);
}

void Root::on_summary(const SummaryHead& head) {
  summarised_ = std::max(summarised_, head.at + 1);
  if (term_ && summarised_ > term_->appender.book().next) stand_by();
  saw_commit(head.published);
  lead_if_ready();
}

void Root::saw_commit(Pulse published) {
  published_ = std::max(published_, published);
  if (lookout_) lookout_->saw_commit(published_);
}

void Root::applied(bool run_retired) {
  const Book& book = follower_.book();
  if (!term_) {
    // A root that is still catching up is in no hurry to lead.
    if (book.next > summarised_ || book.next + RecentSummaries::kKept < summarised_) {
      saw_commit(book.published);
    }
    flowing_at_ = context_.env.now();
    return lead_if_ready();
  }
  if (book.next > term_->appender.book().next) return stand_by();
  term_->steward.advance();
  if (run_retired || book.next >= checkpoint_at_ + kCheckpointInterval + book.open.size() / 8) {
    checkpoint_at_ = book.next;
    follower_.checkpoint();
  }
  // The log gives the last commits up too, and a start should not need an archive for them.
  term_->idle = context_.env.after(kIdleCheckpointAfter, [this] { follower_.checkpoint(); });
}

void Root::admit(std::unique_ptr<Link> link, const Message& first) {
  const auto write_off = [this](const WriteOffRequest& request) {
    if (!term_) return;
    for (const WriteOff& order : request.orders) {
      term_->saver.write_off(order);
      term_->publisher.write_off(order);
    }
  };
  if (dispatch(first, write_off) || !dispatch(first, [](Watch /*watch*/) {})) return;
  if (watchers_.size() >= kMaxWatchers) watchers_.erase(watchers_.begin());
  const uint64_t id = next_watcher_++;
  link->on_message = [this, id](const Message& /*unexpected*/) { watchers_.erase(id); };
  link->on_close = [this, id](const std::string& /*reason*/) { watchers_.erase(id); };
  watchers_[id] = std::move(link);
}

void Root::note_flow() {
  const Instant now = context_.env.now();
  // A slow log commits in bursts too, but seldom all that there is as soon as it is asked.
  const bool prompt =
      summaries_.writer->uncommitted_bytes() == 0 && now - flowing_at_ < kPromptCommit;
  if (prompt) slow_log_.note_well();
  if (now - flowing_at_ > kStruggleAfter / 2) slow_log_.note_trouble(now);
  const bool over = prompt && !slow_log_.happened();
  log_delay_ = std::clamp(now - flowing_at_, log_delay_ * (over ? 4 : 7) / 8, kMostLogDelay);
  flowing_at_ = now;
}

bool Root::is_held_back() const {
  if (!term_) return !summaries_.opened_at || !frames_.opened_at;
  // A new term first reads the timing stream back from the log's disks, as the next one would.
  const Publisher& publisher = term_->publisher;
  const bool starting = !publisher.has_published() && context_.env.now() - tried_at_ < kSettledTerm;
  return starting || publisher.at_limit() || !publisher.has_room();
}

void Root::beat() {
  const Instant now = context_.env.now();
  const bool uncommitted = summaries_.writer->uncommitted_bytes() > 0;
  if (term_ && !uncommitted) flowing_at_ = now;
  if (frames_.writer->uncommitted_bytes() == 0) saving_at_ = now;
  const size_t largest = term_ ? term_->saver.largest_bytes() : 0;
  const auto excess = static_cast<int64_t>(largest - std::min(largest, kUsualEntryBytes));
  const Duration allowed = kStruggleAfter + excess * kSlowestByte;
  // No frame waits for the bins, so they are always given the longest.
  struggling_ = now - flowing_at_ > allowed + 2 * log_delay_ ||
                now - saving_at_ > allowed + 2 * kMostLogDelay;
  const Heartbeat heartbeat{.struggling = struggling_ || (term_ && term_->publisher.cut_off()),
                            .excused = uncommitted || is_held_back()};
  for (const auto& [id, link] : watchers_) {
    if (link->backlog_bytes() == 0) link->send(heartbeat);
  }
  beat_ = context_.env.after(Heartbeat::kInterval, [this] { beat(); });
}

Report Root::report() const {
  Report report{process_name("root", index_), "standby"};
  report.metrics["takeovers_total"] = static_cast<double>(takeovers_);
  if (summaries_.writer) {
    report.state = term_ ? "leader" : "candidate";
    for (const Stream* stream : {&summaries_, &frames_}) {
      if (std::string trouble = stream->writer->trouble(); !trouble.empty()) {
        report.problems.push_back("frames cannot be committed: " + trouble);
      }
    }
  }
  if (term_) {
    term_->publisher.add_to(report);
    term_->saver.add_to(report);
    term_->steward.add_to(report);
  }
  return report;
}

}  // namespace halvard::root
