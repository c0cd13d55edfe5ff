#pragma once

#include "sim/world.hpp"

namespace halvard::system {

/// What the rest of a facility does to its hosts' queues, in the likeness of the virtual machines
/// of the facility test. Each is about two thirds busy, in bursts at the pulses. A slow one has a
/// third of the speed, and stops for up to 100 ms twice a second.
class HostLoad {
 public:
  static constexpr Duration kDrawInterval = 15s;

  /// It must outlive the world's running. `slow` hosts are drawn afresh at each interval. Its draws
  /// are its own, so two designs meet the same slow hosts.
  HostLoad(sim::World& world, std::map<std::string, sim::Host>& hosts, size_t slow, uint64_t seed);

  /// This host is slow from now on.
  void slow_down(const std::string& host) { always_slow_.insert(host); }
  bool is_slow(const std::string& host) const {
    return slow_.contains(host) || always_slow_.contains(host);
  }

 private:
  void pulse();
  Duration up_to(Duration most) { return Duration(random_() % most.count()); }

  sim::World& world_;
  std::mt19937_64 random_;
  std::map<std::string, sim::Host>& hosts_;
  size_t slow_count_;
  std::set<std::string> slow_;
  std::set<std::string> always_slow_;
  uint64_t pulses_ = 0;
};

}  // namespace halvard::system
