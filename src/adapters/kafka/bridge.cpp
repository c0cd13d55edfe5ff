#include "adapters/kafka/bridge.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <thread>

#include "adapters/kafka/assembler.hpp"
#include "adapters/kafka/bridge_sources.hpp"
#include "adapters/kafka/pacer.hpp"
#include "adapters/kafka/questions.hpp"
#include "adapters/kafka/repetition.hpp"
#include "adapters/kafka/reports.hpp"
#include "adapters/kafka/survey.hpp"
#include "base/error.hpp"
#include "base/wall_clock.hpp"

namespace halvard::kafka {
namespace {

constexpr Duration kStepPeriod = 20ms;
constexpr Duration kReadWait = 100ms;
constexpr Duration kSummaryPeriod = 60s;
/// With no step for this long, the cursor lets go of the last one's messages.
constexpr Duration kSettleAfter = 1s;
/// Beyond `disorder_ms`, a stop waits this long for pulses. It outlasts a silence of all producers.
constexpr Duration kLongestStop = kProducerBackoff + 5s;
constexpr size_t kMaxStepBytes = size_t{64} << 20;
constexpr size_t kMaxStepMessages = 20'000;
/// Beyond the first, only the partition that keeps pulses open is read. The second is an error.
constexpr size_t kCrowdedBytes = size_t{1} << 30;
constexpr size_t kMaxHeldBytes = size_t{4} << 30;

Instant now() {
  return std::chrono::steady_clock::now();
}

using Delivery = BridgeSources::Delivery;

/// What a bridge is started with.
struct Handover {
  bool skip_lost = false;
  /// Whether an earlier bridge of this process has read the topics.
  bool follows = false;
  bool after_outage = false;
  std::shared_ptr<OldMessages> old_messages = std::make_shared<OldMessages>();
  /// The latest that this process has called the present. Orders count on the pulses before it.
  Pulse present;
};

/// The bridge for as long as Kafka answers, and has the same partitions.
class Bridge {
 public:
  Bridge(const Played& played, const Config& config, BridgeSources& bridge_sources,
         const Handover& handover, const std::atomic<bool>& stop)
      : makeup_(played.described.makeup),
        config_(config),
        stop_(stop),
        skip_lost_(handover.skip_lost),
        saw_outage_(handover.after_outage),
        old_messages_(handover.old_messages),
        present_(handover.present),
        consumer_(config.properties, [&stop] { return !stop; }),
        bridge_sources_(bridge_sources),
        resumed_(load_cursor(played.now, handover)),
        former_(played.formerly(cursor_.makeup)),
        instrument_(former_ && cursor_.step ? *former_ : played.now),
        assembler_(instrument_, config, cursor_.checkpoint, old_messages_),
        pacer_(config, cursor_.checkpoint.places, now(),
               now() + (saw_outage_ ? kProducerBackoff : Duration{}),
               cursor_.checkpoint.progress.closed_ns, cursor_.pulse_lag_ns, cursor_.clock_lead_ns) {
    for (const Place& place : cursor_.checkpoint.places) partitions_.push_back(place.partition);
    pacer_.note_absence({}, now(), now() + first_grace());
    note_grace();
  }

  /// Finishes what the last bridge began. Returns false if a partition went missing, messages were
  /// lost, the banks have changed, or another source has since used later pulses, so that a new
  /// bridge must take over.
  bool recover() {
    std::vector<Place> places = cursor_.checkpoint.places;
    for (const Loss& loss : resumed_.losses) {
      if (loss.cause == Loss::kPassedOver) continue;
      places[loss.place].held.clear();
      places[loss.place].next = loss.replaced() ? cursor_.step->ends[loss.place] : loss.beginning;
    }
    consumer_.start(places);
    if (cursor_.step) assembler_.expect(*cursor_.step);
    for (size_t partition = 0; partition < partitions_.size(); ++partition) {
      if (!reread(partition, places[partition].first_to_read())) return false;
    }
    if (!cursor_.step) {
      // Once the sources have moved, nothing else tells that their readings were displaced.
      settle();
      bridge_sources_.declare_unsent(former_ ? *former_ : instrument_, cursor_.checkpoint.progress);
    } else if (!finish_step(*cursor_.step)) {
      return false;
    }
    cursor_.makeup = makeup_;
    settle();
    return cursor_.checkpoint.progress.next_pulse >= bridge_sources_.first_free();
  }

