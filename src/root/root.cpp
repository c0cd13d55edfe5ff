#include "root/root.hpp"

#include <spdlog/spdlog.h>

#include "instrument/names.hpp"

namespace halvard::root {
namespace {

/// Commits between checkpoints. It is more while many open windows make a checkpoint large.
constexpr uint64_t kCheckpointInterval = 50;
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

Root::Root(Env& env, const Instrument& instrument, const log::Roster& roster, uint32_t index,
           size_t max_open_windows)
    : context_(env, instrument, roster),
      index_(index),
      max_open_windows_(max_open_windows),
      blobs_(blobs::make_client(env, roster.logs)),
      follower_(env, *context_.log, *blobs_, instrument,
                {.on_applied =
                     [this](const Commit& commit, const CommitBody& /*body*/) {
                       applied(commit.retired.has_value());
                     },
                 .on_restored = [this] { applied(false); }}),
      lobby_(env, [this](std::unique_ptr<Link> link, const Message& first) {
        admit(std::move(link), first);
      }) {
  context_.log->prepare_to_write();
  stand_by();
}

void Root::stand_by() {
  const bool brief = writer_ && context_.env.now() - tried_at_ < kSettledTerm + reluctance_;
  reluctance_ = brief ? std::clamp<Duration>(2 * reluctance_, 50ms, kMostReluctance) : Duration{};
  // One that was replaced while it waited for the log gives its successor as long.
  const Lookout::Reluctance reluctance{
      .if_silent = reluctance_,
      .if_talking = std::max(reluctance_, struggling_ ? kMostLogDelay : Duration{})};
  if (struggling_) slow_log_.note_trouble(context_.env.now());
  term_.reset();
  writer_.reset();
  opened_at_.reset();
  beat_.cancel();
  lookout_ =
      std::make_unique<Lookout>(context_, index_, reluctance, slow_log_, [this] { take_over(); });
  lookout_->saw_commit(follower_.book().published);
}

void Root::take_over() {
  lookout_.reset();
  tried_at_ = flowing_at_ = context_.env.now();
  writer_ = context_.log->write(context_.instrument.frame_stream(),
                                {.on_open =
                                     [this](Offset next, const auto& /*last*/) {
                                       opened_at_ = next;
                                       note_flow();
                                       lead_if_ready();
                                     },
                                 .on_committed =
                                     [this](Offset /*end*/) {
                                       note_flow();
                                       if (term_) term_->publisher.advance();
                                     },
                                 .on_fenced = [this] { stand_by(); }});
  beat();
}

void Root::lead_if_ready() {
  if (term_ || !opened_at_ || follower_.book().next < *opened_at_) return;
  // Entries past the writer's start can only be from a root that has fenced this one since.
  if (follower_.book().next > *opened_at_) return stand_by();
  spdlog::info("leading from frame {}", opened_at_->value + 1);
  ++takeovers_;
  term_ = std::make_unique<Term>(context_, *writer_, follower_, max_open_windows_);
}

void Root::applied(bool run_retired) {
  const Book& book = follower_.book();
  if (lookout_) lookout_->saw_commit(book.published);
  if (!term_) {
    flowing_at_ = context_.env.now();
    return lead_if_ready();
  }
  if (book.next > term_->appender.book().next) return stand_by();
  term_->steward.advance();
  if (run_retired || book.next >= checkpoint_at_ + kCheckpointInterval + book.open.size() / 8) {
    checkpoint_at_ = book.next;
    follower_.checkpoint();
  }
}

void Root::admit(std::unique_ptr<Link> link, const Message& first) {
  if (!dispatch(first, [](Watch /*watch*/) {})) return;
  if (watchers_.size() >= kMaxWatchers) watchers_.erase(watchers_.begin());
  const uint64_t id = next_watcher_++;
  link->on_message = [this, id](const Message& /*unexpected*/) { watchers_.erase(id); };
  link->on_close = [this, id](const std::string& /*reason*/) { watchers_.erase(id); };
  watchers_[id] = std::move(link);
}

void Root::note_flow() {
  const Instant now = context_.env.now();
  // A slow log commits in bursts too, but seldom all that there is as soon as it is asked.
  const bool prompt = writer_->uncommitted_bytes() == 0 && now - flowing_at_ < kPromptCommit;
  if (prompt) slow_log_.note_well();
  if (now - flowing_at_ > kStruggleAfter / 2) slow_log_.note_trouble(now);
  const bool over = prompt && !slow_log_.happened();
  log_delay_ = std::clamp(now - flowing_at_, log_delay_ * (over ? 4 : 7) / 8, kMostLogDelay);
  flowing_at_ = now;
}

void Root::beat() {
  const Instant now = context_.env.now();
  if (term_ && writer_->uncommitted_bytes() == 0) flowing_at_ = now;
  const size_t largest = term_ ? term_->appender.largest_uncommitted_bytes() : 0;
  const auto excess = static_cast<int64_t>(largest - std::min(largest, kUsualEntryBytes));
  struggling_ = now - flowing_at_ > kStruggleAfter + 2 * log_delay_ + excess * kSlowestByte;
  const Heartbeat heartbeat{.struggling = struggling_ || (term_ && term_->publisher.cut_off()),
                            .excused = !opened_at_ || writer_->uncommitted_bytes() > 0 ||
                                       (term_ && term_->publisher.at_limit())};
  for (const auto& [id, link] : watchers_) {
    if (link->backlog_bytes() == 0) link->send(heartbeat);
  }
  beat_ = context_.env.after(Heartbeat::kInterval, [this] { beat(); });
}

Report Root::report() const {
  Report report{process_name("root", index_), "standby"};
  report.metrics["takeovers_total"] = static_cast<double>(takeovers_);
  if (writer_) {
    report.state = term_ ? "leader" : "candidate";
    if (std::string trouble = writer_->trouble(); !trouble.empty()) {
      report.problems.push_back("frames cannot be committed: " + trouble);
    }
  }
  if (term_) {
    term_->publisher.add_to(report);
    term_->steward.add_to(report);
  }
  return report;
}

}  // namespace halvard::root
