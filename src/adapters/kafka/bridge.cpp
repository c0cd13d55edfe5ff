#include "adapters/kafka/bridge.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <thread>

#include "adapters/kafka/assembler.hpp"
#include "adapters/kafka/bridge_sources.hpp"
#include "adapters/kafka/pacer.hpp"
#include "adapters/kafka/repetition.hpp"
#include "adapters/kafka/reports.hpp"
#include "adapters/kafka/room_watch.hpp"
#include "adapters/kafka/start_gate.hpp"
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
/// While every producer is given up, timing tells the time this often.
constexpr Duration kTellTimePeriod = 250ms;
/// After this long away from Kafka, a topic may have been recreated unseen.
constexpr Duration kLongAbsence = 2s;
/// By default librdkafka's producers wait up to this long between attempts to reconnect. After an
/// outage, no pulse is numbered meanwhile, since its run's start or its readings may yet come.
constexpr Duration kProducerBackoff = 10s;
constexpr size_t kMaxStepBytes = size_t{64} << 20;
constexpr size_t kMaxStepMessages = 20'000;
/// Beyond the first, only partitions that keep pulses from being numbered are read. Beyond the
/// second, producers that messages are held for are given up. The third is an error.
constexpr size_t kCrowdedBytes = size_t{1} << 30;
constexpr size_t kFullBytes = size_t{2} << 30;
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
  /// The sources whose silent producers are still to be given up.
  std::vector<std::string> closed_sources;
};

