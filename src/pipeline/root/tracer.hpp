#pragma once

#include <deque>

#include "formats/slow_frame.hpp"
#include "pipeline/root/composer.hpp"
#include "pipeline/windows/timing_feed.hpp"
#include "storage/log/client.hpp"

namespace halvard::root {

/// Finds out what each slow frame waited for, by following the part of it that came last. The
/// hosts' clocks need not agree.
class Tracer {
 public:
  /// From a window's close to the commit of its complete frame.
  static constexpr Duration kSlow = 100ms;
  /// It reports the slowest so many traces of so long a time.
  static constexpr size_t kMaxTraces = 5;
  static constexpr Duration kKeptFor = std::chrono::minutes(10);

  /// The part of a frame that came last.
  struct LastPart {
    SourceIndex source = 0;
    Journey journey;
    /// The child that owed it, and any that stood in.
    std::vector<Address> children;
  };

  Tracer(Env& env, const Instrument& instrument, const log::Roster& roster);

  /// This root takes the lead, from the one with that index if it knows of one.
  void lead(std::optional<uint32_t> former);
  /// A window gets its first frame.
  void note_window(const TimedWindow& timed);
  /// A window's last frame has been appended, as the commit with that number.
  void note_append(const Frame& frame, uint64_t number, LastPart last);
  /// The summaries before this offset of the frame stream have committed.
  void on_published(Offset end);
  void add_to(Report& report) const;

 private:
  /// Of more windows than this, the oldest get no trace.
  static constexpr size_t kMaxOpen = 4096;

  /// How much later than usual something came, between two clocks that need not agree.
  class Lateness {
   public:
    Duration of(int64_t sent_ns, int64_t came_ns);

   private:
    std::deque<int64_t> delays_ns_;
  };
  struct Start {
    Duration timing{};
    Duration log{};
    Instant due;
  };
  struct Appended {
    Offset end;
    uint64_t number = 0;
    Start start;
    LastPart last;
    Instant at;
  };
  struct Trace {
    SlowFrame frame;
    /// When the last of its frames committed.
    Instant at;
  };

  SlowFrame trace_of(const Appended& frame) const;
  void keep(SlowFrame frame);

  Env& env_;
  const Instrument& instrument_;
  std::vector<Address> timing_logs_;
  std::vector<Address> summary_logs_;
  std::optional<Address> former_leader_;
  Instant led_from_;
  Lateness timing_lateness_;
  Lateness log_lateness_;
  std::map<Pulse, Start> starts_;
  std::deque<Appended> appended_;
  std::vector<Trace> traces_;
  Instant logged_at_;
  std::map<std::string, double> metrics_;
};

}  // namespace halvard::root
