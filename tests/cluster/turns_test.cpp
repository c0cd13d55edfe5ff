#include "cluster/healing/turns.hpp"

#include <gmock/gmock.h>

#include "cluster/access/facility_file.hpp"

namespace halvard::cluster {
namespace {

using testing::Each;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::Optional;
using testing::SizeIs;

Facility facility_with(const std::string& keys) {
  return load_facility(toml::parse(
      "[cluster]\ncredentials = 'c'\n" + keys +
      "\n[[instrument]]\nname = 'one'\npulse_hz = 60\nprocesses = { workers = 16, nodes = 8 }\n"
      "bank = [{ name = 'a', width = 64, height = 64, first_id = 0 }]\n"));
}

constexpr const char* kThreeRacks = "racks = { a = 'h[1-2]', b = 'h[3-4]', c = 'h[5-6]' }\n";

TEST(Turns, ThreeRacksGoARackAtATimeAndTheCommandsOwnHostLast) {
  const Facility facility = facility_with(std::string("hosts = 'h[1-6]'\n") + kThreeRacks);
  EXPECT_THAT(plan_turns(facility),
              ElementsAre(Turn{"h1", "h2"}, Turn{"h3", "h4"}, Turn{"h5", "h6"}));
  EXPECT_THAT(plan_turns(facility, "h3"),
              ElementsAre(Turn{"h1", "h2"}, Turn{"h4"}, Turn{"h5", "h6"}, Turn{"h3"}));
}

TEST(Turns, WithFewerRacksEachHostGoesAlone) {
  for (const char* racks : {"", "racks = { a = 'h[1-3]', b = 'h[4-6]' }"}) {
    const auto turns = plan_turns(facility_with(std::string("hosts = 'h[1-6]'\n") + racks));
    EXPECT_THAT(turns, SizeIs(6));
    EXPECT_THAT(turns, Each(SizeIs(1)));
  }
}

TEST(Turns, ARackThatHasAllOfARoleGoesAHostAtATime) {
  const Facility facility = facility_with(
      std::string(kThreeRacks) +
      "[cluster.hosts]\netcd = ['h1', 'h3', 'h5']\nlog = ['h1', 'h3', 'h5']\nroot = 'h[3-4]'\n"
      "gateway = ['h2', 'h6']\ningest = ['h2', 'h6']\nmerger = ['h2', 'h6']\nnode = 'h[1-6]'\n");
  EXPECT_THAT(why_indispensable(facility, {"h3", "h4"}), Optional(HasSubstr("no root")));
  EXPECT_THAT(why_indispensable(facility, {"h1", "h5"}), Optional(HasSubstr("no majority")));
  EXPECT_THAT(plan_turns(facility),
              ElementsAre(Turn{"h1", "h2"}, Turn{"h3"}, Turn{"h4"}, Turn{"h5", "h6"}));
}

TEST(Turns, OnlyNamedProblemsAndHostsWithoutWorkArePassedOver) {
  Facility facility = facility_with("hosts = 'h[1-6]'");
  Survey found{.processes = {{.process = {.role = "log", .host = "h1"},
                              .answered = true,
                              .report = {.name = "log-0", .parts = {{.name = "one/a"}}}}},
               .supervisors = {{.process = {.role = "up", .host = "h2"},
                                .report = {.name = "up-h2", .state = "unreachable"}}}};
  EXPECT_THAT(why_unclean(facility, found, {}), Optional(HasSubstr("up-h2: It is unreachable")));
  facility.drained = {"h2"};
  EXPECT_EQ(why_unclean(facility, found, {}), std::nullopt);
  found.processes[0].report.parts[0].problems = {"It is nearly full.", "It lacks entries."};
  EXPECT_THAT(why_unclean(facility, found, {"nearly full"}), Optional(HasSubstr("lacks entries")));
  EXPECT_EQ(why_unclean(facility, found, {"nearly full", "lacks"}), std::nullopt);
}

}  // namespace
}  // namespace halvard::cluster
