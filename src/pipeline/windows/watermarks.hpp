#pragma once

#include "formats/source_record.hpp"
#include "pipeline/windows/context.hpp"

namespace halvard {

/// Whether the source's stream, as of a record with these marks, has nothing more for `window`.
inline bool has_closed(const Window& window, SourceIndex source, Pulse closed,
                       uint64_t signed_off) {
  return closed >= window.end ||
         signed_off >= (source < window.joins.size() ? window.joins[source] : 0);
}

/// How far a source has closed its windows, from the live end of the log alone, however far behind
/// its readers are. It only tells who is late: no count depends on it.
class Watermarks {
 public:
  /// `on_change` is called when `available` has changed. It must not make or destroy a
  /// `Watermarks`. `on_events` gets each record that has events.
  Watermarks(Context& context, SourceIndex source, std::function<void()> on_change,
             std::function<void(const Record&)> on_events = {});
  ~Watermarks();
  Watermarks(const Watermarks&) = delete;
  Watermarks& operator=(const Watermarks&) = delete;

  /// The log holds every window of the source before this pulse.
  Pulse available() const { return available_; }
  /// The end of the newest window that timing has cut, or zero.
  Pulse newest() const;

 private:
  friend NewestWindow;

  void update();
  void guess();
  void set(Pulse available);

  Context& context_;
  SourceIndex source_;
  std::function<void()> on_change_;
  std::shared_ptr<NewestWindow> newest_;
  Pulse closed_;
  uint64_t signed_off_ = 0;
  Pulse available_;
  std::unique_ptr<log::Reader> stream_;
  Pending starting_;
  /// The watermark, behind the newest window, for which `available_` was last guessed.
  Pulse guessed_for_;
  Pending checking_;
  std::unique_ptr<log::Reader> finder_;
};

}  // namespace halvard
