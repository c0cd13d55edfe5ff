#pragma once

// A host with an empty directory cannot tell from its file which cluster it belongs to, where the
// disks have come to be, or how an instrument was first described. It guesses, and nobody goes by
// its word, until a host that knows has answered or the cluster has proved to be new.

#include "cluster/access/host_record.hpp"

namespace halvard::cluster {

inline constexpr const char* kAwaitsReload =
    "The other hosts have another facility file, so its processes wait for `halvard reload --all` "
    "with this one.";

inline constexpr uint64_t kNoIdentity = 0;

/// What the host's label or its disks' say, or else `kNoIdentity`. `resumed` says that the
/// directory has been used before.
uint64_t guess_identity(const Cluster& cluster, bool resumed);
/// For the founder: that of the hosts' old disks, or a random one if they have none.
uint64_t founding_identity(const Cluster& cluster, const HostRecords& records);
/// Whether the operator wants old disks' cluster carried on, however few of them there are.
void allow_adoption(const std::filesystem::path& data, bool allowed);

bool has_disks(const Cluster& cluster);

/// Notes which descriptions the directory lacks, so that the file's are kept only for now.
void begin_guessing(const Cluster& cluster);
bool is_guessing(const Cluster& cluster);
void forget_guessed_descriptions(const Cluster& cluster);
void end_guessing(const Cluster& cluster);

HostRecords without_guesses(HostRecords records);

/// Whom a host that guesses asks next: a few at random, and those that it waits for. The founder
/// also asks all that it has not heard, since any of them may know the cluster, or have its disks.
std::vector<std::string> hosts_to_ask(const Cluster& cluster, const HostRecords& heard);

/// Whether a host that knows has this one in its file, or this one is to found the cluster: it has
/// the first member of etcd, and the hosts of all members and log nodes are as empty as itself. A
/// few old disks among them hold the founding up.
bool settles_guess(const Cluster& cluster, const HostRecords& records);

/// Asks the other hosts until their records settle a guess.
class Guessing {
 public:
  /// `cluster` outlives it, and may change. `settle` is called again until it destroys this.
  Guessing(shell::RealEnv& env, const Cluster& cluster,
           std::function<void(const HostRecords&)> settle);

  /// What it waits for, as a sentence.
  std::string problem() const;

 private:
  void ask();

  shell::RealEnv& env_;
  const Cluster& cluster_;
  std::function<void(const HostRecords&)> settle_;
  HostRecords heard_;
  std::shared_ptr<void> asking_;
  Pending step_;
  Pending settling_;
};

}  // namespace halvard::cluster
