#pragma once

#include <memory>

#include "sim/world.hpp"
#include "storage/log/client.hpp"

namespace halvard::sim {

/// The machines under a simulated log, and which of its nodes take new data. Each process starts
/// with the first roster, as on a host that was off, and hears of later ones in its own time.
class ChangingHosts {
 public:
  /// The first three nodes get a machine each, and every other may share one. Each machine is a
  /// rack, unless they are dealt over three.
  void plan(World& world, log::Roster& roster, bool three_racks);
  /// For a roster that is planned already.
  void follow(log::Roster& roster);
  /// Drains a node or gives it work again. False if that would leave under three racks at work.
  bool toggle(size_t node);
  void declare_racks(std::vector<size_t> racks);

 private:
  struct Latest {
    log::Roster roster;
    uint64_t changes = 0;
  };

  static std::optional<log::Roster> after(const std::shared_ptr<Latest>& latest, uint64_t known);

  std::shared_ptr<Latest> latest_ = std::make_shared<Latest>();
};

}  // namespace halvard::sim
