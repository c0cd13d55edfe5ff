#pragma once

#include <functional>
#include <memory>

#include "platform/access.hpp"
#include "platform/network.hpp"
#include "runtime/env.hpp"
#include "runtime/role.hpp"

namespace boost::asio {
class io_context;
namespace ssl {
class context;
}
}  // namespace boost::asio

namespace halvard::shell {

class EtcdClient;
class Loop;

/// The `Env` of a real process: one event loop on the thread that calls `run`. A program may have
/// several, on different threads. It must outlive its links and whatever else uses it.
class RealEnv final : public Env {
 public:
  RealEnv(Address address, Network network);
  ~RealEnv() override;
  RealEnv(const RealEnv&) = delete;
  RealEnv& operator=(const RealEnv&) = delete;

  /// Runs callbacks until `stop`. An exception from a callback comes out of here.
  void run();
  /// Runs callbacks until `done` holds, and returns false if `limit` or a `stop` comes first.
  bool run_until(const std::function<bool()>& done, Duration limit = Duration::max());
  void run_for(Duration duration) {
    run_until([] { return false; }, duration);
  }
  /// May be called from any thread. `run` may be called again afterwards.
  void stop();
  /// May be called from any thread.
  void post(std::function<void()> callback);
  /// Calls back on every arrival of the signal, in place of its usual effect.
  void on_signal(int signal, std::function<void()> callback);

  /// Listens, and answers each `ReportRequest` with this report and the process's own figures:
  /// `pid`, `cpu_seconds_total`, `resident_bytes`, `private_bytes`, and for each role of peer
  /// `sent_to_<role>_bytes_total` and `received_from_<role>_bytes_total`.
  void answer_reports(std::function<Report()> report);
  /// Listens, and answers each message of this type before the role sees it.
  void answer(MessageType type, std::function<Packet(const Message&)> reply);

  /// From now on, a link that carries a large message has its socket calls and its TLS done on one
  /// of this many other threads, if this one is busy for at least that share of the time. Callbacks
  /// stay on this one. Call it at most once.
  void use_link_threads(size_t count, double busy_share = 0);

  /// For code with descriptors of its own.
  Loop& loop();
  /// For libraries that are built on Asio. A loop that uses it pays more for each turn.
  boost::asio::io_context& io();
  /// Checks outsiders' tokens. From the first call on it follows their list in etcd, and
  /// `listen` takes outsiders' links too.
  Access& access();
  /// For looking after etcd's members.
  EtcdClient& etcd();
  /// For an HTTPS server: shows this host's certificate and asks for none.
  boost::asio::ssl::context& https_server_context();
  /// For a client: accepts only certificates from the cluster's authority.
  boost::asio::ssl::context& tls_client_context();

  const Address& address() const override;
  Instant now() const override;
  uint64_t clock() const override;
  int64_t wall_ns() const override;
  uint64_t random() override;
  Pending after(Duration delay, std::function<void()> callback) override;
  Pending offload(std::function<void()> work, std::function<void()> done) override;
  /// Each lane keeps a thread.
  Pending offload_in(const std::string& lane, std::function<void()> work,
                     std::function<void()> done) override;
  std::unique_ptr<Link> dial(const Address& peer) override;
  void listen(std::function<void(std::unique_ptr<Link>)> accept) override;
  Port& port() override;
  MetaStore& meta() override;
  Shelf& shelf() override;

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace halvard::shell
