#include "platform/real_env.hpp"

#include <sys/resource.h>
#include <unistd.h>

#include <boost/asio/post.hpp>

#include <atomic>
#include <list>
#include <map>
#include <random>

#include "base/error.hpp"
#include "base/thread_pool.hpp"
#include "base/wall_clock.hpp"
#include "platform/clock_name.hpp"
#include "platform/etcd_store.hpp"
#include "platform/link_threads.hpp"
#include "platform/listener.hpp"
#include "platform/machine_shelves.hpp"
#include "platform/process_setup.hpp"
#include "platform/route_watch.hpp"
#include "platform/signal_watch.hpp"
#include "platform/socket_gauge.hpp"
#include "platform/sockets.hpp"
#include "runtime/port.hpp"

namespace halvard::shell {
namespace {

namespace asio = boost::asio;

/// Background work yields to every live path, but is not starved as it would be when idle-class.
constexpr int kBackgroundNice = 10;

uint64_t random_seed() {
  std::random_device device;
  return uint64_t{device()} << 32 | device();
}

}  // namespace

struct RealEnv::State {
  State(Address own, Network known) : address(std::move(own)), network(std::move(known)) {}

  Listener& listening() {
    if (listener) return *listener;
    const std::optional<Route> route = network.route(address);
    if (!route) throw Error("{} has no place to listen in this cluster", address);
    listener.emplace(loop, tls, address, *route, network.identify);
    if (access) listener->access = &*access;
    return *listener;
  }

