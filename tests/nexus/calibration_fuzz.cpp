#include <sstream>

#include "adapters/nexus/mantid_calibration.hpp"
#include "base/error.hpp"
#include "model/instrument/load.hpp"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  static const halvard::Instrument kInstrument = halvard::parse_instrument(R"([[instrument]]
    name = "fuzz"
    pulse_hz = 10
    moderator_distance = 10
    bank = [{ name = "a", width = 2, height = 1, first_id = 0, distance = 1, two_theta = [0, 90] }])");
  std::istringstream text(std::string(data, data + size));
  try {
    halvard::nexus::tabulate(halvard::nexus::read_cal_text(text), kInstrument);
  } catch (const halvard::Error&) {
    return 0;
  }
  return 0;
}
