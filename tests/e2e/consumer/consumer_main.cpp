// Sends six pulses of three events to the small example, and prints how many were saved.

#include <iostream>
#include <vector>

#include "source/source.hpp"

int main(int argc, char** argv) {
  if (argc != 2) return 2;
  halvard::Source timing(argv[1], "small", "timing", {});
  halvard::Source bank(argv[1], "small", "bank1", {});
  const halvard::Pulse first = std::max(timing.standing().closed, bank.standing().closed);

  const std::vector<uint32_t> pixels = {1, 2, 3};
  const std::vector<int32_t> tofs_ns = {1'000'000, 2'000'000, 3'000'000};
  for (halvard::Pulse pulse = first; pulse < first + 6; ++pulse) {
    timing.send_pulse({.pulse = pulse, .time_ns = 1, .charge_uah = 0.01});
    bank.send_events(pulse, pixels, tofs_ns, true);
  }
  if (!bank.sign_off() || !timing.sign_off()) return 1;
  std::cout << bank.totals().saved_events << '\n';
}
