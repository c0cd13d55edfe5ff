#pragma once

#include <cstdint>
#include <optional>

#include "base/codec.hpp"
#include "base/time.hpp"

namespace halvard {

/// A moment by both clocks of one host. Either may be wrong by any amount.
struct HostTime {
  int64_t steady_ns = 0;
  int64_t wall_ns = 0;
  MSGPACK_DEFINE(steady_ns, wall_ns)
};

HostTime host_time(int64_t wall_ns, Instant now);

/// Tells how long news from another host was held up on its way, with no need for clocks to agree.
/// The promptest so far shows how they differ, and other news was held up by whatever it took more.
///
/// A wall clock may be set back, and a steady one stands while its host sleeps. So only a delay
/// that both show counts, and where they part, as when the news is from a new host, it starts
/// afresh. It errs only towards too little.
class Transit {
 public:
  /// Takes each piece of news as it comes. One without a time counts as prompt.
  Duration delay(const std::optional<HostTime>& sent, Instant now);

 private:
  /// When the latest news was sent, and when it would have come with no delay, by each clock.
  struct Prompt {
    HostTime sent;
    Instant by_steady;
    Instant by_wall;
  };

  std::optional<Prompt> last_;
};

}  // namespace halvard