  /// Returns when told to stop, or when a new bridge must take over.
  Handover follow() {
    Reports::ready(partitions_.size(), cursor_.checkpoint.progress.next_pulse);
    Instant summary_at = now() + kSummaryPeriod;
    bool answered = true;
    bool was_stalled = false;
    while (!may_stop() && !consumer_.disturbed()) {
      if (now() - asked_at_ > kLongAbsence && !come_back()) break;
      const Asked asked = bridge_sources_.asked();
      const Instant began = asked_at_ = now();
      const int64_t now_ns = system_ns();
      questions_.note(asked, began, now_ns);
      const auto ends = consumer_.ends(partitions_);
      // This comes second, so it has every partition with a message from before those ends.
      const auto layout = ends ? consumer_.layout(config_.topics, false) : std::nullopt;
      answered = ends && layout;
      if (!ends || !layout || layout->partitions != partitions_ ||
          !std::ranges::equal(pacer_.positions(), *ends, std::less_equal())) {
        break;
      }
      cursor_.answered_ns = now_ns;
      pacer_.set_ends(*ends);
      pacer_.set_stalled(layout->stalled, began);
      const bool stalled = std::ranges::count(layout->stalled, true) > 0;
      if (!std::exchange(was_stalled, stalled) && stalled) {
        spdlog::warn("A replica is down, so its partitions may be hiding messages.");
      }
      if (began >= summary_at) {
        summary_at = began + kSummaryPeriod;
        summarise();
      }
      const bool more = step(began, now_ns);
      tell_present(began, now_ns);
      if (!more) std::this_thread::sleep_until(began + kStepPeriod);
    }
    note_suspensions();
    save(assembler_.last_checkpoint());
    Handover handover{.follows = true,
                      .after_outage = !answered,
                      .old_messages = old_messages_,
                      .present = present_};
    if (stop_) {
      bridge_sources_.sign_off(cursor_.checkpoint.progress);
    } else {
      if (!answered) spdlog::warn("Waiting for Kafka: {}.", consumer_.trouble());
      handover.skip_lost = finish_replaced();
      handover.after_outage = handover.after_outage || saw_outage_;
      if (!answered) spdlog::info("Kafka answers again.");
    }
    summarise();
    return handover;
  }

 private:
  Resumed load_cursor(const Instrument& instrument, const Handover& handover) {
    const Cursor saved = read_cursor(instrument, bridge_sources_.saved_cursor());
    const auto extents = ask_kafka(saved.checkpoint.places, !handover.follows);
    if (stop_) throw Interrupted{};
    if (!saved.checkpoint.places.empty()) {
      absence_ = Duration(std::abs(system_ns() - saved.answered_ns));
    }
    return resume(instrument, config_, extents,
                  {saved, bridge_sources_.first_free(), skip_lost_, system_ns(), handover.follows,
                   bridge_sources_.era(), bridge_sources_.readings_displaced()});
  }

  /// Another bridge may take over while this one waits for the brokers.
  std::vector<Extent> ask_kafka(const std::vector<Place>& places, bool must_exist) {
    return survey(config_, places, must_exist, [&] {
      if (stop_) throw Interrupted{};
      bridge_sources_.check();
      saw_outage_ = true;
    });
  }

  Duration next_grace(Duration absence) {
    return std::exchange(saw_outage_, false) ? kProducerBackoff : grace_after(absence);
  }

  /// It goes on with what the last bridge was giving.
  Duration first_grace() {
    const Duration left(cursor_.grace_until_ns - system_ns());
    return std::max(next_grace(absence_), std::min(left, kProducerBackoff));
  }

