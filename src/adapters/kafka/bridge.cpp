#include "adapters/kafka/bridge.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <thread>

#include "adapters/kafka/assembler.hpp"
#include "adapters/kafka/bridge_sources.hpp"
#include "adapters/kafka/pacer.hpp"
#include "adapters/kafka/reports.hpp"
#include "adapters/kafka/survey.hpp"
#include "base/error.hpp"
#include "base/wall_clock.hpp"

namespace halvard::kafka {
namespace {

constexpr Duration kStepPeriod = 20ms;
constexpr Duration kReadWait = 100ms;
constexpr Duration kSummaryPeriod = 60s;
/// After this long away from Kafka, a topic may have been recreated and filled again unseen.
constexpr Duration kLongAbsence = 2s;
/// By default librdkafka's producers wait up to this long between attempts to reconnect.
constexpr Duration kProducerBackoff = 10s;
constexpr size_t kMaxStepBytes = size_t{64} << 20;
constexpr size_t kMaxStepMessages = 20'000;
/// Beyond the first, only the partition that keeps pulses open is read. The second is an error.
constexpr size_t kCrowdedBytes = size_t{1} << 30;
constexpr size_t kMaxHeldBytes = size_t{4} << 30;

Instant now() {
  return std::chrono::steady_clock::now();
}

/// What a bridge is started with.
struct Handover {
  bool skip_lost = false;
  /// Whether an earlier bridge of this process has read the topics.
  bool follows = false;
  bool after_outage = false;
};

/// The bridge for as long as Kafka answers, and has the same partitions.
class Bridge {
 public:
  Bridge(const cluster::Cluster& cluster, const Instrument& instrument, const Config& config,
         const Handover& handover, const std::atomic<bool>& stop)
      : config_(config),
        stop_(stop),
        consumer_(config.properties),
        bridge_sources_(cluster, instrument, config, stop),
        cursor_(load_cursor(instrument, handover)),
        assembler_(instrument, config, cursor_.checkpoint),
        pacer_(config, cursor_.checkpoint.places, now(),
               now() + (handover.after_outage ? kProducerBackoff : Duration{})) {
    for (const Place& place : cursor_.checkpoint.places) partitions_.push_back(place.partition);
  }

  /// Finishes what the last bridge began. Returns false if a partition went missing, or another
  /// source has since used later pulses, so that a new bridge must take over.
  bool recover() {
    consumer_.start(cursor_.checkpoint.places);
    for (size_t partition = 0; partition < partitions_.size(); ++partition) {
      if (!reread(partition)) return false;
    }
    if (cursor_.step) {
      deliver(assembler_.close(*cursor_.step));
    } else {
      bridge_sources_.declare_unsent(cursor_.checkpoint.progress);
    }
    settle();
    return cursor_.checkpoint.progress.next_pulse >= bridge_sources_.first_free();
  }

  /// Returns when told to stop, or when a new bridge must take over.
  Handover follow() {
    Reports::ready(partitions_.size(), cursor_.checkpoint.progress.next_pulse);
    Instant summary_at = now() + kSummaryPeriod;
    Instant asked_at = now();
    bool answered = true;
    bool was_stalled = false;
    while (!stop_ && !consumer_.disturbed()) {
      if (now() - asked_at > kLongAbsence && !find_replaced().empty()) break;
      const Instant began = asked_at = now();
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
      pacer_.set_stalled(layout->stalled, began);
      const bool stalled = std::ranges::count(layout->stalled, true) > 0;
      if (!std::exchange(was_stalled, stalled) && stalled) {
        spdlog::warn("A replica is down, so its partitions may be hiding messages.");
      }
      if (began >= summary_at) {
        summary_at = began + kSummaryPeriod;
        reports_.summarise(bridge_sources_.saved_events());
      }
      if (!step(began, now_ns)) std::this_thread::sleep_until(began + kStepPeriod);
    }
    settle();
    Handover handover{.follows = true, .after_outage = !answered};
    if (stop_) {
      bridge_sources_.sign_off(cursor_.checkpoint.progress);
    } else {
      if (!answered) spdlog::warn("Waiting for Kafka: {}.", consumer_.trouble());
      handover.skip_lost = finish_replaced();
      if (!answered) spdlog::info("Kafka answers again.");
    }
    reports_.summarise(bridge_sources_.saved_events());
    return handover;
  }

 private:
  Cursor load_cursor(const Instrument& instrument, const Handover& handover) {
    const Cursor saved = read_cursor(instrument, bridge_sources_.saved_cursor());
    const auto extents = survey(config_, saved.checkpoint.places, !handover.follows, stop_);
    return resume(instrument, config_, extents,
                  {saved, bridge_sources_.first_free(), handover.skip_lost, system_ns()});
  }