/// The bridge for as long as Kafka answers, and has the same partitions.
class Bridge {
 public:
  Bridge(const Played& played, const Config& config, BridgeSources& bridge_sources,
         const std::optional<RoomWatch>& room, const Handover& handover,
         const std::atomic<bool>& stop, std::atomic<bool>& give_up)
      : makeup_(played.described.makeup),
        config_(config),
        room_(room),
        stop_(stop),
        give_up_(give_up),
        skip_lost_(handover.skip_lost),
        saw_outage_(handover.after_outage),
        closed_sources_(handover.closed_sources),
        consumer_(config.properties, [&stop] { return !stop; }),
        bridge_sources_(bridge_sources),
        resumed_(load_cursor(played.now, handover)),
        former_(played.formerly(cursor_.makeup)),
        instrument_(former_ && cursor_.step ? *former_ : played.now),
        assembler_(instrument_, config, cursor_.checkpoint),
        pacer_(instrument_, config, cursor_.checkpoint, now(),
               now() + (std::exchange(saw_outage_, false) ? kProducerBackoff : Duration{})) {
    for (const Place& place : cursor_.checkpoint.places) partitions_.push_back(place.partition);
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
    bool was_back = false;
    while (!stop_ && !consumer_.disturbed()) {
      const bool is_back = now() - asked_at_ > kLongAbsence;
      if (is_back && !find_replaced().empty()) break;
      // Brokers that are slow all the time must not hold pulses back for ever.
      if (std::exchange(saw_outage_, false) && !was_back) pacer_.hold(now() + kProducerBackoff);
      was_back = is_back;
      bridge_sources_.check();
      const Instant began = asked_at_ = now();
      const int64_t now_ns = system_ns();
      const auto ends = consumer_.ends(partitions_);
      // This comes second, so it has every partition with a message from before those ends.
      const auto layout = ends ? consumer_.layout(config_.topics, false) : std::nullopt;
      answered = ends && layout;
      if (!ends || !layout || layout->partitions != partitions_ ||
          !std::ranges::equal(pacer_.positions(), *ends, std::less_equal())) {
        break;
      }
      pacer_.set_ends(*ends);
      if (began >= summary_at) {
        summary_at = began + kSummaryPeriod;
        summarise();
      }
      const bool more = step(began, now_ns);
      review(began, now_ns);
      if (!more) std::this_thread::sleep_until(began + kStepPeriod);
    }
    settle();
    Handover handover{
        .follows = true, .after_outage = !answered, .closed_sources = closed_sources_};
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

  /// Returns false, having saved the cursor, if that no longer fits this bridge's assembler.
  bool finish_step(const Step& step) {
    Yield yield = assembler_.close(step);
    const bool repeated = is_repeated(
        config_, resumed_, result_of(instrument_, config_, yield, assembler_.progress()));
    if (!repeated && resumed_.other_settings && !skip_lost_) refuse_other_settings();
    const bool restarted = step.era != bridge_sources_.era();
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
    ration_starts(began, now_ns);
    Step step = pacer_.step(began, now_ns);
    step.read_by_ns = system_ns();
    assembler_.complete(step);
    const Yield yield = assembler_.close(step);
    if (step.ends == before && yield.empty()) {
      const bool has_time = yield.passed_ns - passed_ns_ >= kTellTimePeriod.count();
      if (has_time) passed_ns_ = yield.passed_ns;
      if (has_time) settle(passed_ns_);
      if (began - stepped_at_ > kSettleAfter) rest();
      return false;
    }
    stepped_at_ = began;
    passed_ns_ = yield.passed_ns;
    begin(std::move(step), yield);
    if (assembler_.held_bytes() > kMaxHeldBytes) {
      throw Error("open pulses hold over {} GiB: lower disorder_ms", kMaxHeldBytes >> 30U);
    }
    return more;
  }

  void ration_starts(Instant began, int64_t now_ns) {
    pacer_.stop_at(kNeverNs);
    const int64_t due_ns =
        std::max(pacer_.step(began, now_ns).horizon_ns, assembler_.progress().closed_ns);
    std::vector<Incident> incidents;
    pacer_.stop_at(
        start_gate_.limit_ns(assembler_.runs(), due_ns, room_ ? room_->no_start() : "", incidents));
    reports_.tell(incidents, partitions_);
  }

  /// The times are from before the brokers were last asked for their ends.
  void review(Instant began, int64_t now_ns) {
    if (give_up_.exchange(false)) {
      for (const SourceSpec& source : instrument_.sources) closed_sources_.push_back(source.name);
    }
    Reckoning reckoning = pacer_.reckon(began, now_ns, is_crowded());
    reckoning.is_full = assembler_.held_bytes() > kFullBytes;
    reckoning.closed_sources = closed_sources_;
    if (reckoning.is_caught_up) closed_sources_.clear();
    const Review review = assembler_.review(reckoning);
    pacer_.allow(review, began, now_ns);
    reports_.tell(review.incidents, partitions_);
    if (!review.incidents.empty()) settle();
  }

  bool is_crowded() const { return assembler_.held_bytes() > kCrowdedBytes; }

  /// Takes one step's messages, and returns whether it stopped at a step's limit.
  bool read() {
    const bool crowded = is_crowded();
    size_t bytes = 0;
    for (size_t count = 0; count < kMaxStepMessages && bytes < kMaxStepBytes; ++count) {
      if (assembler_.is_step_full()) break;
      const auto partition = pacer_.next_to_read(now(), crowded);
      if (!partition) return false;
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
    if (!time_ns) return;
    bridge_sources_.note_read(*time_ns);
    pacer_.note(partition, *time_ns, message.written_ns, now(), system_ns(), message.value.size());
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
    cursor_.checkpoint = assembler_.checkpoint();
    Step step{.ends = pacer_.positions(), .now_ns = system_ns(), .complete_ns = {0, 0}};
    for (const size_t partition : replaced) {
      step.horizon_ns = std::max(
          step.horizon_ns,
          assembler_.held_until(partition, step.now_ns + instrument_.pulse_clock_lead.count()));
    }
    begin(step, assembler_.close(step));
    settle();
    return true;
  }

  void begin(Step step, const Yield& yield) {
    step.result = result_of(instrument_, config_, yield, assembler_.progress());
    step.era = bridge_sources_.era();
    step.id = checksum(encode(step).span()) | 1U;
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
    if (cursor_.step) settle();
    if (bridge_sources_.saved_events() != summarised_events_) summarise();
  }

  /// Saves a cursor with no step to finish.
  void settle(int64_t passed_ns = 0) {
    note_suspensions();
    save(assembler_.checkpoint(), passed_ns);
  }
  void save(Checkpoint checkpoint, int64_t passed_ns = 0) {
    cursor_.checkpoint = std::move(checkpoint);
    cursor_.step.reset();
    bridge_sources_.save(cursor_, passed_ns);
  }

  const uint32_t makeup_;
  const Config& config_;
  const std::optional<RoomWatch>& room_;
  const std::atomic<bool>& stop_;
  std::atomic<bool>& give_up_;
  const bool skip_lost_;
  /// Whether the brokers have been seen to be away, since producers were last given time for that.
  bool saw_outage_;
  std::vector<std::string> closed_sources_;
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
  StartGate start_gate_;
  std::vector<Partition> partitions_;
  std::map<size_t, Consumer::Message> overshoots_;
  /// What timing has last told as `Yield::passed_ns`.
  int64_t passed_ns_ = 0;
  Reports reports_;
  const uint64_t saved_before_ = bridge_sources_.saved_events();
  uint64_t summarised_events_ = saved_before_;
};

}  // namespace

void run_bridge(const cluster::Cluster& cluster, const Played& played, const Config& config,
                bool skip_lost, const std::atomic<bool>& stop, std::atomic<bool>& give_up) try {
  std::optional<RoomWatch> room;
  if (config.uses(&TopicUse::runs)) room.emplace(cluster, played.now.name);
  for (Handover handover{skip_lost}; !stop;) {
    BridgeSources bridge_sources(cluster, played.now, config, stop);
    handover.closed_sources = bridge_sources.closed_sources();
    try {
      while (!stop) {
        Bridge bridge(played, config, bridge_sources, room, handover, stop, give_up);
        if (bridge.recover()) handover = bridge.follow();
      }
    } catch (const Error&) {
      if (!bridge_sources.was_closed_by_order()) throw;
    }
  }
} catch (const Interrupted&) {
  spdlog::warn("Stopped while waiting. The next bridge goes on from what is saved.");
}

}  // namespace halvard::kafka