  void note_grace() {
    cursor_.grace_until_ns = system_ns() + (pacer_.quiet_from() - now()).count();
  }

  /// After a while away from Kafka. Returns whether it still has the same partitions.
  bool come_back() {
    if (!find_replaced().empty()) return false;
    const Duration absence = now() - asked_at_;
    pacer_.note_absence(absence, now(), now() + next_grace(absence));
    note_grace();
    return true;
  }

  /// Returns false, having saved the cursor, if that no longer fits this bridge's assembler.
  bool finish_step(const Step& step) {
    Yield yield = assembler_.close(step);
    const bool repeated = is_repeated(
        config_, resumed_, result_of(instrument_, config_, yield, assembler_.progress()));
    if (!repeated && resumed_.other_settings && !skip_lost_) refuse_other_settings();
    const bool restarted =
        was_restarted(cursor_, bridge_sources_.era(), bridge_sources_.declared());
    Checkpoint after = assembler_.checkpoint();
    // What follows levels the cursor and the sources, which hides that others have played them.
    const bool displaced = bridge_sources_.readings_displaced();
    if (displaced || restarted || bridge_sources_.first_free() > after.progress.next_pulse) {
      after.progress.readings_displaced = true;
    }
    if (!repeated) {
      spdlog::warn("Sources are not live for the pulses that the last bridge left unsaved.");
    }
    if (!repeated || restarted) {
      give_up_step(step, bridge_sources_.declared(), yield, after.progress);
    }
    if (restarted) {
      spdlog::info("Timing was restarted after the last bridge's step of {} pulses.",
                   yield.pulses.size());
      deliver(yield, Delivery::kOrders);
      const Pulse next = std::max(after.progress.next_pulse, bridge_sources_.first_free());
      bridge_sources_.deliver_remainder(instrument_, step, yield, repeated, next, refusals());
    } else {
      deliver(yield, repeated ? Delivery::kAllButCursor : Delivery::kAllButCursorAndEvents);
    }
    if (repeated && !restarted && !displaced && !former_ && resumed_.losses.empty()) return true;
    for (const Loss& loss : resumed_.losses) note_loss(instrument_, config_, loss, after);
    save(std::move(after));
    return false;
  }

  /// Reads the checkpoint's messages from `first`, and those of the step after it.
  bool reread(size_t partition, int64_t first) {
    const Place& place = cursor_.checkpoint.places[partition];
    const int64_t end = cursor_.step ? cursor_.step->ends[partition] : place.next;
    for (int64_t next = first; next < end;) {
      if (stop_) throw Interrupted{};
      auto message = consumer_.read(partition, kReadWait);
      if (consumer_.disturbed()) return false;
      if (!message) continue;
      next = message->next();
      if (message->offset >= end) {
        // Offsets have gaps, so this one belongs to a later step.
        overshoots_[partition] = std::move(*message);
      } else if (message->owner || message->lost) {
        take(partition, *message, message->offset < place.next);
      }
    }
    pacer_.advance(partition, end);
    return true;
  }

  /// Returns whether more messages are waiting.
  bool step(Instant began, int64_t now_ns) {
    note_suspensions();
    cursor_.checkpoint = assembler_.checkpoint();
    const std::vector<int64_t> before = pacer_.positions();
    const bool more = read();
    cursor_.clock_lead_ns = pacer_.clock_lead_ns(began, now_ns);
    Step step = pacer_.step(began, now_ns, assembler_.progress().promised_ns);
    step.read_by_ns += std::max<int64_t>(system_ns() - now_ns, 0);
    // Brokers are not asked at one instant. By the next step, all have been asked since these
    // pulses were read, so a run's start that was written before them has been seen.
    const int64_t allowed_ns = std::exchange(last_horizon_ns_, step.horizon_ns);
    step.horizon_ns = std::min(step.horizon_ns, allowed_ns);
    assembler_.complete(step);
    const Yield yield = assembler_.close(step);
    if (step.ends == before && yield.empty()) {
      if (cursor_.step && began - stepped_at_ > kSettleAfter) rest();
      return false;
    }
    stepped_at_ = began;
    begin(std::move(step), yield);
    if (assembler_.held_bytes() > kMaxHeldBytes) {
      throw Error("open pulses hold over {} GiB: lower disorder_ms", kMaxHeldBytes >> 30U);
    }
    return more;
  }

