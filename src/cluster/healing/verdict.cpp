#include "cluster/healing/verdict.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <numeric>
#include <ranges>

#include "storage/log/chain.hpp"

namespace halvard::cluster {
namespace {

/// If more than one host in so many is silent, they have a common cause, which someone will mend.
constexpr size_t kHostsForEachSilent = 4;
/// A single rack may be this large a part.
constexpr size_t kHostsForEachOfARack = 3;
/// Each rack has at most one of three copies, so those beside the largest two take a third of the
/// load. They must have at least this part of the hosts.
constexpr size_t kHostsForEachInSmallRacks = 6;
constexpr Duration kLongestProbation = 60s;
constexpr size_t kRacksWanted = 3;

class HostsJudge {
 public:
  HostsJudge(const Facility& facility, const Sightings& sightings)
      : facility_(facility), sightings_(sightings), working_(working_hosts(facility)) {}

  HostsVerdict judge() && {
    const bool outdated =
        std::ranges::any_of(sightings_, [](const auto& one) { return one.second.ahead; });
    if (outdated) return {};
    if (!hears_most(facility_, sightings_)) {
      hold_all_back();
      return std::move(verdict_);
    }
    decision_.witnesses = static_cast<uint32_t>(count_working(&Sighting::answers));
    for (const std::string& host : facility_.replaced) judge_replaced(host);
    const Decision only_back = decision_;
    for (const std::string& host : working_) judge_working(host);
    if (!settle_on(decision_) && !decision_.replaced.empty()) settle_on(only_back);
    return std::move(verdict_);
  }

 private:
  template <class Test>
  size_t count_working(Test test) const {
    return static_cast<size_t>(std::ranges::count_if(
        working_, test, [this](const auto& host) -> auto& { return sightings_.at(host); }));
  }

  void hold_all_back() {
    if (facility_.replace_after == Duration()) return;
    const std::string cause = fmt::format("only {} of {} hosts answer this one",
                                          count_working(&Sighting::answers), working_.size());
    for (const std::string& host : working_) {
      const Sighting& seen = sightings_.at(host);
      if (!seen.on_leave && seen.quiet_for >= facility_.replace_after) hold_back(host, cause);
    }
  }

  void judge_replaced(const std::string& host) {
    const Sighting& seen = sightings_.at(host);
    const Duration probation = std::min(facility_.replace_after / 2, kLongestProbation);
    if (seen.in_step && seen.in_step_for >= probation) {
      decision_.taken_back.push_back(host);
    } else if (seen.answers) {
      verdict_.problems.push_back(
          fmt::format("{} has returned. It is given work again once it has answered for {:.0f} s.",
                      host, to_seconds(probation)));
    }
  }

  void judge_working(const std::string& host) {
    const Sighting& seen = sightings_.at(host);
    if (!seen.silent || facility_.replace_after == Duration()) return;
    if (seen.on_leave) {
      verdict_.spared.insert(host);
      verdict_.problems.push_back(fmt::format("{} is being rebooted.", host));
      return;
    }
    const size_t witnesses =
        count_working([&](const Sighting& other) { return other.misses.contains(host); });
    const bool due = seen.silent_for >= facility_.replace_after;
    if (const std::optional<std::string> objection = objection_to(host)) {
      verdict_.spared.insert(host);
      if (due) hold_back(host, *objection);
    } else if (!due || 2 * witnesses <= working_.size()) {
      verdict_.problems.push_back(
          fmt::format("{} is silent. Other hosts take its work once that has lasted {:.0f} s.",
                      host, to_seconds(facility_.replace_after)));
    } else {
      decision_.replaced.push_back(host);
      decision_.witnesses = std::min(decision_.witnesses, static_cast<uint32_t>(witnesses));
    }
  }

  void hold_back(const std::string& host, const std::string& cause) {
    ++verdict_.held_back;
    verdict_.problems.push_back(fmt::format(
        "{} stays silent, and is not replaced, since {}. Bring it back, or take it out of the "
        "facility file.",
        host, cause));
  }

