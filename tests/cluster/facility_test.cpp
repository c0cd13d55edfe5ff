#include <gmock/gmock.h>

#include <set>

#include "base/error.hpp"
#include "cluster/access/facility_file.hpp"
#include "cluster/facility/roster_plan.hpp"
#include "cluster/placement/advice.hpp"
#include "model/shares/stripe_names.hpp"
#include "ops/roles/retention.hpp"
#include "storage/log/placement.hpp"
#include "storage/pieces/spreading.hpp"

namespace halvard::cluster {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

std::string instrument(const std::string& name, const std::string& more = "") {
  return fmt::format(R"([[instrument]]
name = "{}"
pulse_hz = 60
bank = [{{ name = "b", width = 8, height = 8, first_id = 0 }}]
histogram = [{{ name = "image" }}]
{}
)",
                     name, more);
}

std::string on_hosts() {
  return R"([cluster]
credentials = "secrets"
[cluster.hosts]
etcd = "store[1-3]"
log = "store[1-3]"
archiver = "tape"
gateway = ["web"]
ingest = "front[1-4]"
root = "front[1-4]"
merger = "front[1-4]"
node = "rack[08-47]"
)";
}

Facility load(const std::string& text) {
  return load_facility(toml::parse(text, std::string_view("f.toml")));
}

std::string error_in(const std::string& text) {
  try {
    load(text);
  } catch (const Error& error) {
    return error.what();
  }
  return "";
}

/// What each log node is left of the archived entries, in MB.
double kept_by_a_log_node(const Facility& facility) {
  uint64_t bytes = 0;
  for (const Address& archiver : facility.addresses("archiver"))
    bytes += kept_in_log(facility, archiver);
  return static_cast<double>(bytes) / log::kArchiveCopies * 3 / facility.logs / 1e6;
}

TEST(Facility, ALogNodeKeepsASmallAmountAndLessOnASharedMachine) {
  constexpr double kSmallAmount = 768 * 1.048576;
  const auto busy = [](const std::string& text) {
    Facility facility = load(text);
    for (Instrument& one : facility.instruments) one.sources[1].shares = 100'000;
    return facility;
  };
  EXPECT_NEAR(kept_by_a_log_node(busy(on_hosts() + instrument("a"))), kSmallAmount, 1);
  const std::string two = instrument("a") + instrument("b");
  EXPECT_NEAR(kept_by_a_log_node(busy("[cluster]\narchivers = 2\n" + two)), kSmallAmount, 1);
  Facility local = busy("[cluster]\nlogs = 12\n" + two);
  EXPECT_NEAR(kept_by_a_log_node(local), kSmallAmount * 3 / 12, 1);
  local.log_limit_bytes = 100'000'000;
  EXPECT_NEAR(kept_by_a_log_node(local), 25, 1);
}

TEST(Facility, ArchiversDivideWhatTheLogKeepsByTheSharesOfTheirStreams) {
  Facility facility = load(instrument("a") + instrument("b"));
  facility.log_limit_bytes = 400'000'000;
  facility.instruments[0].sources[1].shares = 81;
  facility.instruments[1].sources[1].shares = 18;
  const log::Roster roster = facility.roster();
  EXPECT_EQ(kept_in_log(facility, "archiver-0"), 100'000'000);
  // Each source has three stripes: one node's shares, and each half of the other's.
  std::map<Address, uint64_t> expected{{"archiver-1", 1'000'000}, {"archiver-2", 1'000'000}};
  for (const auto& [stream, widths] :
       {std::pair("a/b", std::array{20, 21, 40}), {"b/b", {4, 5, 9}}}) {
    for (uint32_t stripe = 0; stripe < 3; ++stripe) {
      expected[roster.keepers.at(pieces::stripe_stream(stream, stripe))[1]] +=
          widths.at(stripe) * 1'000'000;
    }
  }
  for (const auto& [archiver, bytes] : expected) EXPECT_EQ(kept_in_log(facility, archiver), bytes);
}