  /// The times are from before the brokers were last asked for their ends.
  void tell_present(Instant began, int64_t now_ns) {
    if (!pacer_.has_read_pulses(began)) return;
    const auto asked = questions_.take_ripe(began, now_ns, pacer_.newest_ns());
    if (!asked) return;
    // One message with a time in the future must not put a stop off.
    const int64_t limit_ns = pacer_.credible_ns(system_ns());
    const bool ends_run = bridge_sources_.ends_run(*asked);
    const Pulse pulse = assembler_.promise_present(pacer_.pulse_clock_ns(began, now_ns), limit_ns);
    if (ends_run) assembler_.hasten_promises();
    settle();
    bridge_sources_.answer(*asked, pulse);
    present_ = std::max(present_, ends_run ? pulse : assembler_.last_heard(limit_ns).pulse + 1);
  }

  /// Once told to stop, it goes on for the pulses that orders count on. They close by the usual
  /// rules or are left to the next bridge, since closing them sooner would make events late.
  bool may_stop() {
    if (!stop_) return false;
    const auto [detectors, monitors] = assembler_.progress().open;
    if (std::min(detectors, monitors) >= present_) return true;
    if (!stop_by_) {
      spdlog::info("Stopping once the pulses before {} are closed, for an order.", present_);
      stop_by_ = now() + config_.disorder + kLongestStop;
    }
    if (now() < *stop_by_) return false;
    spdlog::warn("The order at pulse {} waits for the next bridge, as events may still come.",
                 present_);
    return true;
  }

  /// Takes one step's messages, and returns whether it stopped at a step's limit.
  bool read() {
    const bool crowded = assembler_.held_bytes() > kCrowdedBytes;
    size_t bytes = 0;
    for (size_t count = 0; count < kMaxStepMessages && bytes < kMaxStepBytes; ++count) {
      if (assembler_.is_step_full()) break;
      const auto partition = pacer_.next_to_read();
      if (!partition || (crowded && !pacer_.holds_back(*partition, now()))) return false;
      auto kept = overshoots_.extract(*partition);
      const auto message =
          kept ? std::optional(std::move(kept.mapped())) : consumer_.read(*partition, kReadWait);
      if (!message) return false;
      if (message->owner || message->lost) take(*partition, *message, false);
      pacer_.advance(*partition, message->next());
      bytes += message->value.size();
    }
    return true;
  }

  void take(size_t partition, const Consumer::Message& message, bool held) {
    if (message.lost) return assembler_.take_loss({partition, message.offset}, *message.lost);
    const Record record{{partition, message.offset}, message.written_ns, message.value};
    if (!held) reports_.count_message();
    const auto time_ns = held ? assembler_.restore(record) : assembler_.take(record);
    if (time_ns) bridge_sources_.note_read(*time_ns);
    pacer_.note(partition, time_ns, message.written_ns, now(), system_ns(), message.value.size());
  }

  /// The partitions that are gone, or that others have taken the place of.
  std::vector<size_t> find_replaced() {
    const std::vector<Place> places = assembler_.checkpoint().places;
    const std::vector<Extent> extents = ask_kafka(places, false);
    std::vector<size_t> replaced;
    for (size_t partition = 0; partition < places.size(); ++partition) {
      const auto extent = std::ranges::find(extents, partitions_[partition], &Extent::partition);
      if (extent == extents.end() || extent->replaces(places[partition].next)) {
        replaced.push_back(partition);
      }
    }
    return replaced;
  }

