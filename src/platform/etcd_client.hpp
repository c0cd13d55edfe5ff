#pragma once

#include <nlohmann/json_fwd.hpp>

#include <functional>
#include <list>
#include <memory>
#include <vector>

#include "platform/channel.hpp"
#include "platform/loop.hpp"
#include "platform/network.hpp"

namespace halvard::shell {

/// Calls etcd's JSON gateway, on connections that it keeps warm.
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
  /// `path` is such as `kv/range`. It always calls back, within about `limit`.
  void call(size_t member, std::string_view path, const nlohmann::json& request, Duration limit,
            Done done);
  /// Opens a spare connection to each member that has none, so that a hedge need not wait for one.
  void warm_up();
  /// The next call to the member opens a connection of its own.
  void close_idle(size_t member);

 private:
  struct Call;
  struct Member {
    Address address;
    std::vector<std::shared_ptr<Channel>> idle;
    std::shared_ptr<void> warming;
    Instant warmed_at{};
    size_t calls = 0;
  };

  static std::shared_ptr<Channel> take_idle(Member& member);
  void write(Call& call);
  void read(Call& call);
  void finish(Call& call, std::string failure);

  Loop& loop_;
  TlsContexts& tls_;
  const Network& network_;
  std::vector<Member> members_;
  std::list<Call> calls_;
};

}  // namespace halvard::shell
