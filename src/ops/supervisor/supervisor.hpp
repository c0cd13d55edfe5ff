#pragma once

#include <deque>
#include <filesystem>
#include <functional>
#include <map>
#include <memory>

#include "cluster/access/cluster.hpp"
#include "platform/channel.hpp"
#include "platform/real_env.hpp"

namespace halvard::cluster {

/// Keeps some of this host's processes running: `halvard up`'s, or a node's workers. They do not
/// depend on it. Those that it finds running it adopts, and they outlive it.
class Supervisor {
 public:
  struct Condition {
    bool at_work = false;
    bool complains = false;
  };
  /// Says, now or later, how a process is.
  using Probe = std::function<void(const Process&, std::function<void(Condition)>)>;

  /// Each process writes to a file of its own in `logs`, or if that is empty to this one's output.
  Supervisor(shell::RealEnv& env, std::filesystem::path logs, Probe probe);
  ~Supervisor();
  Supervisor(const Supervisor&) = delete;
  Supervisor& operator=(const Supervisor&) = delete;

  /// Makes these its processes, to be run by `program`. Any that runs with another recipe is
  /// replaced, one at a time. Those that are no longer listed are left to themselves, if they are
  /// present. A program that has been installed since the first call is no reason to replace any,
  /// as all hosts might then do so at once.
  void supervise(const Cluster& cluster, const std::vector<Process>& processes,
                 std::filesystem::path program);
  /// The next `supervise` counts as the first.
  void take_up_installed_program() { wanted_program_.clear(); }
  void set_program(std::filesystem::path program) { program_ = std::move(program); }
  /// Replaces a process at once. Returns false if it is not one of its own.
  bool replace(const Address& address);

  /// How many times in a row a process has ended soon after its start.
  uint32_t quick_exits(const Address& address) const;
  size_t replacements_left() const { return outdated_.size() + (rolling_ ? 1 : 0); }
  /// Adds its restarts, and a problem for each process that keeps ending.
  void add_to(Report& report) const;

 private:
  struct Child {
    Process process;
    int pid = 0;
    /// The recipe by the latest `supervise`, and what that was when the process was started.
    uint32_t recipe = 0;
    uint32_t started_by = 0;
    Instant started{};
    uint32_t quick_exits = 0;
    bool asked_to_end = false;
    /// Readable once the process has ended.
    std::shared_ptr<shell::Channel> watch;
    Pending timer;
    /// Where a gateway takes plain HTTP, and what keeps other users from there while it is down.
    std::optional<shell::Route> plain_route;
    shell::Descriptor held_port{-1};
  };

  static void hold_port(Child& child);
  void start(Child& child);
  void on_exit(Child& child);
  void roll();
  void ask_condition(const Process& process, std::function<void(Condition)> done);
  void await_settled(const Process& process, Instant give_up);

  shell::RealEnv& env_;
  std::filesystem::path logs_;
  Probe probe_;
  std::filesystem::path program_;
  /// Its `identity_of_program` at the first `supervise`.
  std::string wanted_program_;
  std::filesystem::path client_file_;
  std::filesystem::path run_;
  std::map<Address, Child> children_;
  std::deque<Address> outdated_;
  bool rolling_ = false;
  /// Whether the process that is being replaced did. Its problems then lie elsewhere, and the next
  /// replacement may be their cure.
  bool complained_ = false;
  Pending roll_step_;
  uint64_t restarts_ = 0;
};

}  // namespace halvard::cluster
