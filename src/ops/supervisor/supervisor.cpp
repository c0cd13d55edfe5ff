#include "ops/supervisor/supervisor.hpp"

#include <spdlog/spdlog.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <csignal>
#include <set>

#include "base/error.hpp"
#include "cluster/access/presence.hpp"
#include "ops/supervisor/installed_program.hpp"
#include "ops/supervisor/spawn.hpp"
#include "ops/supervisor/start_digests.hpp"
#include "platform/local_port.hpp"
#include "runtime/back_off.hpp"

namespace halvard::cluster {
namespace {

/// A process that ends sooner than this after its start waits longer each time.
constexpr Duration kSteadyAfter = 2s;
constexpr Duration kFirstBackOff = 25ms;
constexpr Duration kMostBackOff = 2s;
constexpr uint32_t kCrashLoopExits = 3;

constexpr Duration kProbePause = 250ms;
/// A replacement that still complains after this long no longer holds up the next.
constexpr Duration kSettleLimit = 20s;

}  // namespace

Supervisor::Supervisor(shell::RealEnv& env, std::filesystem::path logs, Probe probe)
    : env_(env), logs_(std::move(logs)), probe_(std::move(probe)) {
  env_.on_signal(SIGCHLD, [] { reap_children(); });
}

Supervisor::~Supervisor() {
  for (const auto& [address, child] : children_) {
    if (child.watch) child.watch->close({});
  }
}

void Supervisor::supervise(const Cluster& cluster, const std::vector<Process>& processes,
                           std::filesystem::path program) {
  program_ = std::move(program);
  client_file_ = cluster.file;
  run_ = cluster.run_directory();
  std::set<Address> wanted;
  for (const Process& process : processes) wanted.insert(process.address());
  std::erase_if(children_, [&](const auto& entry) {
    if (wanted.contains(entry.first)) return false;
    // Its owner finds those to end by their presence, which this one has yet to claim.
    if (entry.second.pid != 0 && !find_presence(run_, entry.first)) ask_to_end(entry.second.pid);
    if (entry.second.watch) entry.second.watch->close({});
    return true;
  });

  const StartDigests start_digests(cluster);
  const std::string installed = identity_of_program(program_);
  if (wanted_program_.empty()) wanted_program_ = installed;
  const auto is_outdated = [&](const Child& child) {
    const std::optional<Presence> running = find_presence(run_, child.process.address());
    // One that has only just been started may have read the file from before.
    if (!running) return child.pid != 0 && child.started_by != child.recipe;
    if (running->recipe != child.recipe) return true;
    const std::string runs = identity_of_running(running->pid);
    return child.process.role != "etcd" && runs != wanted_program_ && runs != installed;
  };
  outdated_.clear();
  for (const Process& process : processes) {
    const Address address = process.address();
    const auto [entry, added] = children_.try_emplace(address, Child{process});
    entry->second.recipe = start_digests.of(process);
    if (is_outdated(entry->second)) outdated_.push_back(address);
    entry->second.plain_route.reset();
    if (process.role == "gateway" && !cluster.exposed()) {
      entry->second.plain_route = cluster.web_route(process);
    }
    added ? start(entry->second) : hold_port(entry->second);
  }
  if (!rolling_) roll();
}

void Supervisor::hold_port(Child& child) {
  if (!child.plain_route) {
    child.held_port = shell::Descriptor();
    return;
  }
  const shell::Route& route = *child.plain_route;
  boost::system::error_code unusable;
  const auto address =
      boost::asio::ip::make_address(shell::listening_address(route.host), unusable);
  if (unusable) return;
  if (shell::Descriptor held = shell::hold_port({address, route.port})) {
    child.held_port = std::move(held);
  }
}

void Supervisor::start(Child& child) {
  hold_port(child);
  const Address address = child.process.address();
  child.started = env_.now();
  child.started_by = child.recipe;
  try {
    const std::optional<Presence> running = find_presence(run_, address);
    child.pid = running ? running->pid
                        : spawn(program_, {"serve", address, "--cluster", client_file_},
                                logs_.empty() ? logs_ : logs_ / (flat_name(address) + ".log"),
                                mark_of_life(run_).get());
    shell::Descriptor exit(static_cast<int>(::syscall(SYS_pidfd_open, child.pid, 0)));
    if (!exit) throw Error("cannot watch process {}: {}", child.pid, shell::last_error());
    child.watch = std::make_shared<shell::Channel>(env_.loop(), std::move(exit), nullptr);
    child.watch->when_readable([this, &child] { on_exit(child); });
  } catch (const Error& error) {
    spdlog::error("cannot start {}: {}", address, error.what());
    on_exit(child);
  }
}

void Supervisor::on_exit(Child& child) {
  const Address address = child.process.address();
  const bool asked = std::exchange(child.asked_to_end, false);
  const bool quick = !asked && env_.now() - child.started < kSteadyAfter;
  child.quick_exits = quick ? child.quick_exits + 1 : 0;
  const Duration pause = child.quick_exits <= 1
                             ? Duration()
                             : doubled(kFirstBackOff, child.quick_exits - 2, kMostBackOff);
  spdlog::log(asked ? spdlog::level::info : spdlog::level::warn,
              "{} (pid {}) has ended; starting it again in {} ms", address, child.pid, pause / 1ms);
  ++restarts_;
  child.pid = 0;
  child.watch.reset();
  std::erase(outdated_, address);
  child.timer = env_.after(pause, [this, &child] { start(child); });
}

bool Supervisor::replace(const Address& address) {
  const auto found = children_.find(address);
  if (found == children_.end()) return false;
  Child& child = found->second;
  if (child.pid == 0) {
    child.timer = env_.after({}, [this, &child] { start(child); });
  } else if (!std::exchange(child.asked_to_end, true)) {
    ask_to_end(child.pid);
    child.timer = env_.after(kEndingGrace, [&child] { ::kill(child.pid, SIGKILL); });
  }
  return true;
}

void Supervisor::roll() {
  rolling_ = !outdated_.empty();
  if (!rolling_) return;
  const Process process = children_.at(outdated_.front()).process;
  ask_condition(process, [this, process](Condition before) {
    if (std::erase(outdated_, process.address()) == 0) return roll();
    complained_ = before.complains;
    spdlog::info("replacing {}, whose program or settings have changed", process.address());
    replace(process.address());
    await_settled(process, env_.now() + kSettleLimit);
  });
}

void Supervisor::ask_condition(const Process& process, std::function<void(Condition)> done) {
  auto [handle, answer] = Pending::guard(std::move(done));
  roll_step_ = std::move(handle);
  probe_(process, answer);
}

void Supervisor::await_settled(const Process& process, Instant give_up) {
  roll_step_ = env_.after(kProbePause, [=, this] {
    const auto child = children_.find(process.address());
    if (child == children_.end()) return roll();
    if (child->second.asked_to_end) return await_settled(process, give_up);
    if (child->second.quick_exits >= kCrashLoopExits) {
      // Going on would take down every process that still works.
      return await_settled(process, env_.now() + kSettleLimit);
    }
    ask_condition(process, [=, this](const Condition& now) {
      const bool settled = now.at_work && (complained_ || !now.complains);
      if (settled || env_.now() > give_up) return roll();
      await_settled(process, give_up);
    });
  });
}

uint32_t Supervisor::quick_exits(const Address& address) const {
  const auto found = children_.find(address);
  if (found == children_.end()) return 0;
  const Child& child = found->second;
  return child.pid != 0 && env_.now() - child.started >= kSteadyAfter ? 0 : child.quick_exits;
}

void Supervisor::add_to(Report& report) const {
  report.metrics["restarts_total"] = static_cast<double>(restarts_);
  report.metrics["replacements_left"] = static_cast<double>(replacements_left());
  for (const auto& [address, child] : children_) {
    if (quick_exits(address) < kCrashLoopExits) continue;
    report.problems.push_back(fmt::format(
        "{} has ended {} times in a row soon after starting. It is being restarted with "
        "pauses; the log in {} says why it ends.",
        address, child.quick_exits, (run_.parent_path() / "logs").string()));
  }
}

}  // namespace halvard::cluster
