#pragma once

#include <deque>

#include "formats/source_record.hpp"
#include "pipeline/windows/settings_finder.hpp"

namespace halvard {

struct TimedWindow {
  Window window;
  std::shared_ptr<const Settings> settings;
  /// The entry of the timing stream that holds it.
  Offset offset;
  Instant known_at;
  int64_t received_ns = 0;
};

/// The instrument's windows in order, each with its settings.
class TimingFeed {
 public:
  /// Reading pauses while this many windows have not been taken.
  static constexpr size_t kMaxQueued = 64;

  /// Yields the windows that begin at `from` or later. `start` may say where to find the first.
  /// `on_change` is called when a window may have become ready, and `on_record` before it.
  /// `on_gone` is as in `log::ReadOptions`.
  TimingFeed(Context& context, Pulse from, std::optional<Offset> start,
             std::function<void()> on_change,
             std::function<void(Offset, const Record&)> on_record = {},
             std::function<void(const std::string&)> on_gone = {});

  /// From now on, a window is not known until its tables for this source have their values.
  void need_tables_of(SourceIndex source) { finder_.need_tables_of(source); }
  /// Forgets the windows that it has, and begins again.
  void restart(Pulse from, std::optional<Offset> start);
  /// The next window, or null if it is not known yet.
  const TimedWindow* front() const;
  TimedWindow pop();
  /// Whether the next window, its settings or one of their tables is gone.
  bool is_at_loss() const;

 private:
  std::function<void(const std::string&)> noting(bool& gone);
  void take(Offset offset, const Record& record);
  void resolve_settings();

  Context& context_;
  Pulse from_;
  std::function<void()> on_change_;
  std::function<void(Offset, const Record&)> on_record_;
  std::function<void(const std::string&)> on_gone_;
  std::deque<TimedWindow> queue_;
  /// The entry after those in the queue, and what the first of them waits for.
  bool next_gone_ = false;
  bool settings_gone_ = false;
  std::unique_ptr<log::Reader> reader_;
  SettingsFinder finder_;
};

}  // namespace halvard
