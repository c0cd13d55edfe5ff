#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <string>

#include "base/time.hpp"
#include "runtime/link.hpp"
#include "runtime/meta_store.hpp"
#include "runtime/pending.hpp"

namespace halvard {

class Port;
class Shelf;

/// A process's name in the cluster: `log-0`, or `powder/worker-041` within an instrument.
using Address = std::string;

/// Everything outside that protocol code may touch. The shell implements it with sockets, threads
/// and clocks, and the simulator with a seed. One thread makes all calls and gets all callbacks,
/// and no callback is made from inside the call that asked for it.
class Env {
 public:
  virtual ~Env() = default;

  virtual const Address& address() const = 0;
  virtual Instant now() const = 0;
  /// Names the steady clock that `now` reads. Processes share one on a machine until it boots or
  /// sleeps. It is never 0.
  virtual uint64_t clock() const = 0;
  /// Nanoseconds since 1970. It may be wrong, so it only labels and measures.
  virtual int64_t wall_ns() const = 0;
  virtual uint64_t random() = 0;

  virtual Pending after(Duration delay, std::function<void()> callback) = 0;
  /// Runs `work` on a background thread, in order of calling, and then `done` on this one.
  /// `work` may outlive the handle, so it must own all that it touches.
  virtual Pending offload(std::function<void()> work, std::function<void()> done) = 0;
  /// The same, but it need wait only for earlier work of its own lane.
  virtual Pending offload_in(const std::string& /*lane*/, std::function<void()> work,
                             std::function<void()> done) {
    return offload(std::move(work), std::move(done));
  }

  /// Never null: a failure to connect is reported through `on_close`.
  virtual std::unique_ptr<Link> dial(const Address& peer) = 0;
  /// Accepts links to this process's address, for the rest of its life.
  virtual void listen(std::function<void(std::unique_ptr<Link>)> accept) = 0;

  /// Whether the network has room, and who gets it.
  virtual Port& port() = 0;

  virtual MetaStore& meta() = 0;
  /// The memory that the processes of this machine share.
  virtual Shelf& shelf() = 0;
};

}  // namespace halvard
