#pragma once

#include <list>

#include "cluster/access/cluster.hpp"
#include "cluster/healing/healer.hpp"
#include "sim/world.hpp"

namespace halvard::cluster {

/// Gives each of a facility's hosts a simulated `halvard up` with a real healer. A decision changes
/// the facility at once, and each host learns of that within a second.
class HealingHosts {
 public:
  /// `on_change` is given the facility as it was.
  HealingHosts(sim::World& world, Facility& facility,
               std::function<void(const Facility&)> on_change = {})
      : world_(world), facility_(facility), on_change_(std::move(on_change)) {
    for (const std::string& host : facility.pool) {
      world.add(supervisor_address(host),
                [this, host](Env& env) { return std::make_shared<Up>(env, host, *this); });
    }
  }

  const std::vector<Decision>& decisions() const { return decisions_; }

  std::vector<std::string> problems() const {
    Report report;
    for (const std::string& host : facility_.pool) {
      if (const Up* up = world_.find<Up>(supervisor_address(host))) up->healer.add_to(report);
    }
    return report.problems;
  }

  Healer& healer(const std::string& host) {
    return world_.find<Up>(supervisor_address(host))->healer;
  }

  /// The `replace_after` of hosts whose facility files are stale.
  std::map<std::string, Duration> stale;
  /// So many recorded decisions are lost before their makers act.
  int lost_acts = 0;

 private:
  struct Up {
    Up(Env& own, const std::string& host, HealingHosts& all)
        : env(own),
          name(host),
          hosts(all),
          healer(env, host, std::bind_front(&HealingHosts::act, &all)) {
      env.listen([this](std::unique_ptr<Link> accepted) {
        const auto link = links.insert(links.end(), std::move(accepted));
        (*link)->on_message = [this, link](const Message& call) {
          (*link)->send(healer.answer(decode<RollCall>(call.body).value()));
        };
        (*link)->on_close = [this, link](const std::string& /*reason*/) { links.erase(link); };
      });
      follow();
    }

    void follow() {
      Facility own = hosts.facility_;
      if (hosts.stale.contains(name)) own.replace_after = hosts.stale.at(name);
      healer.follow({own, 1, hosts.decisions_.size()});
      following = env.after(1s, [this] { follow(); });
    }

    Env& env;
    std::string name;
    HealingHosts& hosts;
    Healer healer;
    std::list<std::unique_ptr<Link>> links;
    Pending following;
  };

  void act(const Decision& decision) {
    if (lost_acts-- > 0) return;
    const auto same = std::ranges::find(decisions_, decision.basis, &Decision::basis);
    if (same != decisions_.end()) {
      if (encode(*same) != encode(decision)) throw std::logic_error("two decisions on one basis");
      return;
    }
    decisions_.push_back(decision);
    const Facility before = std::exchange(facility_, carried_out(facility_, decision));
    if (on_change_) world_.after({}, [this, before] { on_change_(before); });
  }

  sim::World& world_;
  Facility& facility_;
  std::function<void(const Facility&)> on_change_;
  std::vector<Decision> decisions_;
};

}  // namespace halvard::cluster