std::vector<std::string> archive_hosts(const Facility& facility, const std::string& stream) {
  std::vector<std::string> hosts;
  const log::Roster roster = facility.roster();
  for (const Address& one : roster.keepers.at(stream)) hosts.push_back(facility.find(one)->host);
  return hosts;
}

TEST(Facility, AFileWithOneArchiverKeepsItWhereItWasAndGainsOthers) {
  const Facility facility = load(on_hosts() + instrument("a"));
  EXPECT_EQ(facility.find("archiver-0")->host, "tape");
  for (const auto& [stream, archivers] : facility.roster().keepers) {
    EXPECT_THAT(archive_hosts(facility, stream),
                testing::UnorderedElementsAre("tape", "store2", "store3"));
    EXPECT_EQ(archivers.front(), "archiver-0");
  }
}

TEST(Facility, ArchiversThatShareOneHostGetPartnersOnOthers) {
  std::string text = on_hosts() + instrument("a");
  const Facility facility = load(text.replace(0, 9, "[cluster]\narchivers = 3"));
  for (const auto& [stream, archivers] : facility.roster().keepers) {
    EXPECT_THAT(archive_hosts(facility, stream), testing::SizeIs(3));
    EXPECT_NE(archive_hosts(facility, stream)[0], archive_hosts(facility, stream)[1]);
  }
}

TEST(Facility, CopiesLieOnTheStreamsOwnHostsAndOnFewPairsOfThem) {
  std::string text = on_hosts();
  text.replace(text.find("archiver"), 17, "");
  text.replace(text.find("log = "), 18, "log = \"rack[01-12]\"");
  text.replace(0, 9, "[cluster]\nlogs = 12");
  for (char name = 'a'; name <= 'z'; ++name) text += instrument({name});
  const Facility facility = load(text);
  const log::Roster roster = facility.roster();
  std::set<std::set<Address>> pairs;
  for (const auto& [stream, archivers] : roster.keepers) {
    std::vector<std::string> own;
    const auto layout = roster.layouts.find(pieces::listing_stream(stream));
    for (const Address& node : pieces::is_stripe(stream)
                                   ? layout->second.stripes[pieces::stripe_of(stream)].keepers
                                   : log::preferred_nodes(roster, stream)) {
      if (own.size() < 3) own.push_back(facility.find(node)->host);
    }
    EXPECT_THAT(archive_hosts(facility, stream), testing::UnorderedElementsAreArray(own));
    pairs.insert({archivers[0], archivers[1]});
  }
  EXPECT_EQ(pairs.size(), 12);
}

TEST(Facility, OnOneMachineEachArchiveIsBesideACopyOfItsPiecesAndStaysWhereItWas) {
  for (const char* cluster : {"", "[cluster]\narchivers = 3\n"}) {
    Facility facility = load(cluster + instrument("a") + instrument("b"));
    facility.has_two_copies = false;
    const log::Roster before = plan_roster(facility);
    facility.has_two_copies = true;
    const log::Roster roster = plan_roster(facility);
    EXPECT_EQ(roster.keepers, before.keepers) << cluster;
    ASSERT_FALSE(roster.layouts.empty());
    for (const auto& [stream, layout] : roster.layouts) {
      for (uint32_t stripe = 0; stripe < layout.stripes.size(); ++stripe) {
        const auto& archives = roster.keepers.at(pieces::stripe_stream(stream, stripe));
        EXPECT_THAT(std::span(layout.stripes[stripe].keepers).first(2),
                    testing::UnorderedElementsAre(roster.beside.at(archives[0]),
                                                  roster.beside.at(archives[1])))
            << cluster << stream;
      }
    }
  }
}

