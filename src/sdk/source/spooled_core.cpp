#include "sdk/source/spooled_core.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <deque>
#include <utility>

#include "base/check.hpp"
#include "base/error.hpp"
#include "sdk/source/spool_losses.hpp"
#include "sdk/source/spool_queue.hpp"

namespace halvard::source {
namespace {

constexpr std::string_view kFull = "the source's spool was full";
constexpr std::string_view kOldEra =
    "timing was restarted since its spool was written, so the spool's pulse IDs no longer hold";
constexpr std::string_view kClockWentBack =
    "this machine's clock has gone back since its spool was written, so nobody knows whether that "
    "was before timing was restarted. Set the clock and start again, or else";
constexpr std::string_view kDamaged = "it was damaged in the source's spool";

/// For a note that only guards against misuse, and so is not worth a failure.
void save_if_possible(SpoolDisk& disk, const SpoolIdentity& identity) {
  try {
    disk.save(identity);
  } catch (const Error& error) {
    spdlog::warn("{}", error.what());
  }
}

class Spooled final : public SpooledCore {
 public:
  Spooled(Env& env, std::shared_ptr<SpoolDisk> disk, SpoolOptions spool, SourceOptions options,
          SourceEvents events)
      : env_(env),
        disk_(std::move(disk)),
        identity_(disk_->at_opening().identity),
        spool_(std::move(spool)),
        events_(std::move(events)),
        buffer_bytes_(options.buffer_bytes),
        clock_offset_(Duration(env.wall_ns()) - env.now().time_since_epoch()),
        // Half of the buffer, so that a full spool drops batches before a full buffer stops them.
        queue_(env, disk_, {spool_.bytes, buffer_bytes_ / 2}, [this] { feed(); }),
        core_(make_source_core(
            env, with_backlog(std::move(options)),
            {[this](const Standing& standing) { join(standing); },
             [this](const Outcome& outcome) { settle(outcome); },
             [this](const std::string& reason) { fail(reason); },
             [this] { gives_up_ = queue_.disk_bytes() == 0; },
             [this](const Standing& standing) { return may_replace(standing); }})) {
    queue_.forget_through(identity_.drained);
    inherits_ = !disk_->at_opening().segments.empty() &&
                (identity_.drained.life == 0 || identity_.drained.life + 1 != identity_.life);
    if (inherits_ && identity_.clock_offset_ns) {
      clock_offset_ = Duration(*identity_.clock_offset_ns);
      return;
    }
    identity_.clock_offset_ns = clock_offset_.count();
    identity_.clock_life = identity_.life;
    identity_.clock_began_ns = Duration(env.now().time_since_epoch()).count();
    if (!inherits_) {
      identity_.predecessor.reset();
      identity_.era.reset();
      identity_.empty_ns = env.wall_ns();
    }
    save_if_possible(*disk_, identity_);
  }

  bool has_room() const override {
    return queue_.memory_bytes() < buffer_bytes_ || queue_.writes_fail();
  }

  uint64_t send_aged(Batch batch, Duration age) override {
    const SpoolPlace place{identity_.life, ++last_number_};
    if (ended_) {
      tell_through(place.number, {.fate = Outcome::kRefused, .reason = *ended_});
    } else if (batch.sign_off || queue_.has_room(weight_of(batch))) {
      declare_dropped();
      queue_.push(
          {.place = place, .batch = std::move(batch), .taken_ns = (wall_time() - age).count()});
    } else {
      if (dropped_ && dropped_->batch.left_out > UINT32_MAX - kMaxBatchEvents) declare_dropped();
      if (!dropped_) dropped_.emplace();
      dropped_->place = place;
      ++dropped_->dropped;
      add_dropped(dropped_->batch, batch, spool_.kind, kFull);
    }
    feed();
    return place.number;
  }

  void hurry() override { core_->hurry(); }

  void abandon(const std::string& reason) override {
    if (ended_) return;
    ended_ = reason;
    declare_dropped();
    if (sent_.empty() && queue_.exhausted()) note_drained();
    const SpoolPlace kept = queue_.close();
    core_->abandon(reason);
    const auto tell_unsettled = [&](uint64_t through) {
      if (kept.life == identity_.life) {
        tell_through(std::min(through, kept.number), {.fate = Outcome::kSpooled, .reason = reason});
      }
      tell_through(through, {.fate = Outcome::kInDoubt, .reason = reason});
    };
    for (const Sent& drop : drops_) {
      tell_unsettled(drop.place.number - drop.dropped);
      tell_through(drop.place.number, drop.loss());
    }
    tell_unsettled(last_number_);
  }

  std::string trouble() const override {
    std::vector<std::string> causes{core_->trouble(), queue_.trouble()};
    if (dropped_) causes.emplace_back("the spool is full, so batches are being declared lost");
    std::erase(causes, "");
    std::string all;
    for (const std::string& cause : causes) all += (all.empty() ? "" : "; ") + cause;
    return all;
  }

