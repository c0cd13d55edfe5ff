// How evenly a facility's archives fill, and how fast lost ones are copied again.

#include <CLI/CLI.hpp>

#include "archive/many_hosts.hpp"

int main(int argc, char** argv) {
  using namespace halvard;
  archive::ManyHosts::Shape shape;
  size_t terms = 48;
  size_t losses = 0;
  size_t weight = 8000;
  CLI::App app;
  app.add_option("--hosts", shape.hosts);
  app.add_option("--instruments", shape.instruments);
  app.add_option("--racks", shape.racks);
  app.add_option("--falloff", shape.falloff, "Each instrument's part of the last one's traffic");
  app.add_option("--terms", terms);
  app.add_option("--term-entries", shape.term_entries);
  app.add_option("--hands-on", shape.hands_on);
  app.add_option("--losses", losses, "So many hosts are lost in turn");
  app.add_option("--weight", weight, "During repair, each byte stands for so many");
  CLI11_PARSE(app, argc, argv);
  // A fetch ends with its chunk, and one that stands for too much would block a port for seconds.
  if (losses > 0) shape.chunk_entries = 1;

  archive::ManyHosts hosts(shape);
  hosts.play(terms, 6s);
  if (!hosts.settle()) return 1;
  fmt::print(
      "fullest {:.2f} times the mean, {:.1f}% of copies moved, {:.1f}% of pairs share data\n",
      hosts.fullest_over_mean(), 100 * hosts.part_moved(), 100 * hosts.part_of_pairs_that_share());
  for (size_t loss = 0; loss < losses; ++loss) {
    const size_t host = (2 * loss + 1) * shape.hosts / (2 * losses);
    hosts.weigh_bytes(weight);
    const auto bytes = static_cast<double>(hosts.weighed_bytes_on(host));
    const std::optional<Duration> took = hosts.lose(host, 1800s);
    hosts.weigh_bytes(1);
    if (!took || hosts.entries_with_fewer_copies_than(2) > 0) return 1;
    fmt::print("host {}: {:.1f} GB in {:.1f} s, {:.0f} MB/s\n", host, bytes / 1e9,
               to_seconds(*took), bytes / 1e6 / to_seconds(*took));
    std::fflush(stdout);
    if (!hosts.settle()) return 1;
  }
  return hosts.entries_with_fewer_copies_than(2) == 0 ? 0 : 1;
}