  std::optional<std::string> objection_to(const std::string& host) const {
    const std::string& rack = facility_.rack_of(host);
    const size_t silent = count_working(&Sighting::silent);
    const bool only_its_rack = std::ranges::all_of(working_, [&](const std::string& other) {
      return sightings_.at(other).silent == (facility_.rack_of(other) == rack);
    });
    const size_t part = only_its_rack ? kHostsForEachOfARack : kHostsForEachSilent;
    if (silent > std::max<size_t>(1, working_.size() / part))
      return fmt::format("{} of {} hosts are silent at once", silent, working_.size());

    std::vector<std::string> left = working_;
    std::ranges::copy(decision_.taken_back, std::back_inserter(left));
    for (const std::string& other : decision_.replaced) std::erase(left, other);
    std::erase(left, host);
    if (left.size() < log::kCopies) return "too few hosts would be left for three copies";

    std::map<std::string, size_t> racks;
    for (const std::string& other : left) {
      const bool is_own = facility_.rack_of(other) == rack;
      if (is_own && !sightings_.at(other).silent) return std::nullopt;
      if (!is_own) ++racks[facility_.rack_of(other)];
    }
    return objection_to_rack(rack, racks);
  }

  /// `others` has the number of hosts of each rack that would be left.
  std::optional<std::string> objection_to_rack(const std::string& rack,
                                               const std::map<std::string, size_t>& others) const {
    const std::string silent = fmt::format("the whole rack {} is silent", rack);
    // Data would count as saved on weaker terms.
    if (others.size() < kRacksWanted) return silent + ", and fewer than three would be left";
    const auto is_in_rack = [&](const std::string& host) {
      return facility_.rack_of(host) == rack;
    };
    if (std::ranges::count_if(working_, is_in_rack) == 1) return std::nullopt;

    if (count_working(&Sighting::on_leave) > 0) return silent + ", and hosts are being rebooted";
    std::vector<size_t> sizes;
    std::ranges::copy(others | std::views::values, std::back_inserter(sizes));
    std::ranges::sort(sizes);
    const size_t in_small = std::reduce(sizes.begin(), sizes.end() - 2);
    if (in_small * kHostsForEachInSmallRacks < std::reduce(sizes.begin(), sizes.end()))
      return silent + ", and the smaller racks have too few hosts for the third copies";
    return std::nullopt;
  }

  /// A host that would have to start or end a process, and would not learn of that.
  std::optional<std::string> unready_for(const Decision& decision) const {
    const Facility next = carried_out(facility_, decision);
    for (const Process& process : next.processes()) {
      const std::string from = facility_.find(process.address()).value_or(process).host;
      if (from == process.host) continue;
      for (const std::string& host : {from, process.host}) {
        if (!sightings_.at(host).in_step && std::ranges::count(decision.replaced, host) == 0)
          return host;
      }
    }
    return std::nullopt;
  }

  bool settle_on(const Decision& decision) {
    if (decision.replaced.empty() && decision.taken_back.empty()) return false;
    const std::optional<std::string> unready = unready_for(decision);
    if (!unready) {
      verdict_.decision = decision;
      return true;
    }
    const std::string cause = fmt::format(
        "work would move to or from {}, whose `halvard up` does not answer or has other places",
        *unready);
    for (const std::string& host : decision.replaced) hold_back(host, cause);
    if (decision.replaced.empty()) {
      verdict_.problems.push_back(
          fmt::format("{} is given no work yet, since {}.", decision.taken_back.front(), cause));
    }
    return false;
  }

  const Facility& facility_;
  const Sightings& sightings_;
  std::vector<std::string> working_;
  Decision decision_;
  HostsVerdict verdict_;
};

}  // namespace

std::vector<std::string> working_hosts(const Facility& facility) {
  std::vector<std::string> hosts = facility.pool;
  for (const std::string& host : facility.drained) std::erase(hosts, host);
  return hosts;
}

bool hears_most(const Facility& facility, const Sightings& sightings) {
  const std::vector<std::string> hosts = working_hosts(facility);
  const auto answers = [&](const std::string& host) { return sightings.at(host).answers; };
  return 2 * std::ranges::count_if(hosts, answers) > std::ssize(hosts);
}

HostsVerdict judge_hosts(const Facility& facility, const Sightings& sightings) {
  return HostsJudge(facility, sightings).judge();
}

}  // namespace halvard::cluster