  Address address;
  Network network;
  TlsContexts tls{network.credentials};
  /// They post to `loop`, and what `loop` owns posts to them. So they stop first and go last.
  std::optional<LinkThreads> link_threads;
  Loop loop;
  std::mt19937_64 random{random_seed()};
  std::atomic<bool> stopping = false;
  std::list<SignalWatch> signals;
  EtcdClient etcd{loop, tls, network};
  EtcdStore meta{loop, etcd};
  RouteWatch routes{loop, network};
  std::optional<Port> port;
  std::optional<MachineShelves> shelves;
  std::optional<Access> access;
  std::optional<Listener> listener;
  std::map<std::string, ThreadPool> lanes;
};

RealEnv::RealEnv(Address address, Network network)
    : state_(std::make_unique<State>(std::move(address), std::move(network))) {
  state_->port.emplace(*this, [&loop = state_->loop] { return read_gauges(loop.gauges); });
  state_->shelves.emplace(*this, state_->network);
}

RealEnv::~RealEnv() {
  if (state_->link_threads) state_->link_threads->stop();
}

void RealEnv::run() {
  run_until([] { return false; });
}

bool RealEnv::run_until(const std::function<bool()>& done, Duration limit) {
  bool expired = false;
  Pending deadline;
  if (limit != Duration::max()) deadline = after(limit, [&expired] { expired = true; });
  while (!done()) {
    if (expired || state_->stopping.exchange(false)) return false;
    state_->loop.step();
  }
  return true;
}

void RealEnv::stop() {
  state_->stopping = true;
  post([] {});
}

void RealEnv::post(std::function<void()> callback) {
  state_->loop.post(std::move(callback));
}

void RealEnv::on_signal(int signal, std::function<void()> callback) {
  state_->signals.emplace_back(state_->loop.poller, signal, std::move(callback));
}

void RealEnv::answer(MessageType type, std::function<Packet(const Message&)> reply) {
  state_->listening().answers[type] = std::move(reply);
}

void RealEnv::answer_reports(std::function<Report()> report) {
  answer(ReportRequest::kType, [this, report = std::move(report)](const Message& /*request*/) {
    Report answer = report();
    if (answer.name.empty()) answer.name = address();
    answer.metrics.merge(usage_of(::getpid()));
    for (const auto& [role, traffic] : state_->loop.traffic) {
      answer.metrics["sent_to_" + role + "_bytes_total"] = static_cast<double>(traffic.sent);
      answer.metrics["received_from_" + role + "_bytes_total"] =
          static_cast<double>(traffic.received);
    }
    return Packet::of(answer);
  });
}

void RealEnv::use_link_threads(size_t count, double busy_share) {
  state_->loop.link_threads = &state_->link_threads.emplace(count, busy_share);
}

asio::io_context& RealEnv::io() {
  return state_->loop.poller.io();
}

Loop& RealEnv::loop() {
  return state_->loop;
}

Access& RealEnv::access() {
  if (!state_->access) {
    state_->access.emplace(*this, state_->network.credentials.token, state_->network.token_cache);
  }
  if (state_->listener) state_->listener->access = &*state_->access;
  return *state_->access;
}

EtcdClient& RealEnv::etcd() {
  return state_->etcd;
}

asio::ssl::context& RealEnv::https_server_context() {
  return state_->tls.https_server();
}

asio::ssl::context& RealEnv::tls_client_context() {
  return state_->tls.client();
}

const Address& RealEnv::address() const {
  return state_->address;
}

Instant RealEnv::now() const {
  return Loop::now();
}

uint64_t RealEnv::clock() const {
  return steady_clock_name();
}

int64_t RealEnv::wall_ns() const {
  return system_ns();
}

uint64_t RealEnv::random() {
  return state_->random();
}

Pending RealEnv::after(Duration delay, std::function<void()> callback) {
  return state_->loop.after(delay, std::move(callback));
}

Pending RealEnv::offload(std::function<void()> work, std::function<void()> done) {
  return offload_in("", std::move(work), std::move(done));
}

Pending RealEnv::offload_in(const std::string& lane, std::function<void()> work,
                            std::function<void()> done) {
  const auto [entry, is_new] = state_->lanes.try_emplace(lane, 1);
  ThreadPool& thread = entry->second;
  if (is_new) {
    thread.run([] { ::setpriority(PRIO_PROCESS, static_cast<id_t>(::gettid()), kBackgroundNice); });
  }
  auto guarded = Pending::guard(std::move(done));
  thread.run(
      [&loop = state_->loop, work = std::move(work), done = std::move(guarded.second)]() mutable {
        try {
          std::exchange(work, nullptr)();
        } catch (...) {
          loop.post([error = std::current_exception()] { std::rethrow_exception(error); });
          return;
        }
        loop.post(std::move(done));
      });
  return std::move(guarded.first);
}

std::unique_ptr<Link> RealEnv::dial(const Address& peer) {
  const auto connection = std::make_shared<Connection>(state_->loop);
  std::unique_ptr<Link> link = connection->make_link();
  const std::optional<Route> route = state_->network.route(peer);
  if (!route) {
    connection->fail(fmt::format("there is no way to reach {}", peer));
    return link;
  }
  const auto& current = state_->network.current_credentials;
  const Credentials credentials = current ? current() : state_->network.credentials;
  state_->tls.follow(credentials);
  connection->admit_member(peer);
  state_->routes.add(connection, peer, route->host);
  const LinkIdentity identity = state_->network.identify(address(), peer);
  link->send(Hello{address(), peer, credentials.member() ? "" : credentials.token, identity.cluster,
                   identity.description});
  connection->intercept = [&own = *connection](const Message& message) {
    return dispatch(message, [&own](const Refusal& refusal) {
      own.fail(refusal.for_now ? refusal.reason : std::string(kRefusedPrefix) + refusal.reason);
    });
  };
  connection->opening = open_channel(
      state_->loop, state_->tls, *route,
      [weak = std::weak_ptr(connection)](std::shared_ptr<Channel> channel,
                                         const std::string& failure) {
        const auto own = weak.lock();
        own->opening.reset();
        if (!channel) return own->fail(failure);
        own->attach(std::move(channel));
      },
      &connection->dialling);
  return link;
}

void RealEnv::listen(std::function<void(std::unique_ptr<Link>)> accept) {
  state_->listening().accept = std::move(accept);
}

Port& RealEnv::port() {
  return *state_->port;
}

MetaStore& RealEnv::meta() {
  return state_->meta;
}

Shelf& RealEnv::shelf() {
  return *state_->shelves;
}

}  // namespace halvard::shell
