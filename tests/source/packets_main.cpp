// Sends small packets of one source as fast as it can, 2 M events to a pulse, and prints the rate.
//
//   packets_main CLIENT_TOML INSTRUMENT SOURCE EVENTS_IN_A_PACKET PULSES

#include <fmt/format.h>

#include <random>

#include "sdk/source/source.hpp"

int main(int argc, char** argv) {
  using namespace halvard;
  constexpr size_t kPulseEvents = 2'000'000;
  if (argc != 6) return 2;
  const size_t packet = std::stoul(argv[4]);
  std::mt19937 random(1);
  std::vector<uint32_t> pixels(kPulseEvents);
  std::vector<int32_t> tofs_ns(kPulseEvents);
  for (uint32_t& pixel : pixels) pixel = random() % 65'536;
  for (int32_t& tof : tofs_ns) tof = static_cast<int32_t>(random() % 16'000'000);

  Source source(argv[1], argv[2], argv[3], {});
  const Pulse first = source.standing().closed;
  const auto start = std::chrono::steady_clock::now();
  for (Pulse pulse = first; pulse < first + std::stoul(argv[5]); pulse = pulse + 1) {
    for (size_t at = 0; at + packet <= kPulseEvents; at += packet) {
      source.send_events(pulse, std::span(pixels).subspan(at, packet),
                         std::span(tofs_ns).subspan(at, packet), at + 2 * packet > kPulseEvents);
    }
  }
  if (!source.sign_off()) return 1;
  const std::chrono::duration<double> took = std::chrono::steady_clock::now() - start;
  fmt::print("{:.1f} M events/s\n",
             static_cast<double>(source.totals().saved_events) / took.count() / 1e6);
}
