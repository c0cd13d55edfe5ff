// Destroys a source whose batches have no outcome, and prints what its callback learns.
// Usage: giving_up_main CLIENT_TOML SPOOL, while the small example's ingests are away.

#include <iostream>

#include "sdk/source/source.hpp"

int main(int argc, char** argv) {
  using namespace halvard;
  if (argc != 3) return 2;
  const Source* self = nullptr;
  const auto tell = [&](const Outcome& outcome) {
    std::cout << outcome.number << ' ' << self->trouble() << '\n';
  };
  Source bank(argv[1], "small", "bank1", {.on_outcome = tell, .spool = argv[2]});
  self = &bank;
  bank.close_through(Pulse{0});
  for (int tries = 0; tries < 3; ++tries) {
    if (bank.sign_off(10ms)) return 1;
  }
}
