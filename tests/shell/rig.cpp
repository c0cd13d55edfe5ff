#include "shell/rig.hpp"

#include <netinet/in.h>
#include <sys/wait.h>

#include <nlohmann/json.hpp>

#include <csignal>
#include <cstdlib>

#include "base/check.hpp"
#include "cluster/access/credentials.hpp"
#include "ops/supervisor/spawn.hpp"
#include "platform/etcd_client.hpp"
#include "platform/sockets.hpp"

namespace halvard::shell {

namespace {

uint16_t free_port() {
  const Descriptor socket = listen_on_port("127.0.0.1", 0);
  sockaddr_in own{};
  socklen_t size = sizeof own;
  ::getsockname(socket.get(), reinterpret_cast<sockaddr*>(&own), &size);
  return ntohs(own.sin_port);
}

}  // namespace

Rig::Rig(bool tls) {
  std::string name = std::filesystem::temp_directory_path() / "halvard-XXXXXX";
  HALVARD_CHECK(::mkdtemp(name.data()) != nullptr);
  directory = name;
  cluster::issue_credentials(directory, {});
  network.credentials = cluster::load_credentials(directory, cluster::kOperator);
  if (tls) {
    route = {.host = "127.0.0.1", .port = free_port()};
  } else {
    route.socket = directory / "server";
  }
  network.route = [this](const Address& address) -> std::optional<Route> {
    if (address.starts_with("etcd-")) return Route{directory / (address + ":1")};
    if (address == "unknown") return std::nullopt;
    return route;
  };
}

Rig::~Rig() {
  std::error_code ignored;
  std::filesystem::remove_all(directory, ignored);
}

bool run_all(const std::vector<RealEnv*>& envs, const std::function<bool()>& done) {
  const Instant give_up = envs.front()->now() + kTestPatience;
  while (!done() && envs.front()->now() < give_up) {
    for (RealEnv* env : envs) env->run_until(done, 1ms);
  }
  return done();
}

EtcdTrio::EtcdTrio() {
  rig_.network.etcd = {"etcd-0", "etcd-1", "etcd-2"};
  for (const Address& name : rig_.network.etcd) {
    const std::string client = "unix://" + name + ":1";
    const std::string peer = "unix://" + name + ":2";
    pids_.push_back(cluster::spawn(
        "/usr/bin/env",
        {"-C", rig_.directory, "setpriv", "--pdeathsig=KILL", "etcd", "--name=" + name,
         "--listen-client-urls=" + client, "--advertise-client-urls=" + client,
         "--listen-peer-urls=" + peer, "--initial-advertise-peer-urls=" + peer,
         "--initial-cluster=etcd-0=unix://etcd-0:2,etcd-1=unix://etcd-1:2,etcd-2=unix://etcd-2:2",
         "--heartbeat-interval=50", "--election-timeout=250", "--pre-vote=true"},
        rig_.directory / "etcd.log"));
  }
  leader();
}

EtcdTrio::~EtcdTrio() {
  for (const int pid : pids_) {
    ::kill(pid, SIGKILL);
    ::waitpid(pid, nullptr, 0);
  }
}

size_t EtcdTrio::leader() const {
  RealEnv env("test", rig_.network);
  std::optional<size_t> leader;
  for (const Instant give_up = env.now() + kTestPatience; !leader; env.run_for(20ms)) {
    HALVARD_CHECK(env.now() < give_up);
    for (size_t member = 0; member < pids_.size(); ++member) {
      env.etcd().call(member, "maintenance/status", nlohmann::json::object(), 1s,
                      [&, member](const nlohmann::json* reply, const std::string&, bool) {
                        if (reply != nullptr && reply->value("leader", nlohmann::json()) ==
                                                    reply->at("header").at("member_id")) {
                          leader = member;
                        }
                      });
    }
  }
  return *leader;
}

void EtcdTrio::signal(size_t member, int signal) const {
  HALVARD_CHECK(::kill(pids_.at(member), signal) == 0);
}

std::string EtcdTrio::log() const {
  return read_file(rig_.directory / "etcd.log");
}

}  // namespace halvard::shell
