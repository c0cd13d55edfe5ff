#include "system/meddling.hpp"

#include "pipeline/tree/node.hpp"

namespace halvard::system {
namespace {

using Kind = Command::Kind;

/// Half the time, a pulse of the script that is due within a second.
std::optional<Pulse> draw_pulse(Cluster& cluster) {
  sim::World& world = cluster.world();
  if (world.below(2) == 0) return std::nullopt;
  const auto& pulses = cluster.script().pulses;
  const double seconds = to_seconds(world.now() - cluster.started_at() + world.between({}, 1s));
  // Few are drawn from, so that commands often fall on the same one.
  const size_t index = static_cast<size_t>(seconds * cluster.instrument().pulse_hz) / 20 * 20;
  return std::next(pulses.begin(), static_cast<ptrdiff_t>(std::min(index, pulses.size() - 1)))
      ->first;
}

void start_run(Cluster& cluster) {
  const uint64_t amount = 1 + cluster.world().below(3);
  const std::array<Preset, 4> presets = {{{},
                                          {.seconds = 0.25 * static_cast<double>(amount)},
                                          {.charge_uah = 2.0 * static_cast<double>(amount)},
                                          {.counts = 1000 * amount}}};
  cluster.command({.kind = Kind::kStartRun,
                   .at = draw_pulse(cluster),
                   .preset = presets.at(cluster.world().below(presets.size()))});
}

void stop_run(Cluster& cluster) {
  cluster.command({.kind = Kind::kStopRun, .at = draw_pulse(cluster)});
}

std::string draw_histogram(sim::World& world) {
  return world.below(2) == 0 ? "tof" : "extra1";
}

void rebin(Cluster& cluster) {
  sim::World& world = cluster.world();
  const Axis axis{Quantity::kTimeOfFlight, 0, 16000, 2U << world.below(4)};
  cluster.command({.kind = Kind::kSetHistogram,
                   .at = draw_pulse(cluster),
                   .histogram = {.name = draw_histogram(world), .axis = axis},
                   .backfill = world.below(3) != 0});
}

void remove_histogram(Cluster& cluster) {
  cluster.command({.kind = Kind::kRemoveHistogram,
                   .at = draw_pulse(cluster),
                   .name = draw_histogram(cluster.world())});
}

const Address& draw_process(Cluster& cluster, const std::string& role) {
  const std::vector<Address>& all = cluster.processes().at(role);
  return all[cluster.world().below(all.size())];
}

void sign_off(Cluster& cluster) {
  auto* player = cluster.world().find<Player>(draw_process(cluster, "source"));
  if (player != nullptr) player->take_a_break();
}

void close_source(Cluster& cluster) {
  const std::vector<SourceSpec>& sources = cluster.instrument().sources;
  cluster.command(
      {.kind = Kind::kCloseSource, .name = sources[cluster.world().below(sources.size())].name});
}

void drain(Cluster& cluster) {
  sim::World& world = cluster.world();
  const auto set_draining = [&world, address = draw_process(cluster, "node")](bool draining) {
    if (auto* node = world.find<tree::Node>(address)) node->set_draining(draining);
  };
  set_draining(true);
  world.after(world.between(5ms, 600ms), [set_draining] { set_draining(false); });
}

void spoil_blobs(Cluster& cluster) {
  sim::World& world = cluster.world();
  for (size_t node = 0; node < cluster.logs().size(); ++node) {
    for (auto& [name, versions] : cluster.logs().blob_store(node).blobs) {
      std::erase_if(versions, [&](const auto& /*blob*/) { return world.below(3) == 0; });
      for (auto& [version, data] : versions) {
        if (world.below(2) == 0) data = Bytes::copy_of(data.span().first(data.size() / 2));
      }
    }
  }
}

bool has_a_snapshot(Cluster& cluster) {
  for (size_t node = 0; node < cluster.logs().size(); ++node) {
    for (const auto& [name, versions] : cluster.logs().blob_store(node).blobs) {
      if (name.find("-of-") != std::string::npos && !versions.empty()) return true;
    }
  }
  return false;
}

struct Deed {
  const char* name;
  void (*act)(Cluster&);
};

constexpr std::array<Deed, 10> kDeeds = {{{"start", start_run},
                                          {"start", start_run},
                                          {"stop", stop_run},
                                          {"stop", stop_run},
                                          {"rebin", rebin},
                                          {"remove", remove_histogram},
                                          {"sign off", sign_off},
                                          {"close", close_source},
                                          {"drain", drain},
                                          {"spoil", spoil_blobs}}};

}  // namespace

Cluster::Adjust vary(uint64_t seed) {
  return [seed](Instrument& instrument) {
    std::mt19937_64 random(~seed);
    if (random() % 4 == 0) instrument.window_pulses = 2;
    if (random() % 3 == 0) instrument.close_delay = 100ms * (1 + random() % 7);
    if (random() % 4 == 0) instrument.processes.roots = 1;
  };
}

void meddle(Cluster& cluster, Duration length, std::map<std::string, uint64_t>& done) {
  sim::World& world = cluster.world();
  const Duration mean_gap = world.between(30ms, 300ms);
  for (Duration at{}; at < length; at += world.between({}, 2 * mean_gap)) {
    world.after(at, [&cluster, &done, deed = kDeeds.at(world.below(kDeeds.size()))] {
      if (deed.act != spoil_blobs || has_a_snapshot(cluster)) ++done[deed.name];
      deed.act(cluster);
    });
  }
}

}  // namespace halvard::system
