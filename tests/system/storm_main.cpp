// Runs the seeds from FIRST up to LAST. With one seed, it prints what happens.

#include <spdlog/spdlog.h>

#include "system/storm.hpp"

int main(int argc, char** argv) {
  using halvard::system::Crowd;
  Crowd crowd = Crowd::kPlain;
  const bool three = std::string_view(argv[argc - 1]) == "--three";
  if (three) --argc;
  const std::string_view option = argv[argc - 1];
  if (option == "--meddling") crowd = Crowd::kMeddling;
  if (option == "--lingering") crowd = Crowd::kLingering;
  if (option == "--narrow") crowd = Crowd::kNarrow;
  if (option == "--full") crowd = Crowd::kFull;
  if (option == "--restarting") crowd = Crowd::kRestarting;
  if (option == "--bursting") crowd = Crowd::kBursting;
  if (option == "--keeping") crowd = Crowd::kKeeping;
  if (option == "--racks") crowd = Crowd::kRacks;
  if (option == "--lasting") crowd = Crowd::kLasting;
  if (option == "--healing") crowd = Crowd::kHealing;
  if (option == "--expiring") crowd = Crowd::kExpiring;
  if (crowd != Crowd::kPlain) --argc;
  if (argc < 2) {
    fmt::print(
        stderr,
        "usage: storm_main FIRST [LAST] [--meddling | --lingering | --narrow | --restarting | "
        "--full | --bursting | --keeping | --racks | --lasting | --healing | --expiring] "
        "[--three]\n");
    return 2;
  }
  const bool trace = argc == 2;
  spdlog::set_level(trace ? spdlog::level::info : spdlog::level::off);
  const uint64_t first = std::stoull(argv[1]);
  const uint64_t last = trace ? first : std::stoull(argv[2]);
  uint64_t failed = 0;
  uint64_t faults = 0;
  uint64_t gave_way = 0;
  for (uint64_t seed = first; seed <= last; ++seed) {
    const halvard::system::StormOutcome outcome =
        halvard::system::run_storm(seed, crowd, three ? 3 : 2, trace);
    for (const auto& [kind, count] : outcome.faults) faults += count;
    gave_way += outcome.gave_way;
    if (outcome.violations.empty()) continue;
    ++failed;
    for (size_t i = 0; i < (trace ? outcome.violations.size() : 1); ++i) {
      fmt::print("seed {}: {}\n", seed, outcome.violations[i]);
    }
    std::fflush(stdout);
  }
  fmt::print("{} seeds, {} faults, {} times given way, {} failed\n", last - first + 1, faults,
             gave_way, failed);
  return failed == 0 ? 0 : 1;
}
