#include "cluster/placement/role_groups.hpp"

#include <gmock/gmock.h>

#include <random>
#include <set>

#include "cluster/access/facility_file.hpp"
#include "cluster/placement/advice.hpp"
#include "cluster/placement/placement.hpp"
#include "cluster/placement/places.hpp"

namespace halvard::cluster {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::Field;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr const char* kRacks = "racks = { a = 'h[1-2]', b = 'h[3-4]', c = 'h[5-6]' }\n";

std::string instrument_with(size_t number, const std::string& processes) {
  return fmt::format(
      "[[instrument]]\nname = 'i{}'\npulse_hz = 60\nhistogram = [{{ name = 'image' }}]\n"
      "processes = {{ {} }}\nbank = [{{ name = 'b', width = 64, height = 64, first_id = 0 }}]\n",
      number, processes);
}

Facility facility_of(const std::string& text) {
  return load_facility(toml::parse("[cluster]\ncredentials = 'c'\n" + text));
}

size_t racks_of(const Facility& facility, const std::vector<Process>& processes) {
  std::set<std::string> racks;
  for (const Process& process : processes) racks.insert(facility.rack_of(process.host));
  return racks.size();
}

TEST(RoleGroups, NoRoleIsInOneRackWhateverHostsComeAndGo) {
  std::mt19937 random(1);
  for (int trial = 0; trial < 60; ++trial) {
    std::array<std::vector<std::string>, 3> racks{{{"h0"}, {"h1"}, {"h2"}}};
    for (int host = 3; host < 10; ++host)
      racks.at(random() % 3).push_back(fmt::format("h{}", host));
    std::string text = fmt::format("racks = {{ a = ['{}'], b = ['{}'], c = ['{}'] }}\n",
                                   fmt::join(racks[0], "','"), fmt::join(racks[1], "','"),
                                   fmt::join(racks[2], "','"));
    for (size_t number = 0; number < 3; ++number) {
      const size_t nodes = 2 + random() % 2 * (random() % 12);
      const size_t mergers = std::min<size_t>(nodes, 2 + random() % 2);
      const size_t roots = 2 + random() % 2;
      text += instrument_with(
          number, fmt::format("workers = {0}, nodes = {0}, mergers = {1}, roots = {2}", nodes,
                              mergers, roots));
    }
    Places places;
    for (int change = 0; change < 8; ++change) {
      std::set<std::string> hosts;
      for (const size_t count = 3 + random() % 6; hosts.size() < count;)
        hosts.insert(fmt::format("h{}", random() % 10));
      const std::string file = fmt::format("hosts = ['{}']\n{}", fmt::join(hosts, "','"), text);
      SCOPED_TRACE(file);
      Facility facility = facility_of(file);
      keep_places(facility, places);
      ASSERT_TRUE(places_fit(facility, places_of(facility)));
      while (const auto parted = with_etcd_parted(facility)) put_places(facility, *parted);
      places = places_of(facility);

      const size_t there_are = racks_of(facility, facility.processes("log"));
      for (const RoleGroup& group : role_groups(facility)) {
        ASSERT_GE(racks_of(facility, group.processes), std::min(there_are, group.needed + 1))
            << group.processes.front().address();
      }
      ASSERT_THAT(misplacements(facility), IsEmpty());
    }
  }
}

TEST(RoleGroups, StoredPlacesInOneRackAreReportedAndOnlyOneProcessOfEachRoleMoves) {
  Facility facility = facility_of(std::string("hosts = 'h[1-6]'\n") + kRacks +
                                  instrument_with(0, "workers = 2, nodes = 2, mergers = 2"));
  Places stored = places_of(facility);
  stored["i0/node"] = stored["i0/merger"] = {"h1", "h2"};
  put_places(facility, stored);
  EXPECT_THAT(
      misplacements(facility),
      ElementsAre(Field(&Misplacement::problem, HasSubstr("every merger of i0 is on the rack a")),
                  Field(&Misplacement::problem, HasSubstr("every node of i0 is on the rack a"))));
  keep_places(facility, stored);
  EXPECT_THAT(misplacements(facility), IsEmpty());
  for (const char* key : {"i0/node", "i0/merger"}) {
    stored[key] = facility.hosts.at(key);
    EXPECT_TRUE(stored[key][0] == "h1" || stored[key][1] == "h2");
  }
  EXPECT_EQ(places_of(facility), stored);
}

TEST(RoleGroups, WhatCannotBeSaferIsAWarningAndNoProblem) {
  const Facility facility = facility_of(std::string("hosts = 'h[1-4]'\n") + kRacks +
                                        instrument_with(0, "workers = 2, nodes = 2, mergers = 1"));
  EXPECT_THAT(misplacements(facility), IsEmpty());
  EXPECT_THAT(placement_warnings(facility), Contains(HasSubstr("has 2 etcd processes")));
  EXPECT_THAT(placement_warnings(facility), Contains(HasSubstr("every merger of i0 is on h")));
}

TEST(RoleGroups, ATableByRoleUsesAnotherRackIfItListsOne) {
  std::string table = "[cluster.hosts]\n";
  for (const char* role : {"etcd", "log", "gateway", "ingest", "root", "merger", "node"}) {
    table += fmt::format("{} = 'h[1-6]'\n", role);
  }
  const Facility facility =
      facility_of(kRacks + table + instrument_with(0, "workers = 2, nodes = 2, mergers = 2"));
  for (const RoleGroup& group : role_groups(facility))
    EXPECT_EQ(racks_of(facility, group.processes), 2);
  EXPECT_THAT(
      misplacements(facility),
      ElementsAre(Field(&Misplacement::problem, HasSubstr("the rack a has 2 etcd processes"))));
}

}  // namespace
}  // namespace halvard::cluster
