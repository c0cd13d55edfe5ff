#include "cluster/healing/turns.hpp"

#include <gmock/gmock.h>

#include <random>

#include "base/check.hpp"
#include "cluster/access/facility_file.hpp"
#include "cluster/facility/gateway_order.hpp"
#include "model/shares/stripe_names.hpp"
#include "storage/log/archiver_order.hpp"
#include "storage/log/placement.hpp"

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

std::vector<Turn> plan_turns(const Facility& facility, const std::string& last = {},
                             HostGroups groups = {}) {
  groups.merge(planned_groups(facility));
  const std::vector<std::string> hosts = facility.host_names();
  std::vector<Turn> turns;
  for (std::set left(hosts.begin(), hosts.end()); !left.empty();) {
    const Turn& turn = turns.emplace_back(next_turn(facility, groups, left, last));
    HALVARD_CHECK(!turn.empty());
    for (const std::string& host : turn) HALVARD_CHECK(left.erase(host) == 1);
  }
  return turns;
}

constexpr const char* kThreeRacks = "racks = { a = 'h[1-2]', b = 'h[3-4]', c = 'h[5-6]' }\n";

TEST(Turns, ThreeRacksGoARackAtATimeAndTheCommandsOwnHostLast) {
  const Facility facility = facility_with(std::string("hosts = 'h[1-6]'\n") + kThreeRacks);
  EXPECT_THAT(plan_turns(facility),
              ElementsAre(Turn{"h1", "h2"}, Turn{"h3", "h4"}, Turn{"h5", "h6"}));
  EXPECT_THAT(plan_turns(facility, "h3"),
              ElementsAre(Turn{"h1", "h2"}, Turn{"h4"}, Turn{"h5", "h6"}, Turn{"h3"}));
}

