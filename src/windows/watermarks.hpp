#pragma once

#include "ingest/records.hpp"
#include "windows/context.hpp"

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
  /// `on_advance` is called when `available` has grown. It must not make or destroy a `Watermarks`.
  Watermarks(Context& context, SourceIndex source, std::function<void()> on_advance);
  ~Watermarks();
  Watermarks(const Watermarks&) = delete;
  Watermarks& operator=(const Watermarks&) = delete;

  /// The log holds every window of the source before this pulse.
  Pulse available() const { return available_; }

 private:
  friend NewestWindow;

  void update();

  SourceIndex source_;
  uint64_t window_pulses_;
  std::function<void()> on_advance_;
  std::shared_ptr<NewestWindow> newest_;
  Pulse closed_;
  uint64_t signed_off_ = 0;
  Pulse available_;
  std::unique_ptr<log::Reader> stream_;
  Pending starting_;
};

}  // namespace halvard
