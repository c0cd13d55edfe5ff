#include "cluster/placement/placement.hpp"

#include <gmock/gmock.h>

#include <random>
#include <ranges>
#include <set>

#include "cluster/access/facility_file.hpp"
#include "cluster/facility/gateway_order.hpp"
#include "cluster/placement/advice.hpp"
#include "cluster/placement/hosts_needed.hpp"
#include "cluster/placement/load_estimate.hpp"
#include "cluster/placement/places.hpp"
#include "model/instrument/names.hpp"
#include "model/shares/stripe_names.hpp"
#include "storage/log/placement.hpp"
#include "storage/pieces/plan.hpp"

namespace halvard::cluster {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

std::string described(size_t number, uint32_t workers, size_t banks) {
  std::string text = fmt::format(
      "[[instrument]]\nname = 'i{}'\npulse_hz = 60\nhistogram = [{{ name = 'image' }}]\n"
      "processes = {{ workers = {}, nodes = {}, mergers = {} }}\n",
      number, workers, workers / 5, workers / 25);
  for (size_t bank = 0; bank < banks; ++bank) {
    text +=
        fmt::format("[[instrument.bank]]\nname = 'b{}'\nwidth = 64\nheight = 64\nfirst_id = {}\n",
                    bank, bank * 4096);
  }
  return text;
}

/// Twelve of full size, the last with one source.
std::string twelve() {
  std::string text;
  for (size_t number = 0; number < 12; ++number)
    text += described(number, 200, number < 11 ? 8 : 1);
  return text;
}

Facility on(const std::string& hosts, const std::string& instruments = twelve(),
            const Places& before = {}) {
  Facility facility = load_facility(
      toml::parse(fmt::format("[cluster]\ncredentials = 'c'\nhosts = {}\n{}", hosts, instruments)));
  keep_places(facility, before);
  EXPECT_TRUE(places_fit(facility, places_of(facility)));
  while (const auto parted = with_etcd_parted(facility)) put_places(facility, *parted);
  return facility;
}

std::string host_at(const Facility& facility, const Address& address) {
  return facility.find(address).value_or(Process()).host;
}

/// For each stream and stripe, the hosts of its two archives.
std::map<std::string, std::set<std::string>> archives_of(const Facility& facility) {
  std::map<std::string, std::set<std::string>> archives;
  for (const auto& [stream, keepers] : facility.roster().keepers) {
    archives[stream] = {host_at(facility, keepers[0]), host_at(facility, keepers[1])};
  }
  return archives;
}

/// What part of all archive copies is on a host where it was not.
double moved_archives(const Facility& before, const Facility& after) {
  const auto were = archives_of(before);
  size_t moved = 0;
  for (const auto& [stream, hosts] : archives_of(after)) {
    for (const std::string& host : hosts) {
      moved += were.contains(stream) && !were.at(stream).contains(host) ? 1 : 0;
    }
  }
  return static_cast<double>(moved) / static_cast<double>(2 * were.size());
}

size_t node_count(const Facility& facility) {
  return std::ranges::count(facility.processes(), "node", &Process::role);
}

/// What must hold for any facility with three hosts or more. Its racks are as good as hosts.
void expect_sound(const Facility& facility) {
  EXPECT_TRUE(places_fit(facility, places_of(facility)));
  const log::Roster roster = facility.roster();
  const size_t folders =
      facility.has_two_copies && node_count(facility) > roster.ring.size() ? 2 : 3;
  const auto racks_among = [&](std::span<const Address> addresses) {
    std::set<std::string> racks;
    for (const Address& address : addresses.first(3)) {
      EXPECT_EQ(std::ranges::count(facility.drained, host_at(facility, address)), 0);
      racks.insert(facility.rack_of(host_at(facility, address)));
    }
    return racks.size();
  };
  EXPECT_EQ(racks_among(facility.addresses("etcd")), 3);
  for (const auto& [stream, keepers] : roster.keepers) {
    EXPECT_EQ(racks_among(keepers), 3) << stream;
    if (pieces::is_stripe(stream)) continue;
    EXPECT_EQ(racks_among(log::preferred_nodes(roster, stream)), 3);
  }
  for (const Instrument& instrument : facility.instruments) {
    for (SourceIndex source = 1; source < instrument.sources.size(); ++source) {
      const pieces::Layout& layout = roster.layouts.at(instrument.stream_of(source));
      for (Share share; share.value < layout.shares; ++share) {
        const auto& stripe =
            *--std::ranges::upper_bound(layout.stripes, share, {}, &pieces::Stripe::first_share);
        EXPECT_EQ(racks_among(stripe.keepers), 3);
        const uint32_t node = pieces::home_node(instrument, source, share);
        const auto host_of = [&](uint32_t one) {
          return host_at(facility, address_in(instrument.name, node_name(one)));
        };
        EXPECT_EQ(std::ranges::count(std::span(stripe.keepers).first(folders), host_of(node),
                                     std::bind_front(host_at, std::cref(facility))),
                  1);
        if (node > pieces::home_node(instrument, source, stripe.first_share)) {
          EXPECT_NE(host_of(node), host_of(node - 1));
        }
      }
    }
  }
  std::set<std::pair<std::string, uint16_t>> ports;
  for (const Process& process : facility.processes()) {
    if (process.role == "worker") continue;
    EXPECT_TRUE(ports.emplace(process.host, facility.port_of(process)).second) << process.address();
    EXPECT_EQ(std::ranges::count(facility.pool, process.host), 1);
  }
}

std::map<std::string, size_t> per_host(const Facility& facility, std::string_view role) {
  std::map<std::string, size_t> counts;
  for (const Process& process : facility.processes()) counts[process.host] += process.role == role;
  return counts;
}

size_t most_on_a_host(const Facility& facility, std::string_view role) {
  return std::ranges::max(per_host(facility, role) | std::views::values);
}

TEST(Placement, OneListOfHostsPlacesEveryRole) {
  const Facility facility = on("'rack[01-48]'");
  expect_sound(facility);
  EXPECT_THAT(placement_warnings(facility), IsEmpty());
  EXPECT_EQ(std::tuple(facility.logs, facility.archivers, facility.gateways),
            std::tuple(48, 48, 12));
  for (const char* role : {"log", "archiver", "etcd", "gateway", "root", "ingest"}) {
    EXPECT_EQ(most_on_a_host(facility, role), 1) << role;
  }
  EXPECT_LE(most_on_a_host(facility, "node"), 12);
  EXPECT_LE(most_on_a_host(facility, "merger"), 3);
  for (const Instrument& instrument : facility.instruments) {
    const auto hosts = [&](const char* role) {
      return facility.hosts.at(address_in(instrument.name, role));
    };
    const std::vector<std::string> nodes = hosts("node");
    EXPECT_GE(std::set(nodes.begin(), nodes.end()).size(), 24);
    EXPECT_EQ(hosts("ingest"), hosts("root"));
    for (size_t node = 0; const std::string& merger : hosts("merger")) {
      EXPECT_THAT(std::span(nodes).subspan(std::exchange(node, node + 5), 5),
                  testing::Contains(merger));
    }
  }
}

TEST(Placement, AFramesBinsAreWrittenAndReadBesideItsLogNodes) {
  for (const char* hosts : {"'h[01-48]'", "'h[001-100]'"}) {
    const Facility facility = on(hosts);
    const log::Roster roster = facility.roster();
    for (const Instrument& instrument : facility.instruments) {
      std::set<std::string> logs;
      for (const size_t log : log::first_nodes(roster, instrument.frame_stream())) {
        logs.insert(host_at(facility, roster.logs[log]));
      }
      std::set<std::string> users;
      for (const Process& root : facility.processes("root", instrument.name))
        users.insert(root.host);
      for (const Process& gateway : own_gateways(facility, instrument)) users.insert(gateway.host);
      EXPECT_EQ(users, logs) << instrument.name;
    }
  }
}

TEST(Placement, AnInstrumentsOwnGatewaysAreOnDifferentHosts) {
  Facility facility = on("'h[1-3]'");
  facility.hosts["gateway"] = {"h1", "h1", "h2"};
  for (const Instrument& instrument : facility.instruments) {
    const std::vector<Process> own = own_gateways(facility, instrument);
    EXPECT_NE(own.at(0).host, own.at(1).host);
    EXPECT_EQ(gateways_for(facility, instrument).size(), facility.gateways);
  }
}

TEST(Placement, IsSoundFromThreeHostsToHundreds) {
  for (const int hosts : {3, 4, 5, 7, 16, 24, 39, 41, 480}) {
    SCOPED_TRACE(hosts);
    const Facility facility = on(fmt::format("'h[1-{}]'", hosts));
    expect_sound(facility);
    // A stripe has up to three nodes.
    EXPECT_LE(most_on_a_host(facility, "node"), std::max(480.0 / hosts * 1.25 + 1, 3.0));
  }
  EXPECT_EQ(on("'h1'").logs, 3);
  EXPECT_THAT(places_of(on("'h[1-2]'")).at("log"), ElementsAre("h1", "h2", "h1"));
}

TEST(Placement, WithHostsEnoughEachNodeHasItsOwn) {
  for (const auto& [hosts, racks] : {std::pair(480, 0), {480, 3}, {500, 7}}) {
    SCOPED_TRACE(fmt::format("{} hosts in {} racks", hosts, racks));
    std::string keys = fmt::format("'h[1-{}]'", hosts);
    for (int rack = 0; rack < racks; ++rack) {
      keys += fmt::format("\nracks.r{} = 'h[{}-{}]'", rack, rack * hosts / racks + 1,
                          (rack + 1) * hosts / racks);
    }
    const Facility facility = on(keys);
    expect_sound(facility);
    EXPECT_EQ(most_on_a_host(facility, "node"), 1);
    double most = 0;
    double all = 0;
    for (const auto& [host, load] : estimate_load(facility, 40e6)) {
      most = std::max(most, load.archive_writes);
      all += load.archive_writes;
    }
    // A stripe has up to three nodes' events, and the frames come on top.
    EXPECT_LT(most, 1.02 * 1.5 * all / 480);
    if (racks != 0) continue;

    // A new instrument finds no free hosts. It takes the places of a few nodes, and of nothing
    // else.
    const Facility grown = on(keys, twelve() + described(12, 200, 8), places_of(facility));
    std::map<std::string, size_t> moved;
    for (const Process& was : facility.processes()) {
      if (grown.find(was.address()) != was) ++moved[was.role];
    }
    EXPECT_LT(moved["node"], 24);
    for (const char* role : {"etcd", "gateway", "ingest", "root"}) EXPECT_EQ(moved[role], 0);
  }
}

TEST(Placement, TheHostsNeededCarryTheLoadWithOneOfThemAway) {
  const Facility facility = on("'h1'");
  const HostsNeeded usual = hosts_needed(facility, 40e6, {});
  EXPECT_EQ(usual.hosts, 42);
  EXPECT_EQ(usual.scarce, "cores");
  EXPECT_EQ(hosts_needed(facility, 1e3, {.cores = 64}).hosts, 3);

  const HostSize narrow{.cores = 64, .network_bytes = 250e6};
  const HostsNeeded needed = hosts_needed(facility, 40e6, narrow);
  EXPECT_EQ(needed.scarce, "network");
  double most = 0;
  for (const auto& [host, load] :
       estimate_load(on(fmt::format("'h[1-{}]'", needed.hosts - 1)), 40e6))
    most = std::max(most, load.network_in);
  EXPECT_NEAR(most / narrow.network_bytes, 0.55, 0.1);
  EXPECT_EQ(hosts_needed(facility, 40e6, {.cores = 64, .disk_bytes = 1e8}).scarce, "disk");
}

TEST(Placement, UnevenInstrumentsLeaveNoHostHot) {
  std::string instruments = described(0, 800, 8) + described(1, 400, 1);
  for (size_t number = 2; number < 12; ++number) instruments += described(number, 25, 5);
  const Facility facility = on("'h[1-24]'", instruments);
  expect_sound(facility);
  EXPECT_LE(most_on_a_host(facility, "worker"), 1450.0 / 24 * 1.25);
}

TEST(Placement, CopiesLieInDifferentRacksAndStillEvenly) {
  const std::string racks = "\nracks = { a = 'h[01-16]', b = 'h[17-32]', c = 'h[33-48]' }";
  const Facility without = on("'h[01-48]'");
  for (const Places& before : {Places(), places_of(without)}) {
    Facility facility = on("'h[01-48]'" + racks, twelve(), before);
    const log::Roster roster = facility.roster();
    // Even traffic puts nothing in spare stripes.
    const auto is_own_stripe = [&](const std::string& stream) {
      if (!pieces::is_stripe(stream)) return false;
      const pieces::Layout& layout = roster.layouts.find(pieces::listing_stream(stream))->second;
      return !layout.is_spare(layout.stripes.at(pieces::stripe_of(stream)));
    };
    std::map<std::string, size_t> copies;
    for (const auto& [stream, hosts] : archives_of(facility)) {
      EXPECT_NE(facility.rack_of(*hosts.begin()), facility.rack_of(*hosts.rbegin()));
      for (const std::string& host : hosts) copies[host] += is_own_stripe(stream) ? 1 : 0;
    }
    EXPECT_LE(std::ranges::max(copies | std::views::values), 26);
    if (before.empty()) expect_sound(facility);
  }
}

TEST(Placement, ASmallRackGetsNoMoreThanItsPart) {
  const Facility facility =
      on("'h[01-48]'\nracks = { a = 'h[01-02]', b = 'h[03-17]', c = 'h[18-32]', d = 'h[33-48]' }");
  EXPECT_THAT(placement_warnings(facility), IsEmpty());
  EXPECT_LE(most_on_a_host(facility, "node"), 13);
}

TEST(Placement, WarningsNameWhatOneRackOrHostWouldStop) {
  const auto warnings = [](const std::string& hosts) { return placement_warnings(on(hosts)); };
  EXPECT_THAT(warnings("'h[1-6]'\nracks = { a = 'h[1-2]', b = 'h[3-4]', c = 'h[5-6]' }"),
              IsEmpty());
  EXPECT_THAT(warnings("'h[1-6]'\nracks = { a = 'h[1-3]', b = 'h[4-6]' }"),
              testing::Contains(testing::ContainsRegex("the rack . has 2 log processes")));
  EXPECT_THAT(warnings("'h[1-4]'"), ElementsAre(testing::HasSubstr("more hosts would keep")));
}

void expect_estimate(const Facility& facility, double copies) {
  constexpr double kEventBytes = 12 * 40e6 * 4;
  HostLoad all;
  double most = 0;
  for (const auto& [host, load] : estimate_load(facility, 40e6)) {
    all.network_in += load.network_in;
    all.network_out += load.network_out;
    all.log_writes += load.log_writes;
    all.archive_writes += load.archive_writes;
    most = std::max(most, load.log_writes);
  }
  EXPECT_NEAR(all.network_in / kEventBytes, copies, 0.05);
  EXPECT_NEAR(all.network_out / kEventBytes, copies - 1, 0.05);
  EXPECT_NEAR(all.log_writes / kEventBytes, copies, 0.05);
  EXPECT_NEAR(all.archive_writes / kEventBytes, 2, 0.05);
  EXPECT_LT(most, 1.15 * all.log_writes / 48);
}

TEST(Placement, TheEstimateHasTheLogsCopiesAndTwoArchivesAndNoHotHost) {
  expect_estimate(on("'h[01-48]'"), 2);
  expect_estimate(on("'h[01-48]'\npiece_copies = 3"), 3);
}

TEST(Placement, PlacesStayThoseForThreeCopiesUntilTheyAreChangedForTwo) {
  for (const char* hosts : {"'h[1-3]'", "'h[1-8]'", "'h[01-16]'", "'h[01-48]'"}) {
    SCOPED_TRACE(hosts);
    const Facility three = on(hosts + std::string("\npiece_copies = 3"));
    expect_sound(three);
    Places of_level_3 = places_of(three);
    of_level_3.erase(kThreeCopies);
    const Facility upgraded = on(hosts, twelve(), of_level_3);
    EXPECT_EQ(places_of(upgraded), of_level_3);
    EXPECT_FALSE(places_fit(upgraded, places_of(three))) << "its file does not ask for three";
    EXPECT_EQ(upgraded.roster().layouts, three.roster().layouts);
    EXPECT_EQ(upgraded.roster().layouts.at("i0/b0").copies, 3);

    const Facility raised = on(hosts, twelve(), with_two_copies(upgraded));
    expect_sound(raised);
    EXPECT_EQ(raised.roster().layouts.at("i0/b0").copies, 2);
    // So a host that has yet to hear of the level takes them up.
    EXPECT_TRUE(places_fit(upgraded, places_of(raised)));
    if (three.pool.size() >= 16) {
      EXPECT_LT(moved_archives(three, raised), 0.1);
    }
    expect_sound(on(hosts + std::string("\npiece_copies = 3"), twelve(), places_of(raised)));
  }
}

TEST(Placement, ABanksEventsGoToSeveralHostsThoughThereAreAsManyBanksAsHosts) {
  const std::string one = described(0, 200, 8);
  Places of_level_3 = places_of(on("'h[1-8]'\npiece_copies = 3", one));
  of_level_3.erase(kThreeCopies);
  const Places raised = with_two_copies(on("'h[1-8]'", one, of_level_3));
  for (const Facility& facility :
       {on("'h[1-8]'", one), on("'h[1-8]'", one, raised), on("'h[01-16]'", one)}) {
    expect_sound(facility);
    for (const auto& [stream, layout] : facility.roster().layouts) {
      std::set<Address> hosts;
      for (const pieces::FoldingHost& run : layout.folding) hosts.insert(run.host);
      EXPECT_EQ(hosts.size(), facility.pool.size() == 8 ? 5 : 4) << stream;
    }
  }
}

TEST(Placement, FewArchivesMoveWhenHostsComeAndGo) {
  const Facility before = on("'h[01-48]'");
  const auto after = [&](const std::string& hosts) {
    const Facility facility = on(hosts, twelve(), places_of(before));
    expect_sound(facility);
    for (const Process& was : before.processes()) {
      if (!was.instrument.empty() || std::ranges::count(facility.pool, was.host) == 0) continue;
      EXPECT_EQ(host_at(facility, was.address()), was.host) << was.address();
    }
    return moved_archives(before, facility);
  };
  EXPECT_EQ(after("['h[25-48]', 'h[01-24]']"), 0);
  EXPECT_LT(after("'h[00-48]'"), 2.0 / 49);
  EXPECT_LT(after("'h[01-60]'"), 1.3 * 12 / 60);
  EXPECT_LT(after("['h[01-39]', 'h[41-48]']"), 2.5 / 48);
  EXPECT_LT(after("['h[01-39]', 'h[41-49]']"), 1.5 / 48);
  const Facility few = on("'h[01-20]'");
  EXPECT_LT(moved_archives(few, on("'h[01-21]'", twelve(), places_of(few))), 2.5 / 21);
}

TEST(Placement, NoUsedDiskLeavesAListedHostWhateverComesAndGoes) {
  const std::string instruments = described(0, 50, 2) + described(1, 25, 1);
  std::mt19937 random(1);
  Facility facility = on("'h[1-3]'", instruments);
  // Those that have been in the ring since they came to their host. Others have been given nothing.
  std::set<size_t> used;
  for (int step = 0; step < 150; ++step) {
    SCOPED_TRACE(step);
    const log::Roster roster = facility.roster();
    for (const size_t log : roster.ring) used.insert(log);
    Places before = places_of(facility);
    std::set<std::string> hosts(facility.pool.begin(), facility.pool.end());
    const std::string host = fmt::format("h{}", random() % 12);
    const bool spare = hosts.size() > 3 + facility.drained.size();
    if (!hosts.insert(host).second && spare) {
      random() % 2 == 0 ? void(hosts.erase(host)) : before[kDrained].push_back(host);
    }
    if (step % 7 == 0) before[kDrained].clear();
    facility = on(fmt::format("['{}']", fmt::join(hosts, "', '")), instruments, before);
    expect_sound(facility);
    for (const char* role : {"log", "archiver"}) {
      for (size_t number = 0; const std::string& was : before[role]) {
        const std::string& is = facility.hosts.at(role).at(number);
        EXPECT_TRUE(is == was || !hosts.contains(was) || !used.contains(number));
        ++number;
      }
    }
    std::erase_if(used,
                  [&](size_t log) { return facility.hosts.at("log")[log] != before["log"][log]; });
  }
}

TEST(Placement, AClusterFromOneHostSpreadsOutAndEtcdOneMemberAtATime) {
  const std::string instruments = described(0, 50, 2);
  Facility facility = on("'h[1-4]'", instruments);
  keep_places(facility, places_of(on("'h1'", instruments)));
  for (const int left : {3, 2, 1}) {
    EXPECT_EQ(std::ranges::count(facility.hosts.at("etcd"), "h1"), left);
    EXPECT_TRUE(places_fit(facility, places_of(facility)));
    put_places(facility, with_etcd_parted(facility).value_or(places_of(facility)));
  }
  expect_sound(facility);
}

TEST(Placement, ATableByRoleBecomesOneListAndItsDisksStay) {
  const Places before{
      {"etcd", {"h4", "h5", "h6"}}, {"log", {"h3", "h2", "h1"}}, {"archiver", {"h6"}}};
  const Facility facility = on("'h[1-6]'", described(0, 50, 2), before);
  expect_sound(facility);
  EXPECT_THAT(facility.hosts.at("log"), ElementsAre("h3", "h2", "h1", "h4", "h5", "h6"));
  EXPECT_THAT(facility.hosts.at("archiver"), ElementsAre("h6", "h2", "h1", "h4", "h5", "h6", "h3"));
  EXPECT_EQ(facility.hosts.at("etcd"), before.at("etcd"));
}

}  // namespace
}  // namespace halvard::cluster