TEST(Facility, OnOneMachineABankHasNoStripesThatOnlySparePorts) {
  const std::string banks = R"([[instrument]]
name = "a"
pulse_hz = 60
processes = { workers = 30, nodes = 30 }
histogram = [{ name = "image" }]
bank = [
  { name = "b", width = 8, height = 8, first_id = 0 },
  { name = "c", width = 8, height = 8, first_id = 100 },
  { name = "d", width = 8, height = 8, first_id = 200 },
])";
  const auto stripes = [&](const std::string& cluster) {
    return pieces::own_stripes(plan_roster(load(cluster + banks)).layouts.at("a/b"));
  };
  std::string hosts = on_hosts();
  hosts.replace(hosts.find("log = "), 18, "log = \"rack[01-06]\"");
  hosts.replace(0, 9, "[cluster]\nlogs = 6");
  EXPECT_EQ(stripes(hosts), 3);
  EXPECT_EQ(stripes("[cluster]\nlogs = 6\n"), 2);
}

TEST(Facility, ANewInstrumentMovesNoStreamToOtherArchivers) {
  for (const char* cluster : {"", "[cluster]\narchivers = 3\n", "[cluster]\nlogs = 7\n"}) {
    const std::string before = cluster + instrument("a") + instrument("b");
    EXPECT_THAT(load(before + instrument("ab")).roster().keepers,
                testing::IsSupersetOf(load(before).roster().keepers))
        << cluster;
  }
}

TEST(Facility, ExpandsRangesOfHosts) {
  EXPECT_THAT(expand_hosts("rack[08-10].hall"),
              ElementsAre("rack08.hall", "rack09.hall", "rack10.hall"));
  EXPECT_THAT(expand_hosts("my-pc[9-10]"), ElementsAre("my-pc9", "my-pc10"));
  for (const char* bad : {"", "a b", "../x", "a[", "a[1]", "a[2-1]", "a[1-", "a[1-99999]",
                          "a[1-2][1-2]", "a,DNS:b"}) {
    EXPECT_THROW(expand_hosts(bad), Error) << bad;
  }
}

TEST(Facility, FindsEachProcessByItsAddressAndNoOther) {
  const Facility facility = load(on_hosts() + instrument("a") + instrument("b"));
  for (const Process& process : facility.processes())
    EXPECT_EQ(facility.find(process.address()), process);
  for (const char* bad : {"", "log", "log-3", "log-00", "log-x", "a/log-0", "c/root-0", "root-0",
                          "/log-0", "a/node-0"}) {
    EXPECT_EQ(facility.find(bad), std::nullopt) << bad;
  }
}

TEST(Facility, PlacesWorkersWithTheirNodesAndInstrumentsApart) {
  const Facility facility =
      load(on_hosts() + instrument("a", "processes = { workers = 200, nodes = 40 }") +
           instrument("b", "hosts = { node = \"own[1-2]\" }"));
  const auto host_of = [&](const char* address) {
    return facility.find(address).value_or(Process()).host;
  };
  EXPECT_EQ(host_of("a/node-39"), "rack47");
  EXPECT_EQ(host_of("a/worker-199"), "rack47");
  EXPECT_EQ(host_of("b/node-01"), "own2");
  EXPECT_EQ(host_of("a/root-0"), "front1");
  EXPECT_EQ(host_of("b/root-0"), "front3");
  EXPECT_THAT(placement_warnings(facility), ElementsAre(HasSubstr("every gateway is on web")));
}

TEST(Facility, GrowingMovesNoPortAndPortsAreDistinct) {
  const Facility before = load(on_hosts() + instrument("a") + instrument("b"));
  const Facility after = load(
      on_hosts() + instrument("a", "processes = { workers = 300, nodes = 300, mergers = 40 }") +
      instrument("b") + instrument("c"));
  std::set<uint16_t> ports{after.first_port};
  for (const Process& process : after.processes()) {
    if (process.role == "worker") continue;
    EXPECT_TRUE(ports.insert(after.port_of(process)).second) << process.address();
    if (process.role == "etcd" || process.role == "gateway") {
      EXPECT_TRUE(ports.insert(after.second_port_of(process)).second) << process.address();
    }
    if (const auto earlier = before.find(process.address())) {
      EXPECT_EQ(*earlier, process);
      EXPECT_EQ(before.port_of(*earlier), after.port_of(process));
    }
  }
}

