#include "kafka/bridge.hpp"

#include <spdlog/spdlog.h>
#include <nlohmann/json.hpp>

#include <algorithm>
#include <cstdio>
#include <thread>

#include "base/error.hpp"
#include "base/wall_clock.hpp"
#include "kafka/client.hpp"
#include "kafka/outlet.hpp"
#include "kafka/pacer.hpp"
#include "kafka/resume.hpp"

namespace halvard::kafka {
namespace {

constexpr Duration kStepPeriod = 20ms;
constexpr Duration kReadWait = 100ms;
constexpr Duration kRetryWait = 200ms;
constexpr Duration kPartitionCheckPeriod = 10s;
constexpr Duration kSummaryPeriod = 60s;
constexpr size_t kMaxStepBytes = size_t{64} << 20;
constexpr size_t kMaxStepMessages = 20'000;
/// Beyond the first, only the partition that keeps pulses open is read. The second is an error.
constexpr size_t kCrowdedBytes = size_t{1} << 30;
constexpr size_t kMaxHeldBytes = size_t{4} << 30;

Instant now() {
  return std::chrono::steady_clock::now();
}

void print(const nlohmann::ordered_json& line) {
  const std::string text = line.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
  // Reading on without the report would drop events silently.
  if (std::puts(text.c_str()) < 0 || std::fflush(stdout) != 0) {
    throw Error("the bridge's reports cannot be written to standard output");
  }
}

/// The bridge for one set of partitions.
class Bridge {
 public:
  Bridge(const cluster::Cluster& cluster, const Instrument& instrument, const Config& config,
         bool skip_lost, const std::atomic<bool>& stop)
      : config_(config),
        stop_(stop),
        consumer_(config.properties),
        partitions_(insist([&] { return consumer_.partitions(config.topics); })),
        outlet_(cluster, instrument, config, stop),
        cursor_(resume(instrument, config, extents(),
                       {outlet_.saved_cursor(), outlet_.first_free(), skip_lost})),
        assembler_(instrument, config, cursor_.checkpoint),
        pacer_(config, cursor_.checkpoint.places, now()) {}

  /// Finishes what the last bridge began. Returns false if another source has since used later
  /// pulses, so that a new bridge must take over.
  bool recover() {
    consumer_.start(cursor_.checkpoint.places);
    for (size_t partition = 0; partition < partitions_.size(); ++partition) reread(partition);
    if (cursor_.step) report(deliver(assembler_.close(*cursor_.step)));
    settle();
    return cursor_.checkpoint.progress.next_pulse >= outlet_.first_free();
  }

  /// Returns when told to stop, or when a topic has new partitions.
  void follow() {
    print({{"kind", "ready"},
           {"partitions", partitions_.size()},
           {"next_pulse", cursor_.checkpoint.progress.next_pulse.value}});
    Instant check_at = now() + kPartitionCheckPeriod;
    Instant summary_at = now() + kSummaryPeriod;
    while (!stop_) {
      const Instant began = now();
      if (began >= check_at) {
        check_at = began + kPartitionCheckPeriod;
        if (consumer_.partitions(config_.topics).value_or(partitions_) != partitions_) break;
      }
      if (began >= summary_at) {
        summary_at = began + kSummaryPeriod;
        summarise();
      }
      if (!step()) std::this_thread::sleep_until(began + kStepPeriod);
    }
    settle();
    if (stop_) outlet_.sign_off();
    summarise();
  }

 private:
  /// Asks until the brokers answer.
  template <class Ask>
  typename std::invoke_result_t<Ask>::value_type insist(const Ask& ask) {
    for (bool warned = false; !stop_; warned = true) {
      if (auto answer = ask()) return *answer;
      if (!warned) spdlog::warn("Waiting for Kafka: {}.", consumer_.trouble());
      std::this_thread::sleep_for(kRetryWait);
    }
    throw Interrupted{};
  }

  std::vector<Extent> extents() {
    const auto beginnings = insist([&] { return consumer_.beginnings(partitions_); });
    const auto ends = insist([&] { return consumer_.ends(partitions_); });
    std::vector<Extent> found;
    found.reserve(partitions_.size());
    for (size_t index = 0; index < partitions_.size(); ++index) {
      found.push_back({partitions_[index], beginnings[index], ends[index]});
    }
    return found;
  }

  /// Reads the checkpoint's held messages, and those of the step after it.
  void reread(size_t partition) {
    const Place& place = cursor_.checkpoint.places[partition];
    const std::vector<int64_t> held = place.held_offsets();
    const int64_t end = cursor_.step ? cursor_.step->ends[partition] : place.next;
    for (int64_t next = place.first(); next < end;) {
      if (stop_) throw Interrupted{};
      auto message = consumer_.read(partition, kReadWait);
      if (!message) continue;
      next = message->offset + (message->owner ? 1 : 0);
      if (message->offset >= end) {
        // Offsets have gaps, so this one belongs to a later step.
        overshoots_[partition] = std::move(*message);
      } else if (message->owner && message->offset >= place.next && cursor_.step) {
        take(partition, *message, cursor_.step->now_ns);
      } else if (message->owner && std::ranges::binary_search(held, message->offset)) {
        note(partition, assembler_.restore(record_of(partition, *message)));
      }
    }
    pacer_.advance(partition, end);
  }

