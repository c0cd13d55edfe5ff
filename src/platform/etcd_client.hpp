#pragma once

#include <nlohmann/json_fwd.hpp>

#include <deque>
#include <functional>
#include <list>
#include <memory>
#include <vector>

#include "platform/channel.hpp"
#include "platform/loop.hpp"
#include "platform/network.hpp"

namespace halvard::shell {

/// Calls etcd's JSON gateway, on connections that it keeps warm. A handshake costs a member more
/// than many calls, so calls wait for a connection, and one that gives up wastes neither.
class EtcdClient {
 public:
  /// Gets the reply, or null with the reason. `sent` is false if the member cannot have seen it.
  using Done =
      std::function<void(const nlohmann::json* reply, const std::string& failure, bool sent)>;

  EtcdClient(Loop& loop, TlsContexts& tls, const Network& network);
  ~EtcdClient();
  EtcdClient(const EtcdClient&) = delete;
  EtcdClient& operator=(const EtcdClient&) = delete;

  size_t members() const { return members_.size(); }
  /// `path` is such as `kv/range`. It always calls back, within about `limit`. A call is not
  /// sent if `is_wanted` says no by its turn.
  void call(size_t member, std::string_view path, const nlohmann::json& request, Duration limit,
            Done done, std::function<bool()> is_wanted = {});
  /// Opens a spare connection to each member that has none, so that a hedge need not wait for one.
  void warm_up();
  /// Closes the member's connections that have been idle since before then.
  void close_idle(size_t member, Instant before);

 private:
  struct Call;
  struct Idle {
    std::shared_ptr<Channel> channel;
    Instant since;
  };
  struct Opening {
    Instant began;
    std::shared_ptr<void> handle;
    Pending deadline;
  };
  struct Member {
    Address address;
    std::vector<Idle> idle;
    /// Each has the oldest first.
    std::list<Opening> opening;
    std::list<Call> waiting;
    std::list<Call> sent;
    /// Their callers are about to hear that they were not sent.
    std::list<Call> dropped;
    Pending next_opening;
    Instant warmed_at{};
  };

  static std::shared_ptr<Channel> take_idle(Member& member);
  /// Gives the waiting calls connections, and opens more as it may.
  void serve(Member& member);
  void open_more(Member& member);
  void open(Member& member, const Route& route);
  void fail_waiting(Member& member, const std::string& failure);
  /// `call` is the first that waits.
  void drop(Call& call, const std::string& failure);
  void write(Call& call);
  void read(Call& call);
  void give_up(Call& call);
  void finish(Call& call, std::string failure);

  Loop& loop_;
  TlsContexts& tls_;
  const Network& network_;
  std::deque<Member> members_;
};

}  // namespace halvard::shell
