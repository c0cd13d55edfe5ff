#include "cluster/placement/places.hpp"

#include <gmock/gmock.h>

#include "cluster/access/host_record.hpp"

namespace halvard::cluster {
namespace {

using testing::ElementsAre;
using Hosts = std::vector<std::string>;

Facility with_logs_on(Hosts hosts, uint32_t logs = 3) {
  return {.logs = logs, .archivers = 0, .archivers_asked = 0, .hosts = {{"log", std::move(hosts)}}};
}

Hosts logs_after(const Hosts& before, const Hosts& listed, uint32_t logs = 3) {
  Facility facility = with_logs_on(listed, logs);
  keep_places(facility, {{"log", before}});
  EXPECT_EQ(facility.host_names(), with_logs_on(listed).host_names());
  return places_of(facility).at("log");
}

TEST(Places, OnlyTheProcessesOfARemovedHostMove) {
  const Hosts before{"a", "b", "c"};
  EXPECT_THAT(logs_after(before, {"b", "c", "d"}), ElementsAre("d", "b", "c"));
  EXPECT_THAT(logs_after(before, {"new", "c", "a", "b"}), ElementsAre("a", "b", "c"));
  EXPECT_THAT(logs_after(before, {"a", "c"}), ElementsAre("a", "a", "c"));
  EXPECT_THAT(logs_after({"a", "b", "a"}, {"a", "b", "c"}), ElementsAre("a", "b", "a"));
}

TEST(Places, NewProcessesGoToTheHostsWithFewest) {
  EXPECT_THAT(logs_after({"c", "b", "a"}, {"a", "x", "b", "c", "y"}, 6),
              ElementsAre("c", "b", "a", "x", "y", "a"));
}

TEST(Places, AnUnchangedFileKeepsThePlacesThatItsListGivesInTurn) {
  for (const Hosts& listed : {Hosts{"a"}, {"a", "b"}, {"a", "a", "b"}, {"e", "d", "c", "b", "a"}}) {
    const Hosts in_turn = places_of(with_logs_on(listed, 4)).at("log");
    EXPECT_EQ(logs_after(in_turn, listed, 4), in_turn);
    EXPECT_EQ(logs_after({}, listed, 4), in_turn);
  }
}

TEST(Places, ANewHostFollowsTheLargestClusterAndTheRecordThatFitsItsFile) {
  const auto record = [](uint64_t cluster, Hosts logs, uint64_t changes) {
    return HostRecord{cluster, {{"log", std::move(logs)}}, changes};
  };
  const HostRecords records{{"stranger", record(9, {"b", "c", "d"}, 50)},
                            {"stale file", record(1, {"a", "b", "c"}, 7)},
                            {"behind", record(1, {"b", "c", "d"}, 0)},
                            {"current", record(1, {"d", "b", "c"}, 1)}};
  const HostRecord chosen =
      prevailing(records, with_logs_on({"b", "c", "d"})).value_or(HostRecord());
  EXPECT_THAT(chosen.places.at("log"), ElementsAre("d", "b", "c"));
}

TEST(AgreedPlaces, OnlyAFileThatReturnsToAHostOrToTheSamePlacesTakesAChangeBack) {
  const Places before{{"log", {"a", "b", "c"}}};
  const Places after{{"log", {"a", "b", "old"}}};
  EXPECT_TRUE(takes_back(with_logs_on({"a", "b", "c"}), before, after));
  EXPECT_TRUE(takes_back(with_logs_on({"a", "b", "c", "d"}, 4), before, after));
  EXPECT_FALSE(takes_back(with_logs_on({"a", "b", "old"}), before, after));
  EXPECT_FALSE(takes_back(with_logs_on({"a", "d", "old"}), before, after));
}

TEST(AgreedPlaces, AChangeNeedsMostOfTheEarlierHostsOrAllThePresent) {
  const Places six{{"log", {"a", "b", "c", "d", "e", "f"}}};
  const Places three{{"log", {"a", "b", "c", "a", "b", "c"}}};
  EXPECT_FALSE(is_agreed(six, three, {"a", "b"}));
  EXPECT_TRUE(is_agreed(six, three, {"a", "b", "c"}));
  EXPECT_TRUE(is_agreed(three, six, {"a", "b"}));
  EXPECT_FALSE(is_agreed(three, six, {"a", "d", "e", "f"}));
}

}  // namespace
}  // namespace halvard::cluster
