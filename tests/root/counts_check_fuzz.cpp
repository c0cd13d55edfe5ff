// Whatever the root accepts, every reader of the frame stream can add to the run's totals. The
// input is a series of encoded `Counts`, each after a length byte.

#include "base/check.hpp"
#include "model/instrument/load.hpp"
#include "pipeline/root/counts_check.hpp"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace halvard;
  static const Instrument kInstrument = parse_instrument(R"(
    [[instrument]]
    name = "fuzzed"
    pulse_hz = 60
    bank = [{ name = "bank", width = 8, height = 8, first_id = 0 }]
    histogram = [{ name = "image" }, { name = "tof", axis = "tof", range = [0, 100], bins = 5000 }]
  )");
  const FrameState frame_state{.settings = kInstrument.settings};
  const root::CountsCheck counts_check(kInstrument, frame_state);
  Totals totals;
  for (std::span rest(data, size); !rest.empty();) {
    const auto body = rest.subspan(1, std::min<size_t>(rest[0], rest.size() - 1));
    const std::optional<Counts> counts = decode<Counts>(Bytes::copy_of(body));
    if (counts && counts_check.accepts(Pulse{}, *counts)) HALVARD_CHECK(totals.add(*counts));
    rest = rest.subspan(1 + body.size());
  }
  HALVARD_CHECK(Totals().add(totals.to_counts()));
  return 0;
}
