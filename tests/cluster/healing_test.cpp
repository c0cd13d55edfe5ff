#include <gmock/gmock.h>

#include "cluster/access/facility_file.hpp"
#include "cluster/healing/turns.hpp"
#include "cluster/healing_hosts.hpp"
#include "cluster/placement/placement.hpp"
#include "cluster/placement/places.hpp"
#include "cluster/placement/role_groups.hpp"

namespace halvard::cluster {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr const char* kNineHosts = "hosts = 'h[1-9]'";

Facility healing_facility(const std::string& keys) {
  return load_facility(toml::parse(
      "[cluster]\ncredentials = 'c'\n" + keys +
      "\n[[instrument]]\nname = 'one'\npulse_hz = 60\nprocesses = { workers = 16, nodes = 8 }\n"
      "bank = [{ name = 'a', width = 64, height = 64, first_id = 0 }]\n"));
}

struct HealingSite {
  explicit HealingSite(const std::string& keys = kNineHosts, int after_s = 60)
      : facility(healing_facility(fmt::format("replace_after_s = {}\n{}", after_s, keys))) {
    world.run_for(5s);
  }

  std::string member(size_t index) const { return facility.hosts.at("etcd").at(index); }
  std::vector<std::string> without_etcd() const {
    std::vector<std::string> found = working_hosts(facility);
    for (const std::string& host : facility.hosts.at("etcd")) std::erase(found, host);
    return found;
  }
  void lose(const std::string& host) { world.kill(supervisor_address(host), true); }
  void split(const std::string& one, const std::string& other) {
    world.cut(supervisor_address(one), supervisor_address(other));
    world.cut(supervisor_address(other), supervisor_address(one));
  }

