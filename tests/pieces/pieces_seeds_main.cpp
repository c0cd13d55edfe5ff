// Simulates pieces for the seeds from FIRST up to LAST. With one seed, it prints what happens.
// With --keepers the faults go for stripes' keepers, and with --three pieces have three copies.

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include "pieces/simulation.hpp"

int main(int argc, char** argv) {
  halvard::pieces::SimulationOptions options;
  for (; argc > 1 && argv[1][0] == '-'; --argc, ++argv) {
    if (argv[1] == std::string_view("--keepers")) options.at_keepers = true;
    if (argv[1] == std::string_view("--three")) options.copies = halvard::pieces::kCopies;
  }
  options.trace = argc == 2;
  if (argc < 2) {
    fmt::print(stderr, "usage: pieces_seeds_main [--keepers] [--three] FIRST [LAST]\n");
    return 2;
  }
  spdlog::set_level(argc == 2 ? spdlog::level::info : spdlog::level::off);
  std::map<std::string, uint64_t> seen;
  for (uint64_t seed = std::stoull(argv[1]); seed <= std::stoull(argv[argc - 1]); ++seed) {
    const auto outcome = halvard::pieces::simulate(seed, options);
    for (const auto& [kind, count] : outcome.seen) seen[kind] += count;
    if (outcome.violations.empty()) continue;
    ++seen["FAILED"];
    fmt::print("seed {}: {}\n", seed, outcome.violations.front());
    std::fflush(stdout);
  }
  fmt::print("{}\n", seen);
  return seen.contains("FAILED") ? 1 : 0;
}