  /// Returns whether more messages are waiting.
  bool step() {
    const Instant began = now();
    Step step{.now_ns = system_ns()};
    const auto ends = consumer_.ends(partitions_);
    if (!ends) {
      if (!std::exchange(cut_off_, true))
        spdlog::warn("Waiting for Kafka: {}.", consumer_.trouble());
      std::this_thread::sleep_for(kRetryWait);
      return false;
    }
    if (std::exchange(cut_off_, false)) {
      spdlog::info("Kafka answers again.");
      pacer_.note_outage(began);
    }
    pacer_.set_ends(*ends);
    cursor_.checkpoint = assembler_.checkpoint();
    const std::vector<int64_t> before = pacer_.positions();
    const bool more = read(step.now_ns);
    step.ends = pacer_.positions();
    step.horizon_ns = pacer_.horizon(began, step.now_ns);
    const Yield yield = assembler_.close(step);
    if (step.ends == before && yield.pulses.empty() && yield.orders.empty() &&
        yield.incidents.empty()) {
      return false;
    }
    cursor_.step = std::move(step);
    report(deliver(yield));
    if (assembler_.held_bytes() > kMaxHeldBytes) {
      throw Error("open pulses hold over {} GiB: lower disorder_ms", kMaxHeldBytes >> 30U);
    }
    return more;
  }

  /// Takes one step's messages, and returns whether it stopped at a step's limit.
  bool read(int64_t now_ns) {
    const bool crowded = assembler_.held_bytes() > kCrowdedBytes;
    size_t bytes = 0;
    for (size_t count = 0; count < kMaxStepMessages && bytes < kMaxStepBytes; ++count) {
      const auto partition = pacer_.next_to_read();
      if (!partition || (crowded && !pacer_.holds_back(*partition, now()))) return false;
      auto kept = overshoots_.extract(*partition);
      const auto message =
          kept ? std::optional(std::move(kept.mapped())) : consumer_.read(*partition, kReadWait);
      if (!message) return false;
      if (message->owner) take(*partition, *message, now_ns);
      pacer_.advance(*partition, message->offset + (message->owner ? 1 : 0));
      bytes += message->value.size();
    }
    return true;
  }

  static Record record_of(size_t partition, const Consumer::Message& message) {
    return {{partition, message.offset}, message.written_ns, message.value};
  }

  void take(size_t partition, const Consumer::Message& message, int64_t now_ns) {
    ++messages_;
    note(partition, assembler_.take(record_of(partition, message), now_ns));
  }

  void note(size_t partition, std::optional<int64_t> time_ns) {
    if (time_ns) pacer_.note_time(partition, *time_ns, now());
  }

  /// Incidents are told before their step is saved, so a crash may repeat one but not hide it.
  std::vector<Incident> deliver(const Yield& yield) {
    report(yield.incidents);
    return outlet_.deliver(cursor_, yield);
  }

  void report(const std::vector<Incident>& incidents) {
    for (const auto& [origin, kind, cause, time_ns, events] : incidents) {
      const Partition& partition = partitions_[origin.partition];
      print({{"kind", kind},
             {"topic", partition.topic},
             {"partition", partition.number},
             {"offset", origin.offset},
             {"time_ns", time_ns},
             {"events", events},
             {"cause", cause}});
      ++incidents_;
      left_out_ += events;
    }
  }

  /// Saves a cursor with no step to finish.
  void settle() {
    cursor_.checkpoint = assembler_.checkpoint();
    cursor_.step.reset();
    outlet_.save(cursor_);
  }

  void summarise() const {
    print({{"kind", "summary"},
           {"messages", messages_},
           {"saved_events", outlet_.saved_events()},
           {"left_out_events", left_out_},
           {"incidents", incidents_}});
  }

  const Config& config_;
  const std::atomic<bool>& stop_;
  Consumer consumer_;
  std::vector<Partition> partitions_;
  Outlet outlet_;
  Cursor cursor_;
  Assembler assembler_;
  Pacer pacer_;
  std::map<size_t, Consumer::Message> overshoots_;
  bool cut_off_ = false;
  uint64_t messages_ = 0;
  uint64_t left_out_ = 0;
  uint64_t incidents_ = 0;
};

}  // namespace

void run_bridge(const cluster::Cluster& cluster, const Instrument& instrument, const Config& config,
                bool skip_lost, const std::atomic<bool>& stop) {
  try {
    while (!stop) {
      Bridge bridge(cluster, instrument, config, std::exchange(skip_lost, false), stop);
      if (bridge.recover()) bridge.follow();
    }
  } catch (const Interrupted&) {
    spdlog::warn("Stopped while waiting. The next bridge goes on from what is saved.");
  }
}

}  // namespace halvard::kafka
