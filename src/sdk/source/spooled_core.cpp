#include "sdk/source/spooled_core.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <deque>
#include <utility>

#include "base/check.hpp"
#include "base/error.hpp"
#include "base/find_pulse.hpp"
#include "sdk/source/aside_writer.hpp"
#include "sdk/source/era_doubt.hpp"
#include "sdk/source/spool_losses.hpp"
#include "sdk/source/spool_queue.hpp"
#include "sdk/source/time_watermarks.hpp"

namespace halvard::source {
namespace {

constexpr std::string_view kFull = "the source's spool was full";
constexpr std::string_view kDamaged = "it was damaged in the source's spool";
/// Beyond so many that wait in memory, one declaration stands for all further dropped batches.
constexpr size_t kMostDeclarations = 256;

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
        is_timed_(spool_.kind == SpoolOptions::kTiming ||
                  (spool_.kind == SpoolOptions::kReadings && options.follow_timing)),
        clock_offset_(Duration(env.wall_ns()) - env.now().time_since_epoch()),
        // Half of the buffer, so that a full spool drops batches before a full buffer stops them.
        queue_(env, disk_, {spool_.bytes, buffer_bytes_ / 2}, [this] { feed(); }),
        aside_(
            env, disk_, spool_.bytes,
            [this](std::vector<AsideRecord> records, const std::string& error) {
              finish_setting_aside(std::move(records), error);
            },
            [this] { feed(); }),
        core_(make_source_core(
            env, with_backlog(std::move(options)),
            {.on_ready = [this](const Standing& standing) { join(standing); },
             .on_outcome = [this](const Outcome& outcome) { settle(outcome); },
             .on_failed = [this](const std::string& reason) { fail(reason); },
             .may_replace = [this](const Standing& standing) { return may_replace(standing); }})) {
    queue_.forget_through(std::max(identity_.drained, identity_.before_era));
    if (identity_.era && identity_.era_life == 0) identity_.era_life = identity_.life - 1;
    inherits_ = !disk_->at_opening().segments.empty() &&
                (identity_.drained.life == 0 || identity_.drained.life + 1 != identity_.life);
    if (inherits_ && identity_.clock_offset_ns) {
      clock_offset_ = Duration(*identity_.clock_offset_ns);
      return;
    }
    identity_.clock_offset_ns = clock_offset_.count();
    identity_.clock_life = identity_.life;
    if (!inherits_) {
      identity_.predecessor.reset();
      identity_.empty_ns = env.wall_ns();
    }
    save_if_possible(*disk_, identity_);
  }

  bool has_room() const override {
    return queue_.memory_bytes() < buffer_bytes_ || queue_.writes_fail();
  }

  uint64_t send(Batch batch) override {
    if (is_timed_ && !batch.taken) batch.taken = moment_at(env_);
    const Duration age =
        batch.taken ? env_.now().time_since_epoch() - Duration(batch.taken->steady_ns) : Duration{};
    const SpoolPlace place{identity_.life, ++last_number_};
    if (ended_) {
      tell_through(place.number, {.fate = Outcome::kRefused, .reason = *ended_});
    } else if (batch.sign_off || queue_.has_room(weight_of(batch))) {
      declare_dropped();
      queue_.push(
          {.place = place, .batch = std::move(batch), .taken_ns = (wall_time() - age).count()});
    } else {
      if (dropped_ && (dropped_->batch.left_out > UINT32_MAX - kMaxBatchEvents ||
                       (drops_.size() < kMostDeclarations && leaps_from(dropped_->batch, batch)))) {
        declare_dropped();
      }
      if (!dropped_) dropped_.emplace();
      dropped_->place = place;
      ++dropped_->dropped;
      dropped_->batch.taken = batch.taken;
      add_dropped(dropped_->batch, batch, spool_.kind, kFull);
    }
    feed();
    return place.number;
  }

  void flush() override { core_->flush(); }

