#include "pipeline/root/root.hpp"

#include <spdlog/spdlog.h>

#include "base/planted.hpp"
#include "model/instrument/names.hpp"
#include "pipeline/reduction/service.hpp"
#include "pipeline/root/write_off.hpp"
#include "runtime/port.hpp"

namespace halvard::root {
namespace {

/// Commits between checkpoints. It is more while many open windows make a checkpoint large.
constexpr uint64_t kCheckpointInterval = 50;
/// Corrections multiply commits just when the port is full, so there it is this many times more.
constexpr uint64_t kCheckpointsPutOff = 10;
/// The first frames after an upgrade wait this long to know which old readings are in force.
constexpr Duration kSensorHistoryPatience = 5s;

}  // namespace

Root::Prepared::Prepared(Root& root)
    : published(root.follower_.frame_state()),
      gathering(
          root.context_, published.frame_state(), root.peers_,
          {.on_change =
               [&root] { root.term_ ? root.term_->publisher.advance() : root.inform_watch(); },
           .on_record =
               [&root](Offset offset, const Record& record) {
                 root.term_ ? root.term_->publisher.take_commands(offset, record)
                            : root.inform_watch();
               }}) {}

Root::Term::Term(Root& root)
    : first(root.prepared_->published.frame_state().next),
      saver(root.context_, root.follower_, root.prepared_->published.unsaved()),
      appender(*root.summaries_.writer, root.summaries_.opened_at.value(), saver, root.early_bins_,
               root.prepared_->published.frame_state(),
               next_leap(root.context_.env, root.prepared_->published.frame_state()),
               [&root] { root.progress_.note_step(); }),
      publisher(root.context_, root.prepared_->gathering, appender, root.tracer_),
      committed_at(root.context_.env.now()) {}

Root::Root(Env& env, const Instrument& instrument, const log::Roster& roster, uint32_t index,
           size_t max_held)
    : context_(env, instrument, roster),
      roster_(roster),
      bins_log_(log::make_client(env, roster)),
      index_(index),
      blobs_(blobs::make_client(env, roster)),
      follower_(env, *bins_log_, *blobs_, instrument,
                {.on_applied = [this](const Commit& commit,
                                      const CommitBody& /*body*/) { on_saved(&commit); },
                 .on_restored = [this] { on_saved(nullptr); }}),
      recent_(context_, std::bind_front(&Root::on_summary, this)),
      peers_(tree::top_level(instrument)),
      waits_(instrument.window_period(), env.now()),
      progress_(env, instrument.window_period(), [this] { return progress(); }),
      early_bins_(env),
      tracer_(env, context_.instrument, roster),
      new_links_(env, std::bind_front(&Root::admit, this)) {
  follower_.hold_at_most(max_held);
  context_.log->prepare_to_write(summary_stream(instrument));
  bins_log_->prepare_to_write(instrument.frame_stream());
  if (roster.archivers.empty()) {
    reducer_ = reduction::make_service(env, roster, reduction::Threads::only_background_of(env),
                                       nullptr, [&instrument](std::string_view name) {
                                         return name == instrument.name ? &instrument : nullptr;
                                       });
  }
  stand_by();
}

void Root::stand_by() {
  watch_ = std::make_unique<LeaderWatch>(context_.env, context_.instrument, index_, waits_,
                                         std::bind_front(&Root::take_over, this));
}

void Root::step_down() {
  spdlog::info("another root has taken over");
  const Instant now = context_.env.now();
  const bool waited = term_ && term_->appender.has_uncommitted();
  waits_.note_lost_lead(waited ? now - term_->committed_at : Duration{}, now);
  led_until_ = term_ ? std::optional(term_->committed_at) : std::nullopt;
  // A leader's frame state may hold commits that never will be.
  if (std::exchange(term_, nullptr)) prepared_.reset();
  summaries_ = {};
  frames_ = {};
  follower_.set_reading(true);
  stand_by();
  advance();
}

void Root::take_over(std::string_view why) {
  spdlog::info("taking over, since {}; the wait for a leader is {} ms", why,
               waits_.for_leader.value(context_.env.now()) / 1ms);
  has_seen_a_leader_ = watch_->has_heard_a_leader();
  former_leader_ = watch_->leader();
  watch_.reset();
  const auto on_open = [this](Offset next, std::optional<log::Entry> last) {
    summaries_.opened_at = next;
    if (last) summarised_ = std::max(summarised_, decode<SummaryHead>(last->head).value().at + 1);
    // Opening them in turn leaves both with the same one of two roots that try at once.
    if (!frames_.writer) open_frames();
    advance();
  };
  const auto on_committed = [this](Offset end) {
    term_->committed_at = context_.env.now();
    term_->appender.on_committed(end);
    tracer_.on_published(term_->appender.published());
    term_->publisher.advance();
  };
  summaries_.writer = context_.log->write(summary_stream(context_.instrument),
                                          {on_open, on_committed, [this] { step_down(); }});
  // One that needs both streams to lead recovers both at once, so that one order frees both.
  if (!has_seen_a_leader_) open_frames();
  progress_.note_step();
}

void Root::open_frames() {
  const auto on_open = [this](Offset next, const auto& /*last*/) {
    frames_.opened_at = next;
    advance();
  };
  const auto on_committed = [this](Offset end) {
    term_->saver.on_saved(end);
    term_->publisher.advance();
  };
  frames_.writer = bins_log_->write(context_.instrument.frame_stream(),
                                    {on_open, on_committed, [this] { step_down(); }});
}

void Root::on_summary(const SummaryHead& head) {
  summarised_ = std::max(summarised_, head.at + 1);
  if (!first_summarised_) first_summarised_ = summarised_;
  advance();
}

void Root::on_saved(const Commit* commit) {
  const FrameState& saved = follower_.frame_state();
  const bool is_recent = term_ || saved.next > first_summarised_.value_or(saved.next);
  if (is_recent && commit != nullptr && commit->frame && commit->frame->complete)
    event_problems_.see(*commit->frame, context_.env.now());
  motor_rests_.advance();
  if (term_ && term_->controller && commit != nullptr) {
    term_->controller->advance();
    const uint64_t interval = kCheckpointInterval + saved.open.held() / 8;
    if (commit->retired || saved.next >= checkpoint_at_ + kCheckpointsPutOff * interval ||
        (saved.next >= checkpoint_at_ + interval && context_.env.port().has_room(Urgency::kRest))) {
      checkpoint_at_ = saved.next;
      follower_.checkpoint();
    }
    // The log gives the last commits up too, and a start should not need an archive for them.
    term_->idle = context_.env.after(kLongestWait / 2, [this] { follower_.checkpoint(); });
    return;
  }
  if (prepared_ && !term_) {
    PublishedState& published = prepared_->published;
    published.on_saved();
    if (commit != nullptr && saved.next == published.frame_state().next + 1) {
      published.frame_state().apply(*commit);
      prepared_->gathering.on_published(*commit);
    }
    if (saved.next > published.frame_state().next) prepared_.reset();
  }
  advance();
}

void Root::advance() {
  // Entries past a writer's start, if not its own, are from a root that has fenced it since.
  const Offset saved = follower_.frame_state().next;
  const bool saving = term_ && term_->saver.is_started();
  const bool fenced =
      (term_ ? std::max(summarised_, saved) > term_->appender.frame_state().next
             : summaries_.opened_at && recent_.end() > *summaries_.opened_at) ||
      (!saving && frames_.opened_at && saved > *frames_.opened_at) ||
      (!saving && term_ && std::max(saved, frames_.opened_at.value_or(saved)) > term_->first);
  if (fenced) return step_down();
  if (!term_) read_summaries();
  if (!term_ && summaries_.opened_at) lead_if_ready();
  if (term_ && !saving) save_if_ready();
  inform_watch();
}

void Root::read_summaries() {
  const Offset saved = follower_.frame_state().next;
  if (watch_ && prepared_ && prepared_->published.is_full()) prepared_.reset();
  if (!prepared_) {
    const bool near =
        recent_.find(saved) != nullptr || (recent_.end() > Offset{} && saved >= summarised_);
    if (!near) return;
    prepared_ = std::make_unique<Prepared>(*this);
    // One that has slept may learn that it was replaced long before it has read what it missed.
    if (const std::optional<Instant> until = std::exchange(led_until_, {}))
      prepared_->gathering.await_leader(context_.env.now() - *until);
  }
  while (const Summary* next = recent_.find(prepared_->published.frame_state().next)) {
    prepared_->gathering.on_published(prepared_->published.apply(*next));
  }
}

void Root::lead_if_ready() {
  const Offset saved = follower_.frame_state().next;
  const Offset end = summaries_.opened_at.value();
  // The frame stream is ahead if it is older than the summary stream, or if an operator has given
  // up summaries. It never is once a root has led, so only then need nothing wait for it.
  if (!prepared_ || !has_seen_a_leader_ || planted(Bug::kUnsavedSummariesIgnored)) {
    if (frames_.opened_at != saved) return;
    if (saved >= summarised_ || planted(Bug::kUnsavedSummariesIgnored)) {
      summarised_ = saved;
      prepared_.reset();
      prepared_ = std::make_unique<Prepared>(*this);
    }
    if (!prepared_) return recent_.read_back_to(end - (summarised_ - saved));
  }
  if (prepared_->published.frame_state().next < summarised_ || awaits_old_sensors()) return;
  spdlog::info("leading from frame {}", summarised_.value + 1);
  ++takeovers_;
  tracer_.lead(former_leader_);
  send_inherited_bins();
  term_ = std::make_unique<Term>(*this);
  record_old_sensors();
  term_->publisher.advance();
  progress_.note_step();
}

// The last leader may have sent them to no gateway, and every later picture needs them.
void Root::send_inherited_bins() {
  for (const Summary& summary : prepared_->published.unsaved()) {
    const Commit commit = summary.commit();
    if (!commit.frame) continue;
    if (!summary.body.empty()) {
      early_bins_.send({summary.head, summary.body});
    } else if (const std::optional<CommitBody> body = prepared_->gathering.bins_of(commit)) {
      early_bins_.send({summary.head, encode(*body)});
    }
  }
}

bool Root::awaits_old_sensors() {
  const FrameState& frame_state = prepared_->published.frame_state();
  if (frame_state.sensors_known || frame_state.settings.revision.version == 0) return false;
  if (!sensor_history_) {
    sensor_history_.emplace(*context_.log, context_.instrument, frame_state,
                            [this](std::vector<SensorChange> changes) {
                              old_sensors_ = std::move(changes);
                              term_ ? record_old_sensors() : advance();
                            });
    awaiting_old_sensors_ = context_.env.after(kSensorHistoryPatience, [this] { advance(); });
  }
  return !old_sensors_ && awaiting_old_sensors_.waiting();
}

void Root::record_old_sensors() {
  if (!old_sensors_ || term_->appender.frame_state().sensors_known) return;
  term_->appender.append({.sensors = *old_sensors_, .sensors_known = true});
}

void Root::save_if_ready() {
  if (frames_.opened_at != follower_.frame_state().next) return;
  follower_.set_reading(false);
  term_->saver.start(*frames_.writer,
                     std::bind_front(&Gathering::bins_of, std::cref(prepared_->gathering)));
  term_->controller.emplace(context_, roster_, term_->appender, follower_, motor_rests_);
  term_->publisher.advance();
}

void Root::inform_watch() {
  if (!watch_) return;
  Readiness own{.published = summarised_};
  if (prepared_) {
    own.complete_before = prepared_->published.frame_state().complete_before();
    prepared_->gathering.describe(own);
  }
  watch_->update(own);
}

std::optional<LeaderProgress> Root::progress() const {
  if (watch_) return std::nullopt;
  const Offset saved = follower_.frame_state().next;
  if (!term_) {
    return LeaderProgress{.published = summarised_,
                          .saved = saved,
                          .publishing = !summaries_.opened_at,
                          .saving = true,
                          .held = true};
  }
  const Publisher& publisher = term_->publisher;
  return LeaderProgress{
      .complete_before = term_->appender.frame_state().complete_before(),
      .published = term_->appender.published(),
      .saved = saved,
      .publishing = term_->appender.has_uncommitted(),
      .saving = !term_->saver.is_started() || frames_.writer->uncommitted_bytes() > 0,
      .held = publisher.awaits_old_frames() || !publisher.has_room(),
      .idle = !prepared_->gathering.followed(),
      .largest_bytes = term_->saver.largest_bytes(),
      .lacks_etcd = term_->controller && term_->controller->lacks_etcd()};
}

void Root::admit(std::unique_ptr<Link> link, const Message& first) {
  if (reducer_ && reducer_->serves(first.type)) return reducer_->adopt(std::move(link), first);
  std::ignore = dispatch(
      first, [&](Watch /*watch*/) { progress_.add_watcher(std::move(link)); },
      [&](WantEarlyBins /*wish*/) { early_bins_.add_gateway(std::move(link)); },
      [this](const WriteOffRequest& request) {
        if (!term_) return;
        for (const WriteOff& order : request.orders) {
          term_->saver.write_off(order);
          term_->publisher.write_off(order);
        }
      });
}

Report Root::report() const {
  Report report{process_name("root", index_), "standby"};
  report.metrics["takeovers_total"] = static_cast<double>(takeovers_);
  if (!watch_) report.state = term_ ? "leader" : "candidate";
  for (const Stream* stream : {&summaries_, &frames_}) {
    if (std::string trouble = stream->writer ? stream->writer->trouble() : ""; !trouble.empty()) {
      report.problems.push_back("frames cannot be committed: " + trouble);
    }
  }
  if (!follower_.trouble().empty()) report.problems.push_back("it " + follower_.trouble());
  tracer_.add_to(report);
  if (term_) {
    term_->publisher.add_to(report);
    term_->saver.add_to(report);
  }
  // The rest are warnings, which stop no frame.
  report.metrics["frame_problems"] = static_cast<double>(report.problems.size());
  if (term_) {
    event_problems_.add_to(report, context_.env.now());
    if (term_->controller) term_->controller->add_to(report);
  }
  return report;
}

}  // namespace halvard::root