  bool ended() const override { return ended_.has_value(); }
  uint64_t switches() const override { return core_->switches(); }
  size_t memory_bytes() const override { return queue_.memory_bytes(); }
  uint64_t disk_bytes() const override { return queue_.disk_bytes(); }
  bool backlog_settled() const override {
    return told_ > 0 || (sent_.empty() && queue_.exhausted());
  }

 private:
  struct Sent {
    SpoolPlace place;
    uint64_t dropped = 0;
    uint64_t dropped_events = 0;
    bool signs_off = false;
    /// It stands in for the last batches, which could not be read back.
    bool damaged = false;

    Outcome loss() const {
      return {.fate = Outcome::kLost, .reason = std::string(kFull), .events = dropped_events};
    }
  };

  SourceOptions with_backlog(SourceOptions options) {
    options.has_backlog = [this, callers = std::move(options.has_backlog)] {
      return dropped_ || !queue_.exhausted() || (callers && callers());
    };
    return options;
  }

  Duration wall_time() const { return env_.now().time_since_epoch() + clock_offset_; }

  /// Why the spool cannot go on from the standing.
  std::optional<std::string_view> check_spool(const Standing& standing) const {
    const std::optional<SpoolCursor> cursor = read_spool_cursor(standing.cursor);
    const uint64_t named = cursor ? cursor->spool : 0;
    if (named == identity_.id && cursor->place.life >= identity_.life) {
      return "its spool is an old copy";
    }
    if (!inherits_) return std::nullopt;
    if (identity_.era && identity_.era != standing.era) return kOldEra;
    if (named == identity_.id) return std::nullopt;
    if (identity_.predecessor && identity_.predecessor != named) {
      return "it has run without this spool since the spool was written, so nobody knows which of "
             "its batches are saved";
    }
    if (standing.last_reading_ns > identity_.empty_ns) {
      return "it has run without this spool since the spool was written, so the spool's readings "
             "would replace newer ones";
    }
    return std::nullopt;
  }

  /// Nothing more is written to it, and nothing of this life has been sent.
  void refuse_spool(std::string_view cause) {
    ended_ = fmt::format("{}: move the spool away, and start with an empty one", cause);
    queue_.stop();
    core_->abandon(*ended_);
    tell_through(last_number_, {.fate = Outcome::kRefused, .reason = *ended_});
    if (events_.on_failed) events_.on_failed(*ended_);
  }

  /// A life that is going to be refused must not end one that works.
  bool may_replace(const Standing& standing) {
    if (const auto cause = check_spool(standing)) {
      refuse_spool(*cause);
      return false;
    }
    const std::optional<SpoolCursor> cursor = read_spool_cursor(standing.cursor);
    if (identity_.era || !inherits_ || (cursor && cursor->spool == identity_.id)) return true;
    return !standing.era_age_ns || is_from_after(wall_time() - Duration(*standing.era_age_ns));
  }

  void join(const Standing& standing) {
    const std::optional<SpoolCursor> cursor = read_spool_cursor(standing.cursor);
    const uint64_t named = cursor ? cursor->spool : 0;
    if (const auto cause = check_spool(standing)) return refuse_spool(*cause);
    if (named == identity_.id) queue_.forget_through(cursor->place);
    if (std::exchange(identity_.predecessor, named) != named) save_if_possible(*disk_, identity_);
    era_ = standing.era;
    if (standing.era_age_ns) era_began_ = wall_time() - Duration(*standing.era_age_ns);
    losses_.emplace(spool_.kind, standing, identity_.id);
    if (events_.on_ready) events_.on_ready(standing);
    feed();
  }

  /// Until a life has joined with them, only the time of the oldest record tells their era.
  /// Returns false if that is being read, or the spool is refused.
  bool is_from_after(std::optional<Duration> era_began) {
    const SpoolRecord* const oldest = queue_.next();
    if (oldest == nullptr && !queue_.exhausted()) return false;
    if (oldest == nullptr || !era_began) return true;
    const std::optional<Duration> taken = time_of(*oldest);
    if (taken && *taken >= *era_began) return true;
    refuse_spool(taken ? kOldEra : kClockWentBack);
    return false;
  }

  /// By this life's clock. Nothing if that has gone back since, as it may at a boot.
  std::optional<Duration> time_of(const SpoolRecord& record) const {
    const Duration taken(record.taken_ns != 0 ? record.taken_ns : identity_.empty_ns);
    if (record.place.life >= identity_.clock_life) return taken;
    // The machine's clock may have been put right since the offset was taken.
    const Duration slow_by = std::max(Duration(env_.wall_ns()) - wall_time(), Duration{});
    if (taken - slow_by > Duration(identity_.clock_began_ns) + clock_offset_) return std::nullopt;
    return taken - slow_by;
  }

  bool establish_era() {
    if (identity_.era) return true;
    if (!is_from_after(era_began_)) return false;
    identity_.era = era_;
    save_if_possible(*disk_, identity_);
    return true;
  }

