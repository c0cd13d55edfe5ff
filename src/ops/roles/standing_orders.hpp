#pragma once

#include <set>

#include "ops/roles/room_keeper.hpp"
#include "pipeline/frames/follower.hpp"
#include "runtime/polls.hpp"
#include "storage/archive/deletions.hpp"

namespace halvard::cluster {

/// Goes on with an instrument's `archive::Standing` orders once their commands have ended. It keeps
/// nothing that must survive, several at once do no harm, and it holds nothing open without work.
class StandingOrders {
 public:
  /// The references outlive it.
  StandingOrders(shell::RealEnv& env, const Cluster& cluster, log::Client& log,
                 const Instrument& instrument);

  /// `deletions` are all that hold.
  void take(const std::vector<archive::Deletion>& deletions);

 private:
  using Key = decltype(archive::Deletion().key());

  void take_round();

  shell::RealEnv& env_;
  const Cluster& cluster_;
  log::Client& log_;
  const Instrument& instrument_;
  std::vector<archive::Deletion> open_;
  std::set<Key> over_;
  std::unique_ptr<blobs::Client> blobs_;
  std::optional<Follower> frames_;
  std::map<RunId, RoomKeeper> room_keepers_;
  Polls archivers_;
  /// Whether one has said since the last round that it is full.
  bool is_full_ = false;
  Pending round_;
};

}  // namespace halvard::cluster