TEST(Turns, OfFewHostsInFewerRacksEachGoesAlone) {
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

TEST(Turns, ARackThatHasBothCopiesOfAnEntryGoesAHostAtATime) {
  const Facility facility = facility_with(std::string("hosts = 'h[1-6]'\n") + kThreeRacks);
  const auto from = [](uint64_t begin, uint64_t end) {
    return log::Ranges{{Offset{begin}, Offset{end}}};
  };
  ArchivedRanges archived{{"one/a", {{"h1", from(0, 9)}, {"h3", from(0, 9)}, {"h4", from(0, 9)}}}};
  EXPECT_THAT(plan_turns(facility, {}, holding_groups(archived)), SizeIs(3));
  archived["one/a"]["h1"] = from(0, 8);
  EXPECT_THAT(plan_turns(facility, {}, holding_groups(archived)),
              ElementsAre(Turn{"h1", "h2"}, Turn{"h3"}, Turn{"h4"}, Turn{"h5", "h6"}));
}

/// Twelve instruments of the full size, whose streams have moved and whose archives have aged.
class AgedFacility {
 public:
  AgedFacility(size_t hosts, size_t racks, uint64_t terms, uint64_t seed)
      : facility(load_facility(toml::parse(text_of(hosts, racks)))), random_(seed) {
    for (const auto& [stream, keepers] : roster_.keepers) {
      if (!is_spare_stripe(stream)) age(stream, terms);
      if (!pieces::is_stripe(stream)) commit_on_a_spare(stream);
    }
  }

  HostGroups groups() const {
    HostGroups groups = holding_groups(archived_);
    groups.merge(committing_groups(found_));
    return groups;
  }

  void expect_to_work_without(const Turn& turn) const {
    EXPECT_EQ(why_indispensable(facility, turn), std::nullopt);
    const std::set away(turn.begin(), turn.end());
    const auto staying = [&](const std::vector<Address>& processes) {
      return std::ranges::count_if(
          processes, [&](const Address& one) { return !away.contains(host_of(one)); });
    };
    for (const Instrument& instrument : facility.instruments) {
      EXPECT_TRUE(std::ranges::any_of(own_gateways(facility, instrument), [&](const Process& one) {
        return !away.contains(one.host);
      }));
    }
    for (const auto& [stream, layout] : roster_.layouts) {
      for (const pieces::Stripe& stripe : layout.stripes) ASSERT_GE(staying(stripe.keepers), 2);
    }
    for (const std::vector<Address>& nodes : quorums_) ASSERT_GE(staying(nodes), 2);
    for (const std::vector<Address>& archivers : pairs_) ASSERT_GE(staying(archivers), 1);
  }

  const Facility facility;

 private:
  static std::string text_of(size_t hosts, size_t racks) {
    std::string text = fmt::format("[cluster]\ncredentials = 'c'\nhosts = 'h[1-{}]'\n", hosts);
    for (size_t rack = 0; rack < racks; ++rack) {
      text += fmt::format("racks.r{} = 'h[{}-{}]'\n", rack, rack * hosts / racks + 1,
                          (rack + 1) * hosts / racks);
    }
    for (int instrument = 0; instrument < 12; ++instrument) {
      text += fmt::format("[[instrument]]\nname = 'i{}'\npulse_hz = 60\n", instrument);
      text += "processes = { workers = 200, nodes = 40 }\n";
      for (int bank = 0; bank < 8; ++bank) {
        text += fmt::format(
            "[[instrument.bank]]\nname = 'b{}'\nwidth = 256\nheight = 256\nfirst_id = {}\n", bank,
            bank << 16);
      }
    }
    return text;
  }

  const std::string& host_of(const Address& process) const {
    const auto [entry, is_new] = hosts_.try_emplace(process);
    if (is_new) entry->second = facility.find(process).value().host;
    return entry->second;
  }

  bool is_spare_stripe(const std::string& stream) const {
    if (!pieces::is_stripe(stream)) return false;
    const pieces::Layout& layout = roster_.layouts.find(pieces::listing_stream(stream))->second;
    return layout.is_spare(layout.stripes[pieces::stripe_of(stream)]);
  }

  bool share_a_rack(const Address& one, const Address& other) const {
    return facility.rack_of(host_of(one)) == facility.rack_of(host_of(other));
  }

  void age(const std::string& stream, uint64_t terms) {
    std::vector<Address> order = log::archiver_order(roster_, stream);
    order.resize(log::kLikelyArchivers);
    for (Offset term; term.value < terms; ++term) {
      for (const Address& holder : pairs_.emplace_back(order.begin(), order.begin() + 2))
        log::insert(archived_[stream][host_of(holder)], term);
      do {
        std::ranges::shuffle(order, random_);
      } while (share_a_rack(order[0], order[1]));
    }
  }

  void commit_on_a_spare(const std::string& stream) {
    const std::vector<Address> preferred = log::preferred_nodes(roster_, stream);
    std::vector nodes = quorums_.emplace_back(preferred.begin(), preferred.begin() + 3);
    do {
      nodes[2] = preferred[random_() % preferred.size()];
    } while (share_a_rack(nodes[2], nodes[0]) || share_a_rack(nodes[2], nodes[1]));
    for (const Address& node : quorums_.emplace_back(nodes)) {
      found_.processes.push_back({.process = {.role = "log", .host = host_of(node)},
                                  .report = {.parts = {{.name = stream, .state = "member"}}}});
    }
  }

  log::Roster roster_ = facility.roster();
  std::mt19937_64 random_;
  mutable std::map<Address, std::string> hosts_;
  ArchivedRanges archived_;
  Survey found_;
  std::vector<std::vector<Address>> quorums_;
  std::vector<std::vector<Address>> pairs_;
};

TEST(Turns, ManyHostsGoInFewTurnsThatEachLeaveAllThatIsNeeded) {
  struct Case {
    size_t hosts, racks, terms, most_turns;
  };
  for (uint64_t seed = 0; const auto& [hosts, racks, terms, most_turns] :
                          {Case{480, 0, 1, 15}, Case{480, 0, 200, 45}, Case{480, 24, 200, 25},
                           Case{480, 3, 20, 4}, Case{48, 0, 1, 48}}) {
    SCOPED_TRACE(fmt::format("{} hosts, {} racks, {} terms", hosts, racks, terms));
    const AgedFacility aged(hosts, racks, terms, ++seed);
    const std::vector<Turn> turns = plan_turns(aged.facility, "h7", aged.groups());
    fmt::print("{} hosts, {} racks, {} terms: {} turns\n", hosts, racks, terms, turns.size());
    EXPECT_LE(turns.size(), most_turns);
    EXPECT_EQ(turns.back(), Turn{"h7"});
    for (const Turn& turn : turns) {
      EXPECT_LE(turn.size(), racks == 3 ? hosts / 3 : hosts / 4);
      aged.expect_to_work_without(turn);
    }
  }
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