  Facility facility;
  sim::World world{1};
  HealingHosts hosts{world, facility};
};

TEST(Healing, ASilentHostIsReplacedOnTimeAndTakenBack) {
  HealingSite site;
  const Facility before = site.facility;
  const std::string lost = site.member(0);
  site.lose(lost);
  site.world.run_for(58s);
  EXPECT_THAT(site.facility.replaced, IsEmpty());
  EXPECT_THAT(site.hosts.problems(), Contains(HasSubstr("once that has lasted 60 s")));
  site.world.run_for(4s);
  EXPECT_THAT(site.facility.replaced, ElementsAre(lost));
  EXPECT_EQ(site.hosts.decisions().at(0).witnesses, 8U);
  EXPECT_NE(site.member(0), lost);
  EXPECT_EQ(site.facility.roster().resting_archivers.size(), 1U);
  site.world.run_for(100s);
  EXPECT_THAT(site.hosts.problems(), IsEmpty());

  site.world.heal();
  site.world.run_for(20s);
  EXPECT_THAT(site.hosts.problems(), Contains(HasSubstr("has returned")));
  site.world.run_for(25s);
  EXPECT_THAT(site.facility.drained, IsEmpty());
  EXPECT_EQ(site.hosts.decisions().size(), 2U);
  EXPECT_THAT(site.hosts.problems(), IsEmpty());
}

TEST(Healing, AHostThatKeepsRebootingIsLeftAlone) {
  HealingSite site;
  for (int boot = 0; boot < 5; ++boot) {
    site.lose("h4");
    site.world.run_for(45s);
    site.world.heal();
    site.world.run_for(10s);
  }
  EXPECT_THAT(site.hosts.decisions(), IsEmpty());
}

TEST(Healing, OneHostThatKnowsOfALeaveIsEnoughUntilThatEnds) {
  HealingSite site;
  const std::string away = site.without_etcd().front();
  site.hosts.healer(site.member(1)).give_leave({away}, 200s);
  site.lose(away);
  site.world.run_for(200s);
  EXPECT_THAT(site.hosts.decisions(), IsEmpty());
  site.world.run_for(70s);
  EXPECT_THAT(site.facility.replaced, ElementsAre(away));
}

TEST(Healing, AStaleFileWithAShorterTimeReplacesNobodySooner) {
  for (const int after_s : {0, 600}) {
    HealingSite site(kNineHosts, after_s);
    site.hosts.stale[site.member(0)] = 10s;
    site.lose(site.without_etcd().front());
    site.world.run_for(500s);
    EXPECT_THAT(site.hosts.decisions(), IsEmpty());
  }
}

TEST(Healing, CanBeTurnedOff) {
  HealingSite site(kNineHosts, 0);
  site.lose("h4");
  site.world.run_for(1000s);
  EXPECT_THAT(site.hosts.decisions(), IsEmpty());
}

TEST(Healing, AMinorityThatHasEtcdReplacesNobody) {
  HealingSite site;
  const std::vector<std::string> others = site.without_etcd();
  for (const std::string& other : others) {
    for (size_t member = 0; member < 3; ++member) site.split(site.member(member), other);
  }
  site.world.run_for(300s);
  // Nor does its time alone count against a host that is rebooting when it ends.
  site.world.heal();
  site.lose(others.front());
  site.world.run_for(40s);
  EXPECT_THAT(site.hosts.decisions(), IsEmpty());
}

TEST(Healing, OneHostThatStillHearsItIsEnough) {
  HealingSite site;
  const std::vector<std::string> others = site.without_etcd();
  for (const std::string& host : site.facility.pool) {
    if (host != others[1]) site.split(host, others[0]);
  }
  site.world.run_for(300s);
  EXPECT_THAT(site.hosts.decisions(), IsEmpty());
}

TEST(Healing, AHostWhoseProcessesAnswerIsNotSilent) {
  HealingSite site;
  const Process log = site.facility.processes("log").back();
  std::vector<std::unique_ptr<Link>> links;
  site.world.add_client(log.address()).listen([&](std::unique_ptr<Link> link) {
    link->on_message = [&own = *link](const Message& /*request*/) { own.send(Report{}); };
    link->on_close = [](const std::string& /*reason*/) {};
    links.push_back(std::move(link));
  });
  site.lose(log.host);
  site.world.run_for(300s);
  EXPECT_THAT(site.hosts.decisions(), IsEmpty());
}

TEST(Healing, NothingIsDoneUntilEtcdHasRecordedIt) {
  HealingSite site;
  site.world.set_etcd_up(false);
  site.lose("h4");
  site.world.run_for(200s);
  EXPECT_THAT(site.hosts.decisions(), IsEmpty());
  EXPECT_THAT(site.hosts.problems(), Contains(HasSubstr("until etcd has recorded")));
  site.hosts.lost_acts = 2;
  site.world.set_etcd_up(true);
  site.world.run_for(5s);
  EXPECT_THAT(site.facility.replaced, ElementsAre("h4"));
}

TEST(Healing, HoldsBackWhileManyHostsAreSilent) {
  HealingSite site;
  const std::vector<std::string> others = site.without_etcd();
  for (size_t lost = 0; lost < 3; ++lost) site.lose(others[lost]);
  site.world.run_for(300s);
  EXPECT_THAT(site.hosts.decisions(), IsEmpty());
  EXPECT_THAT(site.hosts.problems(), Contains(HasSubstr("3 of 9 hosts are silent at once")));
  site.world.restart(supervisor_address(others[2]));
  site.world.run_for(20s);
  EXPECT_THAT(site.facility.replaced, ElementsAre(others[0], others[1]));
}

TEST(Healing, LeavesOneOfThreeRacksAlone) {
  HealingSite site("hosts = 'h[1-8]'\nracks = { a = 'h[1-3]', b = 'h[4-6]', c = 'h[7-8]' }");
  site.lose("h7");
  site.lose("h8");
  site.world.run_for(300s);
  EXPECT_THAT(site.hosts.decisions(), IsEmpty());
  EXPECT_THAT(site.hosts.problems(), Contains(HasSubstr("the whole rack c is silent")));
}

constexpr const char* kFourRacks =
    "hosts = 'h[1-9]'\nracks = { a = 'h[1-3]', b = 'h[4-5]', c = 'h[6-7]', d = 'h[8-9]' }";

TEST(Healing, ReplacesARackSoThatAnotherCanBeLostAndTakesItBack) {
  for (const Turn& rack : {Turn{"h1", "h2", "h3"}, {"h4", "h5"}, {"h6", "h7"}, {"h8", "h9"}}) {
    SCOPED_TRACE(rack.front());
    HealingSite site(kFourRacks);
    const Facility before = site.facility;
    for (const std::string& host : rack) site.lose(host);
    site.world.run_for(58s);
    EXPECT_THAT(site.hosts.decisions(), IsEmpty());
    site.world.run_for(4s);
    EXPECT_EQ(site.facility.replaced, rack);
    EXPECT_EQ(site.facility.processes("log"), before.processes("log"));
    EXPECT_EQ(site.facility.processes("archiver"), before.processes("archiver"));
    EXPECT_EQ(misplacements(site.facility).size(), 0U);
    for (const HostGroup& group : planned_groups(site.facility)) {
      std::map<std::string, size_t> in_rack;
      for (const std::string& host : group.hosts) ++in_rack[site.facility.rack_of(host)];
      EXPECT_FALSE(in_rack.contains(site.facility.rack_of(rack.front())));
      for (const auto& [name, count] : in_rack) EXPECT_GE(group.hosts.size() - count, group.needed);
    }
    site.world.heal();
    site.world.run_for(60s);
    EXPECT_THAT(site.facility.drained, IsEmpty());
  }
}

TEST(Healing, ReplacesARackWhoseHostsFellSilentOneAfterAnother) {
  HealingSite site(kFourRacks);
  for (const char* host : {"h1", "h2", "h3"}) {
    site.lose(host);
    site.world.run_for(10s);
  }
  site.world.run_for(60s);
  EXPECT_THAT(site.facility.replaced, ElementsAre("h1", "h2", "h3"));
}

TEST(Healing, ReplacesNoRackWhileAnyHostIsBeingRebooted) {
  for (const Turn& leaving : {Turn{"h4", "h5"}, {"h9"}}) {
    HealingSite site(kFourRacks);
    for (size_t member = 0; member < 3; ++member)
      site.hosts.healer(site.member(member)).give_leave({leaving.begin(), leaving.end()}, 200s);
    site.lose("h4");
    site.lose("h5");
    site.world.run_for(195s);
    EXPECT_THAT(site.hosts.decisions(), IsEmpty());
    site.world.run_for(75s);
    EXPECT_THAT(site.facility.replaced, ElementsAre("h4", "h5"));
  }
}

TEST(Healing, ReplacesNoRackWithoutRoom) {
  for (const auto& [racks, cause] :
       {std::pair("a = 'h[1-4]', b = 'h[5-7]', c = 'h[8-9]', d = 'h[10-11]'", "4 of 11 hosts"),
        {"a = 'h[1-4]', b = 'h[5-8]', c = 'h[9-12]', d = ['h13']", "the smaller racks"}}) {
    const int hosts = std::string_view(racks).ends_with("'h13']") ? 13 : 11;
    HealingSite site(fmt::format("hosts = 'h[1-{}]'\nracks = {{ {} }}", hosts, racks));
    for (const char* host : {"h1", "h2", "h3", "h4"}) site.lose(host);
    site.world.run_for(300s);
    EXPECT_THAT(site.hosts.decisions(), IsEmpty());
    EXPECT_THAT(site.hosts.problems(), Contains(HasSubstr(cause)));
  }
}

TEST(Healing, SaysWhyItWaitsWhileHalfTheHostsAreSilent) {
  HealingSite site("hosts = 'h[1-6]'");
  for (const std::string& host : site.without_etcd()) site.lose(host);
  site.world.run_for(50s);
  EXPECT_THAT(site.hosts.problems(), IsEmpty());
  site.world.run_for(20s);
  EXPECT_THAT(site.hosts.decisions(), IsEmpty());
  EXPECT_THAT(site.hosts.problems(), Contains(HasSubstr("only 3 of 6 hosts answer")));
  Report report;
  site.hosts.healer(site.member(0)).add_to(report);
  EXPECT_EQ(report.metrics.at("hosts_overdue"), 3);
}

TEST(Healing, ADrainedHostGetsWorkBackBeforeAReplacedOne) {
  Places places = places_of(healing_facility("hosts = 'h[1-5]'"));
  places[kDrained] = {"h3", "h4"};
  places[kReplacedHosts] = {"h4"};
  Facility fewer = healing_facility("hosts = 'h[1-4]'");
  keep_places(fewer, places);
  EXPECT_THAT(working_hosts(fewer), ElementsAre("h1", "h2", "h3"));
}

TEST(Healing, KeepsThreeHostsAndSwapsOneThatReturns) {
  HealingSite site("hosts = 'h[1-4]'");
  for (const char* host : {"h1", "h2"}) {
    site.lose(host);
    site.world.run_for(100s);
  }
  EXPECT_THAT(site.facility.replaced, ElementsAre("h1"));
  EXPECT_THAT(site.hosts.problems(), Contains(HasSubstr("too few hosts")));
  site.world.restart(supervisor_address("h1"));
  site.world.run_for(60s);
  EXPECT_THAT(site.facility.replaced, ElementsAre("h2"));
}

TEST(Healing, MovesNoDiskAndLeavesOneOfEachRoleInPlace) {
  for (const char* keys : {"hosts = 'h[1-4]'", "hosts = 'h[1-5]'", "hosts = 'h[1-6]'", kNineHosts,
                           "hosts = 'h[1-6]'\nracks = { a = 'h[1-2]', b = 'h[3-4]', c = 'h[5-6]' }",
                           "hosts = 'h[01-24]'"}) {
    Facility now = healing_facility(keys);
    const auto take = [&](const Decision& decision) {
      const Facility before = std::exchange(now, carried_out(now, decision));
      SCOPED_TRACE(fmt::format("{}: {}", keys, describe(decision)));
      EXPECT_TRUE(places_fit(now, places_of(now)));
      EXPECT_EQ(now.processes("log"), before.processes("log"));
      EXPECT_EQ(now.processes("archiver"), before.processes("archiver"));
      EXPECT_EQ(misplacements(now).size(), 0U);
      for (const RoleGroup& group : role_groups(now)) {
        const auto stays = [&](const Process& one) { return before.find(one.address()) == one; };
        EXPECT_GE(std::ranges::count_if(group.processes, stays), group.needed)
            << group.processes.front().role;
      }
    };
    for (const std::string& host : std::vector(now.pool)) {
      take({.replaced = {host}});
      take({.taken_back = {host}});
    }
  }
}

}  // namespace
}  // namespace halvard::cluster