  void declare_dropped() {
    if (!dropped_) return;
    drops_.push_back({dropped_->place, dropped_->dropped, dropped_->batch.left_out});
    queue_.push(*std::exchange(dropped_, {}));
  }

  void feed() {
    while (losses_ && !ended_ && establish_era() && core_->has_room()) {
      if (dropped_ && queue_.exhausted()) declare_dropped();
      SpoolRecord* const record = queue_.next();
      if (record == nullptr) break;
      // This life carries on where that one meant to stop.
      if (record->place.life != identity_.life) record->batch.sign_off = false;
      if (!losses_->prepare(*record)) break;
      queue_.take_through(record->place);
      sent_.push_back(
          {record->place, record->dropped, record->batch.left_out, record->batch.sign_off});
      const Duration age = wall_time() - Duration(record->taken_ns);
      core_->send_aged(std::move(record->batch), std::max(age, Duration{}));
    }
    if (losses_ && !ended_ && !dropped_ && sent_.empty() && told_ < last_number_ &&
        queue_.exhausted()) {
      declare_damaged_end();
    }
    if (spool_.on_change) spool_.on_change();
  }

  /// No later record shows that these are missing, and their outcomes are owed.
  void declare_damaged_end() {
    SpoolRecord record{.place = {identity_.life, last_number_}};
    losses_->note_break();
    HALVARD_CHECK(losses_->prepare(record));
    sent_.push_back({.place = record.place, .damaged = true});
    core_->send(std::move(record.batch));
  }

  /// Spent segments are removed in the background, so some may outlast this life.
  void note_drained() {
    identity_.drained = {identity_.life, last_number_};
    save_if_possible(*disk_, identity_);
  }

  void settle(Outcome outcome) {
    // The core gives up on what is left before it says that it has failed, and that must be kept.
    if (core_->ended() && (!gives_up_ || ended_)) return;
    const Sent sent = sent_.front();
    sent_.pop_front();
    losses_->settle(outcome.fate == Outcome::kSaved);
    queue_.forget_through(sent.place);
    if (std::exchange(identity_.predecessor, identity_.id) != identity_.id) {
      save_if_possible(*disk_, identity_);
    }
    const Outcome damage{.fate = Outcome::kLost, .reason = std::string(kDamaged)};
    if (sent.dropped > 0) outcome = sent.loss();
    if (sent.damaged) outcome = damage;
    if (!drops_.empty() && drops_.front().place == sent.place) drops_.pop_front();
    if (sent.place.life == identity_.life) {
      tell_through(sent.place.number - std::max<uint64_t>(sent.dropped, 1), damage);
      tell_through(sent.place.number, outcome);
    } else if (events_.on_outcome) {
      outcome.number = 0;
      events_.on_outcome(outcome);
    }
    if (sent.signs_off && outcome.fate == Outcome::kSaved) {
      queue_.forget_through({identity_.life, last_number_});
      note_drained();
      ended_ = "the source has signed off";
      tell_through(last_number_, {.fate = Outcome::kRefused, .reason = *ended_});
    }
    feed();
  }

  /// Gives `outcome` to each batch up to `number` that has none. Only the last gets its events.
  void tell_through(uint64_t number, Outcome outcome) {
    const uint64_t events = outcome.events;
    while (told_ < number) {
      outcome.number = ++told_;
      outcome.events = told_ == number ? events : 0;
      if (events_.on_outcome) events_.on_outcome(outcome);
    }
  }

  void fail(const std::string& reason) {
    abandon(reason);
    if (events_.on_failed) events_.on_failed(reason);
  }

  Env& env_;
  std::shared_ptr<SpoolDisk> disk_;
  SpoolIdentity identity_;
  /// Whether earlier lives may have left records that have no outcome.
  bool inherits_ = false;
  /// Timing was restarted with no backlog on disk, so the few batches on their way are refused.
  /// Keeping them would only get the spool refused.
  bool gives_up_ = false;
  SpoolOptions spool_;
  SourceEvents events_;
  size_t buffer_bytes_;
  Duration clock_offset_;
  SpoolQueue queue_;
  std::unique_ptr<SourceCore> core_;
  /// From joining on.
  std::optional<SpoolLosses> losses_;
  Era era_ = 0;
  /// By this life's clock, if timing has been restarted.
  std::optional<Duration> era_began_;
  /// What the core has been given, and has not settled.
  std::deque<Sent> sent_;
  /// Stands for the latest batches, if they did not fit.
  std::optional<SpoolRecord> dropped_;
  /// This life's declarations of such batches that are not settled.
  std::deque<Sent> drops_;
  uint64_t last_number_ = 0;
  uint64_t told_ = 0;
  std::optional<std::string> ended_;
};

}  // namespace

std::unique_ptr<SpooledCore> make_spooled_core(Env& env, std::shared_ptr<SpoolDisk> disk,
                                               SpoolOptions spool, SourceOptions options,
                                               SourceEvents events) {
  return std::make_unique<Spooled>(env, std::move(disk), std::move(spool), std::move(options),
                                   std::move(events));
}

}  // namespace halvard::source