  /// Saves what was read from replaced partitions, since no bridge can read it again. Its pulses
  /// stay open for events. Returns whether there were any.
  bool finish_replaced() {
    const std::vector<size_t> replaced = find_replaced();
    if (replaced.empty()) return false;
    Step step{.ends = pacer_.positions(), .now_ns = system_ns(), .complete_ns = {0, 0}};
    for (const size_t partition : replaced) {
      step.horizon_ns = std::max(step.horizon_ns, assembler_.held_until(partition, step.now_ns));
    }
    begin(step, assembler_.close(step));
    settle();
    return true;
  }

  void begin(Step step, const Yield& yield) {
    step.result = result_of(instrument_, config_, yield, assembler_.progress());
    step.era = bridge_sources_.era();
    step.id = checksum(encode(step).span()) | 1U;
    cursor_.pulse_lag_ns = step.pulse_lag_ns;
    cursor_.step = std::move(step);
    cursor_.orders_given = 0;
    deliver(yield, Delivery::kAll);
  }

  /// Incidents are told before their step is saved, so a crash may repeat one but not hide it.
  void deliver(const Yield& yield, Delivery delivery) {
    reports_.tell(yield.incidents, partitions_);
    bridge_sources_.deliver(instrument_, cursor_, yield, delivery, refusals());
  }

  BridgeSources::Tell refusals() {
    return [this](const Incident& refused) {
      reports_.tell({refused}, partitions_);
      if (refused.sensor_unit) {
        assembler_.note_unit(refused.refused_sensor, *refused.sensor_unit);
      } else if (!refused.refused_sensor.empty()) {
        assembler_.note_refused(refused.refused_sensor);
      }
    };
  }

  void note_suspensions() {
    for (const SourceIndex source : bridge_sources_.newly_suspended())
      assembler_.note_suspended(source);
  }

  void summarise() {
    summarised_events_ = bridge_sources_.saved_events();
    reports_.summarise(summarised_events_ - saved_before_);
  }

  /// Kafka may delete the last step's messages while the topics are quiet.
  void rest() {
    settle();
    if (bridge_sources_.saved_events() != summarised_events_) summarise();
  }

  /// Saves a cursor with no step to finish.
  void settle() {
    note_suspensions();
    save(assembler_.checkpoint());
  }
  void save(Checkpoint checkpoint) {
    cursor_.checkpoint = std::move(checkpoint);
    cursor_.step.reset();
    bridge_sources_.save(cursor_);
  }

  const uint32_t makeup_;
  const Config& config_;
  const std::atomic<bool>& stop_;
  const bool skip_lost_;
  /// Whether the brokers have been seen to be away, since producers were last given time for that.
  bool saw_outage_;
  /// How long no bridge had heard from the brokers when this one began.
  Duration absence_{};
  std::shared_ptr<OldMessages> old_messages_;
  Pulse present_;
  std::optional<Instant> stop_by_;
  Consumer consumer_;
  BridgeSources& bridge_sources_;
  Resumed resumed_;
  Cursor& cursor_ = resumed_.cursor;
  /// A step is finished with the banks that it was made with. Another bridge then takes over.
  const std::optional<Instrument> former_;
  const Instrument& instrument_;
  Instant asked_at_ = now();
  Instant stepped_at_;
  Assembler assembler_;
  Pacer pacer_;
  Questions questions_{config_.disorder};
  std::vector<Partition> partitions_;
  std::map<size_t, Consumer::Message> overshoots_;
  int64_t last_horizon_ns_ = 0;
  Reports reports_;
  const uint64_t saved_before_ = bridge_sources_.saved_events();
  uint64_t summarised_events_ = saved_before_;
};

}  // namespace

void run_bridge(const cluster::Cluster& cluster, const Played& played, const Config& config,
                bool skip_lost, const std::atomic<bool>& stop) {
  try {
    BridgeSources bridge_sources(cluster, played.now, config, stop);
    for (Handover handover{skip_lost}; !stop;) {
      Bridge bridge(played, config, bridge_sources, handover, stop);
      if (bridge.recover()) handover = bridge.follow();
    }
  } catch (const Interrupted&) {
    spdlog::warn("Stopped while waiting. The next bridge goes on from what is saved.");
  }
}

}  // namespace halvard::kafka
