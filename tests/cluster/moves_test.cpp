// Changes of the facility file that must move no disk, and keep copies on different machines.

#include <gmock/gmock.h>

#include <random>
#include <set>

#include "cluster/access/facility_file.hpp"
#include "cluster/placement/placement.hpp"
#include "cluster/placement/places.hpp"
#include "storage/pieces/receipts.hpp"

namespace halvard::cluster {
namespace {

using testing::ElementsAre;

std::string instrument_named(const std::string& name, uint32_t nodes = 4) {
  return fmt::format(
      "[[instrument]]\nname = '{}'\npulse_hz = 60\nprocesses = {{ workers = 8, nodes = {} }}\n"
      "bank = [{{ name = 'a', width = 64, height = 64, first_id = 0 }},\n"
      "        {{ name = 'b', width = 64, height = 64, first_id = 4096 }}]\n",
      name, nodes);
}

Facility changed(const Places& before, const std::string& keys,
                 const std::string& instruments = instrument_named("one")) {
  Facility facility = load_facility(
      toml::parse(fmt::format("[cluster]\ncredentials = 'c'\n{}\n{}", keys, instruments)));
  keep_places(facility, before);
  EXPECT_TRUE(places_fit(facility, places_of(facility)));
  return facility;
}

Facility by_role(const Places& before, const std::string& counts, const std::string& disks) {
  return changed(before, counts + "\n[cluster.hosts]\netcd = 'h[1-3]'\ngateway = 'h1'\n" +
                             "ingest = 'h1'\nroot = 'h1'\nnode = 'h[1-3]'\n" + disks);
}

std::vector<std::string> hosts_of(const Facility& facility, std::string_view role) {
  std::vector<std::string> hosts;
  for (const Process& process : facility.processes(role)) hosts.push_back(process.host);
  return hosts;
}

TEST(Moves, MoreArchiversJoinThoseThatRun) {
  const std::string disks = "log = 'h[1-4]'\narchiver = 'h[5-7]'";
  const Facility one = by_role({}, "logs = 4\narchivers = 1", disks);
  ASSERT_THAT(hosts_of(one, "archiver"), ElementsAre("h5", "h2", "h3", "h4"));
  const Facility three = by_role(places_of(one), "logs = 4\narchivers = 3", disks);
  EXPECT_THAT(hosts_of(three, "archiver"), ElementsAre("h5", "h2", "h3", "h4", "h6", "h7"));
  const Facility replaced = by_role(places_of(three), "logs = 4\narchivers = 3",
                                    "log = ['h1', 'h9', 'h[3-4]']\narchiver = ['h5', 'h7', 'h8']");
  EXPECT_THAT(hosts_of(replaced, "archiver"), ElementsAre("h5", "h9", "h3", "h4", "h8", "h7"));
}

TEST(Moves, ARemovedInstrumentsArchiveStaysUntilItsHostIsDrained) {
  const std::string hosts = "hosts = 'h[1-7]'";
  const Facility before = changed({}, hosts, instrument_named("one") + instrument_named("two"));
  StreamKeepers had = before.roster().keepers;
  std::erase_if(had, [](const auto& item) { return !item.first.starts_with("two/"); });
  Facility after =
      changed(places_of(before), hosts, instrument_named("one") + instrument_named("new"));
  after.former["two"] = had;
  EXPECT_THAT(after.roster().keepers, testing::IsSupersetOf(had));

  const std::string stripe = "two/a/stripe-00";
  const std::string leaving = after.find(had.at(stripe)[0]).value_or(Process()).host;
  Places places = places_of(after);
  places[kDrained] = {leaving};
  keep_places(after, places);
  const log::Roster roster = after.roster();
  EXPECT_EQ(roster.keepers.at(stripe)[0], had.at(stripe)[1]);
  for (const auto& [stream, earlier] : had) {
    std::set<std::string> on;
    for (const Address& one : roster.keepers.at(stream))
      on.insert(after.find(one).value_or(Process()).host);
    EXPECT_THAT(on, testing::AllOf(testing::SizeIs(3), testing::Not(testing::Contains(leaving))));
  }
}

TEST(Moves, HostsThatReturnGetTheNumbersOfTheirDirectories) {
  const Facility first = changed({}, "hosts = 'h[1-5]'");
  for (const char* slip : {"'h[3-5]'", "['a', 'h[3-5]']", "['h[3-5]', 'x[1-2]']"}) {
    const Facility without = changed(places_of(first), fmt::format("hosts = {}", slip));
    const Facility back = changed(places_of(without), "hosts = 'h[1-5]'");
    EXPECT_EQ(hosts_of(back, "log"), hosts_of(first, "log")) << slip;
    EXPECT_EQ(hosts_of(back, "archiver"), hosts_of(first, "archiver")) << slip;
    EXPECT_THAT(back.ring, testing::SizeIs(5));
  }
  const Facility replaced = changed(places_of(first), "hosts = 'h[2-6]'");
  EXPECT_THAT(hosts_of(changed(places_of(replaced), "hosts = 'h[1-6]'"), "log"),
              ElementsAre("h6", "h2", "h3", "h4", "h5", "h1"));
}

/// Each a host and the name of a directory on it.
using Archives = std::set<std::pair<std::string, std::string>>;

Archives archives_of(const Facility& facility, const std::vector<Address>& archivers) {
  Archives archives;
  for (const Address& archiver : archivers) {
    archives.emplace(facility.find(archiver).value_or(Process()).host,
                     directory_of(facility.archive_notes, archiver));
  }
  return archives;
}

Archives opened_in(const Facility& facility) {
  const Archives opened = archives_of(facility, facility.addresses("archiver"));
  EXPECT_EQ(opened.size(), facility.archivers) << "two archivers share a directory";
  return opened;
}

TEST(Moves, HostsThatReturnAfterATableBecameOneListGetTheirArchives) {
  const Facility table = by_role({}, "archivers = 2", "log = 'h[1-3]'\narchiver = 'h[4-5]'");
  const Facility first = changed(places_of(table), "hosts = 'h[1-5]'");
  const Facility without = changed(places_of(first), "hosts = 'h[2-4]'");
  EXPECT_THAT(opened_in(changed(places_of(without), "hosts = 'h[1-5]'")),
              testing::IsSupersetOf(opened_in(first)));
}

TEST(Moves, AHostThatReturnsBesideItsReplacementGetsItsArchive) {
  const Facility replaced = changed(places_of(changed({}, "hosts = 'h[1-5]'")), "hosts = 'h[2-6]'");
  const Facility both = changed(places_of(replaced), "hosts = 'h[1-6]'");
  EXPECT_EQ(archives_of(both, {"archiver-0", "archiver-5"}),
            (Archives{{"h6", "archiver-0"}, {"h1", "archiver-0"}}));
  EXPECT_EQ(both.archivers, 6);
}

/// Some of eight hosts, as one list with a drain or as a table.
Facility changed_at_random(Places before, std::mt19937& random, bool as_table) {
  const auto some = [&random](size_t least, size_t most) {
    std::vector<std::string> hosts{"h1", "h2", "h3", "h4", "h5", "h6", "h7", "h8"};
    std::ranges::shuffle(hosts, random);
    hosts.resize(least + random() % (most - least + 1));
    return hosts;
  };
  const auto list = [](const std::vector<std::string>& hosts) {
    return fmt::format("['{}']", fmt::join(hosts, "', '"));
  };
  if (!as_table) {
    if (before.contains(kRing)) before[kDrained] = some(0, 1);
    return changed(before, "hosts = " + list(some(2, 7)));
  }
  const size_t logs = std::max<size_t>(3, before["log"].size());
  if (before["log"].empty()) before.clear();
  const std::string own = random() % 2 == 0 ? "" : "\narchiver = " + list(some(1, 3));
  return by_role(before, fmt::format("logs = {}\narchivers = 2", logs),
                 "log = " + list(some(3, 5)) + own);
}

TEST(Moves, EveryArchiveOfAListedHostIsOpenWhateverCameBefore) {
  for (uint32_t seed = 0; seed < 300 && !HasFailure(); ++seed) {
    std::mt19937 random(seed);
    Places places;
    Archives filled;
    for (int step = 0; step < 8; ++step) {
      const Facility now = changed_at_random(places, random, random() % 4 < seed % 5);
      places = places_of(now);
      const Archives opened = opened_in(now);
      for (const auto& archive : filled) {
        const bool listed = std::ranges::any_of(std::array{"log", "archiver"}, [&](auto role) {
          return now.hosts.contains(role) &&
                 std::ranges::count(now.hosts.at(role), archive.first) > 0;
        });
        EXPECT_EQ(opened.contains(archive), listed)
            << archive.second << " of " << archive.first << ", seed " << seed << " step " << step;
      }
      for (const auto& [stream, keepers] : now.roster().keepers) {
        filled.merge(archives_of(now, keepers));
      }
    }
  }
}

TEST(Moves, APairOfGatewaysPartsWhenThereIsAnotherHostOrRack) {
  const Facility grown = changed(places_of(changed({}, "hosts = 'h1'")), "hosts = 'h[1-4]'");
  const std::vector<std::string> two = hosts_of(grown, "gateway");
  ASSERT_THAT(two, ElementsAre("h1", testing::Ne("h1")));
  std::vector<std::string> rest = grown.pool;
  std::erase_if(rest, [&](const std::string& host) { return std::ranges::count(two, host) > 0; });
  const Facility racked = changed(
      places_of(grown), fmt::format("hosts = 'h[1-4]'\nracks = {{ a = ['{}'], b = ['{}'] }}",
                                    fmt::join(two, "', '"), fmt::join(rest, "', '")));
  EXPECT_THAT(hosts_of(racked, "gateway"), ElementsAre("h1", testing::AnyOfArray(rest)));
}

TEST(Moves, NoArchiverFollowsANewLogNode) {
  const Places before = places_of(by_role({}, "archivers = 5", "log = 'h[1-3]'"));
  for (const Facility& after : {by_role(before, "archivers = 5\nlogs = 5", "log = 'h[1-5]'"),
                                changed(before, "hosts = 'h[1-5]'")}) {
    EXPECT_THAT(std::span<const std::string>(hosts_of(after, "archiver")).first(5),
                ElementsAre("h1", "h2", "h3", "h1", "h2"));
  }
}

TEST(Moves, ADrainedHostWorksAgainWhenOnlyTwoOthersAreLeft) {
  Places places = places_of(changed({}, "hosts = 'h[1-4]'"));
  places[kDrained] = {"h4"};
  places = places_of(changed(places, "hosts = 'h[1-4]'"));
  const Facility after = changed(places, "hosts = ['h1', 'h2', 'h4']");
  EXPECT_THAT(after.drained, testing::IsEmpty());
  EXPECT_THAT(hosts_of(after, "etcd"), testing::UnorderedElementsAre("h1", "h2", "h4"));
  EXPECT_THAT(after.ring, testing::UnorderedElementsAre("log-0", "log-1", "log-3"));
}

TEST(Moves, ANewInstrumentMovesNoProcessOfAnother) {
  for (const int hosts : {3, 4, 5, 7, 12}) {
    const std::string keys = fmt::format("hosts = 'h[1-{}]'", hosts);
    std::string instruments;
    Places before;
    for (const uint32_t nodes : {2, 1, 4, 8, 1, 3}) {
      instruments += instrument_named(fmt::format("i{}", before.size()), nodes);
      const Places after = places_of(changed(before, keys, instruments));
      for (const auto& [role, placed] : before) {
        if (role == "gateway") continue;
        EXPECT_EQ(after.at(role), placed) << role << " on " << hosts << " hosts";
      }
      before = after;
    }
  }
}

TEST(Moves, ADrainedNodeStaysSoThroughAnyChange) {
  Places places = places_of(by_role({}, "", "log = 'h[1-3]'"));
  places[kDrainedNodes] = {"one/node-01", "one/node-77"};
  places = places_of(by_role(places, "", "log = 'h[2-4]'"));
  EXPECT_THAT(changed(places, "hosts = 'h[1-5]'").drained_nodes, ElementsAre("one/node-01"));
}

TEST(Moves, ASourceIsOfferedOneLogNodeOfEachMachine) {
  for (const Facility& facility :
       {by_role({}, "logs = 6", "log = 'h[1-3]'"), changed({}, "hosts = 'h[1-2]'")}) {
    const std::vector<std::string> logs = hosts_of(facility, "log");
    for (const auto& [stream, layout] : facility.roster().layouts) {
      std::vector<std::string> hosts;
      for (const Address& node : layout.hosts) {
        hosts.push_back(facility.find(node).value_or(Process()).host);
      }
      EXPECT_THAT(hosts, testing::UnorderedElementsAreArray(std::set(logs.begin(), logs.end())));
      for (const pieces::Stripe& stripe : layout.stripes) {
        EXPECT_THAT(stripe.keepers, testing::UnorderedElementsAreArray(layout.hosts));
      }
    }
  }
}

TEST(Moves, TwoReceiptsOfOneMachineListNoPiece) {
  const auto listed = [](const Facility& facility, const Address& second) {
    const log::Roster roster = facility.roster();
    pieces::Manifest manifest{.pieces = {{}}};
    for (const Address& node : {Address("log-0"), second}) {
      manifest.pieces[0].copies.push_back({node, pieces::sign(roster.secret, node, {{"one/a"}})});
    }
    return pieces::list(manifest, "one/a", {}, roster).has_value();
  };
  const Facility several = by_role({}, "logs = 6", "log = 'h[1-3]'");
  EXPECT_TRUE(listed(several, "log-1"));
  EXPECT_FALSE(listed(several, "log-3"));
  EXPECT_TRUE(listed(by_role({}, "logs = 6", "log = 'h1'"), "log-3"));
}

}  // namespace
}  // namespace halvard::cluster
