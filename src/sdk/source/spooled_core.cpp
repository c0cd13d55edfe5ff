#include "sdk/source/spooled_core.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <deque>
#include <utility>

#include "base/error.hpp"
#include "sdk/source/spool_losses.hpp"
#include "sdk/source/spool_queue.hpp"

namespace halvard::source {
namespace {

constexpr std::string_view kFull = "the source's spool was full";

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
        // Half of the buffer, so that a full spool drops batches before a full buffer stops them.
        queue_(env, disk_, {spool_.bytes, buffer_bytes_ / 2}, [this] { feed(); }),
        core_(make_source_core(env, std::move(options),
                               {[this](const Standing& standing) { join(standing); },
                                [this](const Outcome& outcome) { settle(outcome); },
                                [this](const std::string& reason) { fail(reason); }})) {}

  bool has_room() const override { return queue_.memory_bytes() < buffer_bytes_; }

  uint64_t send(Batch batch) override {
    const SpoolPlace place{identity_.life, ++last_number_};
    if (ended_) {
      tell_through(place.number, {.fate = Outcome::kRefused, .reason = *ended_});
    } else if (batch.sign_off || queue_.has_room(weight_of(batch))) {
      declare_dropped();
      queue_.push({.place = place, .before_joining = !losses_, .batch = std::move(batch)});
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

  void abandon(const std::string& reason) override {
    if (ended_) return;
    ended_ = reason;
    declare_dropped();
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

    Outcome loss() const {
      return {.fate = Outcome::kLost, .reason = std::string(kFull), .events = dropped_events};
    }
  };

  void join(const Standing& standing) {
    const std::optional<SpoolCursor> cursor = read_spool_cursor(standing.cursor);
    const uint64_t named = cursor ? cursor->spool : 0;
    if (named == identity_.id) {
      if (cursor->place.life >= identity_.life) {
        return fail("its spool is an old copy: move it away, and start with an empty one");
      }
      queue_.forget_through(cursor->place);
    } else if (identity_.predecessor != named) {
      if (identity_.predecessor && !disk_->at_opening().segments.empty()) {
        return fail(
            "it has run without this spool since the spool was written, so nobody knows which of "
            "its batches are saved: move the spool away, and start with an empty one");
      }
      identity_.predecessor = named;
      disk_->save(identity_);
    }
    losses_.emplace(spool_.kind, standing, identity_.id);
    if (events_.on_ready) events_.on_ready(standing);
    feed();
  }

  void declare_dropped() {
    if (!dropped_) return;
    drops_.push_back({dropped_->place, dropped_->dropped, dropped_->batch.left_out});
    queue_.push(*std::exchange(dropped_, {}));
  }

  void feed() {
    while (losses_ && !ended_ && core_->has_room()) {
      if (dropped_ && queue_.exhausted()) declare_dropped();
      SpoolRecord* const record = queue_.next();
      if (record == nullptr) break;
      // This life carries on where that one meant to stop.
      if (record->place.life != identity_.life) record->batch.sign_off = false;
      if (!losses_->prepare(*record)) break;
      queue_.take_through(record->place);
      sent_.push_back(
          {record->place, record->dropped, record->batch.left_out, record->batch.sign_off});
      core_->send(std::move(record->batch));
    }
    if (spool_.on_change) spool_.on_change();
  }

  void settle(Outcome outcome) {
    const Sent sent = sent_.front();
    sent_.pop_front();
    // The core gives up on what is left before it says that it has failed, and that must be kept.
    if (core_->ended()) return;
    losses_->settle(outcome.fate == Outcome::kSaved);
    queue_.forget_through(sent.place);
    if (outcome.fate == Outcome::kSaved && identity_.predecessor != identity_.id) {
      identity_.predecessor = identity_.id;
      saving_ = env_.offload(
          [disk = disk_, identity = identity_] { save_if_possible(*disk, identity); }, [] {});
    }
    if (sent.dropped > 0) outcome = sent.loss();
    if (!drops_.empty() && drops_.front().place == sent.place) drops_.pop_front();
    if (sent.place.life == identity_.life) {
      tell_through(sent.place.number - std::max<uint64_t>(sent.dropped, 1),
                   {.fate = Outcome::kLost, .reason = "it was damaged in the source's spool"});
      tell_through(sent.place.number, outcome);
    } else if (events_.on_outcome) {
      outcome.number = 0;
      events_.on_outcome(outcome);
    }
    if (sent.signs_off && outcome.fate == Outcome::kSaved) {
      queue_.forget_through({identity_.life, last_number_});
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
  SpoolOptions spool_;
  SourceEvents events_;
  size_t buffer_bytes_;
  SpoolQueue queue_;
  std::unique_ptr<SourceCore> core_;
  /// From joining on.
  std::optional<SpoolLosses> losses_;
  /// What the core has been given, and has not settled.
  std::deque<Sent> sent_;
  /// Stands for the latest batches, if they did not fit.
  std::optional<SpoolRecord> dropped_;
  /// This life's declarations of such batches that are not settled.
  std::deque<Sent> drops_;
  Pending saving_;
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