  /// Reads the checkpoint's held messages, and those of the step after it.
  bool reread(size_t partition) {
    const Place& place = cursor_.checkpoint.places[partition];
    const int64_t end = cursor_.step ? cursor_.step->ends[partition] : place.next;
    for (int64_t next = place.first(); next < end;) {
      if (stop_) throw Interrupted{};
      auto message = consumer_.read(partition, kReadWait);
      if (consumer_.disturbed()) return false;
      if (!message) continue;
      next = message->offset + (message->owner ? 1 : 0);
      if (message->offset >= end) {
        // Offsets have gaps, so this one belongs to a later step.
        overshoots_[partition] = std::move(*message);
      } else if (message->owner) {
        take(partition, *message, message->offset < place.next);
      }
    }
    pacer_.advance(partition, end);
    return true;
  }

  /// Returns whether more messages are waiting.
  bool step(Instant began, int64_t now_ns) {
    cursor_.checkpoint = assembler_.checkpoint();
    const std::vector<int64_t> before = pacer_.positions();
    const bool more = read();
    Step step = pacer_.step(began, now_ns);
    // Brokers are not asked at one instant. By the next step, all have been asked since these
    // pulses were read, so a run's start that was written before them has been seen.
    const int64_t allowed_ns = std::exchange(last_horizon_ns_, step.horizon_ns);
    step.horizon_ns = std::min(step.horizon_ns, allowed_ns);
    const Yield yield = assembler_.close(step);
    if (step.ends == before && yield.empty()) return false;
    begin(std::move(step), yield);
    if (assembler_.held_bytes() > kMaxHeldBytes) {
      throw Error("open pulses hold over {} GiB: lower disorder_ms", kMaxHeldBytes >> 30U);
    }
    return more;
  }

  /// Takes one step's messages, and returns whether it stopped at a step's limit.
  bool read() {
    const bool crowded = assembler_.held_bytes() > kCrowdedBytes;
    size_t bytes = 0;
    for (size_t count = 0; count < kMaxStepMessages && bytes < kMaxStepBytes; ++count) {
      const auto partition = pacer_.next_to_read();
      if (!partition || (crowded && !pacer_.holds_back(*partition, now()))) return false;
      auto kept = overshoots_.extract(*partition);
      const auto message =
          kept ? std::optional(std::move(kept.mapped())) : consumer_.read(*partition, kReadWait);
      if (!message) return false;
      if (message->owner) take(*partition, *message, false);
      pacer_.advance(*partition, message->offset + (message->owner ? 1 : 0));
      bytes += message->value.size();
    }
    return true;
  }

  void take(size_t partition, const Consumer::Message& message, bool held) {
    const Record record{{partition, message.offset}, message.written_ns, message.value};
    if (!held) reports_.count_message();
    const auto time_ns = held ? assembler_.restore(record) : assembler_.take(record);
    pacer_.note(partition, time_ns, message.written_ns, now(), system_ns());
  }

  /// The partitions that are gone, or that others have taken the place of.
  std::vector<size_t> find_replaced() {
    const std::vector<Place> places = assembler_.checkpoint().places;
    const std::vector<Extent> extents = survey(config_, places, false, stop_);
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
    step.id = checksum(encode(step).span()) | 1U;
    cursor_.step = std::move(step);
    cursor_.orders_given = 0;
    deliver(yield);
  }

  /// Incidents are told before their step is saved, so a crash may repeat one but not hide it.
  void deliver(const Yield& yield) {
    reports_.tell(yield.incidents, partitions_);
    reports_.tell(bridge_sources_.deliver(cursor_, yield), partitions_);
  }

  /// Saves a cursor with no step to finish.
  void settle() {
    cursor_.checkpoint = assembler_.checkpoint();
    cursor_.step.reset();
    bridge_sources_.save(cursor_);
  }

  const Config& config_;
  const std::atomic<bool>& stop_;
  Consumer consumer_;
  BridgeSources bridge_sources_;
  Cursor cursor_;
  Assembler assembler_;
  Pacer pacer_;
  std::vector<Partition> partitions_;
  std::map<size_t, Consumer::Message> overshoots_;
  int64_t last_horizon_ns_ = 0;
  Reports reports_;
};

}  // namespace

void run_bridge(const cluster::Cluster& cluster, const Instrument& instrument, const Config& config,
                bool skip_lost, const std::atomic<bool>& stop) {
  try {
    for (Handover handover{skip_lost}; !stop;) {
      Bridge bridge(cluster, instrument, config, handover, stop);
      if (bridge.recover()) handover = bridge.follow();
    }
  } catch (const Interrupted&) {
    spdlog::warn("Stopped while waiting. The next bridge goes on from what is saved.");
  }
}

}  // namespace halvard::kafka
