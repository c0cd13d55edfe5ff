// An instrument gains a bank, a monitor and a source of sensors, while processes fail and each
// learns of the change at a time of its own.

#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include "model/instrument/makeup.hpp"
#include "system/cluster.hpp"

namespace halvard::system {
namespace {

constexpr Duration kLength = 6s;
constexpr const char* kAdded = R"(
bank = [{ name = "right", width = 8, height = 8, first_id = 101 }]
monitors = ["monitor"]
sensor_sources = ["sample"]
)";

class Growth {
 public:
  Growth(uint64_t seed, uint32_t copies, std::map<std::string, uint64_t>& seen)
      : cluster_(
            seed, 360,
            [this](Instrument& instrument) {
              instrument.banks.resize(1);
              instrument.banks_by_id = BanksById(instrument.banks);
              instrument.sources.resize(2);
              first_ = instrument;
              instrument = with_makeups(instrument, {kAdded});
            },
            OpenWindows::kMaxHeld, kWindowPartBytes, {}, false, copies),
        world_(cluster_.world()),
        seen_(seen) {
    cluster_.on_outgrown = [this] { spread_news(); };
    world_.catch_exceptions([this](const Address& address) {
      try {
        throw;
      } catch (const UnknownMakeup&) {
        ++seen_["stopped " + address.substr(0, address.find('-'))];
        world_.after(world_.between({}, 300ms), [this, address] { world_.restart(address); });
      }
    });
    cluster_.begin_as(first_);
  }

  std::vector<std::string> play() {
    if (!cluster_.start()) return {"the cluster did not start"};
    for (Duration at{}; at < kLength; at += world_.between({}, 600ms))
      world_.after(at, [this] { steer(); });
    for (Duration at{}; at < kLength; at += world_.between({}, 500ms))
      world_.after(at, [this] { strike(); });
    world_.after(world_.between({}, kLength / 2), [this] { order_growth(); });
    world_.run_for(kLength);
    world_.heal();
    const auto all_know = [this] { return grown_ && uninformed_ == 0; };
    if (!world_.run_until(all_know, 20s)) return {"the instrument did not grow"};
    if (!cluster_.finish(60s)) return {"windows stayed incomplete"};
    for (const auto& [id, run] : cluster_.retired()) {
      if (run.exposure.pulses > 0) ++seen_[fmt::format("run of makeup {}", run.makeup.value())];
      seen_["events of the new bank"] += run.exposure.tallies_of(2).counted();
    }
    return cluster_.verdict();
  }

 private:
  void steer() {
    const uint64_t choice = world_.below(5);
    if (choice < 2) return cluster_.command({.kind = Command::Kind::kStartRun, .name = "run"});
    if (choice < 4) return cluster_.command({.kind = Command::Kind::kStopRun});
    const Axis axis{Quantity::kTimeOfFlight, 0, 16000, 8};
    cluster_.command({.kind = Command::Kind::kSetHistogram,
                      .histogram = {.name = fmt::format("extra{}", ++histograms_), .axis = axis},
                      .backfill = true});
  }

  /// It is refused during a run.
  void order_growth() {
    if (grown_) return;
    cluster_.command({.kind = Command::Kind::kSetDescription,
                      .parts = {{kMakeupPart, {kAdded}}, {"sensor/temperature", {"unit = 'K'\n"}}},
                      .from_file = true});
    if (world_.below(3) == 0) cluster_.command({.kind = Command::Kind::kStopRun});
    world_.after(300ms, [this] { order_growth(); });
  }

  void spread_news() {
    if (std::exchange(grown_, true)) return;
    for (const auto& [role, addresses] : cluster_.processes()) {
      if (role == "log" || role == "source") continue;
      for (const Address& address : addresses) {
        ++uninformed_;
        world_.after(world_.between({}, world_.below(3) == 0 ? 2s : 200ms), [this, address] {
          --uninformed_;
          cluster_.informed.insert(address);
          world_.kill(address);
          world_.restart(address);
        });
      }
    }
  }

  void strike() {
    const auto& roles = cluster_.processes();
    const auto& addresses =
        std::next(roles.begin(), static_cast<ptrdiff_t>(world_.below(roles.size())))->second;
    const Address victim = addresses[world_.below(addresses.size())];
    const uint64_t choice = world_.below(3);
    ++seen_[std::array{"kill", "pause", "cut"}.at(choice)];
    if (choice == 0) world_.kill(victim, world_.below(3) == 0);
    if (choice == 1) world_.set_paused(victim, true);
    if (choice == 2) world_.cut(victim, "*");
    world_.after(world_.between(5ms, world_.below(3) == 0 ? 2s : 400ms), [this, victim] {
      world_.mend(victim, "*");
      world_.set_paused(victim, false);
      world_.restart(victim);
    });
  }

  Instrument first_;
  Cluster cluster_;
  sim::World& world_;
  std::map<std::string, uint64_t>& seen_;
  bool grown_ = false;
  size_t uninformed_ = 0;
  uint32_t histograms_ = 0;
};

/// By batch, and by the copies of a piece.
class GrowingStorms : public testing::TestWithParam<std::tuple<uint64_t, uint32_t>> {};

TEST_P(GrowingStorms, KeepEveryPromise) {
  constexpr uint64_t kSeeds = 10;
  spdlog::set_level(spdlog::level::off);
  std::map<std::string, uint64_t> seen;
  const auto [batch, copies] = GetParam();
  for (uint64_t seed = batch * kSeeds; seed < (batch + 1) * kSeeds; ++seed)
    EXPECT_EQ(Growth(seed, copies, seen).play(), std::vector<std::string>{}) << "seed " << seed;
  for (const char* what : {"kill", "pause", "cut", "stopped sim/root", "stopped sim/node",
                           "run of makeup 0", "run of makeup 1", "events of the new bank"}) {
    EXPECT_GT(seen[what], 0U) << what << " never happened";
  }
}

INSTANTIATE_TEST_SUITE_P(Batch, GrowingStorms,
                         testing::Combine(testing::Range<uint64_t>(0, 2), testing::Values(2U, 3U)));

}  // namespace
}  // namespace halvard::system