TEST(Facility, OnlyARoleWithProcessesNeedsHosts) {
  std::string hosts = on_hosts();
  hosts.erase(hosts.find("merger"), hosts.find("node =") - hosts.find("merger"));
  hosts += instrument("a");
  EXPECT_EQ(error_in(hosts), "");
  hosts += instrument("b", "processes = { mergers = 2 }");
  EXPECT_THAT(error_in(hosts), HasSubstr("must say where 'merger' runs"));
  EXPECT_EQ(load(hosts + "hosts = { merger = \"m\" }").processes("merger", "b").at(1).host, "m");
}

TEST(Facility, ErrorsNameTheLineAndTheCause) {
  const auto edited = [](const std::string& from, const std::string& to) {
    std::string text = on_hosts() + instrument("a");
    return error_in(text.replace(text.find(from), from.size(), to));
  };
  EXPECT_THAT(edited("gateway =", "gatway ="),
              HasSubstr("f.toml:7: unknown key 'gatway'; did you mean 'gateway'?"));
  EXPECT_THAT(edited("log = \"store[1-3]\"", ""), HasSubstr("must say where 'log' runs"));
  EXPECT_THAT(edited("[\"web\"]", "[]"), HasSubstr("f.toml:7: 'gateway' needs at least one host"));
  EXPECT_THAT(edited("[08-47]", "[47-08]"),
              HasSubstr("f.toml:11: 'rack[47-08]' needs a rising range"));
  EXPECT_THAT(edited("credentials = \"secrets\"", ""), HasSubstr("only through TLS"));
  EXPECT_THAT(edited("\"tape\"", "\"127.0.0.1\""), HasSubstr("loopback"));
  EXPECT_THAT(edited("[cluster]", "[cluster]\nlogs = 2"),
              HasSubstr("f.toml:2: 'logs' must be from 3"));
  EXPECT_THAT(edited("[cluster]", "[cluster]\nfirst_port = 65000"), HasSubstr("would pass 65535"));
  EXPECT_THAT(error_in(instrument("a") + instrument("a")),
              HasSubstr("two instruments are named 'a'"));
  EXPECT_THAT(error_in(""), HasSubstr("no [[instrument]]"));
}

TEST(Facility, ErrorsInOneListOfHostsNameTheLineAndTheCause) {
  const auto with = [](const std::string& keys, const std::string& more = "") {
    return error_in("[cluster]\ncredentials = 'c'\n" + keys + "\n" + instrument("a", more));
  };
  EXPECT_THAT(with("hosts = ['h[1-3]', 'h2']"), HasSubstr("f.toml:3: 'h2' is listed twice"));
  EXPECT_THAT(with("hosts = []"), HasSubstr("needs at least one host"));
  EXPECT_THAT(with("hosts = 'h[1-2001]'"), HasSubstr("at most 2000 hosts"));
  EXPECT_THAT(with("hosts = 'h1'\nlogs = 4"), HasSubstr("f.toml:4: each of the 'hosts' has a log"));
  EXPECT_THAT(with("hosts = 'h1'", "hosts = { node = 'h1' }"),
              HasSubstr("a [cluster.hosts] table"));
  EXPECT_THAT(with("hosts = 'h[1-3]'\nracks = { a = 'h[1-2]' }"), HasSubstr("'h3' is in no rack"));
  EXPECT_THAT(with("hosts = 'h[1-3]'\nracks = { a = 'h[1-2]', b = 'h[2-3]' }"),
              HasSubstr("'h2' is already in the rack 'a'"));
  std::string text = on_hosts() + instrument("a");
  EXPECT_THAT(error_in(text.replace(0, 9, "[cluster]\nlogs = 301")),
              HasSubstr("log-0 and log-300 would both have port 7100 of store1"));
}

TEST(Facility, StarterFilesLoad) {
  EXPECT_THAT(load(starter_file({})).host_names(), ElementsAre(kLocalHost));
  EXPECT_THAT(placement_warnings(load(starter_file({"h[1-5]"}))), IsEmpty());
  EXPECT_THAT(placement_warnings(load(starter_file({"h1", "h2"}))),
              testing::Contains(HasSubstr("h1 has 2 log processes")));
}

}  // namespace
}  // namespace halvard::cluster