  void abandon(const std::string& reason) override {
    if (ended_) return;
    ended_ = reason;
    declare_dropped();
    if (is_drained()) note_drained();
    aside_.stop();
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
  uint64_t suspensions() const override { return core_->suspensions(); }
  size_t memory_bytes() const override { return queue_.memory_bytes(); }
  uint64_t disk_bytes() const override { return queue_.disk_bytes(); }
  bool backlog_settled() const override { return told_ > 0 || is_drained(); }

 private:
  struct Sent {
    SpoolPlace place;
    uint64_t dropped = 0;
    uint64_t dropped_events = 0;
    bool signs_off = false;
    /// It stands in for the last batches, if any could not be read back.
    bool damaged = false;
    /// The outcome of its events, if they were taken out of it.
    std::optional<Outcome> of_events;
    /// A copy, while a refusal would have it set aside.
    std::optional<SpoolRecord> kept;
    /// The events that the library itself tallies in it as left out.
    uint64_t tallied = 0;
    /// The core's.
    std::optional<Outcome> outcome;

    Outcome loss() const {
      return {.fate = Outcome::kLost, .reason = std::string(kFull), .events = dropped_events};
    }
  };

  /// What is left of a record whose events are set aside.
  struct Remainder {
    SpoolRecord record;
    Outcome of_events;
  };

  bool is_drained() const {
    return sent_.empty() && remainders_.empty() && aside_.is_idle() && queue_.exhausted();
  }

  /// Whether batches are missing before this life's next one, and that is not yet declared.
  bool owes_break() const {
    return losses_ && !losses_->is_whole_through({identity_.life, last_number_});
  }

  /// A watermark says that the sensors were watched up to it, so none may pass such a break.
  SourceOptions with_backlog(SourceOptions options) {
    options.has_backlog = [this, callers = std::move(options.has_backlog)] {
      return dropped_ || !queue_.exhausted() || (owes_break() && !is_drained()) ||
             (callers && callers());
    };
    options.replaces_watermark = [this](const Moment& now) {
      if (!owes_break()) return false;
      declare_break(now);
      return true;
    };
    options.resumes = true;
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
    if (named == identity_.id) return std::nullopt;
    if (identity_.predecessor && identity_.predecessor != named) {
      return "it has run without this spool since the spool was written, so nobody knows which of "
             "its batches are saved";
    }
    // Only one steady clock can show that. Where none does, `may_be_overtaken` marks the readings.
    const Moment& last = standing.last_reading;
    if (last.clock == env_.clock() &&
        last.steady_ns > time_between(clock_offset_.count(), identity_.empty_ns)) {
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
    std::optional<std::string_view> cause = check_spool(standing);
    const std::optional<EraDoubt> doubt = EraDoubt::at_joining(identity_, standing, wall_time());
    if (!cause && inherits_ && doubt && identity_.joined_era != standing.era) {
      const SpoolRecord* const first = queue_.next();
      if (first == nullptr && !queue_.exhausted()) return false;
      // Nor must one that may still count in the old IDs end one that has joined with the new.
      if (first != nullptr && EraDoubt::concerns(*first) && !doubt->is_ended_by(*first)) {
        cause =
            "timing was restarted since its spool last joined, and another program has taken its "
            "place. End that one with `halvard source close`, or else";
      }
    }
    if (cause) refuse_spool(*cause);
    return !cause;
  }

  void join(const Standing& standing) {
    const std::optional<SpoolCursor> cursor = read_spool_cursor(standing.cursor);
    const uint64_t named = cursor ? cursor->spool : 0;
    if (const auto cause = check_spool(standing)) return refuse_spool(*cause);
    if (named == identity_.id) queue_.forget_through(cursor->place);
    identity_.predecessor = named;
    era_ = identity_.joined_era = standing.era;
    if (named != identity_.id && standing.last_reading_ns != 0)
      rival_reading_ = standing.last_reading;
    doubt_ = EraDoubt::at_joining(identity_, standing, wall_time());
    doubt_ ? save_if_possible(*disk_, identity_) : enter_era();
    losses_.emplace(spool_, standing, identity_.id, wall_time());
    if (events_.on_ready) events_.on_ready(standing);
    feed();
  }

  /// Releases up to 14da856 kept only a wall time, which is a steady one within its boot.
  Moment moment_of(const SpoolRecord& record) const {
    if (record.taken_ns == 0 || record.place.life < identity_.clock_life) {
      return {.wall_ns = record.taken_ns};
    }
    return {record.taken_ns - clock_offset_.count(), record.taken_ns, env_.clock()};
  }

  /// Whether a reading that did not come through this spool may be newer.
  bool may_be_overtaken(const SpoolRecord& record) const {
    const Moment taken = record.batch.taken.value_or(moment_of(record));
    return rival_reading_ && record.place.life < identity_.life &&
           (taken.clock != rival_reading_->clock || taken.steady_ns < rival_reading_->steady_ns);
  }

  /// Its readings are then saved, but never in force.
  static void leave_unplaced(Batch& batch) {
    if (batch.taken) batch.taken->clock = 0;
    for (Reading& reading : batch.readings) {
      if (batch.late || batch.lacks_pulse(reading)) reading.placement = Placing::kUnplaced;
    }
  }

  void enter_era() {
    doubt_.reset();
    identity_.era = era_;
    identity_.era_life = identity_.life;
    save_if_possible(*disk_, identity_);
  }

  void declare_dropped() {
    if (!dropped_) return;
    drops_.push_back({dropped_->place, dropped_->dropped, dropped_->batch.left_out});
    queue_.push(*std::exchange(dropped_, {}));
  }

  void feed() {
    while (losses_ && !ended_ && core_->has_room() && (send_remainder() || take_record())) {
    }
    if (losses_ && !ended_) {
      aside_.proceed();
      if (!dropped_ && is_drained()) {
        if (doubt_) enter_era();
        if (told_ < last_number_) declare_break(moment_at(env_));
      }
    }
    if (spool_.on_change) spool_.on_change();
  }

  /// These two return false if there is none, or it has to wait.
  bool send_remainder() {
    if (!sent_.empty() && sent_.back().kept) return false;
    if (remainders_.empty() || !pass_on(remainders_.front().record)) return false;
    sent_.back().of_events = std::move(remainders_.front().of_events);
    remainders_.pop_front();
    return true;
  }

  bool take_record() {
    if (dropped_ && queue_.exhausted()) declare_dropped();
    SpoolRecord* const record = queue_.next();
    if (record == nullptr || !remainders_.empty() || !aside_.has_room()) return false;
    // This life carries on where that one meant to stop.
    if (record->place.life != identity_.life) record->batch.sign_off = false;
    const SpoolPlace place = record->place;
    const bool ends_doubt = doubt_ && doubt_->is_ended_by(*record);
    if (doubt_ && !ends_doubt && EraDoubt::concerns(*record)) {
      // Its outcome does not come from the core, and must not overtake those that do.
      if (!sent_.empty()) return false;
      aside_.add(doubt_->label(std::move(*record)));
    } else if (!doubt_ && losses_->shuts_out(*record)) {
      aside_.add(losses_->label(std::move(*record)));
    } else if (!aside_.is_idle()) {
      return false;
    } else if (ends_doubt) {
      enter_era();
      return true;
    } else if (!pass_on(*record)) {
      return false;
    }
    queue_.take_through(place);
    return true;
  }

  bool pass_on(SpoolRecord& record) {
    const bool has_omission = !record.batch.omission.empty();
    if (!losses_->prepare(record, moment_of(record))) return false;
    sent_.push_back({record.place, record.dropped, record.batch.left_out, record.batch.sign_off});
    const uint64_t programs_own = record.dropped > 0 ? 0 : record.batch.left_out;
    if (record.batch.kept_if_refused) {
      sent_.back().kept = record;
    } else if (!has_omission && spool_.kind != SpoolOptions::kTiming) {
      aside_.report_in(record.batch);
    }
    sent_.back().tallied = record.batch.left_out - programs_own;
    if (is_timed_ && !record.batch.taken) record.batch.taken = moment_of(record);
    if (may_be_overtaken(record)) leave_unplaced(record.batch);
    core_->send(std::move(record.batch));
    return true;
  }

  void finish_setting_aside(std::vector<AsideRecord> records, const std::string& error) {
    if (!error.empty() && doubt_) {
      return fail(
          fmt::format("timing was restarted, and its spool cannot set the batches from before "
                      "aside: {}. Make room, or move the spool away",
                      error));
    }
    for (AsideRecord& record : records) {
      if (ended_) return;
      Outcome outcome = outcome_of(record, error);
      go_on_from(std::move(record.spooled), std::move(outcome));
    }
    tell_settled();
  }

  /// The record's data is set aside, or never will be.
  void go_on_from(SpoolRecord record, Outcome outcome) {
    if (doubt_) {
      identity_.before_era = record.place;
      aside_.add_loss(record.batch.left_out);
      if (!record.batch.sign_off) {
        return conclude({record.place, record.dropped, record.batch.left_out}, std::move(outcome));
      }
      record.batch = {.sign_off = true};
    }
    const auto refused = std::ranges::lower_bound(sent_, record.place, {}, &Sent::place);
    if (refused != sent_.end()) {
      refused->kept.reset();
      refused->of_events = std::move(outcome);
      return;
    }
    record.batch.shut_out = record.batch.has_events();
    record.batch.blocks = {};
    remainders_.push_back({std::move(record), std::move(outcome)});
  }

  /// For when no later record shows that batches are missing. Any of this life are damaged.
  void declare_break(const Moment& now) {
    SpoolRecord record{.place = {identity_.life, last_number_}};
    if (is_timed_) record.batch.taken = now;
    losses_->note_break();
    HALVARD_CHECK(losses_->prepare(record, now));
    sent_.push_back({.place = record.place, .damaged = true});
    core_->send(std::move(record.batch));
  }

  /// Spent segments are removed in the background, so some may outlast this life.
  void note_drained() {
    identity_.drained = {identity_.life, last_number_};
    save_if_possible(*disk_, identity_);
  }

  void settle(const Outcome& outcome) {
    // The core gives up on what is left before it says that it has failed, and that must be kept.
    if (core_->ended()) return;
    Sent& sent = *std::ranges::partition_point(
        sent_, [](const Sent& one) { return one.outcome.has_value(); });
    sent.outcome = outcome;
    losses_->settle(outcome.fate == Outcome::kSaved);
    if (std::exchange(identity_.predecessor, identity_.id) != identity_.id) {
      save_if_possible(*disk_, identity_);
    }
    if (outcome.fate == Outcome::kSaved) {
      sent.kept.reset();
    } else {
      aside_.add_loss(sent.tallied);
    }
    if (sent.kept) aside_.add(losses_->label(*sent.kept));
    tell_settled();
    feed();
  }

  void tell_settled() {
    while (!ended_ && !sent_.empty() && sent_.front().outcome && !sent_.front().kept) {
      const Sent sent = std::move(sent_.front());
      sent_.pop_front();
      conclude(sent, *sent.outcome);
    }
  }

  void conclude(const Sent& sent, Outcome outcome) {
    queue_.forget_through(sent.place);
    const bool has_signed_off = sent.signs_off && outcome.fate == Outcome::kSaved;
    if (sent.of_events) outcome = *sent.of_events;
    const Outcome damage{.fate = Outcome::kLost, .reason = std::string(kDamaged)};
    if (sent.dropped > 0) outcome = sent.loss();
    if (sent.damaged) outcome = damage;
    if (!drops_.empty() && drops_.front().place == sent.place) drops_.pop_front();
    if (sent.place.life == identity_.life) {
      const uint64_t own = std::min(std::max<uint64_t>(sent.dropped, 1), sent.place.number);
      tell_through(sent.place.number - own, damage);
      tell_through(sent.place.number, outcome);
    } else if (events_.on_outcome) {
      outcome.number = 0;
      events_.on_outcome(outcome);
    }
    if (has_signed_off) {
      queue_.forget_through({identity_.life, last_number_});
      note_drained();
      ended_ = "the source has signed off";
      tell_through(last_number_, {.fate = Outcome::kRefused, .reason = *ended_});
    }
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
  SpoolOptions spool_;
  SourceEvents events_;
  size_t buffer_bytes_;
  /// Whether its batches say when they were taken.
  bool is_timed_;
  Duration clock_offset_;
  SpoolQueue queue_;
  AsideWriter aside_;
  std::unique_ptr<SourceCore> core_;
  /// From joining on.
  std::optional<SpoolLosses> losses_;
  Era era_ = 0;
  std::optional<EraDoubt> doubt_;
  /// When the last saved reading was taken, if it did not come through this spool.
  std::optional<Moment> rival_reading_;
  /// They go before any record that is still in the queue.
  std::deque<Remainder> remainders_;
  /// What the core has been given, and the program has not been told of.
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
